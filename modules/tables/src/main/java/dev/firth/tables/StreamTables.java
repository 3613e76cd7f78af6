package dev.firth.tables;

import dev.firth.wire.TableName;
import dev.firth.wire.TableRef;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** What ingest needs of tables. Used on the loop. */
public interface StreamTables {
  /**
   * Reads the table's head from the store, after this call. Fails with {@code ErrorCode.NOT_FOUND},
   * or with {@code ErrorCode.INVALID} for a table that takes no streams.
   */
  CompletableFuture<StreamTable> load(TableName name);

  /**
   * As {@link #load(TableName)}, for a table that is known to have existed. It is empty only when
   * the head proves that this very table has been dropped.
   */
  CompletableFuture<Optional<StreamTable>> load(TableRef table);

  /**
   * As {@link #load(TableRef)}, for a table that a client named and that may never have existed.
   */
  CompletableFuture<Optional<StreamTable>> find(TableRef table);

  /**
   * Fails unless the head fits this evidence. Nothing then reads or swaps the head, on any node
   * that hears of it, until it does.
   */
  CompletableFuture<Void> require(TableName name, List<Evidence> evidence);

  /**
   * Offers flushes, in order, and answers with a head that is on the store and in which all of them
   * are taken, or one can never be, or they follow a flush that has not come in time; empty if the
   * table has been dropped. The caller judges by the offsets. Offering a flush twice is harmless.
   *
   * <p>The flushes go to the table's committer, which is replaced if it fails. So this fails only
   * when the store does.
   */
  CompletableFuture<Optional<StreamTable>> commit(TableRef table, List<Flush> flushes);

  /** As {@link #commit}, but without waiting for the next tick, as writers are waiting. */
  CompletableFuture<Optional<StreamTable>> commitUrgently(TableRef table, List<Flush> flushes);

  /**
   * As {@link #commitUrgently}, for the last rows of an incarnation whose log is sealed.
   *
   * @param ends where its buckets end with them, and a time before which those had no next owner
   */
  CompletableFuture<Optional<StreamTable>> rescue(
      TableRef table, List<Flush> flushes, String incarnation, BucketLogs.Ends ends);

  /** Whether a flush may have {@link StoredEntries}, as any committer can read them. */
  default boolean takesStoredEntries() {
    return false;
  }

  /** Says, for people, why the flushes that this node has on offer are in no version yet. */
  String obstacle(TableRef table);

  /**
   * Completes once the head's mark has reached every head that this node has seen. Until then, the
   * store could lose such a head unnoticed, so a log must keep the rows that it has committed.
   */
  CompletableFuture<Void> marked(TableRef table);

  /**
   * Gives a table that is being doubled this many buckets. Every old bucket must be closed, and
   * every new one have its record. Can be repeated.
   */
  CompletableFuture<Optional<StreamTable>> finishDoubling(TableRef table, int buckets);

  /** Reports a flush's files to compaction. See {@link CompactionPauses#ask}. */
  CompletableFuture<Long> pauseAfter(TableRef table, int files);

  /**
   * The committed offsets of all tables. A bucket that is still at its table's origin has 0.
   *
   * @param damaged the names whose heads are damaged. Their offsets are the last ones seen, and are
   *     left out if there are none.
   */
  record Offsets(Map<TableRef, List<Long>> byTable, List<TableName> damaged) {
    public static final Offsets NONE = new Offsets(Map.of(), List.of());
  }

  /** Reads every head. For a damaged one it goes by the cache, or by an earlier result. */
  CompletableFuture<Offsets> offsets(Offsets earlier);

  /** Fetches what {@link #rescue} would need, because it is likely to be called soon. */
  CompletableFuture<Void> warm(TableRef table);
}
