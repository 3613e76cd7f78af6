package dev.firth.cluster.membership;

import dev.firth.cluster.Member;
import dev.firth.store.Level;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Takes a store from below the lowest {@link Level} up to it. Any number of nodes may do so at
 * once.
 */
public interface Upgrade {
  /** The cause of a refusal to start, which no retry would change. */
  final class StillRunning extends Exception {
    private static final long serialVersionUID = 1L;
  }

  /** Fails, with {@link StillRunning} as the cause, if any of the members is heard from. */
  CompletableFuture<Void> requireStopped(List<Member> members);

  /** Freezes the members, which can no longer join, and migrates what they have stored. */
  CompletableFuture<Void> migrate(List<Member> members);

  /** Whether a node failed to join because its release is too new, or too old, for the cluster. */
  static boolean refused(Throwable error) {
    return error.getCause() instanceof StillRunning || error instanceof Level.TooHigh;
  }
}
