package dev.firth.sim.cost;

import dev.firth.sim.cost.Meters.Count;
import dev.firth.sim.world.World;
import dev.firth.wire.Answer;
import dev.firth.wire.Frames;
import dev.firth.wire.Request;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * A connection of the stream protocol, from a client or a forwarding node. What its node has not
 * yet read waits in it, and is lost when it closes.
 */
public final class StreamSocket {
  /** What the kernels at both ends hold for one client. */
  private static final int BUFFER_BYTES = 256 << 10;

  /** The sending end. It hears nothing once it has closed the socket. */
  public interface Sender {
    void opened();

    /** The socket was full, and has room again. */
    void drained();

    void answered(int tag, Answer answer);

    void failed(String reason);

    /** Whether it can do without this connection. */
    default boolean isOptional() {
      return false;
    }

    /** The node has refused an optional connection. */
    default void declined() {}
  }

  /** A request, or a ping if there is none. */
  record Frame(int tag, @Nullable Request request, long arrivedMs) {
    int bytes() {
      return bytesOf(request);
    }
  }

  private record Reply(int tag, Answer answer) {}

  /** How many real connections it stands for. */
  final int count;

  final Queue<Frame> unread = new ArrayDeque<>();

  private final World world;
  private final Meters meters;
  private final String url;
  private final Sender sender;
  private final OpenFiles senderFiles;
  private List<Reply> replies = new ArrayList<>();
  private @Nullable StreamPort port;
  private long bufferedBytes;
  private boolean open;
  private boolean closed;

  /** Starts to connect, as a client or as a peer. */
  public StreamSocket(
      Datacenter datacenter, String url, boolean peer, OpenFiles senderFiles, Sender sender) {
    this.world = datacenter.world;
    this.meters = datacenter.meters;
    this.url = url;
    this.sender = sender;
    this.senderFiles = senderFiles;
    this.count = peer ? 1 : datacenter.scale;
    datacenter.meters.add(Count.DIALS, count);
    if (senderFiles.open(count)) {
      world.after(2, () -> connect(datacenter.running(url), peer));
    } else {
      closed = true;
      world.after(0, () -> sender.failed("Too many open files"));
    }
  }

  public boolean isOpen() {
    return open && !closed;
  }

  public boolean isFull() {
    return bufferedBytes >= BUFFER_BYTES;
  }

  public void ping() {
    send(Frames.PING_TAG, null);
  }

  public void send(int tag, @Nullable Request request) {
    send(tag, request, true);
  }

  /** Frames that are written together are one message, which the first of them pays for. */
  public void send(int tag, @Nullable Request request, boolean newMessage) {
    if (port instanceof StreamPort to && !closed) {
      bufferedBytes += bytesOf(request);
      int scale = to.machine.scale;
      if (count > 1 && bytesOf(request) == 0) {
        meters.called(request == null ? "client.ping" : "client.ask", scale);
      }
      to.machine.inbound.carry(
          this,
          (long) bytesOf(request) * scale,
          !newMessage ? 0 : request == null ? count : scale,
          () -> arrive(to, tag, request));
    }
  }

  public void close() {
    if (!closed) {
      closed = true;
      unread.clear();
      senderFiles.close(count);
      if (port != null) {
        port.closed(this);
      }
    }
  }

  boolean isOptional() {
    return sender.isOptional();
  }

  void decline() {
    toSender(
        () -> {
          close();
          sender.declined();
        });
  }

  void accepted() {
    toSender(
        () -> {
          open = true;
          sender.opened();
        });
  }

  /** Takes the oldest frame out of the socket. */
  Frame read() {
    Frame frame = unread.remove();
    boolean wasFull = isFull();
    bufferedBytes -= frame.bytes();
    if (wasFull && !isFull()) {
      toSender(sender::drained);
    }
    return frame;
  }

  /** Adds an answer to the next flush, and tells whether it is the first. */
  boolean gather(int tag, Answer answer) {
    replies.add(new Reply(tag, answer));
    return replies.size() == 1;
  }

  void flush() {
    replies.forEach(reply -> toSender(() -> sender.answered(reply.tag(), reply.answer())));
    replies = new ArrayList<>();
  }

  void reset(String reason) {
    toSender(
        () -> {
          close();
          sender.failed(url + " " + reason);
        });
  }

  private void connect(@Nullable Machine machine, boolean peer) {
    if (machine == null) {
      reset("refused the connection");
    } else if (!closed) {
      StreamPort to = peer ? machine.peers : machine.clients;
      port = to.accept(this) ? to : null;
    }
  }

  private void arrive(StreamPort to, int tag, @Nullable Request request) {
    if (!closed) {
      unread.add(new Frame(tag, request, world.nowMs()));
      to.readable(this);
    }
  }

  private static int bytesOf(@Nullable Request request) {
    return request == null ? 0 : request.rows().remaining();
  }

  private void toSender(Runnable news) {
    world.after(
        1,
        () -> {
          if (!closed) {
            news.run();
          }
        });
  }
}
