package dev.firth.server;

import dev.firth.runtime.Futures;
import dev.firth.runtime.Loop;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Notices that the process has been paused, and has it catch up with the store before it serves
 * again. A request may come before any timer has run, so each looks at the clocks itself. A
 * suspended machine shows its pause only in the time of day, so both clocks count.
 */
final class WakeCheck {
  /** Rules may be 6 s old before a pause, and a revocation must take effect within 10 s. */
  private static final long PAUSE_MS = 3_500;

  private static final long TICK_MS = 250;

  /** After this, clients are sent to other nodes. */
  private static final long WAIT_MS = 2_000;

  private record State(long tickedMs, long tickedWallMs, CompletableFuture<Void> caughtUp) {}

  private final Loop loop;
  private final Supplier<CompletableFuture<Void>> catchUp;
  private volatile State state;
  private long pauses;

  /** {@code catchUp} runs on the loop, and must not fail. */
  WakeCheck(Loop loop, Supplier<CompletableFuture<Void>> catchUp) {
    this.loop = loop;
    this.catchUp = catchUp;
    state = new State(loop.nowMs(), loop.wallMs(), Futures.done());
    loop.execute(this::tick);
  }

  /** See {@link dev.firth.server.auth.Freshness#afterPause}. Any thread may call. */
  CompletableFuture<Void> caughtUp() {
    State last = state;
    return pausedSince(last) ? Futures.enter(loop, this::note) : last.caughtUp();
  }

  private boolean pausedSince(State last) {
    return Math.max(loop.nowMs() - last.tickedMs(), loop.wallMs() - last.tickedWallMs()) > PAUSE_MS;
  }

  private void tick() {
    loop.schedule(TICK_MS, this::tick);
    var _ = note();
  }

  private CompletableFuture<Void> note() {
    // The clocks are read first, so that a pause amid these lines shows the next time.
    long nowMs = loop.nowMs();
    long wallMs = loop.wallMs();
    boolean paused = pausedSince(state);
    CompletableFuture<Void> caughtUp = paused ? new CompletableFuture<>() : state.caughtUp();
    state = new State(nowMs, wallMs, caughtUp);
    if (paused) {
      loop.schedule(WAIT_MS, () -> caughtUp.completeExceptionally(notYet()));
      catchUp(++pauses, caughtUp);
    }
    return caughtUp;
  }

  /** What was read before a later pause does not count. */
  private void catchUp(long pause, CompletableFuture<Void> waiting) {
    Futures.logFailure(
        catchUp
            .get()
            .thenRun(
                () -> {
                  var _ = note();
                  if (pause == pauses) {
                    state = new State(state.tickedMs(), state.tickedWallMs(), Futures.done());
                    waiting.complete(null);
                  }
                }),
        "Catching up after a pause");
  }

  private static FirthException notYet() {
    return new FirthException(
        ErrorCode.UNAVAILABLE,
        "This node has been paused, and has not caught up with the store. Ask another node.");
  }
}
