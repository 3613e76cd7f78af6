package dev.firth.compaction;

import dev.firth.runtime.Futures;
import dev.firth.runtime.Gate;
import dev.firth.tables.TableFiles.LiveFile;
import dev.firth.tables.TableFiles.Version;
import dev.firth.tables.iceberg.DataKey;
import dev.firth.tables.manifest.DeleteFiles;
import dev.firth.tables.manifest.Manifest;
import dev.firth.tables.rules.UpkeepRules;
import dev.firth.tables.rules.UpkeepRules.MaxAge;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collector;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds a table's small files, one {@link Slice} at a time, at a cost that does not grow with the
 * table. It keeps in view the newest manifests that have any, and reads each only once while small
 * files are few. Older manifests pass through its view a few at a time, until each has been seen
 * with nothing left to merge.
 */
final class Survey {
  /** How many small files are remembered from one survey to the next. */
  static final int REMEMBERED_FILES = 2_048;

  private static final int NEWEST_MANIFESTS = 64;
  private static final int PASSING_MANIFESTS = 16;

  /** With more large manifests than this to learn about, the table's index is asked first. */
  private static final int UNKNOWN_MANIFESTS = 8;

  private static final long READ_BYTES = 1 << 20;

  private final Context context;
  private final Map<String, List<SmallFile>> byManifest = new HashMap<>();
  private final Set<String> unmergeable = new HashSet<>();

  /** For manifests that have been read or looked up, by URI: whether they have a small file. */
  private final Map<String, Boolean> hasSmall = new HashMap<>();

  /** The older manifests that have passed through the view, and those that are doing so. */
  private final Set<String> passed = new HashSet<>();

  private final Set<String> passing = new HashSet<>();

  /** Those of the passing ones that still have something to merge. */
  private final Set<String> lingering = new HashSet<>();

  /** The newest file's time, for older manifests that must pass again once that has settled. */
  private final Map<String, Long> unsettled = new HashMap<>();

  /** How much of the ring of partitions has been surveyed since they came into view. */
  private double passingShare;

  /** The delete files of the last version that was surveyed, and their manifests. */
  private DeleteFiles deletes = DeleteFiles.NONE;

  private List<Manifest> deleteManifests = List.of();

  private int unseenManifests;
  private long filesInView;
  private int start;
  private long smallBytes;
  private Optional<MaxAge> retention = Optional.empty();

  Survey(Context context) {
    this.context = context;
  }

  /** Sets the size below which a file is small, and the column whose bounds are noted. */
  void lookFor(UpkeepRules rules) {
    if (rules.smallBytes() != smallBytes || !rules.maxAge().equals(retention)) {
      smallBytes = rules.smallBytes();
      retention = rules.maxAge();
      byManifest.clear();
      hasSmall.clear();
      passed.clear();
    }
  }

  /** The most files that a survey of this version will find. */
  long mostFiles(Version version) {
    long files =
        candidates(version).stream()
            .filter(m -> !passed.contains(m.uri()))
            .mapToLong(
                m ->
                    byManifest.get(m.uri()) instanceof List<?> known ? known.size() : m.liveFiles())
            .sum();
    return Math.min(files, Slice.FILES);
  }

  /** The slice after the last one. */
  CompletableFuture<Slice> next(Version version) {
    if (!version.deleteManifests().equals(deleteManifests)) {
      return context
          .files()
          .deletes(version)
          .thenCompose(
              entries -> {
                deletes = new DeleteFiles(entries);
                deleteManifests = version.deleteManifests();
                return next(version);
              });
    }
    Set<String> present = uris(version.manifests());
    hasSmall.keySet().retainAll(present);
    passed.retainAll(present);
    unsettled.keySet().retainAll(present);
    for (String uri : List.copyOf(unsettled.keySet())) {
      if (hasSettled(unsettled.getOrDefault(uri, 0L))) {
        unsettled.remove(uri);
        passed.remove(uri);
      }
    }
    int large = UpkeepRules.largeManifestFiles(version.table().properties());
    List<Manifest> unknown =
        candidates(version).stream()
            .filter(m -> m.liveFiles() >= large && !hasSmall.containsKey(m.uri()))
            .toList();
    if (unknown.size() <= UNKNOWN_MANIFESTS) {
      return next(version, Set.of());
    }
    int asked = Math.min(unknown.size(), NEWEST_MANIFESTS);
    return context
        .files()
        .stats(version, unknown.subList(0, asked))
        .thenAccept(all -> all.forEach((uri, of) -> hasSmall.put(uri, isSmall(of.smallestBytes()))))
        .thenCompose(_ -> next(version, uris(unknown.subList(asked, unknown.size()))));
  }

  /** Whether any of the files is about to leave the view, and so cannot wait for more to come. */
  boolean isPassing(List<SmallFile> files) {
    return files.stream().anyMatch(file -> passing.contains(file.live().manifest().uri()));
  }

