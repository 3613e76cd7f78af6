package dev.firth.sim.cost;

import dev.firth.cluster.Writes;
import dev.firth.runtime.Futures;
import dev.firth.sim.cost.Meters.Count;
import dev.firth.sim.cost.StreamSocket.Frame;
import dev.firth.wire.Answer;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.Frames;
import dev.firth.wire.Request;
import dev.firth.wire.Share;
import dev.firth.wire.TableName;
import dev.firth.wire.Timeouts;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Consumer;

/**
 * A model of one of the server's stream threads. It reads its connections in turn, hands their
 * shares to the protocol loop while that keeps up, and sends the answers.
 */
final class StreamPort {
  private static final long WAITING_BYTES = 96 << 20;
  private static final int SHARE_BYTES = 4 << 10;
  private static final int FRAMES_PER_TURN = 8;

  /**
   * The server keeps 4,096 files for itself, and a quarter of the rest from optional connections.
   */
  private static final int OPTIONAL_UP_TO = (OpenFiles.LIMIT - 4_096) / 4 * 3;

  private record Held(StreamSocket socket, int tag, Request request) {}

  final Machine machine;

  private final SimThread thread;
  private final Meters meters;
  private final boolean forwarded;
  private final Set<StreamSocket> sockets = new LinkedHashSet<>();
  private final SequencedSet<StreamSocket> ready = new LinkedHashSet<>();
  private final Set<TableName> known = new HashSet<>();
  private final Map<TableName, List<Held>> loading = new HashMap<>();
  private boolean reading;
  private int framesThisTurn;
  private long waitingBytes;
  private long queuedMs;
  private long reassureAtMs;

  StreamPort(Machine machine, SimThread thread, Meters meters, boolean forwarded) {
    this.machine = machine;
    this.thread = thread;
    this.meters = meters;
    this.forwarded = forwarded;
    machine.host.onCrash(() -> sockets.forEach(socket -> socket.reset("closed the connection")));
  }

  /** The kernel takes a connection even for a paused process, which answers when it runs. */
  boolean accept(StreamSocket socket) {
    if (socket.isOptional() && machine.files.now() > OPTIONAL_UP_TO) {
      thread.execute(
          () -> {
            thread.charge(Prices.CONNECT * socket.count);
            socket.decline();
          });
      return false;
    }
    if (!machine.files.open(socket.count)) {
      socket.reset("has too many connections");
      return false;
    }
    sockets.add(socket);
    thread.execute(
        () -> {
          thread.charge(Prices.CONNECT * socket.count);
          machine.inbound.pass(0, 3 * socket.count);
          socket.accepted();
        });
    return true;
  }

  void closed(StreamSocket socket) {
    sockets.remove(socket);
    ready.remove(socket);
    machine.inbound.forget(socket);
    machine.files.close(socket.count);
  }

  void readable(StreamSocket socket) {
    ready.add(socket);
    readSoon();
  }

  private void readSoon() {
    if (!reading && !ready.isEmpty() && waitingBytes < WAITING_BYTES) {
      reading = true;
      thread.execute(this::read);
    }
  }

  private void read() {
    reading = false;
    if (ready.isEmpty()) {
      return;
    }
    StreamSocket socket = ready.getFirst();
    thread.charge(framesThisTurn == 0 ? Prices.READ * socket.count : 0);
    Frame frame = socket.read();
    if (socket.unread.isEmpty()) {
      ready.removeFirst();
      framesThisTurn = 0;
    } else if (++framesThisTurn == FRAMES_PER_TURN) {
      ready.addLast(socket);
      framesThisTurn = 0;
    }
    check(socket, frame);
    readSoon();
  }

  private void check(StreamSocket socket, Frame frame) {
    long nowMs = machine.world.nowMs();
    int copies = frame.request() == null ? socket.count : machine.scale;
    long bytes = (long) frame.bytes() * copies;
    long weight = bytes + (long) SHARE_BYTES * copies;
    long readMs = nowMs - frame.arrivedMs();
    meters.add(forwarded ? Count.BYTES_FROM_PEERS : Count.BYTES_FROM_CLIENTS, bytes);
    thread.charge(Prices.CHECK * copies + bytes * (Prices.CHECK_BYTE + Prices.RECEIVE_BYTE));
    if (readMs + queuedMs > Timeouts.REASSURE_MS && nowMs >= reassureAtMs) {
      reassureAtMs = nowMs + (forwarded ? Timeouts.OVERDUE_MS : Timeouts.PONG_MS);
      sockets.forEach(each -> answer(each, Frames.PING_TAG, Answer.PONG));
    }
    waitingBytes += weight;
    Runnable takeIn =
        () -> {
          double price = bytes > 0 ? Prices.ADMIT : Prices.ASK;
          machine.protocol.charge(price * copies + bytes * Prices.ADMIT_BYTE);
          if (frame.request() instanceof Request request) {
            submitOnceKnown(new Held(socket, frame.tag(), request));
          } else {
            answer(socket, frame.tag(), writes().ping());
          }
          queuedMs = machine.world.nowMs() - nowMs;
          writes().readLate(readMs);
          waitingBytes -= weight;
          readSoon();
        };
    machine.host.loop().admit(takeIn);
  }

  /** The server loads a table's schema before it passes on the first of its shares. */
  private void submitOnceKnown(Held held) {
    TableName name = held.request().table().name();
    if (known.contains(name)) {
      submit(held);
      return;
    }
    List<Held> queue = loading.computeIfAbsent(name, _ -> new ArrayList<>());
    queue.add(held);
    if (queue.size() == 1) {
      Futures.on(
          writes().table(name),
          _ -> {
            known.add(name);
            loading.remove(name);
            queue.forEach(this::submit);
          },
          error -> {
            loading.remove(name);
            Answer refusal = new Answer.Refusal(ErrorCode.UNAVAILABLE, error.toString());
            queue.forEach(each -> answer(each.socket(), each.tag(), refusal));
          });
    }
  }

  private void submit(Held held) {
    long startMs = machine.world.nowMs();
    Request request = held.request();
    Consumer<Answer> callback =
        given -> {
          machine.world.trace(
              () ->
                  "%s %s %s/%d after %d ms: %s"
                      .formatted(
                          forwarded ? "answers a peer's" : "answers a client's",
                          request instanceof Share share ? share.id() : "ask",
                          request.table().name(),
                          request.bucket(),
                          machine.world.nowMs() - startMs,
                          given));
          answer(held.socket(), held.tag(), given);
        };
    if (forwarded) {
      writes().submitForwarded(request, callback);
    } else {
      writes().submit(request, callback);
    }
  }

  private void answer(StreamSocket socket, int tag, Answer answer) {
    if (socket.gather(tag, answer)) {
      thread.execute(
          () -> {
            if (socket.isOpen()) {
              thread.charge(Prices.ANSWER * socket.count);
              machine.outbound.pass(0, socket.count);
              socket.flush();
            }
          });
    }
  }

  private Writes writes() {
    return machine.host.node().writes();
  }
}
