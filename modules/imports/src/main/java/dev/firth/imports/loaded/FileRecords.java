package dev.firth.imports.loaded;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.runtime.Batched;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Json;
import dev.firth.runtime.Loop;
import dev.firth.store.Blob;
import dev.firth.store.Checksums;
import dev.firth.store.DamagedException;
import dev.firth.store.Listed;
import dev.firth.store.Storage;
import dev.firth.store.Stored;
import dev.firth.tables.ImportTables.Imported;
import dev.firth.tables.iceberg.Keys;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Reads and writes one table's {@link FileRecord records} of loaded files. Used on the loop. The
 * table's head says which record counts.
 */
public final class FileRecords {
  /** Bounds the memory of a merge. Larger runs are left as they are. */
  private static final int MERGED_FILES = 1 << 19;

  private static final int BLOCKS_AT_ONCE = 128;

  private record Place(Run run, int block, List<Search.Sought> candidates) {}

  private final Loop loop;
  private final Storage storage;
  private final String folder;

  public FileRecords(Loop loop, Storage storage, UUID table) {
    this.loop = loop;
    this.storage = storage;
    this.folder = Keys.records(table) + "_loaded/";
  }

  public CompletableFuture<FileRecord> read(String key) {
    return storage
        .get(key)
        .thenApply(blob -> blob.orElseThrow(() -> DamagedException.missing(key)))
        .thenCompose(blob -> parse(key, blob));
  }

  /** Answers with its key. */
  public CompletableFuture<String> put(FileRecord record) {
    String key = folder + name(record, ".json");
    return storage.put(key, Json.write(record)).thenApply(_ -> key);
  }

  /** A record without files, of the generation that counts for a head. */
  public static FileRecord emptyAt(Imported head) {
    long named = head.loadedFiles() instanceof String key ? generation(key) : 0;
    return FileRecord.empty(head.rolledBack() ? named + 1 : named);
  }

  /** The record that was built for a head which names none, or one from before a rollback. */
  public CompletableFuture<Optional<FileRecord>> findRebuilt(Imported head) {
    return storage
        .get(rebuiltKey(head))
        .thenCompose(
            blob ->
                blob.isEmpty()
                    ? completedFuture(Optional.empty())
                    : parse(rebuiltKey(head), blob.get()).thenApply(Optional::of));
  }

  public CompletableFuture<Void> putRebuilt(Imported head, FileRecord record) {
    return storage.put(rebuiltKey(head), Json.write(record));
  }

  /** For each of the files that the record has, by its index, whether its version differs. */
  public CompletableFuture<NavigableMap<Integer, Boolean>> find(
      FileRecord record, HashedFiles files) {
    if (record.runs().isEmpty() || files.isEmpty()) {
      return completedFuture(new TreeMap<>());
    }
    return loop.serve(() -> places(record, files))
        .thenCompose(
            places ->
                Batched.flatMap(
                    places,
                    BLOCKS_AT_ONCE,
                    place ->
                        block(place.run(), place.block())
                            .thenCompose(
                                bytes ->
                                    loop.serve(
                                        () -> List.of(Search.match(place.candidates(), bytes))))))
        .thenCompose(
            matches ->
                loop.serve(
                    () -> {
                      // A later run has the later version.
                      NavigableMap<Integer, Boolean> found = new TreeMap<>();
                      matches.forEach(found::putAll);
                      return found;
                    }));
  }

  /** Stores a run of these files, and answers with the record that has it. */
  public CompletableFuture<FileRecord> add(FileRecord record, HashedFiles files) {
    return files.isEmpty()
        ? completedFuture(record)
        : append(record, files).thenApply(record::with);
  }

  /**
   * A new run takes in the latest ones while they are no more than twice its size, so that small
   * imports leave few runs.
   */
  private CompletableFuture<List<Run>> append(FileRecord record, HashedFiles files) {
    List<Run> kept = new ArrayList<>(record.runs());
    List<Run> merged = new ArrayList<>();
    int size = files.size();
    while (!kept.isEmpty()
        && kept.getLast().files() <= 2 * size
        && kept.getLast().files() + size <= MERGED_FILES) {
      size += kept.getLast().files();
      merged.addFirst(kept.removeLast());
    }
    String name = name(record, ".run");
    return Batched.flatMap(merged, Batched.RECORDS, run -> blocks(run))
        .thenCompose(blocks -> loop.serve(() -> encode(name, blocks, files)))
        .thenCompose(
            encoded -> {
              kept.add(encoded.run());
              return storage.put(folder + name, Unpooled.wrappedBuffer(encoded.bytes()));
            })
        .thenApply(_ -> List.copyOf(kept));
  }

