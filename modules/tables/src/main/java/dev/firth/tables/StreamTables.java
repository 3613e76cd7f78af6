package dev.firth.tables;

import dev.firth.wire.ErrorCode;
import dev.firth.wire.TableName;
import dev.firth.wire.TableRef;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** What ingest needs of tables. Used on the loop. */
public interface StreamTables {
  /**
   * Reads the table's head from the store, after this call. Fails with {@link ErrorCode#NOT_FOUND},
   * or with {@link ErrorCode#INVALID} for a table that takes no streams.
   */
  CompletableFuture<StreamTable> load(TableName name);

  /** As {@link #load(TableName)}; empty once this very table has been dropped. */
  CompletableFuture<Optional<StreamTable>> load(TableRef table);

  /**
   * Offers flushes, in order, and answers with a head that is on the store and in which each of
   * them is either taken or can never be; empty if the table has been dropped. The caller judges by
   * the offsets. Offering a flush twice is harmless.
   *
   * <p>The flushes go to the table's committer, then to its deputy, and if neither answers this
   * node swaps the head itself. Fails only when the store does.
   */
  CompletableFuture<Optional<StreamTable>> commit(TableRef table, List<Flush> flushes);

  /** As {@link #commit}, but the committer does not wait for other flushes: writers are waiting. */
  CompletableFuture<Optional<StreamTable>> commitUrgently(TableRef table, List<Flush> flushes);

  /** As {@link #commit}, but at once and on this node, for rows that are already late. */
  CompletableFuture<Optional<StreamTable>> commitHere(TableRef table, List<Flush> flushes);

  /** Fetches what {@link #commitHere} would need, because it is likely to be called soon. */
  CompletableFuture<Void> warm(TableRef table);
}
