package dev.firth.server.stream;

import dev.firth.cluster.Writes;
import dev.firth.runtime.Loop;
import dev.firth.server.auth.Caller;
import dev.firth.server.ingest.Targets;
import dev.firth.server.net.BodyBudget;
import dev.firth.server.net.Upgrade;
import dev.firth.wire.Answer;
import dev.firth.wire.Frames;
import dev.firth.wire.Share;
import io.netty.channel.Channel;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * A node's end of the stream protocol. It runs on the protocol loop, so that a share goes from the
 * socket's buffer into the log with no copy and no change of thread. Whatever connections can share
 * is kept here, and a connection keeps nothing for the tables that it writes to.
 */
public final class StreamServer {
  private static final long SWEEP_MS = 10_000;

  final Loop loop;
  final Schemas schemas;
  final BodyBudget budget;
  final ByteBuffer scratch = ByteBuffer.allocate(Frames.HEAD_BYTES);

  private final Writes writes;
  private final Set<StreamConnection> connections = new HashSet<>();
  private final Queue<Answers> unflushed = new ArrayDeque<>();

  /** The budget covers frames that are half read, and shares that wait for their table. */
  public StreamServer(Loop loop, Writes writes, Targets targets, BodyBudget budget) {
    this.loop = loop;
    this.writes = writes;
    this.budget = budget;
    schemas = new Schemas(targets);
    loop.execute(this::sweep);
  }

  /** Serves {@link Frames#PROTOCOL}. */
  public Upgrade forClients() {
    return (channel, caller) -> accept(channel, caller, writes::submit);
  }

  /** Serves {@link Frames#PEER_PROTOCOL}. */
  public Upgrade forPeers() {
    return (channel, caller) -> accept(channel, caller, writes::submitForwarded);
  }

  void closed(StreamConnection connection) {
    connections.remove(connection);
  }

  /** Flushes after the current task, so that a segment's acks take one write per connection. */
  void flushSoon(Answers answers) {
    if (unflushed.isEmpty()) {
      loop.execute(this::flushAll);
    }
    unflushed.add(answers);
  }

  private void accept(Channel channel, Caller caller, BiConsumer<Share, Consumer<Answer>> submit) {
    StreamConnection connection =
        new StreamConnection(this, channel, new Admission(this, caller, submit));
    if (channel.isActive()) {
      connections.add(connection);
      channel.pipeline().addLast(connection);
    }
  }

  private void flushAll() {
    for (Answers answers = unflushed.poll(); answers != null; answers = unflushed.poll()) {
      answers.flush();
    }
  }

  private void sweep() {
    List.copyOf(connections).forEach(connection -> connection.age(SWEEP_MS));
    schemas.age(SWEEP_MS);
    loop.schedule(SWEEP_MS, this::sweep);
  }
}
