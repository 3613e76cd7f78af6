package dev.firth.server.api;

import dev.firth.runtime.Futures;
import dev.firth.runtime.Gate;
import dev.firth.runtime.Loop;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

/**
 * Runs the requests that are cheap to make and may be dear to answer, such as loading a table's
 * metadata: some at a time, in the order that they came, and behind the node's own work. A
 * connection has one request here at most, so each gets its turn.
 */
final class Reads {
  /** Each mostly waits for one read of the store, so a node answers about 500 a second. */
  private static final int AT_ONCE = 64;

  /** As many as are answered in the time that a client waits for one. */
  private static final int MOST_WAITING = 32 * AT_ONCE;

  /** A read that takes longer is waiting for a part of the store, which the next may not need. */
  private static final long TURN_MS = 1_000;

  private final Shares shares = new Shares(AT_ONCE);
  private final Loop loop;
  private final Gate gate = new Gate(AT_ONCE);
  private final AtomicInteger waiting = new AtomicInteger();

  Reads(Loop loop) {
    this.loop = loop;
  }

  /** Any thread may call. The work runs on the loop. */
  <T> CompletableFuture<T> run(List<String> about, Supplier<CompletableFuture<T>> work) {
    if (waiting.incrementAndGet() > MOST_WAITING) {
      waiting.decrementAndGet();
      throw new FirthException(ErrorCode.OVERLOADED, "The node has too many reads waiting");
    }
    CompletableFuture<T> result = new CompletableFuture<>();
    loop.admit(() -> Futures.pipe(shares.run(about, 1, () -> inTurn(work)), result));
    return result.whenComplete((_, _) -> waiting.decrementAndGet());
  }

  private <T> CompletableFuture<T> inTurn(Supplier<CompletableFuture<T>> work) {
    CompletableFuture<T> result = new CompletableFuture<>();
    var _ =
        gate.run(
            1,
            () -> {
              Futures.pipe(Futures.done().thenCompose(_ -> work.get()), result);
              return Futures.within(loop, TURN_MS, "A read", result);
            });
    return result;
  }
}
