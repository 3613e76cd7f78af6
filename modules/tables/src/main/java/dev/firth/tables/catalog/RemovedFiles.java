package dev.firth.tables.catalog;

import dev.firth.rows.StreamLayout;
import dev.firth.runtime.Futures;
import dev.firth.tables.Definition;
import dev.firth.tables.commit.Context;
import dev.firth.tables.commit.EngineManifests;
import dev.firth.tables.head.Head;
import dev.firth.tables.head.Snap;
import dev.firth.tables.head.Waves;
import dev.firth.tables.manifest.DeleteEntry;
import dev.firth.tables.manifest.Entry;
import dev.firth.tables.manifest.Manifest;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.TableName;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotSummary;

/** Refuses an engine's overwrite that may lose rows of the files it removes, or bring rows back. */
final class RemovedFiles {
  private final Context context;
  private final TableName name;
  private final Head.Table head;
  private final EngineManifests files;

  RemovedFiles(Context context, TableName name, Head.Table head) {
    this.context = context;
    this.name = name;
    this.head = head;
    this.files = new EngineManifests(context);
  }

  /** For a commit that has passed {@link AddedSnapshots}. */
  CompletableFuture<Void> check(EngineCommit.Request request, long earliestStartMs) {
    List<Snapshot> overwrites =
        request.commit().addedSnapshots().stream()
            .filter(snapshot -> DataOperations.OVERWRITE.equals(snapshot.operation()))
            .toList();
    return Waves.each(
        overwrites,
        1,
        snapshot -> {
          if (request.pyIceberg()) {
            return context
                .heads()
                .definition(name, head)
                .thenCompose(table -> refuseUnappliedDeletes(table, snapshot));
          }
          return head.progress().buckets() > 0 && mayRemoveByFilter(snapshot)
              ? Futures.both(
                  context.heads().definition(name, head),
                  sequenceAt(earliestStartMs),
                  (table, old) ->
                      refuseUnseenRows(
                          table, snapshot, Math.max(old, head.hold().plannedAt(snapshot))))
              : Futures.done();
        });
  }

  /** Nothing in Spark's snapshots tells INSERT OVERWRITE from an UPDATE, which names its files. */
  private static boolean mayRemoveByFilter(Snapshot snapshot) {
    return snapshot.summary().containsKey("spark.app.id")
        || snapshot.summary().containsKey(SnapshotSummary.REPLACE_PARTITIONS_PROP);
  }

  /**
   * Iceberg's Java library applies a filter to the version that it finds when it commits, and does
   * not say which one the statement read.
   *
   * @param seen the latest version that is known to have come before the statement
   */
  private CompletableFuture<Void> refuseUnseenRows(Definition table, Snapshot snapshot, long seen) {
    String enginesFolder = context.storage().uri(table.prefix() + "data/");
    int offsetId = table.schema().findField(StreamLayout.OFFSET_COLUMN).fieldId();
    return forEachRemoved(
        table,
        snapshot,
        entry -> {
          if (entry.sequence() > seen
              && !(entry.file().location().startsWith(enginesFolder)
                  && isAllNull(entry.file(), offsetId))) {
            // A conflict makes the engine try again, by when a report that was slow has arrived.
            throw new FirthException(
                ErrorCode.CONFLICT,
                "This overwrite of %s would remove rows that may have arrived while it ran. Use DELETE, UPDATE or MERGE, with rest-metrics-reporting-enabled on, or overwrite only partitions that have not changed for the grace period"
                    .formatted(name));
          }
        });
  }

  private static boolean isAllNull(DataFile file, int columnId) {
    Map<Integer, Long> nulls = file.nullValueCounts();
    return nulls != null && nulls.getOrDefault(columnId, 0L) == file.recordCount();
  }

  /**
   * PyIceberg skips the equality deletes that its filter rules out, and then copies whole files.
   */
  private CompletableFuture<Void> refuseUnappliedDeletes(Definition table, Snapshot snapshot) {
    return files
        .list(snapshot.manifestListLocation())
        .thenCompose(
            all ->
                Waves.flatMap(
                    all.stream().filter(Manifest::deletes).toList(),
                    Waves.FILES,
                    manifest -> deletesByValue(table, manifest)))
        .thenApply(
            deletes ->
                deletes.stream()
                    .collect(
                        Collectors.toMap(DeleteEntry::partition, DeleteEntry::sequence, Math::max)))
        .thenCompose(
            latest ->
                latest.isEmpty()
                    ? Futures.done()
                    : forEachRemoved(
                        table, snapshot, entry -> requireNoDeletes(table, entry, latest)));
  }

  private static void requireNoDeletes(
      Definition table, Entry entry, Map<String, Long> latestByPartition) {
    DataFile file = entry.file();
    String partition =
        DeleteEntry.partition(table.specWithItsColumns(file.specId()), file.partition());
    if (Stream.of(partition, "")
        .anyMatch(scope -> latestByPartition.getOrDefault(scope, 0L) > entry.sequence())) {
      throw new FirthException(
          ErrorCode.INVALID,
          "PyIceberg does not apply equality deletes, so its copy of %s could bring deleted rows back. Use another engine"
              .formatted(file.location()));
    }
  }

  private CompletableFuture<List<DeleteEntry>> deletesByValue(Definition table, Manifest manifest) {
    PartitionSpec spec = table.specWithItsColumns(manifest.specId());
    return files.parse(
        manifest.uri(),
        bytes ->
            DeleteEntry.readAll(bytes, manifest, spec).stream()
                .filter(entry -> entry.live() && entry.holdsValues())
                .toList());
  }

  private CompletableFuture<Void> forEachRemoved(
      Definition table, Snapshot snapshot, Consumer<Entry> check) {
    return files
        .list(snapshot.manifestListLocation())
        .thenApply(
            all ->
                all.stream()
                    .filter(
                        m ->
                            m.snapshotId() == snapshot.snapshotId()
                                && !m.deletes()
                                && m.deleted().files() > 0)
                    .toList())
        .thenCompose(
            own ->
                Waves.each(
                    own,
                    Waves.FILES,
                    manifest ->
                        files
                            .changes(table, manifest)
                            .thenAccept(
                                all ->
                                    all.stream()
                                        .filter(one -> !one.added())
                                        .forEach(one -> check.accept(one.entry())))));
  }

  /** The number of the last retained version that was made by then, or 0. */
  private CompletableFuture<Long> sequenceAt(long wallMs) {
    return context
        .heads()
        .checkpoint(name, head)
        .thenApply(
            checkpoint ->
                checkpoint.append(head.history().tail()).snapshots().stream()
                    .takeWhile(snap -> snap.timestampMs() <= wallMs)
                    .mapToLong(Snap::sequence)
                    .max()
                    .orElse(0));
  }
}
