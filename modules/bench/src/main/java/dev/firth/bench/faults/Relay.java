package dev.firth.bench.faults;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.regex.Pattern;

/**
 * A TCP relay in front of a node, or between a node and the store. A cut holds bytes in both
 * directions and closes nothing, as a network that drops packets does; when it heals, what was held
 * arrives late. A limit is shared evenly by the connections that have bytes to pass, as TCP would.
 */
final class Relay implements AutoCloseable {
  private static final int BUFFER_BYTES = 16 << 10;
  private static final int WINDOW_BYTES = 256 << 10;
  private static final int BACKLOG = 4096;

  /** How much unused time a limited link makes up for, as sleeps overshoot. */
  private static final long SLACK_NANOS = 5_000_000;

  /** Who opened a connection. */
  enum Source {
    CLIENT,
    PEER
  }

  /** Nodes upgrade their connections to protocols that no client may ask for. */
  private static final Pattern PEER_REQUEST = Pattern.compile("(?i)upgrade: *firth-");

  private final ServerSocket listener;
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final CompletableFuture<URI> target = new CompletableFuture<>();
  private final List<Source> cuts = new ArrayList<>();

  private double nanosPerByte;
  private long freeAtNanos = System.nanoTime();

  Relay() throws IOException {
    listener = new ServerSocket(0, BACKLOG, InetAddress.getLoopbackAddress());
    // Loopback's own buffer would hide megabytes of what a slow link has yet to carry.
    listener.setReceiveBufferSize(WINDOW_BYTES);
    var _ =
        threads.submit(
            () -> {
              while (true) {
                Socket caller = listener.accept();
                var _ = threads.submit(() -> serve(caller, target.join()));
              }
            });
  }

  String address() {
    return "127.0.0.1:" + listener.getLocalPort();
  }

  /** Names the server, for which connections wait until then. Only the first call counts. */
  void forwardTo(URI server) {
    target.complete(server);
  }

  synchronized void cut(Source source) {
    cuts.add(source);
  }

  synchronized void heal(Source source) {
    cuts.remove(source);
    notifyAll();
  }

  synchronized void limit(double mbPerS) {
    nanosPerByte = 1_000 / mbPerS;
  }

  /** Books the link for some bytes, and tells how long they take to get through. */
  private synchronized Duration book(int bytes) {
    long nowNanos = System.nanoTime();
    freeAtNanos = Math.max(freeAtNanos, nowNanos - SLACK_NANOS) + (long) (bytes * nanosPerByte);
    return Duration.ofNanos(freeAtNanos - nowNanos);
  }

  private synchronized void awaitWhole(Source source) throws InterruptedException {
    while (cuts.contains(source)) {
      wait();
    }
  }

  private Void serve(Socket caller, URI server) throws IOException, InterruptedException {
    try (caller;
        Socket node = new Socket(server.getHost(), server.getPort())) {
      byte[] first = new byte[BUFFER_BYTES];
      int length = Math.max(0, caller.getInputStream().read(first));
      boolean peer = PEER_REQUEST.matcher(new String(first, 0, length, ISO_8859_1)).find();
      Source source = peer ? Source.PEER : Source.CLIENT;
      awaitWhole(source);
      node.getOutputStream().write(first, 0, length);
      var _ = threads.submit(() -> copy(node, caller, source));
      return copy(caller, node, source);
    }
  }

  private Void copy(Socket from, Socket to, Source source)
      throws IOException, InterruptedException {
    try (InputStream in = from.getInputStream();
        OutputStream out = to.getOutputStream()) {
      to.setTcpNoDelay(true);
      byte[] buffer = new byte[BUFFER_BYTES];
      for (int length = 0; length >= 0; ) {
        length = in.read(buffer);
        awaitWhole(source);
        Thread.sleep(book(length));
        out.write(buffer, 0, Math.max(0, length));
      }
    }
    return null;
  }

  @Override
  public void close() throws IOException {
    listener.close();
    threads.shutdownNow();
  }
}
