package dev.firth.server.ingest;

import dev.firth.cluster.Writes;
import dev.firth.rows.RowSchema;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Loop;
import dev.firth.tables.StreamTable;
import dev.firth.wire.TableName;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** Finds tables by name for threads other than the loop, mostly without a trip to it. */
public final class Targets {
  private static final long TRUSTED_MS = 1_000;
  private static final long FORGOTTEN_MS = 60_000;

  private record Known(Target target, long atMs) {}

  private final Loop loop;
  private final Writes writes;
  private final Map<TableName, Known> known = new ConcurrentHashMap<>();

  /** The loop's clock must be safe to read from any thread. */
  public Targets(Loop loop, Writes writes) {
    this.loop = loop;
    this.writes = writes;
    loop.execute(this::forgetUnused);
  }

  /** The table as the node knew it a moment ago. Usually the future is already complete. */
  public CompletableFuture<Target> recent(TableName name) {
    Known entry = known.get(name);
    if (entry != null && loop.nowMs() - entry.atMs() < TRUSTED_MS) {
      return CompletableFuture.completedFuture(entry.target());
    }
    return Futures.enter(loop, () -> writes.table(name).thenApply(table -> remember(name, table)));
  }

  /**
   * The table from a head read after this call. However many ask, a table has one read in flight at
   * a time, so a flood of bad writes costs the store little.
   */
  public CompletableFuture<Target> fresh(TableName name) {
    return Futures.enter(loop, () -> writes.reload(name).thenApply(table -> remember(name, table)));
  }

  private Target remember(TableName name, StreamTable table) {
    Known old = known.get(name);
    RowSchema schema =
        old != null && old.target().hasSchemaOf(table)
            ? old.target().schema()
            : RowSchema.of(table.layout(), table.layout().schemaId());
    Target target = new Target(table, schema);
    known.put(name, new Known(target, loop.nowMs()));
    return target;
  }

  private void forgetUnused() {
    known.values().removeIf(entry -> loop.nowMs() - entry.atMs() > FORGOTTEN_MS);
    loop.schedule(FORGOTTEN_MS, this::forgetUnused);
  }
}
