package dev.firth.rows.format;

import java.util.concurrent.Callable;
import java.util.concurrent.Semaphore;

/**
 * Bounds how many conversions take much memory at once. A small body may unpack or encode to a
 * large write, which shows only as it is converted. So a conversion waits for its turn just before
 * it first grows large, and keeps that until it ends. Safe for any thread.
 */
public final class Swelling {
  private static final long LARGE_BYTES = 4 << 20;
  private static final ScopedValue<Turn> TURN = ScopedValue.newInstance();

  private final class Turn {
    boolean taken;

    void take() {
      if (!taken) {
        turns.acquireUninterruptibly();
        taken = true;
      }
    }
  }

  private final Semaphore turns;

  public Swelling(int atOnce) {
    turns = new Semaphore(atOnce, true);
  }

  /** Runs a conversion, which must wait for nothing else. */
  public <T> T convert(Callable<T> conversion) throws Exception {
    Turn turn = new Turn();
    try {
      return ScopedValue.where(TURN, turn).call(conversion::call);
    } finally {
      if (turn.taken) {
        turns.release();
      }
    }
  }

  /** Called before this thread's conversion, if it runs one, grows to so many bytes. */
  public static void growingTo(long bytes) {
    if (bytes > LARGE_BYTES && TURN.isBound()) {
      TURN.get().take();
    }
  }
}
