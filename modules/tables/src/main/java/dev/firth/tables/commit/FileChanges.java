package dev.firth.tables.commit;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.tables.Definition;
import dev.firth.tables.head.Waves;
import dev.firth.tables.manifest.Entries;
import dev.firth.tables.manifest.Entry;
import dev.firth.tables.manifest.EntryFormat;
import dev.firth.tables.manifest.Manifest;
import dev.firth.tables.manifest.ManifestList;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.util.ArrayList;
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
import java.util.function.Function;
import java.util.regex.Pattern;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.Snapshot;

/**
 * The data files that a chain of an engine's snapshots adds and removes, between them.
 *
 * @param removed their URIs
 * @param sequences those of the removed files
 * @param properties what the engine's user put in the snapshots' summaries
 */
record FileChanges(
    List<Entries> added,
    Set<String> removed,
    NavigableSet<Long> sequences,
    long removedBytes,
    Map<String, String> properties) {
  /** The fields of a summary that describe the snapshot as the engine built it. */
  private static final Pattern COUNTED =
      Pattern.compile(
          "(added|deleted|removed|total|changed|manifests|partition)-.*|(partitions|firth)\\..*");

  /** A chain that touches more files is not rebased, as their entries are held in memory. */
  private static final int MOST_FILES = 50_000;

  private record Changed(boolean added, Entry entry) {}

  /** Nothing, if the snapshots write delete files, remove no file, or change too many. */
  static CompletableFuture<Optional<FileChanges>> read(
      Context context, Definition table, List<Snapshot> snapshots) {
    return Waves.flatMap(snapshots, 1, snapshot -> newManifests(context, snapshot))
        .thenCompose(
            manifests ->
                manifests.stream().anyMatch(Manifest::deletes)
                        || manifests.stream()
                                .mapToLong(m -> m.added().files() + m.deleted().files())
                                .sum()
                            > MOST_FILES
                    ? completedFuture(Optional.<FileChanges>empty())
                    : Waves.flatMap(manifests, Waves.FILES, m -> changed(context, table, m))
                        .thenCompose(
                            all -> context.loop().compute(() -> of(table, snapshots, all))));
  }

  boolean mayRemoveFrom(Manifest manifest) {
    Long next = sequences.ceiling(manifest.minSequence());
    return next != null && next <= manifest.sequence();
  }

  private static Optional<FileChanges> of(
      Definition table, List<Snapshot> snapshots, List<Changed> all) {
    Map<String, DataFile> added = new LinkedHashMap<>();
    Set<String> removed = new HashSet<>();
    NavigableSet<Long> sequences = new TreeSet<>();
    long removedBytes = 0;
    for (Changed change : all) {
      DataFile file = change.entry.file();
      if (change.added) {
        added.put(file.location(), file);
      } else if (added.remove(file.location()) == null && removed.add(file.location())) {
        sequences.add(change.entry.sequence());
        removedBytes += file.fileSizeInBytes();
      }
    }
    if (removed.isEmpty()) {
      return Optional.empty();
    }
    List<Entries> entries =
        added.values().stream()
            .map(file -> Entries.of(table.specWithItsColumns(file.specId()), List.of(file)))
            .toList();
    Map<String, String> properties = new TreeMap<>();
    snapshots.forEach(snapshot -> properties.putAll(snapshot.summary()));
    properties.keySet().removeIf(COUNTED.asMatchPredicate());
    return Optional.of(new FileChanges(entries, removed, sequences, removedBytes, properties));
  }

  /** Those that the snapshot wrote and that say more than which files stay. */
  private static CompletableFuture<List<Manifest>> newManifests(
      Context context, Snapshot snapshot) {
    return parse(context, snapshot.manifestListLocation(), ManifestList::read)
        .thenApply(
            all ->
                all.stream()
                    .filter(m -> m.snapshotId() == snapshot.snapshotId())
                    .filter(m -> m.added().files() + m.deleted().files() > 0)
                    .toList());
  }

  private static CompletableFuture<List<Changed>> changed(
      Context context, Definition table, Manifest manifest) {
    return parse(
        context,
        manifest.uri(),
        bytes -> {
          List<Changed> found = new ArrayList<>();
          EntryFormat.readAll(
              bytes,
              manifest,
              table.specWithItsColumns(manifest.specId()),
              (status, entry) -> {
                if (status != EntryFormat.Status.EXISTING) {
                  found.add(new Changed(status == EntryFormat.Status.ADDED, entry));
                }
              });
          return found;
        });
  }

  /** An engine's file is not the table's, so one that cannot be read is no damage. */
  private static <T> CompletableFuture<T> parse(
      Context context, String uri, Function<byte[], T> parser) {
    return context
        .heads()
        .enginesManifests()
        .read(
            context.storage().key(uri).orElseThrow(),
            found -> {
              byte[] bytes =
                  found
                      .orElseThrow(
                          () -> new FirthException(ErrorCode.CONFLICT, uri + " is gone. Try again"))
                      .bytes();
              return context.loop().compute(() -> parser.apply(bytes));
            });
  }
}
