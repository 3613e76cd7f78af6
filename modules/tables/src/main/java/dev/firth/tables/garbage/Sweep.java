package dev.firth.tables.garbage;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.runtime.Batched;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Json;
import dev.firth.store.DamagedException;
import dev.firth.store.Listed;
import dev.firth.store.Priority;
import dev.firth.store.Storage;
import dev.firth.tables.Head;
import dev.firth.tables.StoredEntries;
import dev.firth.tables.commit.Context;
import dev.firth.tables.commit.Counters;
import dev.firth.tables.iceberg.Keys;
import dev.firth.tables.iceberg.Released;
import dev.firth.tables.iceberg.Sidecars;
import dev.firth.tables.manifest.EntryFormat;
import dev.firth.tables.manifest.Manifest;
import dev.firth.tables.manifest.ManifestList;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One pass over one table: it puts what has become unreachable in the trash, and deletes the trash
 * whose grace period is over. Anyone can repeat any step.
 *
 * <p>Firth's own metadata is found by listing, and is garbage once the head has passed its deadline
 * without reaching it. Everything else is found through the {@link Released} notes. The head is
 * read before the listing, so the listing holds the note of every snapshot that the head lacks. All
 * notes are read first, then all their lists, and then all the manifests, so that a backlog adds
 * few trips to a pass and the collector catches up.
 */
final class Sweep {
  private static final Logger LOG = LoggerFactory.getLogger(Sweep.class);

  /** The most notes that one pass takes up. While others wait, no listed object is trashed. */
  private static final int MAX_NOTES = 512;

  /**
   * How many files are judged and trashed together, which takes about 50 MB. A table of many
   * partitions can let go of a million between two passes.
   */
  private static final int FILES_PER_TRASH = 100_000;

  private final Context context;
  private final Storage storage;
  private final Head.Table table;
  private final long counter;
  private final long graceMs;
  private final Reach reach;
  private final String prefix;

  /** These lack their lists of files, which are read again, one at a time, when they are due. */
  private final Map<String, Trash> trash = new TreeMap<>();

  private final Set<String> metadata = new TreeSet<>();
  private final Set<String> files = new TreeSet<>();

  /**
   * The manifest lists that the notes name, and whether the files of each may have gone nowhere.
   */
  private final Map<String, Boolean> lists = new TreeMap<>();

  /** The manifests that may hold such files. */
  private final Set<String> manifests = new TreeSet<>();

  /**
   * What a pass leaves.
   *
   * @param waiting whether there is trash, or notes that it did not get to
   * @param unfenced whether an object that nothing reaches has a deadline still to come
   */
  record Left(boolean waiting, boolean unfenced) {}

  Sweep(Context context, Head.Table table, long counter, Reach reach, long graceMs) {
    this.context = context;
    this.storage = context.storage().at(Priority.CLEANUP);
    this.table = table;
    this.counter = counter;
    this.reach = reach;
    this.graceMs = graceMs;
    this.prefix = storage.uri(Keys.table(table.uuid()));
  }

  CompletableFuture<Left> run() {
    return Batched.flatMap(Keys.metaFolders(table.uuid()), Batched.FILES, storage::list)
        .thenCompose(
            listed ->
                run(listed.stream().filter(o -> Keys.isMeta(o.key())).toList())
                    .thenCompose(
                        left ->
                            dropSidecars(listed)
                                .thenApply(
                                    waiting ->
                                        new Left(left.waiting() || waiting, left.unfenced()))));
  }

