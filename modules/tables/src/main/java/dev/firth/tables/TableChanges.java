package dev.firth.tables;

import dev.firth.wire.TableRef;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Carries a drop, a doubling or a new revision through to a table's owners. Used on the loop. */
public interface TableChanges {
  /**
   * Makes sure that no node will ever again acknowledge a write to a table whose head is a
   * tombstone. It must succeed before the table's name is used again. Can be repeated.
   */
  CompletableFuture<Void> close(TableRef table, int buckets);

  /** Sees a doubling that the table's head has begun through to its end. Any number may at once. */
  default CompletableFuture<Void> finishDoubling(TableRef table) {
    return CompletableFuture.completedFuture(null);
  }

  /** Completes once the writers of a table of so many buckets have caught up with its handoffs. */
  default CompletableFuture<Void> awaitWriters(TableRef table, int buckets) {
    return CompletableFuture.completedFuture(null);
  }

  /**
   * Completes once no owner will take new rows for an earlier revision than the table has now.
   * Fails with {@link dev.firth.wire.ErrorCode#UNAVAILABLE} if that takes longer than a handoff.
   */
  default CompletableFuture<Void> announceRevision(TableRef table) {
    return CompletableFuture.completedFuture(null);
  }

  /** Completes once a revision may be shown, as no owner will take new rows for an earlier one. */
  default CompletableFuture<Void> awaitRevision(TableRef table, int revision) {
    return CompletableFuture.completedFuture(null);
  }

  /**
   * Whether the committer, an owner or an heir knows of damage that keeps a table's rows from being
   * committed.
   */
  default CompletableFuture<Boolean> stoppedByDamage(
      TableRef table, int buckets, @Nullable Peer committer) {
    return CompletableFuture.completedFuture(false);
  }
}
