package dev.firth.tables.head;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.runtime.Futures;
import dev.firth.runtime.Json;
import dev.firth.runtime.Loop;
import dev.firth.store.Blob;
import dev.firth.store.Checksums;
import dev.firth.store.DamagedException;
import dev.firth.store.Storage;
import dev.firth.tables.ManifestStats;
import dev.firth.tables.iceberg.Definition;
import dev.firth.tables.manifest.Manifest;
import dev.firth.tables.rules.UpkeepRules;
import dev.firth.tables.rules.UpkeepRules.MaxAge;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The {@link ManifestStats} of one table, for one piece of work. Those of large manifests are also
 * kept on the store, so that each is read once in its life and not once by every pass and node.
 *
 * <p>The stored object is only a cache. Whatever it lacks is read from the manifests again, so any
 * node may overwrite it. Used on the loop.
 */
public final class ManifestIndex {
  /** An engine's search for orphans passes over names that start with an underscore. */
  private static final String NAME = "_manifest-index.json";

  private static final int FORMAT = 1;

  private record Contents(int format, Map<String, ManifestStats> manifests) {}

  private final Loop loop;
  private final Storage storage;
  private final Heads heads;
  private final String key;
  private final String dataPrefix;
  private final @Nullable MaxAge age;
  private final int largeFiles;

  /** By URI. */
  private final Map<String, ManifestStats> known = new HashMap<>();

  private final Map<String, ManifestStats> unsaved = new HashMap<>();
  private @Nullable CompletableFuture<Map<String, ManifestStats>> stored;

  public ManifestIndex(Loop loop, Storage storage, Heads heads, Definition table) {
    this.loop = loop;
    this.storage = storage;
    this.heads = heads;
    this.key = key(table);
    this.dataPrefix = storage.uri(table.dataPrefix());
    this.age = UpkeepRules.maxAge(table.properties(), table.schema()).orElse(null);
    this.largeFiles = UpkeepRules.largeManifestFiles(table.properties());
  }

  public static String key(Definition table) {
    return table.prefix() + NAME;
  }

  /** Whether a manifest is worth keeping on the store. A table has few that are not. */
  public boolean isLarge(Manifest manifest) {
    return manifest.liveFiles() >= largeFiles;
  }

  /** What is known without reading the manifest. */
  public CompletableFuture<Optional<ManifestStats>> find(Manifest manifest) {
    ManifestStats stats = known.get(manifest.uri());
    if (stats != null || !isLarge(manifest)) {
      return completedFuture(Optional.ofNullable(stats));
    }
    if (stored == null) {
      stored = load();
    }
    return stored.thenApply(all -> Optional.ofNullable(all.get(manifest.uri())));
  }

  /** Reads the manifest, unless it has been read with the table's present retention column. */
  public CompletableFuture<ManifestStats> get(Manifest manifest) {
    return find(manifest)
        .thenCompose(
            found ->
                found
                    .filter(this::hasAge)
                    .map(CompletableFuture::completedFuture)
                    .orElseGet(() -> read(manifest, Set.of(), _ -> {})));
  }

  /**
   * Reads a manifest that a retained version reaches, and passes on those of some URIs that are of
   * its live files. {@code sought} is read off the loop, and must not change.
   */
  public CompletableFuture<ManifestStats> read(
      Manifest manifest, Set<String> sought, Consumer<String> live) {
    Set<String> found = new HashSet<>();
    Consumer<String> note =
        uri -> {
          if (sought.contains(uri)) {
            found.add(uri);
          }
        };
    long nowMs = loop.wallMs();
    return heads
        .parse(
            manifest.uri(),
            file -> loop.background(() -> ManifestStats.of(file, dataPrefix, age, nowMs, note)))
        .thenApply(
            stats -> {
              known.put(manifest.uri(), stats);
              if (isLarge(manifest)) {
                unsaved.put(manifest.uri(), stats);
              }
              found.forEach(live);
              return stats;
            });
  }

  /**
   * Stores what has been learnt. It never fails.
   *
   * @param inUse which of the manifests that are stored already should stay, by URI
   */
  public CompletableFuture<Void> save(Predicate<String> inUse) {
    if (unsaved.isEmpty()) {
      return Futures.done();
    }
    Map<String, ManifestStats> learnt = Map.copyOf(unsaved);
    unsaved.clear();
    return Futures.orLog(
        load()
            .thenCompose(
                latest -> {
                  Map<String, ManifestStats> all = new TreeMap<>(latest);
                  all.keySet().removeIf(inUse.negate());
                  all.putAll(learnt);
                  return loop.background(
                      () -> Checksums.add(Json.write(new Contents(FORMAT, all))));
                })
            .thenCompose(bytes -> storage.touch(key, bytes)),
        "Writing " + key);
  }

  private boolean hasAge(ManifestStats stats) {
    return age == null || Integer.valueOf(age.column().fieldId()).equals(stats.retentionColumn());
  }

  /** Files are deleted on its word, so one without a good checksum counts as empty. */
  private CompletableFuture<Map<String, ManifestStats>> load() {
    return storage
        .get(key)
        .exceptionallyCompose(
            Futures.catching(DamagedException.class, _ -> completedFuture(Optional.empty())))
        .thenCompose(
            found ->
                found
                    .map(Blob::bytes)
                    .filter(Checksums::has)
                    .map(bytes -> loop.background(() -> parse(bytes)))
                    .orElseGet(() -> completedFuture(Map.of())));
  }

  private static Map<String, ManifestStats> parse(byte[] bytes) {
    Contents contents = Json.read(bytes, Contents.class);
    return contents.format() == FORMAT ? contents.manifests() : Map.of();
  }
}
