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
import java.util.stream.Collector;
import java.util.stream.Collectors;

/**
 * Finds a table's small files, one {@link Slice} at a time. It reads only the newest manifests, so
 * its cost does not grow with the table, and each of those only once while small files are few.
 */
final class Survey {
  /** How many small files are remembered from one survey to the next. */
  static final int REMEMBERED_FILES = 2_048;

  private static final int MANIFESTS = 64;
  private static final long READ_BYTES = 1 << 20;

  private final Context context;
  private final Map<String, List<SmallFile>> byManifest = new HashMap<>();
  private final Set<String> unmergeable = new HashSet<>();
  private int start;
  private long smallBytes;

  Survey(Context context) {
    this.context = context;
  }

  /** Sets the size below which a file is small. */
  void lookFor(long bytes) {
    if (bytes != smallBytes) {
      smallBytes = bytes;
      byManifest.clear();
    }
  }

  /** The most files that a survey of this version will find. */
  long mostFiles(Version version) {
    long files =
        newest(version).stream()
            .mapToLong(
                m ->
                    byManifest.get(m.uri()) instanceof List<?> known ? known.size() : m.liveFiles())
            .sum();
    return Math.min(files, Slice.FILES);
  }

  /** The slice after the last one. */
  CompletableFuture<Slice> next(Version version) {
    List<Manifest> newest = newest(version);
    byManifest.keySet().retainAll(newest.stream().map(Manifest::uri).collect(Collectors.toSet()));
    Slice slice = new Slice(start);
    byManifest.values().forEach(known -> known.forEach(slice::add));
    List<Manifest> unread = newest.stream().filter(m -> !byManifest.containsKey(m.uri())).toList();
    Gate reading = new Gate(READ_BYTES);
    return Futures.each(unread, m -> reading.run(m.length(), () -> read(version, m, slice)))
        .thenApply(
            _ -> {
              start = slice.nextStart();
              return slice;
            });
  }

  /** Leaves out the files that a delete file may apply to: a copy would bring their rows back. */
  List<SmallFile> mergeable(Version version, Slice slice) {
    List<SmallFile> all = slice.files();
    if (slice.whole() && !unmergeable.isEmpty()) {
      unmergeable.retainAll(all.stream().map(SmallFile::uri).collect(Collectors.toSet()));
    }
    return all.stream()
        .filter(file -> file.live().sequence() > version.lastDeleteSequence())
        .filter(file -> !unmergeable.contains(file.uri()))
        .toList();
  }

  /** Until this node stops tending the table, no survey will offer the files again. */
  void giveUpOn(List<SmallFile> files) {
    files.forEach(file -> unmergeable.add(file.uri()));
  }

  private static List<Manifest> newest(Version version) {
    return version.manifests().stream()
        .filter(m -> m.liveFiles() > 0 && m.sequence() > version.lastDeleteSequence())
        .sorted(Comparator.comparingLong(Manifest::sequence).reversed())
        .limit(MANIFESTS)
        .toList();
  }

  private CompletableFuture<Void> read(Version version, Manifest manifest, Slice into) {
    String prefix = context.storage().uri(version.table().dataPrefix());
    int from = start;
    return context
        .files()
        .read(
            version,
            manifest,
            Collector.of(
                () -> new Slice(from),
                (Slice slice, LiveFile live) -> addIfSmall(prefix, live, slice),
                Slice::addAll))
        .thenAccept(
            found -> {
              into.addAll(found);
              List<SmallFile> files = found.files();
              int remembered = byManifest.values().stream().mapToInt(List::size).sum();
              if (found.whole() && remembered + files.size() <= REMEMBERED_FILES) {
                byManifest.put(manifest.uri(), files);
              }
            });
  }

  private void addIfSmall(String prefix, LiveFile live, Slice slice) {
    if (live.file().fileSizeInBytes() < smallBytes / context.loop().scale()) {
      DataKey.parse(prefix, live.file().location())
          .filter(key -> !key.full())
          .ifPresent(key -> slice.add(SmallFile.of(live, key.wallMs())));
    }
  }
}
