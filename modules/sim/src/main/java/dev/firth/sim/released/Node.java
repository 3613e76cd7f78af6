package dev.firth.sim.released;

import java.net.URI;

/** A node's address, and whether the group's clients have had trouble with it lately. */
public final class Node {
  private static final long FIRST_SHUN_MS = 4_000;
  private static final long LONGEST_SHUN_MS = 8_000;
  private static final long SERVING_MS = 1_000;

  private final String url;
  private final URI uri;
  private volatile long shunnedUntilMs;
  private volatile long servedAtMs = -SERVING_MS;
  private long shunMs;

  Node(String url) {
    this.url = url;
    uri = URI.create(url);
    if (uri.getHost() == null || !(isTls() || "http".equals(uri.getScheme()))) {
      throw new IllegalArgumentException("A node's URL is like http://host:8471, not " + url);
    }
  }

  /** The client's clock: monotonic, and above zero. */
  public static long nowMs() {
    return 1 + IoThread.world().nowMs();
  }

  public String url() {
    return url;
  }

  public URI uri() {
    return uri;
  }

  public boolean isTls() {
    return "https".equals(uri.getScheme());
  }

  public int port() {
    return uri.getPort() >= 0 ? uri.getPort() : isTls() ? 443 : 80;
  }

  public boolean isShunned() {
    return nowMs() < shunnedUntilMs;
  }

  /** Notes that the node, as an owner, has acknowledged a write of some client of the group. */
  public void served(long nowMs) {
    // Every I/O thread comes here, and a write for each ack would bounce the cache line.
    if (nowMs - servedAtMs > SERVING_MS / 4) {
      servedAtMs = nowMs;
    }
  }

  public boolean isServing() {
    return nowMs() - servedAtMs < SERVING_MS;
  }

  /** Keeps new connections away for a while, and for longer if the trouble has just recurred. */
  public synchronized void shun() {
    long nowMs = nowMs();
    if (nowMs >= shunnedUntilMs) {
      boolean recurred = shunMs > 0 && nowMs - shunnedUntilMs < shunMs;
      shunMs = recurred ? Math.min(2 * shunMs, LONGEST_SHUN_MS) : FIRST_SHUN_MS;
      shunnedUntilMs = nowMs + shunMs;
    }
  }
}
