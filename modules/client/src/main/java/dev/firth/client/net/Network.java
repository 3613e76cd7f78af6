package dev.firth.client.net;

import dev.firth.client.route.Node;
import dev.firth.wire.Addresses;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLParameters;

/** A group's I/O threads, and what all its sockets have in common. */
public final class Network implements AutoCloseable {

  private final List<IoThread> threads;
  private final SSLContext tls;
  private final int maxConnections;
  private final AtomicInteger turn = new AtomicInteger();
  private final AtomicInteger connections = new AtomicInteger();

  public Network(int threadCount, SSLContext tls, int maxConnections) {
    threads = IntStream.range(0, threadCount).mapToObj(IoThread::start).toList();
    this.tls = tls;
    this.maxConnections = maxConnections;
  }

  /** A few threads for work that blocks. They exist only while there is some. */
  public static Executor helpers(String name) {
    return helpers(name, 2);
  }

  public static Executor helpers(String name, int threads) {
    ThreadPoolExecutor pool =
        new ThreadPoolExecutor(
            threads,
            threads,
            5,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            task -> {
              Thread thread = new Thread(task, name);
              thread.setDaemon(true);
              return thread;
            });
    pool.allowCoreThreadTimeOut(true);
    return pool;
  }

  public IoThread nextThread() {
    return threads.get(Math.floorMod(turn.getAndIncrement(), threads.size()));
  }

  public int connections() {
    return connections.get();
  }

  /** Whether a connection that is merely useful may be opened. */
  public boolean hasRoom() {
    return connections.get() < maxConnections;
  }

  void count(int change) {
    connections.addAndGet(change);
  }

  /** Looks a name up away from the I/O thread, and answers on it. */
  void resolve(Node node, IoThread thread, Consumer<InetSocketAddress> callback) {
    String host = node.uri().getHost();
    CompletableFuture<?> unused =
        Addresses.SYSTEM
            .next(host)
            .thenApply(address -> new InetSocketAddress(address, node.port()))
            .exceptionally(error -> InetSocketAddress.createUnresolved(host, node.port()))
            .thenAccept(address -> thread.execute(() -> callback.accept(address)));
  }

  /** Has the next connection to the node try another of its addresses. */
  void neverConnected(Node node, InetAddress address) {
    Addresses.SYSTEM.failed(node.uri().getHost(), address);
  }

  SSLEngine engineFor(Node node) {
    SSLEngine engine = tls.createSSLEngine(node.uri().getHost(), node.port());
    engine.setUseClientMode(true);
    SSLParameters parameters = engine.getSSLParameters();
    parameters.setEndpointIdentificationAlgorithm("HTTPS");
    engine.setSSLParameters(parameters);
    return engine;
  }

  @Override
  public void close() {
    threads.forEach(IoThread::finish);
  }
}
