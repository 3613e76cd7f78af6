package dev.firth.cluster.log;

import dev.firth.runtime.Futures;
import java.util.concurrent.CompletableFuture;

/**
 * Hooks that the log calls for each segment, so that data which the store loses between two
 * heartbeats is noticed.
 */
public interface LogGuard {
  /** For a log whose writer has no record. */
  LogGuard NONE =
      new LogGuard() {
        @Override
        public CompletableFuture<?> checkStore() {
          return Futures.done();
        }

        @Override
        public void reached(long position) {}
      };

  /** Runs beside each segment's put. Fails if the store has come back with an old or empty disk. */
  CompletableFuture<?> checkStore();

  /** The log is durable below this slot, and its writers are about to be told. */
  void reached(long position);
}
