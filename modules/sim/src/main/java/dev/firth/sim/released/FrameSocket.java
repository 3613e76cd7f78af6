package dev.firth.sim.released;

import dev.firth.sim.cost.StreamSocket;
import dev.firth.wire.Answer;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.Share;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The client's end of a simulated stream. */
final class FrameSocket implements StreamSocket.Sender {
  record Tagged(int tag, Share share) {}

  interface Listener {
    void opened();

    @Nullable Tagged nextShare();

    void progressed();

    void answered(int tag, Answer answer);

    void failed(FirthException cause);
  }

  private final StreamSocket socket;
  private final Listener listener;

  FrameSocket(
      Network network,
      IoThread thread,
      Node node,
      Supplier<@Nullable String> token,
      Listener listener) {
    this.listener = listener;
    socket = new StreamSocket(network.datacenter, node.url(), false, network.files, this);
  }

  boolean isOpen() {
    return socket.isOpen();
  }

  void flushSoon() {
    while (isOpen() && !socket.isFull() && listener.nextShare() instanceof Tagged next) {
      socket.send(next.tag(), next.share());
    }
  }

  void poll() {}

  void close() {
    socket.close();
  }

  @Override
  public void opened() {
    listener.opened();
    flushSoon();
  }

  @Override
  public void drained() {
    listener.progressed();
    flushSoon();
  }

  @Override
  public void answered(int tag, Answer answer) {
    listener.answered(tag, answer);
  }

  @Override
  public void failed(String reason) {
    listener.failed(new FirthException(ErrorCode.UNAVAILABLE, reason));
  }
}
