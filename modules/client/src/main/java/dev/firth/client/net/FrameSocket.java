package dev.firth.client.net;

import dev.firth.client.route.Node;
import dev.firth.client.stream.Link;
import dev.firth.wire.Answer;
import dev.firth.wire.FirthException;
import dev.firth.wire.Frames;
import dev.firth.wire.Request;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The client's end of a stream: it connects, upgrades, then sends requests and reads answers. It
 * holds bytes of its own only while the socket is full or an answer is half read.
 */
final class FrameSocket implements Link {
  private interface Step {
    void run() throws IOException;
  }

  private enum State {
    CONNECTING,
    SECURING,
    UPGRADING,
    OPEN,
    CLOSED
  }

  private final Network network;
  private final IoThread thread;
  private final Node node;
  private final Supplier<@Nullable String> token;
  private final boolean compress;
  private final Listener listener;
  private State state = State.CONNECTING;
  private @Nullable InetAddress dialled;
  private @Nullable SocketChannel channel;
  private @Nullable PlainPipe socket;
  private @Nullable Pipe pipe;
  private @Nullable ByteBuffer unsentRows;
  private @Nullable ByteBuffer partialAnswer;
  private String lastOwner = "";
  private String run = "";
  private boolean pingDue;
  private boolean flushDue;

  FrameSocket(
      Network network,
      IoThread thread,
      Node node,
      Supplier<@Nullable String> token,
      boolean compress,
      Listener listener) {
    this.compress = compress;
    this.network = network;
    this.thread = thread;
    this.node = node;
    this.token = token;
    this.listener = listener;
    network.count(1);
    network.resolve(node, thread, address -> attempt(() -> connect(address)));
  }

  private boolean isOpen() {
    return state == State.OPEN;
  }

  @Override
  public void flushSoon() {
    if (!flushDue && isOpen()) {
      flushDue = true;
      thread.atEndOfTurn(() -> attempt(this::flush));
    }
  }

  @Override
  public String run() {
    return run;
  }

  @Override
  public void ping() {
    pingDue = true;
    flushSoon();
  }

  @Override
  public void poll() {
    attempt(this::read);
  }

