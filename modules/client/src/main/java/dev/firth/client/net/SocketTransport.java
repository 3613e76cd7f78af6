package dev.firth.client.net;

import dev.firth.client.route.Node;
import dev.firth.client.stream.Link;
import dev.firth.client.stream.Transport;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One client's real sockets, on one of its group's threads. */
public final class SocketTransport implements Transport {
  private final Network network;
  private final IoThread thread;
  private final Supplier<@Nullable String> token;
  private final boolean compress;

  public SocketTransport(Network network, Supplier<@Nullable String> token, boolean compress) {
    this.compress = compress;
    this.network = network;
    this.token = token;
    thread = network.nextThread();
  }

  @Override
  public long nowMs() {
    return IoThread.nowMs();
  }

  @Override
  public RandomGenerator random() {
    return ThreadLocalRandom.current();
  }

  @Override
  public void execute(Runnable task) {
    thread.execute(task);
  }

  @Override
  public void after(long delayMs, Runnable task) {
    thread.after(delayMs, task);
  }

  @Override
  public void startTicks(Runnable ticker) {
    thread.startTicks(ticker);
  }

  @Override
  public void stopTicks(Runnable ticker) {
    thread.stopTicks(ticker);
  }

  @Override
  public boolean hasRoom() {
    return network.hasRoom();
  }

  @Override
  public Link dial(Node node, Link.Listener listener) {
    return new FrameSocket(network, thread, node, token, compress, listener);
  }
}
