package dev.firth.tables.commit;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.runtime.Batched;
import dev.firth.runtime.Futures;
import dev.firth.tables.iceberg.Definition;
import dev.firth.tables.iceberg.Keys;
import dev.firth.tables.manifest.Entries;
import dev.firth.tables.manifest.Entry;
import dev.firth.tables.manifest.EntryFormat;
import dev.firth.tables.manifest.Manifest;
import dev.firth.tables.manifest.ManifestBuilder;
import dev.firth.tables.manifest.SoundBounds;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.PartitionSpec;

/** Copies manifests' entries into new manifests, on the node's background share of the CPU. */
final class ManifestCopier {
  /** The most manifest bytes that go into one new manifest. */
  private static final long TARGET_BYTES = 8 << 20;

  /** So many settled files are worth a manifest of their own. */
  private static final int SETTLED_FILES = 256;

  private final Context context;
  private final Definition table;
  private final long deadline;
  private final long snapshotId;

  /** For the snapshot with this ID, in a head whose counter is at most the deadline. */
  ManifestCopier(Context context, Definition table, long deadline, long snapshotId) {
    this.snapshotId = snapshotId;
    this.context = context;
    this.table = table;
    this.deadline = deadline;
  }

  long deadline() {
    return deadline;
  }

  /** Splits manifests into runs that each make one manifest. */
  static List<List<Manifest>> split(List<Manifest> manifests) {
    List<List<Manifest>> runs = new ArrayList<>();
    long bytes = 0;
    long files = 0;
    for (Manifest manifest : manifests) {
      if (runs.isEmpty()
          || bytes + manifest.length() > TARGET_BYTES
          || files >= Manifest.FULL_FILES
          || runs.getLast().getFirst().specId() != manifest.specId()) {
        runs.add(new ArrayList<>());
        bytes = 0;
        files = 0;
      }
      runs.getLast().add(manifest);
      bytes += manifest.length();
      files += manifest.liveFiles();
    }
    return runs;
  }

  /**
   * Writes one manifest with the live files of a run, and with new files of the same spec.
   *
   * @param removed the URIs of the files to mark deleted
   */
  CompletableFuture<Manifest> copy(List<Manifest> run, Set<String> removed, List<Entries> added) {
    return copy(run, removed, added, _ -> false).thenApply(List::getFirst);
  }

  /**
   * As the other {@code copy}, but if many of the files that stay are settled, they go into a
   * second manifest. Otherwise each compaction would copy the results of all the earlier ones.
   */
  CompletableFuture<List<Manifest>> copy(
      List<Manifest> run, Set<String> removed, List<Entries> added, Predicate<DataFile> settled) {
    return Batched.map(run, Batched.RECORDS, m -> context.heads().bytes(m.uri()))
        .thenCompose(
            files -> context.loop().background(() -> fill(run, files, removed, added, settled)))
        .thenCompose(builders -> Futures.map(builders, this::store));
  }

  /** Writes one manifest in the place of each run. */
  CompletableFuture<Replacement> merge(List<List<Manifest>> runs) {
    return Batched.map(runs, 1, run -> copy(run, Set.of(), List.of()))
        .thenApply(
            merged -> {
              context.counters().add(Counters.Event.MANIFEST_MERGES, merged.size());
              List<String> uris = runs.stream().flatMap(List::stream).map(Manifest::uri).toList();
              return new Replacement(uris, merged, deadline);
            });
  }

  /** Copies the live files of a delete manifest, except some. Writes nothing if none is left. */
  CompletableFuture<List<Manifest>> copyDeletes(Manifest source, Set<String> omittedUris) {
    ManifestBuilder builder =
        new ManifestBuilder(table.specWithItsColumns(source.specId()), snapshotId);
    return context
        .heads()
        .bytes(source.uri())
        .thenCompose(
            file -> context.loop().background(() -> builder.keepDeletes(file, source, omittedUris)))
        .thenCompose(
            _ ->
                builder.files() == 0
                    ? completedFuture(List.of())
                    : store(builder).thenApply(List::of));
  }

  private List<ManifestBuilder> fill(
      List<Manifest> run,
      List<byte[]> files,
      Set<String> removed,
      List<Entries> added,
      Predicate<DataFile> settled) {
    PartitionSpec spec =
        table.specWithItsColumns(
            run.isEmpty() ? added.getFirst().specId() : run.getFirst().specId());
    ManifestBuilder main = new ManifestBuilder(spec, snapshotId);
    ManifestBuilder apart = new ManifestBuilder(spec, snapshotId);
    List<Entry> held = new ArrayList<>();
    for (int i = 0; i < run.size(); i++) {
      EntryFormat.read(
          files.get(i),
          run.get(i),
          spec,
          entry -> {
            if (removed.contains(entry.file().location())) {
              main.delete(entry);
              return;
            }
            Entry sound = SoundBounds.of(entry, table.schema(), spec);
            if (!settled.test(entry.file())) {
              main.keep(sound);
              return;
            }
            held.add(sound);
            if (apart.files() + held.size() >= SETTLED_FILES) {
              held.forEach(apart::keep);
              held.clear();
            }
          });
    }
    held.forEach(main::keep);
    added.forEach(main::add);
    return apart.files() == 0 ? List.of(main) : List.of(main, apart);
  }

  private CompletableFuture<Manifest> store(ManifestBuilder builder) {
    String key = Keys.meta(table.ref().uuid(), deadline, context.loop().nonce(), Keys.MANIFEST);
    String uri = context.storage().uri(key);
    return context
        .loop()
        .background(() -> builder.build(uri))
        .thenCompose(
            built -> context.storage().put(key, built.file()).thenApply(_ -> built.manifest()));
  }
}