  @Override
  public void close() {
    if (state == State.CLOSED) {
      return;
    }
    if (state == State.CONNECTING && dialled != null) {
      network.neverConnected(node, dialled);
    }
    state = State.CLOSED;
    network.count(-1);
    try {
      if (channel != null) {
        channel.close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void attempt(Step step) {
    try {
      if (state != State.CLOSED) {
        step.run();
      }
    } catch (IOException e) {
      fail(Http.unreachable(node.url(), e));
    } catch (FirthException e) {
      fail(e);
    }
  }

  private void fail(FirthException cause) {
    close();
    listener.failed(cause);
  }

  private void connect(InetSocketAddress address) throws IOException {
    if (address.isUnresolved()) {
      throw new UnknownHostException("its name is unknown");
    }
    dialled = address.getAddress();
    channel = SocketChannel.open();
    channel.configureBlocking(false);
    channel.setOption(StandardSocketOptions.TCP_NODELAY, true);
    // Whatever is unsent at the close has been sent elsewhere, and a reset frees the port at once.
    channel.setOption(StandardSocketOptions.SO_LINGER, 0);
    SelectionKey key = channel.register(thread.selector, SelectionKey.OP_CONNECT);
    Step ready = () -> ready(key);
    key.attach((Runnable) () -> attempt(ready));
    if (channel.connect(address)) {
      connected(key);
    }
  }

  private void ready(SelectionKey key) throws IOException {
    if (socket == null) {
      if (((SocketChannel) key.channel()).finishConnect()) {
        connected(key);
      }
      return;
    }
    if (key.isWritable() && socket.drain()) {
      listener.progressed();
      flushSoon();
    }
    if (key.isReadable()) {
      read();
    }
  }

  private void connected(SelectionKey key) throws IOException {
    socket = new PlainPipe(key, thread);
    pipe = node.isTls() ? new TlsPipe(socket, network.engineFor(node), thread) : socket;
    state = State.SECURING;
    upgradeOnceSecure(pipe);
  }

  private void upgradeOnceSecure(Pipe pipe) throws IOException {
    if (state == State.SECURING && pipe.isReady()) {
      state = State.UPGRADING;
      pipe.send(Upgrade.request(node, token.get(), listener.isOptional()));
    }
  }

  private void read() throws IOException {
    if (pipe == null) {
      return;
    }
    ByteBuffer in = Pipe.join(partialAnswer, pipe.receive());
    upgradeOnceSecure(pipe);
    if (state == State.UPGRADING) {
      run = Upgrade.runIn(in);
      if (Upgrade.accepted(node, in)) {
        state = State.OPEN;
        listener.opened();
        flushSoon();
      }
    }
    while (isOpen() && readAnswer(in)) {}
    partialAnswer = Pipe.keep(in);
  }

  private boolean readAnswer(ByteBuffer in) throws IOException {
    if (in.remaining() < Frames.LENGTH_BYTES) {
      return false;
    }
    int start = in.position() + Frames.LENGTH_BYTES;
    int length = in.getInt(in.position());
    if (length < Frames.MIN_BYTES || length > Frames.ANSWER_BYTES) {
      throw new IOException("it sent a frame of " + length + " bytes");
    } else if (in.limit() - start < length) {
      return false;
    }
    ByteBuffer frame = in.slice(start, length);
    in.position(start + length);
    Answer answer = Frames.getAnswer(frame, lastOwner);
    if (answer instanceof Answer.Refusal refusal && Frames.tag(frame) == Frames.NO_TAG) {
      throw new IOException(refusal.message());
    }
    String owner = Frames.ownerAfter(answer, lastOwner);
    // The node's own copy of its name is in the CPU's cache, and a connection's seldom is.
    lastOwner = owner.equals(node.url()) ? node.url() : owner;
    listener.answered(Frames.tag(frame), answer);
    return true;
  }

  private void flush() throws IOException {
    flushDue = false;
    while (pipe != null && socket != null && !socket.isFull()) {
      ByteBuffer out = thread.plainOut.clear();
      fill(out);
      if (out.position() == 0) {
        return;
      }
      pipe.send(out.flip());
    }
  }

  /** If that saves bytes, replaces the head at {@code start}. Returns what must follow the head. */
  private static ByteBuffer compressed(ByteBuffer out, int start, int tag, ByteBuffer rows) {
    int typeAt = start + Frames.LENGTH_BYTES;
    ByteBuffer head = out.slice(typeAt, out.position() - typeAt);
    byte[] packed = Gzip.compress(head, rows);
    int length = Frames.MIN_BYTES + 1 + packed.length;
    if (length >= head.remaining() + rows.remaining()) {
      return rows;
    }
    out.position(start).putInt(length).put(Frames.COMPRESSED).putInt(tag).put(Frames.GZIP);
    return ByteBuffer.wrap(packed);
  }

  private void fill(ByteBuffer out) {
    while (out.remaining() >= Frames.HEAD_BYTES) {
      if (unsentRows == null) {
        if (pingDue) {
          pingDue = false;
          Frames.putPing(out, Frames.PING_TAG);
          continue;
        }
        Tagged next = listener.next();
        if (next == null) {
          return;
        }
        Request request = next.request();
        int start = out.position();
        Frames.putHead(out, next.tag(), request);
        unsentRows = request.rows().duplicate();
        if (compress && unsentRows.hasRemaining()) {
          unsentRows = compressed(out, start, next.tag(), unsentRows);
        }
      }
      int bytes = Math.min(out.remaining(), unsentRows.remaining());
      out.put(out.position(), unsentRows, unsentRows.position(), bytes);
      out.position(out.position() + bytes);
      if (!unsentRows.position(unsentRows.position() + bytes).hasRemaining()) {
        unsentRows = null;
      }
    }
  }
}
