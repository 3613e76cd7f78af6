package dev.firth.upkeep;

import dev.firth.runtime.Futures;
import dev.firth.runtime.Gate;
import dev.firth.tables.DataKey;
import dev.firth.tables.TableFiles.LiveFile;
import dev.firth.tables.TableFiles.Version;
import dev.firth.tables.manifest.Manifest;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * Finds a table's small files. It reads a manifest once, and only the newest ones, so its cost does
 * not grow with the table.
 */
final class Survey {
  private static final int MANIFESTS = 64;
  private static final int FILES_PER_MANIFEST = 1024;
  private static final long READ_BYTES = 2 << 20;

  private final Context context;
  private final Map<String, List<SmallFile>> byManifest = new HashMap<>();
  private final Set<String> unmergeable = new HashSet<>();

  Survey(Context context) {
    this.context = context;
  }

  /** Leaves out the files that a delete file may apply to: a copy would bring their rows back. */
  CompletableFuture<List<SmallFile>> of(Version version) {
    List<Manifest> newest =
        version.manifests().stream()
            .filter(m -> m.liveFiles() > 0 && m.sequence() > version.lastDeleteSequence())
            .sorted(Comparator.comparingLong(Manifest::sequence).reversed())
            .limit(MANIFESTS)
            .toList();
    byManifest.keySet().retainAll(newest.stream().map(Manifest::uri).collect(Collectors.toSet()));
    List<Manifest> unread = newest.stream().filter(m -> !byManifest.containsKey(m.uri())).toList();
    Gate reading = new Gate(READ_BYTES);
    return Futures.each(unread, m -> reading.run(m.length(), () -> read(version, m)))
        .thenApply(_ -> mergeable(version));
  }

  /** Until this node stops tending the table, no survey will offer the files again. */
  void giveUpOn(List<SmallFile> files) {
    files.forEach(file -> unmergeable.add(file.uri()));
  }

  private List<SmallFile> mergeable(Version version) {
    List<SmallFile> all = byManifest.values().stream().flatMap(List::stream).toList();
    unmergeable.retainAll(all.stream().map(SmallFile::uri).collect(Collectors.toSet()));
    return all.stream()
        .filter(file -> file.live().sequence() > version.lastDeleteSequence())
        .filter(file -> !unmergeable.contains(file.uri()))
        .toList();
  }

  private CompletableFuture<Void> read(Version version, Manifest manifest) {
    String prefix = context.storage().uri(version.table().dataPrefix());
    return context
        .files()
        .read(version, manifest)
        .thenCompose(files -> context.loop().background(() -> small(prefix, files)))
        .thenAccept(small -> byManifest.put(manifest.uri(), small));
  }

  private static List<SmallFile> small(String prefix, List<LiveFile> files) {
    return files.stream()
        .filter(live -> live.file().fileSizeInBytes() < Tiers.LARGE_BYTES)
        .flatMap(
            live ->
                DataKey.parse(prefix, live.file().location())
                    .filter(key -> !key.full())
                    .map(key -> new SmallFile(live.withoutMetrics(), key.wallMs()))
                    .stream())
        .sorted(Comparator.comparingLong(SmallFile::wallMs).reversed())
        .limit(FILES_PER_MANIFEST)
        .toList();
  }
}
