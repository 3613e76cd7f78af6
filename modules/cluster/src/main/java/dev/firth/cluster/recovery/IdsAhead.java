package dev.firth.cluster.recovery;

import dev.firth.cluster.directory.BucketRecords.Read;
import dev.firth.ids.IdSnapshot;
import dev.firth.ids.WriteIds;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Stores the write IDs of one table of a sealed log while the verdict on its bundles is still being
 * put. If another verdict is there first, no record names them, and they are stored again.
 */
final class IdsAhead {
  private final WriteIds ids;
  private final ReadAhead source;
  private @Nullable CompletableFuture<List<IdSnapshot>> stored;

  /**
   * @param counted the table once the verdict is known
   * @param left the records of the buckets that are to be handed on
   */
  IdsAhead(
      WriteIds ids,
      ReadAhead source,
      TableRecovery logged,
      CompletableFuture<TableRecovery> counted,
      CompletableFuture<List<Read>> left) {
    this.ids = ids;
    this.source = source;
    // Whatever fails here fails again in store, which reports it.
    var _ =
        source
            .likelyCounted(logged, counted)
            .thenAcceptBoth(
                left, (likely, reads) -> stored = counted.isDone() ? null : extend(likely, reads));
  }

  /** Takes what the constructor's futures have given. */
  CompletableFuture<List<IdSnapshot>> store(TableRecovery counted, List<Read> left) {
    return stored != null && source.wasAsExpected(counted.ref()) ? stored : extend(counted, left);
  }

  private CompletableFuture<List<IdSnapshot>> extend(TableRecovery table, List<Read> left) {
    return ids.extend(left.stream().map(table::ids).toList());
  }
}
