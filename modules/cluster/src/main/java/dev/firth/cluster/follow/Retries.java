package dev.firth.cluster.follow;

import dev.firth.runtime.Futures;
import dev.firth.runtime.Loop;
import dev.firth.runtime.Timing;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** Repeats a call's attempts through handoffs, until one has a result or the time is up. */
final class Retries<T> {
  private static final long FIRST_PAUSE_MS = 25;

  /** One try. An empty result asks for another at once. */
  interface Attempt<T> {
    /**
     * Makes the try.
     *
     * @param afterFailure whether the last one failed
     * @param abandoned tells whether the result is no longer wanted
     */
    CompletableFuture<Optional<T>> run(boolean afterFailure, BooleanSupplier abandoned);
  }

  private final Loop loop;
  private final Attempt<T> attempt;
  private final CompletableFuture<T> result = new CompletableFuture<>();
  private long pauseMs = FIRST_PAUSE_MS;
  private String lastFailure = "The node or the store is busy";

  private Retries(Loop loop, Attempt<T> attempt) {
    this.loop = loop;
    this.attempt = attempt;
  }

  /** Cancelling the result stops the attempts. */
  static <T> CompletableFuture<T> within(Loop loop, long limitMs, Attempt<T> attempt) {
    Retries<T> retries = new Retries<>(loop, attempt);
    Loop.Timer timer = loop.schedule(limitMs, retries::giveUp);
    var _ = retries.result.whenComplete((_, _) -> timer.cancel());
    retries.next(false);
    return retries.result;
  }

  private void next(boolean afterFailure) {
    if (!result.isDone()) {
      Futures.on(
          Futures.done().thenCompose(_ -> attempt.run(afterFailure, result::isDone)),
          found -> found.ifPresentOrElse(result::complete, () -> loop.execute(() -> next(false))),
          this::failed);
    }
  }

  private void failed(Throwable error) {
    if (error instanceof FirthException refusal && passes(refusal.code())) {
      lastFailure = refusal.getMessage();
      loop.schedule(pauseMs, () -> next(true));
      pauseMs = Math.min(2 * pauseMs, Timing.BEAT_MS);
    } else {
      result.completeExceptionally(error);
    }
  }

  private static boolean passes(ErrorCode code) {
    return code == ErrorCode.NOT_OWNER || code == ErrorCode.UNAVAILABLE;
  }

  private void giveUp() {
    result.completeExceptionally(
        new FirthException(
            ErrorCode.UNAVAILABLE, "The bucket could not be read in time. " + lastFailure));
  }
}
