package dev.firth.tables.commit;

import dev.firth.runtime.Batched;
import dev.firth.runtime.Futures;
import dev.firth.tables.StoredEntries;
import dev.firth.tables.iceberg.Definition;
import dev.firth.tables.iceberg.Keys;
import dev.firth.tables.manifest.Entries;
import dev.firth.tables.manifest.Manifest;
import dev.firth.tables.manifest.ManifestBuilder;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Turns a cut's {@link StoredEntries} into manifests, a few at a time on the whole node. */
final class FlushManifests {
  /** Tables take turns, so that one with gigabytes of entries holds up no other for long. */
  private static final int RUNS_PER_TURN = 32;

  private final Context context;
  private final Definition table;
  private final long counter;
  private final long snapshotId;

  /** For the head that will have this counter. */
  FlushManifests(Context context, Definition table, long counter) {
    this.context = context;
    this.table = table;
    this.counter = counter;
    this.snapshotId = context.loop().random().nextLong(1, Long.MAX_VALUE);
  }

  /** Stores them. They all name one new snapshot. */
  CompletableFuture<List<Manifest>> write(Cut cut) {
    return Batched.map(
        Entries.split(cut.files().filter(Entries::inStore).toList()),
        RUNS_PER_TURN,
        run -> context.flushManifests().run(1, () -> write(run)));
  }

  private CompletableFuture<Manifest> write(List<Entries> run) {
    String key = Keys.meta(table.ref().uuid(), counter, context.loop().nonce(), Keys.MANIFEST);
    String uri = context.storage().uri(key);
    ManifestBuilder builder = new ManifestBuilder(table.spec(run.getFirst().specId()), snapshotId);
    return Futures.map(run, one -> StoredEntries.read(context.loop(), context.storage(), one))
        .thenCompose(
            read ->
                context
                    .loop()
                    .bulk(
                        () -> {
                          read.forEach(entries -> entries.forEach(builder::add));
                          return builder.build(uri);
                        }))
        .thenCompose(
            built -> context.storage().put(key, built.file()).thenApply(_ -> built.manifest()));
  }
}