  /**
   * Takes in which files of the last slice are to be merged, and moves the view on if it is time.
   * Answers whether older manifests are still to be seen.
   */
  boolean advance(Slice slice, List<SmallFile> pending) {
    pending.forEach(file -> lingering.add(file.live().manifest().uri()));
    for (SmallFile file : passing.isEmpty() ? List.<SmallFile>of() : slice.files()) {
      if (!hasSettled(file.wallMs())) {
        unsettled.merge(file.live().manifest().uri(), file.wallMs(), Math::max);
      }
    }
    passingShare += slice.share();
    if (passingShare >= 1) {
      passing.stream().filter(uri -> !lingering.contains(uri)).forEach(passed::add);
      passing.clear();
    }
    return unseenManifests > 0;
  }

  /** Files that could not be merged with each other keep no manifest in view. */
  void letPass(Stream<SmallFile> files) {
    files.forEach(file -> passed.add(file.live().manifest().uri()));
  }

  /** The live files, of any size, of the manifests that the last slice came from. */
  long filesInView() {
    return filesInView;
  }

  /** How many manifests that may have small files were beyond the last slice's view. */
  int unseenManifests() {
    return unseenManifests;
  }

  private List<Manifest> view(Version version, Set<String> deferred) {
    List<Manifest> all =
        candidates(version).stream().filter(m -> !deferred.contains(m.uri())).toList();
    List<Manifest> view = new ArrayList<>(all.stream().limit(NEWEST_MANIFESTS).toList());
    List<Manifest> older =
        all.stream().skip(NEWEST_MANIFESTS).filter(m -> !passed.contains(m.uri())).toList();
    passing.retainAll(uris(older));
    if (passing.isEmpty()) {
      passing.addAll(uris(older.stream().limit(PASSING_MANIFESTS).toList()));
      lingering.clear();
      passingShare = 0;
    }
    older.stream().filter(m -> passing.contains(m.uri())).forEach(view::add);
    unseenManifests = deferred.size() + older.size() - passing.size();
    filesInView = view.stream().mapToLong(Manifest::liveFiles).sum();
    return view;
  }

  private CompletableFuture<Slice> next(Version version, Set<String> deferred) {
    List<Manifest> view = view(version, deferred);
    byManifest.keySet().retainAll(uris(view));
    Slice slice = new Slice(start);
    byManifest.values().forEach(known -> known.forEach(slice::add));
    List<Manifest> unread = view.stream().filter(m -> !byManifest.containsKey(m.uri())).toList();
    Gate reading = new Gate(READ_BYTES);
    return Futures.each(unread, m -> reading.run(m.length(), () -> read(version, m, slice)))
        .thenApply(
            _ -> {
              start = slice.nextStart();
              return slice;
            });
  }

  DeleteFiles deletes() {
    return deletes;
  }

  /** Leaves out the files that have been given up. */
  List<SmallFile> mergeable(Slice slice) {
    List<SmallFile> all = slice.files();
    if (slice.whole() && !unmergeable.isEmpty()) {
      unmergeable.retainAll(all.stream().map(SmallFile::uri).collect(Collectors.toSet()));
    }
    return all.stream().filter(file -> !unmergeable.contains(file.uri())).toList();
  }

  /** Until this node stops tending the table, no survey will offer the files again. */
  void giveUpOn(List<String> uris) {
    unmergeable.addAll(uris);
  }

  /** The manifests that may have a file to merge, the newest first. */
  private List<Manifest> candidates(Version version) {
    return version.manifests().stream()
        .filter(m -> m.liveFiles() > 0)
        .filter(m -> hasSmall.getOrDefault(m.uri(), true))
        .sorted(Comparator.comparingLong(Manifest::sequence).reversed())
        .toList();
  }

  private static Set<String> uris(List<Manifest> manifests) {
    return manifests.stream().map(Manifest::uri).collect(Collectors.toSet());
  }

  private boolean hasSettled(long wallMs) {
    return wallMs < context.loop().wallMs() - context.pace().settleMs();
  }

  private boolean isSmall(long bytes) {
    return bytes < smallBytes / context.loop().scale();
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
              hasSmall.put(manifest.uri(), !files.isEmpty() || !found.whole());
              int remembered = byManifest.values().stream().mapToInt(List::size).sum();
              if (found.whole() && remembered + files.size() <= REMEMBERED_FILES) {
                byManifest.put(manifest.uri(), files);
              }
            });
  }

  private void addIfSmall(String prefix, LiveFile live, Slice slice) {
    if (isSmall(live.file().fileSizeInBytes())) {
      DataKey.parse(prefix, live.file().location())
          .filter(key -> !key.full())
          .ifPresent(key -> slice.add(SmallFile.of(live, key.wallMs(), retention)));
    }
  }
}
