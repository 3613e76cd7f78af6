package dev.firth.tables.garbage;

import dev.firth.runtime.Batched;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Gate;
import dev.firth.tables.Head;
import dev.firth.tables.LatestRows;
import dev.firth.tables.commit.Context;
import dev.firth.tables.head.ManifestIndex;
import dev.firth.tables.iceberg.Definition;
import dev.firth.tables.iceberg.Metadata;
import dev.firth.tables.iceberg.Snap;
import dev.firth.tables.manifest.Manifest;
import dev.firth.tables.manifest.ManifestList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the URIs that one head's retained versions refer to. If any object cannot be read, the
 * whole search fails, so that a failed read never makes a live file look like garbage.
 */
public final class Reach {
  private final Context context;
  private final ManifestIndex index;
  private final Set<String> metadata = new HashSet<>();

  /** The files that no manifest lists. */
  private final Set<String> unlisted;

  /** Enough manifests to hold every live file of every version, the newest first. */
  private final Map<String, Manifest> holders = new LinkedHashMap<>();

  private final @Nullable LatestRows latest;

  private Reach(
      Context context, Definition definition, Metadata table, @Nullable LatestRows latest) {
    this.latest = latest;
    this.index = context.index(definition);
    this.context = context;
    this.unlisted = Set.copyOf(table.unlistedFiles());
  }

  public static CompletableFuture<Reach> of(
      Context context, Definition definition, Head.Table head, Metadata table) {
    Head.History history = head.history();
    Reach reach = new Reach(context, definition, table, head.latest());
    reach.metadata.add(context.storage().uri(history.checkpoint()));
    reach.metadata.add(context.storage().uri(history.metadata()));
    table.previous().forEach(previous -> reach.metadata.add(previous.uri()));
    Map<Long, Snap.Keeps> kept = table.keptByChildren();
    return Batched.each(
            table.snapshots().reversed(),
            Batched.RECORDS,
            snap -> reach.add(snap, kept.getOrDefault(snap.id(), Snap.Keeps.UNKNOWN)))
        .thenApply(_ -> reach);
  }

  /** Whether a metadata file, a manifest list, a manifest or a file of latest rows is reached. */
  boolean reaches(String uri) {
    return metadata.contains(uri) || (latest != null && latest.reaches(uri));
  }

  /** The metadata files, manifest lists and manifests that are reached. */
  Stream<String> metadata() {
    return metadata.stream();
  }

  /**
   * Those of some files that are not reached. A manifest is read only if the range of its files'
   * names takes in one that has not been found yet.
   */
  public CompletableFuture<List<String>> unreached(Collection<String> files) {
    NavigableSet<String> left = new TreeSet<>(files);
    unlisted.forEach(left::remove);
    left.removeIf(this::reaches);
    Set<String> sought = new HashSet<>(left);
    Gate reading = new Gate(Batched.FILES);
    return Futures.each(
            holders.values(), manifest -> reading.run(1, () -> strikeOff(manifest, sought, left)))
        .thenApply(_ -> List.copyOf(left));
  }

  /** Keeps what was learnt of the manifests for later passes. */
  CompletableFuture<Void> saveIndex() {
    return index.save(metadata::contains);
  }

  private CompletableFuture<Void> strikeOff(
      Manifest manifest, Set<String> sought, NavigableSet<String> left) {
    if (left.isEmpty()) {
      return Futures.done();
    }
    return index
        .find(manifest)
        .thenCompose(
            stats ->
                stats.isPresent() && !stats.get().mayHoldAny(left)
                    ? Futures.done()
                    : index.read(manifest, sought, left::remove).thenAccept(_ -> {}));
  }

  /** What a retained child keeps need not be looked for in its parent. */
  private CompletableFuture<Void> add(Snap snap, Snap.Keeps keptByChild) {
    String list = snap.manifestList();
    metadata.add(list);
    if (keptByChild == Snap.Keeps.MANIFESTS) {
      return Futures.done();
    }
    return read(list, ManifestList::read)
        .thenAccept(
            manifests -> {
              for (Manifest manifest : manifests) {
                metadata.add(manifest.uri());
                if (keptByChild == Snap.Keeps.UNKNOWN && manifest.liveFiles() > 0) {
                  holders.putIfAbsent(manifest.uri(), manifest);
                }
              }
            });
  }

  private <T> CompletableFuture<T> read(String uri, Function<byte[], T> parser) {
    return context
        .heads()
        .parse(uri, bytes -> context.loop().background(() -> parser.apply(bytes)));
  }
}