  /** Deletes what neither this record, which a head has named, nor any later one can need. */
  public CompletableFuture<Void> collect(String key, FileRecord record) {
    Set<String> needed = new HashSet<>(Set.of(key));
    record.runs().forEach(run -> needed.add(folder + run.name()));
    return storage
        .list(folder)
        .thenCompose(
            listed ->
                storage.delete(
                    listed.stream()
                        .map(Listed::key)
                        .filter(
                            one -> !needed.contains(one) && generation(one) <= record.generation())
                        .toList()));
  }

  /**
   * Stores again the records of releases up to 0.5.0. They name the first and last path of each
   * run, which reading drops. A corrupt record is deleted.
   */
  public CompletableFuture<Void> forgetNames() {
    return storage
        .list(folder)
        .thenApply(
            all -> all.stream().map(Listed::key).filter(key -> key.endsWith(".json")).toList())
        .thenCompose(keys -> Batched.each(keys, 1, this::forgetNames));
  }

  private CompletableFuture<Void> forgetNames(String key) {
    return storage
        .get(key)
        .thenCompose(
            found ->
                found.isEmpty()
                    ? Futures.done()
                    : parse(key, found.get())
                        .thenCompose(record -> putIfChanged(key, found.get(), record)))
        .exceptionallyCompose(
            Futures.catching(DamagedException.class, _ -> storage.delete(List.of(key))));
  }

  private CompletableFuture<Void> putIfChanged(String key, Blob stored, FileRecord record) {
    byte[] bytes = Checksums.add(Json.write(record));
    return Arrays.equals(bytes, stored.bytes()) ? Futures.done() : storage.touch(key, bytes);
  }

  private String rebuiltKey(Imported head) {
    return "%s%d-rebuilt-%s.json"
        .formatted(
            folder, emptyAt(head).generation(), UUID.nameUUIDFromBytes(Json.write(head.undone())));
  }

  private String name(FileRecord record, String kind) {
    return record.generation() + "-" + loop.nonce() + kind;
  }

  private static long generation(String key) {
    int start = key.lastIndexOf('/') + 1;
    return Long.parseLong(key, start, key.indexOf('-', start), 10);
  }

  private CompletableFuture<FileRecord> parse(String key, Blob blob) {
    return loop.serve(() -> Stored.require(key, Optional.of(blob), FileRecord.class).value());
  }

  private static List<Place> places(FileRecord record, HashedFiles files) {
    Search search = new Search(files);
    return record.runs().stream()
        .flatMap(
            run ->
                IntStream.range(0, run.blocks().size())
                    .mapToObj(block -> new Place(run, block, search.candidates(run, block))))
        .filter(place -> !place.candidates().isEmpty())
        .toList();
  }

  private static Run.Encoded encode(String name, List<byte[]> blocks, HashedFiles files) {
    List<FileHash> hashes = new ArrayList<>();
    for (byte[] block : blocks) {
      ByteBuffer entries = ByteBuffer.wrap(block);
      for (int i = 0; i < block.length / FileHash.BYTES; i++) {
        hashes.add(FileHash.at(entries, i));
      }
    }
    hashes.addAll(files.hashes());
    return Run.encode(name, hashes);
  }

  private CompletableFuture<List<byte[]>> blocks(Run run) {
    return Futures.map(
        IntStream.range(0, run.blocks().size()).boxed().toList(), block -> block(run, block));
  }

  private CompletableFuture<byte[]> block(Run run, int block) {
    String key = folder + run.name();
    return storage
        .getRange(key, (long) block * Run.BLOCK_BYTES, run.length(block))
        .thenApply(
            blob -> {
              byte[] bytes = blob.orElseThrow(() -> DamagedException.missing(key)).bytes();
              if (!run.isBlock(block, bytes)) {
                throw DamagedException.corrupt(key, "it fails its checksum");
              }
              return bytes;
            });
  }
}
