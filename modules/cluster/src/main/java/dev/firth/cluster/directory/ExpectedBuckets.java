package dev.firth.cluster.directory;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.cluster.Context;
import dev.firth.cluster.KnownTables;
import dev.firth.cluster.Member;
import dev.firth.ids.IdSnapshot;
import dev.firth.ids.WriteIds;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Json;
import dev.firth.store.Feature;
import dev.firth.wire.TableRef;
import dev.firth.wire.Timeouts;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Has the next owner of moving buckets read their tables' heads and their write IDs while the move
 * is under way. It holds nothing for them but cached reads, so a notice may be lost, or come to
 * nothing.
 */
public final class ExpectedBuckets {
  private static final String EXPECT = "expect-buckets";

  /** A move that takes longer is adopted as a takeover's is. */
  private static final long EXPECTED_MS = 2 * Timeouts.SILENT_MS;

  record Notice(List<TableRef> tables, List<IdSnapshot.Run> runs) {}

  private final Context context;
  private final KnownTables tables;
  private final WriteIds ids;
  private final Map<TableRef, CompletableFuture<Boolean>> heads = new HashMap<>();

  ExpectedBuckets(Context context, KnownTables tables, WriteIds ids) {
    this.context = context;
    this.tables = tables;
    this.ids = ids;
    context
        .peers()
        .serve(
            EXPECT,
            request -> {
              hear(Json.read(request, Notice.class));
              return completedFuture(new byte[0]);
            });
  }

  /** Tells a node that buckets of these tables are coming, with these runs among their IDs. */
  public void tell(Member next, List<TableRef> of, List<IdSnapshot.Run> runs) {
    if (context.level().allows(Feature.PREPARED_MOVES)) {
      byte[] notice = Json.write(new Notice(of, runs));
      var _ = context.peers().call(next.url(), EXPECT, notice, Timeouts.SILENT_MS);
    }
  }

  /**
   * Whether this node has lately read the table's head, and has missed no notice of a change since.
   */
  CompletableFuture<Boolean> hasRead(TableRef table) {
    return heads.getOrDefault(table, completedFuture(false));
  }

  private void hear(Notice notice) {
    if (context.life().over()) {
      return;
    }
    // The adoption reads the IDs again if this fails, and reports any damage.
    var _ = ids.readAhead(notice.runs());
    for (TableRef table : notice.tables()) {
      CompletableFuture<Boolean> read =
          heads.compute(table, (_, begun) -> begun == null ? readHead(table) : begun.copy());
      context.life().after(EXPECTED_MS, () -> heads.remove(table, read));
    }
  }

  /** A node ignores the changes of a table that it has yet to meet, so a first read is repeated. */
  private CompletableFuture<Boolean> readHead(TableRef table) {
    return Futures.done()
        .thenCompose(_ -> tables.find(table))
        .thenCompose(_ -> tables.refresh(table))
        .handle((_, error) -> error == null);
  }
}
