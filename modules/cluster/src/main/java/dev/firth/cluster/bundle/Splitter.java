package dev.firth.cluster.bundle;

import dev.firth.cluster.Context;
import dev.firth.cluster.ingest.OwnedTable;
import dev.firth.rows.RowSchema;
import dev.firth.runtime.Futures;
import dev.firth.tables.StreamTable;
import dev.firth.wire.Share;
import java.util.concurrent.Callable;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Splits one table's writes under the N that it has now. */
final class Splitter {
  /** A larger write is split off the loop. */
  private static final int SMALL_BYTES = 64 << 10;

  /** So is one of more rows, as finding their buckets takes longer than handing it over. */
  private static final int FEW_ROWS = 64;

  private final Context context;
  private final OwnedTable table;
  private final BiConsumer<PendingWrite, @Nullable Throwable> ended;

  /** {@code ended} hears of each write that was split off the loop, or could not be. */
  Splitter(Context context, OwnedTable table, BiConsumer<PendingWrite, @Nullable Throwable> ended) {
    this.context = context;
    this.table = table;
    this.ended = ended;
  }

  /** The write's split, or null while that is being made. */
  @Nullable SplitWrite split(PendingWrite write) {
    StreamTable current = table.known().current();
    int buckets = current.layout().buckets();
    if (write.split != null && write.split.buckets() == buckets) {
      return write.split;
    } else if (write.splitting) {
      return null;
    }
    write.stored.clear();
    Share share = write.sorted;
    RowSchema first = table.schemaUnder(current.firstBuckets(), share.schemaId());
    RowSchema now = table.schemaUnder(buckets, share.schemaId());
    int home = table.homeOf(share.id(), buckets);
    if (share.rows().remaining() <= SMALL_BYTES && share.rowCount() <= FEW_ROWS) {
      write.split = SplitWrite.of(share, first, now, home);
      return write.split;
    }
    Callable<SplitWrite> work = () -> SplitWrite.of(share, first, now, home);
    write.splitting = true;
    Futures.on(
        write
            .lease()
            .keepDuring(context.loop().serve(work))
            .whenComplete((_, _) -> write.splitting = false),
        split -> {
          write.split = split;
          ended.accept(write, null);
        },
        error -> ended.accept(write, error));
    return null;
  }
}
