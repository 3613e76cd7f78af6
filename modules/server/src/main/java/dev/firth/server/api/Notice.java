package dev.firth.server.api;

import dev.firth.runtime.Futures;
import dev.firth.runtime.Loop;
import java.util.concurrent.CompletableFuture;

/**
 * The time in which a leaving node still serves everything but says that it is not ready, so that
 * load balancers turn away from it before it refuses anything. Used on the loop.
 */
public final class Notice {
  private static final long NOTICE_MS = 5_000;

  /** A node that has told no probe that it is ready for this long is behind no load balancer. */
  private static final long TRUSTED_MS = 30_000;

  private final Loop loop;
  private long trustedUntilMs = Long.MIN_VALUE;
  private volatile boolean given;

  public Notice(Loop loop) {
    this.loop = loop;
  }

  /** Completes when the node may stop serving. */
  public CompletableFuture<Void> give() {
    given = true;
    return loop.nowMs() < trustedUntilMs ? loop.sleep(NOTICE_MS) : Futures.done();
  }

  /** Any thread may ask. */
  public boolean given() {
    return given;
  }

  /** What to tell a readiness probe, given whether the node can take writes. */
  boolean answerProbe(boolean able) {
    boolean ready = able && !given;
    if (ready) {
      trustedUntilMs = loop.nowMs() + TRUSTED_MS;
    }
    return ready;
  }
}
