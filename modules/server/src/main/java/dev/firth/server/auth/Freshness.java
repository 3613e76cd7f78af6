package dev.firth.server.auth;

import dev.firth.runtime.Futures;
import java.util.concurrent.CompletableFuture;

/**
 * Tells when a node may serve clients, given that it may have missed a revocation or a restore
 * while it was paused. Any thread may call.
 */
public interface Freshness {
  /** That of a node which is never paused. */
  Freshness ALWAYS =
      new Freshness() {
        @Override
        public CompletableFuture<Void> afterPause() {
          return Futures.done();
        }

        @Override
        public CompletableFuture<Void> confirmed() {
          return Futures.done();
        }
      };

  /**
   * Completes once the node has read the store after the last pause that its clocks show. That is
   * nearly always so already. Fails with {@code unavailable} if it takes long.
   */
  CompletableFuture<Void> afterPause();

  /**
   * As {@link #afterPause}, and a node with tokens also asks for newer rules. That covers a pause
   * that stopped its clocks, and costs a call to another node.
   */
  CompletableFuture<Void> confirmed();
}
