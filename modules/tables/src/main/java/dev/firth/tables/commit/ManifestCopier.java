package dev.firth.tables.commit;

import dev.firth.tables.Definition;
import dev.firth.tables.head.Keys;
import dev.firth.tables.head.Waves;
import dev.firth.tables.manifest.Entries;
import dev.firth.tables.manifest.EntryFormat;
import dev.firth.tables.manifest.Manifest;
import dev.firth.tables.manifest.ManifestBuilder;
import dev.firth.tables.manifest.SoundBounds;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.iceberg.PartitionSpec;

/** Copies manifests' entries into new manifests, on the node's background share of the CPU. */
final class ManifestCopier {
  /** The most manifest bytes that go into one new manifest. */
  private static final long TARGET_BYTES = 8 << 20;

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
    return Waves.flatMap(
            run, Waves.RECORDS, m -> context.heads().bytes(m.uri()).thenApply(List::of))
        .thenCompose(files -> write(run, files, removed, added));
  }

  /** Writes one manifest in the place of each run. */
  CompletableFuture<Replacement> merge(List<List<Manifest>> runs) {
    return Waves.flatMap(runs, 1, run -> copy(run, Set.of(), List.of()).thenApply(List::of))
        .thenApply(
            merged -> {
              context.counters().add(Counters.Event.MANIFEST_MERGES, merged.size());
              List<String> uris = runs.stream().flatMap(List::stream).map(Manifest::uri).toList();
              return new Replacement(uris, merged, deadline);
            });
  }

  private CompletableFuture<Manifest> write(
      List<Manifest> run, List<byte[]> files, Set<String> removed, List<Entries> added) {
    PartitionSpec spec =
        table.specWithItsColumns(
            run.isEmpty() ? added.getFirst().specId() : run.getFirst().specId());
    String key = Keys.meta(table.ref().uuid(), deadline, context.loop().nonce(), Keys.MANIFEST);
    String uri = context.storage().uri(key);
    return context
        .loop()
        .background(
            () -> {
              ManifestBuilder builder = new ManifestBuilder(spec, snapshotId);
              for (int i = 0; i < run.size(); i++) {
                EntryFormat.read(
                    files.get(i),
                    run.get(i),
                    spec,
                    entry -> {
                      if (removed.contains(entry.file().location())) {
                        builder.delete(entry);
                      } else {
                        builder.keep(SoundBounds.of(entry, table.schema(), spec));
                      }
                    });
              }
              added.forEach(builder::add);
              return builder.build(uri);
            })
        .thenCompose(
            built -> context.storage().put(key, built.file()).thenApply(_ -> built.manifest()));
  }
}
