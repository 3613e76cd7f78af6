package dev.firth.cluster.log;

import dev.firth.runtime.Futures;
import java.util.concurrent.CompletableFuture;

/**
 * Hooks that the log calls for each segment, so that a clock which has stood still is noticed, and
 * so is data which the store loses between two heartbeats.
 */
public interface LogGuard {
  /** For a log whose writer has no record. */
  LogGuard NONE =
      new LogGuard() {
        @Override
        public CompletableFuture<?> checkClock() {
          return Futures.done();
        }

        @Override
        public long clockLeadMs() {
          return 0;
        }

        @Override
        public CompletableFuture<?> checkStore() {
          return Futures.done();
        }

        @Override
        public long checkedWriteMs() {
          return Long.MAX_VALUE;
        }

        @Override
        public boolean checkIsSlow() {
          return false;
        }

        @Override
        public void reached(long position) {}
      };

  /** Runs before a segment's put. Completes once the clock has made up for any stop until now. */
  CompletableFuture<?> checkClock();

  /** A figure that rises by as much as the clock is moved up to a peer's. */
  long clockLeadMs();

  /** Runs beside each segment's put. Fails if the store has come back with an old or empty disk. */
  CompletableFuture<?> checkStore();

  /** When the write was sent that {@link #checkStore} looks for. */
  long checkedWriteMs();

  /** Whether {@link #checkStore} reads from a slow part of the store. */
  boolean checkIsSlow();

  /** The log is durable below this slot, and its writers are about to be told. */
  void reached(long position);
}
