package dev.firth.cluster.bundle;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.cluster.membership.Decisions;
import dev.firth.cluster.membership.NodeRecord;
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
   * coordinator then forgets the aborts that it kept for it.
   */
  public static CompletableFuture<StoredOutcomes> read(
      Storage storage, String coordinator, String owner) {
    return read(storage, coordinator)
        .thenCompose(
            outcomes ->
                NodeRecord.read(storage, owner)
                    .thenApply(
                        record -> {
                          if (record.value().state() == NodeRecord.State.RETIRED) {
                            throw new FirthException(ErrorCode.UNAVAILABLE, owner + " is retired");
                          }
                          return outcomes;
                        }));
  }

  /** Only {@link #decidedBelow} of the result can be relied on. */
  public static CompletableFuture<StoredOutcomes> read(Storage storage, String coordinator) {
    return NodeRecord.read(storage, coordinator)
        .thenCompose(
            found -> {
              NodeRecord record = found.value();
              Decisions recorded = record.progress().decisions();
              // A node that retires by itself has decided everything, and has no verdict.
              boolean drained = record.state() == NodeRecord.State.RETIRED && recorded.below() > 0;
              return record.state() == NodeRecord.State.LIVE || drained
                  ? completedFuture(new StoredOutcomes(recorded, null))
                  : withVerdict(storage, record);
            });
  }

  private static CompletableFuture<StoredOutcomes> withVerdict(Storage storage, NodeRecord record) {
    String key = Verdict.key(record.member().id());
    return storage
        .get(key)
        .thenApply(
            found -> {
              if (found.isEmpty() && record.state() == NodeRecord.State.RETIRED) {
                throw DamagedException.missing(key);
              }
              Verdict verdict =
                  found.isEmpty() ? null : Stored.require(key, found, Verdict.class).value();
              return new StoredOutcomes(record.progress().decisions(), verdict);
            })
        .whenComplete((_, error) -> storage.damage().report(null, error));
  }
}
