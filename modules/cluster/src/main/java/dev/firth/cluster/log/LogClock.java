package dev.firth.cluster.log;

import dev.firth.runtime.Futures;
import dev.firth.wire.TableRef;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;

/** Keeps a log's dates in order with those of other logs, though clocks may have stood still. */
public interface LogClock {
  /** For a log whose writer has no peers. */
  LogClock ALONE =
      new LogClock() {
        @Override
        public CompletableFuture<Void> check(Collection<TableRef> tables) {
          return Futures.done();
        }

        @Override
        public CompletableFuture<Void> announce(Collection<TableRef> tables) {
          return Futures.done();
        }

        @Override
        public long leadMs() {
          return 0;
        }
      };

  /** Completes once the clock has reached every time that these tables' owners have announced. */
  CompletableFuture<Void> check(Collection<TableRef> tables);

  /** Completes once the time of this call will be found by every later {@link #check}. */
  CompletableFuture<Void> announce(Collection<TableRef> tables);

  /** A figure that rises by as much as the clock is moved up to a peer's. */
  long leadMs();
}
