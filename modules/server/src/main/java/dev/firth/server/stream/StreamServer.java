package dev.firth.server.stream;

import dev.firth.cluster.Writes;
import dev.firth.runtime.Loop;
import dev.firth.server.auth.Caller;
import dev.firth.server.ingest.Targets;
import dev.firth.server.net.BodyBudget;
import dev.firth.wire.Answer;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.Frames;
import dev.firth.wire.TableRef;
import io.netty.channel.Channel;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One thread's end of the stream protocol. Reading, checking and answering happen here, away from
 * the protocol loop, so that no flood of writes can delay a commit. Whatever the thread's
 * connections can share is kept here, and a connection keeps nothing for the tables it writes to.
 */
final class StreamServer {
  private static final long BUSY_PERIOD_MS = 1_000;
  private static final Answer BUSY = new Answer.Refusal(ErrorCode.OVERLOADED, "The node is behind");

  final Schemas schemas;
  final Function<UUID, @Nullable TableRef> tables;
  final Relay relay;
  final Slabs slabs;
  final BodyBudget budget;
  final ByteBuffer scratch = ByteBuffer.allocateDirect(8 * Frames.HEAD_BYTES);

  private final Executor thread;
  private final Loop loop;
  private final Set<StreamConnection> connections = new HashSet<>();
  private final Queue<Answers> unflushed = new ArrayDeque<>();
  private long nextBusyMs = Long.MIN_VALUE;

  StreamServer(Executor thread, Loop loop, Writes writes, Targets targets, BodyBudget budget) {
    this.thread = thread;
    this.loop = loop;
    this.budget = budget;
    relay = new Relay(loop, writes, thread, this::flushAll, this::sayBusy);
    slabs = new Slabs(relay::release);
    schemas = new Schemas(targets, thread);
    tables = schemas::table;
  }

  void accept(Channel channel, Caller caller, boolean forwarded) {
    if (channel.isActive()) {
      connections.add(new StreamConnection(this, channel, caller, forwarded));
    }
  }

  void closed(StreamConnection connection) {
    connections.remove(connection);
  }

  /** Flushes after the current task, so that a segment's acks take one write per connection. */
  void flushSoon(Answers answers) {
    if (unflushed.isEmpty()) {
      thread.execute(this::flushAll);
    }
    unflushed.add(answers);
  }

  private void flushAll() {
    for (Answers answers = unflushed.poll(); answers != null; answers = unflushed.poll()) {
      answers.flush();
    }
  }

  /**
   * Senders take silence for death, and would send everything again through other nodes. All are
   * told, as those whose shares are still unread cannot be known.
   */
  private void sayBusy() {
    if (loop.nowMs() >= nextBusyMs) {
      nextBusyMs = loop.nowMs() + BUSY_PERIOD_MS;
      connections.forEach(connection -> connection.answers.send(Frames.BUSY_TAG, BUSY));
    }
  }

  void age(long elapsedMs) {
    List.copyOf(connections).forEach(connection -> connection.age(elapsedMs));
    schemas.age(elapsedMs);
  }
}
