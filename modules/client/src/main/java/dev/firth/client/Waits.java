package dev.firth.client;

import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Blocking, for an API that has no checked exceptions. */
final class Waits {
  interface Wait {
    void run() throws InterruptedException;
  }

  private Waits() {}

  static void interruptibly(Wait wait) {
    try {
      wait.run();
    } catch (InterruptedException e) {
      throw interrupted(e);
    }
  }

  /** The future's value. Its failure is thrown as it is. */
  static <T> T result(CompletableFuture<T> future) {
    try {
      return future.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  static void sleep(long ms) {
    interruptibly(() -> Thread.sleep(ms));
  }

  /** Restores the thread's flag, and gives the failure to throw. */
  static FirthException interrupted(InterruptedException cause) {
    Thread.currentThread().interrupt();
    return new FirthException(ErrorCode.UNAVAILABLE, "Interrupted while waiting for Firth", cause);
  }
}
