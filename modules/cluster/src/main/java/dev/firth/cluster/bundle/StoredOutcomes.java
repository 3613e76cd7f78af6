package dev.firth.cluster.bundle;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.cluster.membership.Decisions;
import dev.firth.cluster.membership.NodeRecord;
import dev.firth.cluster.membership.NodeRecord.State;
import dev.firth.runtime.Futures;
import dev.firth.store.DamagedException;
import dev.firth.store.Storage;
import dev.firth.store.Stored;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * What the store says of one coordinator's bundles: its record, and once it is dead its verdict.
 */
public record StoredOutcomes(Decisions recorded, @Nullable Verdict verdict) {
  /** Whether a bundle is committed, or null if that is not decided yet. */
  public @Nullable Boolean commits(long bundle) {
    return verdict != null ? (Boolean) verdict.commits(bundle) : recorded.commits(bundle);
  }

  /** Every bundle below this number has an outcome here. */
  long decidedBelow() {
    return verdict != null ? Long.MAX_VALUE : recorded.below();
  }

  /**
   * Reads the outcomes for the parts in one incarnation's log. It fails if that is retired, since a
   * coordinator then forgets the aborts that it kept for it. Takeovers wait for these reads, so all
   * but the first look for the verdict beside the record, and mostly take one trip.
   *
   * @param last what the read before gave, if there was one
   */
  public static CompletableFuture<StoredOutcomes> read(
      Storage storage, String coordinator, String owner, @Nullable StoredOutcomes last) {
    CompletableFuture<@Nullable Verdict> early =
        last == null ? null : verdict(storage, coordinator);
    return NodeRecord.read(storage, coordinator)
        .thenApply(Stored::value)
        .thenCompose(
            record -> {
              boolean checked =
                  last != null
                      && record.state() != State.RETIRED
                      && last.recorded.equals(record.progress().decisions());
              return of(storage, record, record.state() == State.FROZEN ? early : null)
                  .thenCombine(
                      checked ? Futures.done() : requireUnretired(storage, owner),
                      (outcomes, _) -> outcomes);
            });
  }

  /** Only {@link #decidedBelow} of the result can be relied on. */
  public static CompletableFuture<StoredOutcomes> read(Storage storage, String coordinator) {
    return NodeRecord.read(storage, coordinator)
        .thenCompose(found -> of(storage, found.value(), null));
  }

  private static CompletableFuture<Void> requireUnretired(Storage storage, String owner) {
    return NodeRecord.read(storage, owner)
        .thenAccept(
            record -> {
              if (record.value().state() == State.RETIRED) {
                throw new FirthException(ErrorCode.UNAVAILABLE, owner + " is retired");
              }
            });
  }

  private static CompletableFuture<StoredOutcomes> of(
      Storage storage, NodeRecord record, @Nullable CompletableFuture<@Nullable Verdict> early) {
    Decisions recorded = record.progress().decisions();
    boolean retired = record.state() == State.RETIRED;
    // A node that retires by itself has decided everything, and has no verdict.
    if (record.state() == State.LIVE || (retired && recorded.below() > 0)) {
      return completedFuture(new StoredOutcomes(recorded, null));
    }
    String id = record.member().id();
    return (early != null ? early : verdict(storage, id))
        .thenApply(
            verdict -> {
              if (verdict == null && retired) {
                throw DamagedException.missing(Verdict.key(id));
              }
              return new StoredOutcomes(recorded, verdict);
            })
        .whenComplete((_, error) -> storage.damage().report(null, error));
  }

  private static CompletableFuture<@Nullable Verdict> verdict(Storage storage, String coordinator) {
    String key = Verdict.key(coordinator);
    return storage
        .get(key)
        .thenApply(
            found -> found.isEmpty() ? null : Stored.require(key, found, Verdict.class).value());
  }
}