  /**
   * Deletes the checksums of files that are not reached, and tells whether some are still too
   * young. A commit on its way that loses one gets it back when its file is next read.
   */
  private CompletableFuture<Boolean> dropSidecars(List<Listed> listed) {
    List<Listed> unused = new ArrayList<>(listed);
    unused.removeIf(object -> !Sidecars.isOne(object.key()));
    if (unused.isEmpty()) {
      return completedFuture(false);
    }
    Set<String> used =
        reach
            .metadata()
            .flatMap(uri -> storage.key(uri).stream())
            .map(Sidecars::stem)
            .collect(Collectors.toSet());
    unused.removeIf(object -> used.contains(Sidecars.stemOf(object.key())));
    return Batched.filter(unused, Batched.RECORDS, one -> context.clock().hasAged(one, graceMs))
        .thenCompose(
            due ->
                storage
                    .delete(due.stream().map(Listed::key).toList())
                    .thenApply(_ -> due.size() < unused.size()));
  }

  private CompletableFuture<Left> run(List<Listed> objects) {
    Map<String, Listed> trashed = new TreeMap<>();
    List<String> notes = new ArrayList<>();
    List<String> unreached = new ArrayList<>();
    boolean unfenced = false;
    for (Listed object : objects) {
      String key = object.key();
      if (key.endsWith(Keys.TRASH)) {
        trashed.put(key, object);
      } else if (StoredEntries.isOne(key)) {
        if (StoredEntries.areSpent(key, table.progress().offsets())) {
          unreached.add(storage.uri(key));
        }
      } else if (!reach.reaches(storage.uri(key))) {
        if (Keys.deadline(key) > counter) {
          unfenced = true;
        } else if (key.endsWith(Keys.RELEASED)) {
          notes.add(key);
        } else {
          unreached.add(storage.uri(key));
        }
      }
    }
    List<String> taken = notes.stream().limit(MAX_NOTES).toList();
    if (taken.size() == notes.size()) {
      metadata.addAll(unreached);
    }
    boolean fenceNeeded = unfenced;
    return Batched.each(trashed.keySet(), Batched.FILES, this::readTrash)
        .thenCompose(_ -> Batched.each(taken, Batched.FILES, this::readNote))
        .thenCompose(_ -> Batched.each(lists.entrySet(), Batched.RECORDS, this::followList))
        .thenCompose(_ -> Batched.each(manifests, Batched.FILES, this::followManifest))
        .thenCompose(_ -> writeTrash(metadata))
        .thenCompose(_ -> storage.delete(taken))
        .thenCompose(_ -> Batched.each(trashed.values(), 1, this::emptyIfDue))
        .thenApply(_ -> new Left(!trash.isEmpty() || taken.size() < notes.size(), fenceNeeded));
  }

  private CompletableFuture<Void> readTrash(String key) {
    return readIfThere(
            storage.uri(key), bytes -> List.of(Json.read(bytes, Trash.class).withoutFiles()))
        .thenAccept(found -> found.forEach(record -> trash.put(key, record)));
  }

  private CompletableFuture<Void> readNote(String key) {
    return readIfThere(storage.uri(key), bytes -> List.of(Json.read(bytes, Released.class)))
        .thenCompose(found -> Futures.each(found, this::follow));
  }

  private CompletableFuture<Void> follow(Released note) {
    note.merged().forEach(list -> lists.putIfAbsent(list, false));
    note.changed().forEach(list -> lists.put(list, true));
    return suspectFiles(note.files());
  }

  private CompletableFuture<Void> followList(Map.Entry<String, Boolean> list) {
    if (reach.reaches(list.getKey())) {
      return Futures.done();
    }
    suspect(list.getKey());
    return readIfSound(list.getKey(), ManifestList::read)
        .thenAccept(found -> found.forEach(manifest -> note(manifest, list.getValue())));
  }

  private void note(Manifest manifest, boolean toFiles) {
    if (!reach.reaches(manifest.uri())) {
      suspect(manifest.uri());
      if (toFiles && manifest.liveFiles() > 0) {
        manifests.add(manifest.uri());
      }
    }
  }

  private CompletableFuture<Void> followManifest(String uri) {
    return readIfSound(uri, EntryFormat::liveUris).thenCompose(this::suspectFiles);
  }

  /** Firth's own metadata is left to the listing, so that it outlives every note that names it. */
  private void suspect(String uri) {
    if (!Keys.isMeta(uri)) {
      metadata.add(uri);
    }
  }

