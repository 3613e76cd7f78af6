package dev.firth.tables.latest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.runtime.Batched;
import dev.firth.runtime.Futures;
import dev.firth.store.Storage;
import dev.firth.tables.TableFiles.LiveFile;
import dev.firth.tables.commit.Context;
import dev.firth.tables.manifest.DeleteEntry;
import dev.firth.tables.manifest.DeleteFiles;
import dev.firth.tables.manifest.EntryFormat;
import dev.firth.tables.manifest.Manifest;
import dev.firth.tables.manifest.ManifestList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.iceberg.PartitionSpec;

/**
 * Lists a source's files, and compares them with those of an earlier version. It reads no history,
 * so flushes, imports, compaction, retention, erasures and engines' statements all look alike.
 */
public record SourceFiles(Context context, LatestTables.Source source) {
  /**
   * A data file with the delete files that may apply to it. It counts as another file once those
   * change. Of its metrics it has only those of the ordering column.
   */
  public record File(LiveFile live, List<DeleteEntry> deletes, UUID id) {
    /** What a latest row remembers of its file. Two files that share it only cost a search. */
    public long origin() {
      return id.getMostSignificantBits();
    }
  }

  /** The files that have come, and the origins of those that have gone. */
  public record Changes(List<File> added, Set<Long> removed) {}

  /** The current version's files that pass a test, which runs off the loop. */
  public CompletableFuture<List<File>> current(Predicate<File> wanted) {
    return read(source.manifests(), _ -> true, wanted);
  }

  /** Nothing if the earlier version has been collected. */
  public CompletableFuture<Optional<Changes>> since(String manifestList) {
    Storage storage = context.storage();
    return storage
        .get(storage.key(manifestList).orElseThrow())
        .thenCompose(
            found ->
                found.isEmpty()
                    ? completedFuture(Optional.empty())
                    : parse(manifestList, ManifestList::read)
                        .thenCompose(this::since)
                        .thenApply(Optional::of));
  }

  private CompletableFuture<Changes> since(List<Manifest> before) {
    List<Manifest> now = source.manifests();
    Set<String> shared = uris(before, m -> !m.deletes());
    shared.retainAll(
        uris(before, Manifest::deletes).equals(uris(now, Manifest::deletes))
            ? uris(now, _ -> true)
            : Set.of());
    Predicate<Manifest> differs = manifest -> !shared.contains(manifest.uri());
    return Futures.both(
        read(before, differs, _ -> true),
        read(now, differs, _ -> true),
        (old, fresh) -> context.loop().background(() -> compare(old, fresh)));
  }

  private static Changes compare(List<File> old, List<File> fresh) {
    Map<UUID, Long> gone = new HashMap<>();
    old.forEach(file -> gone.put(file.id, file.origin()));
    List<File> added = fresh.stream().filter(file -> !gone.containsKey(file.id)).toList();
    fresh.forEach(file -> gone.remove(file.id));
    return new Changes(added, Set.copyOf(gone.values()));
  }

  private static Set<String> uris(List<Manifest> manifests, Predicate<Manifest> wanted) {
    return live(manifests, wanted).stream().map(Manifest::uri).collect(Collectors.toSet());
  }

  private static List<Manifest> live(List<Manifest> manifests, Predicate<Manifest> wanted) {
    return manifests.stream().filter(m -> m.liveFiles() > 0 && wanted.test(m)).toList();
  }

  private CompletableFuture<List<File>> read(
      List<Manifest> version, Predicate<Manifest> chosen, Predicate<File> wanted) {
    return Batched.flatMap(
            live(version, Manifest::deletes),
            Batched.FILES,
            m -> parse(m.uri(), bytes -> DeleteEntry.readAll(bytes, m, specOf(m))))
        .thenApply(DeleteFiles::new)
        .thenCompose(
            deletes ->
                Batched.flatMap(
                    live(version, chosen.and(m -> !m.deletes())),
                    Batched.FILES,
                    m -> parse(m.uri(), bytes -> filesOf(m, bytes, deletes, wanted))));
  }

  private List<File> filesOf(
      Manifest manifest, byte[] bytes, DeleteFiles deletes, Predicate<File> wanted) {
    List<File> files = new ArrayList<>();
    Set<Integer> ordering = Set.of(source.kept().column());
    EntryFormat.read(
        bytes,
        manifest,
        specOf(manifest),
        entry -> {
          String uri = entry.file().location();
          List<DeleteEntry> its = deletes.of(uri, entry.sequence());
          String name = uri + its.stream().map(DeleteEntry::uri).sorted().toList();
          var live = new LiveFile(entry.file().copyWithStats(ordering), entry.sequence(), manifest);
          files.add(new File(live, its, UUID.nameUUIDFromBytes(name.getBytes(UTF_8))));
        });
    return files.stream().filter(wanted).toList();
  }

  private PartitionSpec specOf(Manifest manifest) {
    return source.table().specWithItsColumns(manifest.specId());
  }

  private <T> CompletableFuture<T> parse(String uri, Function<byte[], T> parser) {
    return context
        .heads()
        .parse(uri, bytes -> context.loop().background(() -> parser.apply(bytes)));
  }
}
