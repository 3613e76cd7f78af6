package dev.firth.tables.latest;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.runtime.Futures;
import dev.firth.runtime.Json;
import dev.firth.runtime.Peers;
import dev.firth.runtime.Timing;
import dev.firth.store.Priority;
import dev.firth.tables.Head;
import dev.firth.tables.LatestRows;
import dev.firth.tables.commit.Change;
import dev.firth.tables.commit.Commits;
import dev.firth.tables.commit.Context;
import dev.firth.tables.iceberg.Definition;
import dev.firth.tables.iceberg.Keys;
import dev.firth.tables.iceberg.Snap;
import dev.firth.tables.manifest.Manifest;
import dev.firth.wire.TableName;
import dev.firth.wire.TableRef;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.iceberg.Metrics;
import org.jspecify.annotations.Nullable;

/** Reads the sources of latest rows, and commits new versions of those. Used on the loop. */
public record LatestTables(Context context, Commits commits, Peers peers) {
  /** Tells the node that tends a source that a reader has found its latest rows behind. */
  public static final String WAKE = "tables.latest";

  /** One version of a source, with the counter of its head and the latest rows that it had. */
  public record Source(
      Definition table,
      long counter,
      @Nullable Snap snapshot,
      List<Manifest> manifests,
      LatestRows kept) {
    public @Nullable String manifestList() {
      return snapshot == null ? null : snapshot.manifestList();
    }
  }

  /** A Parquet file of latest rows. */
  public record Output(byte[] bytes, Metrics metrics) {}

  /** If the call is lost, the node that tends the source gets to it at its next visit. */
  public void wake(TableName source) {
    var _ =
        context
            .owners()
            .tender(source.toString())
            .map(peer -> peers.call(peer.url(), WAKE, Json.write(source), Timing.CALL_MS));
  }

  /** Nothing unless a table of this name keeps its latest rows. */
  public CompletableFuture<Optional<Source>> read(TableName name) {
    return context.heads().head(name).thenCompose(head -> read(name, head));
  }

  private CompletableFuture<Optional<Source>> read(TableName name, Head head) {
    if (!(head.listed().orElse(null) instanceof Head.Table table
        && table.latest() instanceof LatestRows kept)) {
      return completedFuture(Optional.empty());
    }
    return context
        .heads()
        .contents(name, table, context.heads().forReaders())
        .thenApply(
            found -> {
              Snap snapshot =
                  found.checkpoint().append(table.history().tail()).current().orElse(null);
              return Optional.of(
                  new Source(
                      found.definition(), head.counter(), snapshot, found.manifests(), kept));
            });
  }

  public SourceFiles files(Source source) {
    return new SourceFiles(context, source);
  }

  /**
   * Makes these files the latest rows, unless later ones have come first. Nothing is uploaded that
   * the head would refuse: it may hold rows whose erasure has finished looking for them.
   */
  public CompletableFuture<Void> publish(Source source, List<Output> outputs) {
    return context
        .heads()
        .head(source.table.ref().name())
        .thenCompose(head -> publish(source, outputs, head));
  }

  private CompletableFuture<Void> publish(Source source, List<Output> outputs, Head head) {
    TableRef table = source.table.ref();
    long deadline = head.counter() + Keys.LEASE;
    // In the usual folder, its metadata file could pass for a dropped source's last one.
    String stem =
        Keys.meta(Keys.spareMeta(table.uuid()), deadline, context.loop().nonce(), ".latest");
    List<Long> sizes = outputs.stream().map(output -> (long) output.bytes.length).toList();
    LatestRows rows = rowsOf(source, context.root() + stem, sizes, null);
    if (!rows.follows(head.visible(table.uuid()).map(Head.Table::latest).orElse(null))) {
      return Futures.done();
    }
    long id = rows.newSnapshotId(context.loop().random());
    return context
        .loop()
        .background(() -> new LatestVersion(source, rows, id).objects(context.root(), outputs))
        .thenCompose(context.storage().at(Priority.UPKEEP)::putAll)
        .thenCompose(_ -> submit(table, rows, deadline));
  }

  /** Takes the latest rows away from readers, who are given the reason. */
  public CompletableFuture<Void> withdraw(Source source, String obstacle) {
    return submit(source.table().ref(), rowsOf(source, null, List.of(), obstacle), Long.MAX_VALUE);
  }

  /** Has the latest rows made afresh, unless this version has been replaced already. */
  public CompletableFuture<Void> forget(TableRef source, LatestRows lost) {
    return submit(source, LatestRows.awaited(lost.column(), lost.counter() + 1), Long.MAX_VALUE);
  }

  private LatestRows rowsOf(
      Source source, @Nullable String stem, List<Long> sizes, @Nullable String obstacle) {
    return new LatestRows(
        source.kept.column(),
        source.counter,
        source.snapshot == null ? 0 : source.snapshot.sequence(),
        source.manifestList(),
        source.table.schemaId(),
        context.loop().wallMs(),
        stem,
        sizes,
        obstacle);
  }

  private CompletableFuture<Void> submit(TableRef table, LatestRows rows, long deadline) {
    return commits
        .submit(table.name(), new Change.Latest(table.uuid(), rows, deadline))
        .thenAccept(_ -> {});
  }
}