  private CompletableFuture<Void> suspectFiles(List<String> uris) {
    files.addAll(uris);
    return files.size() < FILES_PER_TRASH ? Futures.done() : writeTrash(new TreeSet<>());
  }

  /** Trashes this metadata, and those of the files suspected so far that are not reached. */
  private CompletableFuture<Void> writeTrash(Set<String> metadata) {
    for (Trash earlier : trash.values()) {
      earlier.metadata().forEach(key -> metadata.remove(prefix + key));
    }
    files.removeIf(uri -> !Keys.isUnder(prefix, uri) || Keys.isMeta(uri));
    List<String> suspects = List.copyOf(files);
    files.clear();
    return reach
        .unreached(suspects)
        .thenCompose(
            garbage -> {
              if (metadata.isEmpty() && garbage.isEmpty()) {
                return Futures.done();
              }
              Trash record = new Trash(Trash.FORMAT, relative(metadata), relative(garbage));
              String key = Keys.meta(table.uuid(), counter, context.loop().nonce(), Keys.TRASH);
              trash.put(key, record.withoutFiles());
              return storage.put(key, Json.write(record));
            });
  }

  private CompletableFuture<Void> emptyIfDue(Listed listed) {
    // Trash from a later head than this pass's is for a later pass to judge.
    if (Keys.deadline(listed.key()) > counter) {
      return Futures.done();
    }
    return context
        .clock()
        .hasAged(listed, graceMs)
        .thenCompose(due -> due ? empty(listed.key()) : Futures.done());
  }

  private CompletableFuture<Void> empty(String key) {
    return readIfThere(storage.uri(key), bytes -> List.of(Json.read(bytes, Trash.class)))
        .thenCompose(found -> Futures.each(found, whole -> empty(key, whole)))
        .thenRun(() -> trash.remove(key));
  }

  /** An engine may have added a file again since, or a restore have brought its version back. */
  private CompletableFuture<Void> empty(String key, Trash record) {
    return reach
        .unreached(record.files().stream().map(file -> prefix + file).toList())
        .thenCompose(
            garbage -> {
              List<String> keys =
                  Stream.concat(
                          garbage.stream(), record.metadata().stream().map(file -> prefix + file))
                      .filter(uri -> !reach.reaches(uri))
                      .map(uri -> storage.key(uri).orElseThrow())
                      .toList();
              context.counters().add(Counters.Event.GARBAGE_DELETED, keys.size());
              return storage.delete(keys);
            })
        .thenCompose(_ -> storage.delete(List.of(key)));
  }

  private List<String> relative(Collection<String> uris) {
    return uris.stream()
        .filter(uri -> Keys.isUnder(prefix, uri))
        .map(uri -> uri.substring(prefix.length()))
        .toList();
  }

  /** No version needs this file, so damage to it only leaves the files that it names as orphans. */
  private <T> CompletableFuture<List<T>> readIfSound(String uri, Function<byte[], List<T>> parser) {
    return readIfThere(
            uri,
            bytes -> {
              try {
                return parser.apply(bytes);
              } catch (RuntimeException e) {
                throw DamagedException.from(uri, e);
              }
            })
        .exceptionallyCompose(
            Futures.catching(
                DamagedException.class,
                damage -> {
                  LOG.warn("An expired version may leave orphans: {}", damage.getMessage());
                  return completedFuture(List.of());
                }));
  }

  /** What another pass has deleted holds nothing more to find. */
  private <T> CompletableFuture<List<T>> readIfThere(String uri, Function<byte[], List<T>> parser) {
    if (!Keys.isUnder(prefix, uri)) {
      return completedFuture(List.of());
    }
    return context
        .heads()
        .keptManifests()
        .read(
            storage.key(uri).orElseThrow(),
            blob ->
                blob.isEmpty()
                    ? completedFuture(List.of())
                    : context.loop().background(() -> parser.apply(blob.get().bytes())));
  }
}
