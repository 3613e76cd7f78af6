package dev.firth.tables.commit;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.runtime.Batched;
import dev.firth.tables.iceberg.Definition;
import dev.firth.tables.manifest.Entries;
import dev.firth.tables.manifest.Entry;
import dev.firth.tables.manifest.EntryFormat;
import dev.firth.tables.manifest.Manifest;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.Snapshot;
import org.jspecify.annotations.Nullable;

/**
 * The data files that a chain of an engine's snapshots adds and removes, between them.
 *
 * @param copies hold the rows that stay of the removed files
 * @param appended those of the appends, which incremental readers must be given
 * @param removed their URIs
 * @param sequences those of the removed files
 * @param properties what the engine's user put in the snapshots' summaries
 */
record FileChanges(
    List<Entries> copies,
    List<Entries> appended,
    Set<String> removed,
    NavigableSet<Long> sequences,
    long removedBytes,
    Map<String, String> properties) {
  /** The fields of a summary that describe the snapshot as the engine built it. */
  private static final Pattern COUNTED =
      Pattern.compile(
          "(added|deleted|removed|total|changed|manifests|partition)-.*|(partitions|firth)\\..*");

  /** A chain is not rebased if what is kept of its files passes this part of the memory. */
  private static final int MEMORY_SHARE = 4;

  /** What a file takes in memory beside its URI and its entry, in all the forms that it goes by. */
  private static final int FILE_BYTES = 250;

  /**
   * What is kept of a data file that a snapshot adds or removes.
   *
   * @param added its encoded entry, or null if it is removed
   */
  private record Changed(
      String uri, long bytes, long snapshotId, long sequence, @Nullable Entries added) {
    static Changed of(Definition table, EntryFormat.Status status, Entry entry) {
      DataFile file = entry.file();
      Entries added =
          status == EntryFormat.Status.ADDED
              ? Entries.of(table.specWithItsColumns(file.specId()), List.of(file))
              : null;
      return new Changed(
          file.location(), file.fileSizeInBytes(), entry.snapshotId(), entry.sequence(), added);
    }

    long memoryBytes() {
      return FILE_BYTES + uri.length() + (added == null ? 0 : 2L * added.records().length);
    }
  }

  /**
   * Nothing, if the snapshots write delete files, change too many files, remove one that they
   * appended, or remove none though they are not all appends. Files after {@code lastRemovable}
   * stay. If that is given, so do the delete files that the snapshots drop.
   */
  static CompletableFuture<Optional<FileChanges>> read(
      Context context, Definition table, List<Snapshot> snapshots, long lastRemovable) {
    EngineManifests files = new EngineManifests(context);
    AtomicLong room = new AtomicLong(context.memoryBytes() / MEMORY_SHARE);
    Function<Manifest, CompletableFuture<List<Changed>>> changes =
        manifest ->
            manifest.deletes() || room.get() < 0
                ? completedFuture(List.of())
                : files.changes(
                    table,
                    manifest,
                    (status, entry) ->
                        Optional.of(Changed.of(table, status, entry))
                            .filter(file -> room.addAndGet(-file.memoryBytes()) >= 0));
    Predicate<Manifest> changesDeletes =
        m -> m.deletes() && (m.added().files() > 0 || lastRemovable == Long.MAX_VALUE);
    return Batched.flatMap(snapshots, 1, snapshot -> newManifests(files, snapshot))
        .thenCompose(
            manifests ->
                manifests.stream().anyMatch(changesDeletes)
                    ? completedFuture(Optional.<FileChanges>empty())
                    : Batched.flatMap(manifests, Batched.FILES, changes)
                        .thenCompose(
                            all ->
                                room.get() < 0
                                    ? completedFuture(Optional.<FileChanges>empty())
                                    : context
                                        .loop()
                                        .compute(() -> of(snapshots, all, lastRemovable))));
  }

  boolean mayRemoveFrom(Manifest manifest) {
    Long next = sequences.ceiling(manifest.minSequence());
    return next != null && next <= manifest.sequence();
  }

  private static Optional<FileChanges> of(
      List<Snapshot> snapshots, List<Changed> all, long lastRemovable) {
    Set<Long> appends =
        snapshots.stream()
            .filter(FileChanges::appends)
            .map(Snapshot::snapshotId)
            .collect(Collectors.toSet());
    Map<String, Entries> copies = new LinkedHashMap<>();
    Map<String, Entries> appended = new LinkedHashMap<>();
    Set<String> removed = new HashSet<>();
    NavigableSet<Long> sequences = new TreeSet<>();
    long removedBytes = 0;
    boolean spared = false;
    for (Changed change : all) {
      if (change.added() instanceof Entries added) {
        (appends.contains(change.snapshotId()) ? appended : copies).put(change.uri(), added);
      } else if (change.sequence() > lastRemovable) {
        spared = true;
      } else if (appended.containsKey(change.uri())) {
        return Optional.empty();
      } else if (copies.remove(change.uri()) == null && removed.add(change.uri())) {
        sequences.add(change.sequence());
        removedBytes += change.bytes();
      }
    }
    if (removed.isEmpty() && !spared && !onlyAppend(snapshots)) {
      return Optional.empty();
    }

    Map<String, String> properties = new TreeMap<>();
    snapshots.forEach(snapshot -> properties.putAll(snapshot.summary()));
    properties.keySet().removeIf(COUNTED.asMatchPredicate());
    return Optional.of(
        new FileChanges(
            List.copyOf(copies.values()),
            List.copyOf(appended.values()),
            removed,
            sequences,
            removedBytes,
            properties));
  }

  static boolean onlyAppend(List<Snapshot> snapshots) {
    return snapshots.stream().allMatch(FileChanges::appends);
  }

  static boolean appends(Snapshot snapshot) {
    return DataOperations.APPEND.equals(snapshot.operation());
  }

  /** Those that the snapshot wrote and that say more than which files stay. */
  private static CompletableFuture<List<Manifest>> newManifests(
      EngineManifests files, Snapshot snapshot) {
    return files
        .list(snapshot.manifestListLocation())
        .thenApply(
            all ->
                all.stream()
                    .filter(m -> m.snapshotId() == snapshot.snapshotId())
                    .filter(m -> m.added().files() + m.deleted().files() > 0)
                    .toList());
  }
}
