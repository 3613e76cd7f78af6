package dev.firth.tables;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.runtime.Batched;
import dev.firth.runtime.Json;
import dev.firth.runtime.Loop;
import dev.firth.store.Storage;
import dev.firth.tables.iceberg.Keys;
import dev.firth.tables.manifest.Entries;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Moves one flush's manifest entries to the store as they pile up, and leaves their keys in the
 * flush. Long partition values make entries as large as their rows, and a version needs those of
 * all its owners. This way no owner, heir or committer holds more than a few megabytes of them.
 *
 * <p>An object's name has one of the flush's offsets. Once a head has passed that, no version can
 * take the flush, and the object is garbage. Used on the loop.
 */
public final class StoredEntries {
  /** A flush keeps fewer bytes of entries in memory. That is about 6,000 files of few columns. */
  public static final int HELD_BYTES = 256 << 10;

  private static final String KIND = ".entries";
  private static final Pattern NAME = Pattern.compile("/meta/[^/]*-(\\d+)-(\\d+)\\.entries$");
  private static final int FORMAT = 1;

  private record Contents(int format, List<Entries> entries) {}

  private final Loop loop;
  private final Storage storage;
  private final UUID table;
  private final Flush.Range rows;
  private List<Entries> held = new ArrayList<>();
  private long heldBytes;

  /** For entries of one partition spec, of the flush that has this range of rows. */
  public StoredEntries(Loop loop, Storage storage, UUID table, Flush.Range rows) {
    this.loop = loop;
    this.storage = storage;
    this.table = table;
    this.rows = rows;
  }

  public static boolean isOne(String key) {
    return key.endsWith(KIND) && NAME.matcher(key).find();
  }

  /** Whether a key is that of entries which a head with these offsets has taken, or never will. */
  public static boolean areSpent(String key, List<Long> offsets) {
    Matcher name = NAME.matcher(key);
    if (!name.find()) {
      return false;
    }
    int bucket = Integer.parseInt(name.group(1));
    return bucket < offsets.size() && offsets.get(bucket) > Long.parseLong(name.group(2));
  }

  /** Reads the entries that these stand for. */
  public static CompletableFuture<List<Entries>> read(Loop loop, Storage storage, Entries stored) {
    Entries.Location location = requireNonNull(stored.location());
    return storage
        .get(location.key(), location.length())
        .thenApply(blob -> blob.orElseThrow(() -> missing(location.key())))
        .thenCompose(blob -> loop.bulk(() -> Json.read(blob.bytes(), Contents.class).entries()));
  }

  /** The same flush with all its entries on the store. */
  public static CompletableFuture<Flush> storeAll(
      Loop loop, Storage storage, UUID table, Flush flush) {
    Flush.Range rows = flush.rows().findFirst().orElseThrow();
    List<Entries> all = new ArrayList<>(flush.files().stream().filter(Entries::inStore).toList());
    List<Entries> held = flush.files().stream().filter(some -> !some.inStore()).toList();
    return Batched.flatMap(
            Entries.split(held),
            1,
            run -> {
              StoredEntries stored = new StoredEntries(loop, storage, table, rows);
              return Batched.flatMap(run, Batched.RECORDS, some -> stored.add(List.of(some)))
                  .thenAccept(all::addAll)
                  .thenCompose(_ -> stored.storeHeld());
            })
        .thenAccept(all::addAll)
        .thenApply(
            _ ->
                new Flush(
                    flush.ranges(), all, flush.oldestAckMs(), flush.throughMs(), flush.tie()));
  }

  /** Takes more entries. Answers with what stands for those that it has stored, if any. */
  public CompletableFuture<List<Entries>> add(List<Entries> more) {
    held.addAll(more);
    heldBytes += more.stream().mapToLong(Entries::memoryBytes).sum();
    return heldBytes < HELD_BYTES ? completedFuture(List.of()) : storeHeld();
  }

  /** The entries that have been added, and not stored. */
  public List<Entries> held() {
    return List.copyOf(held);
  }

  private CompletableFuture<List<Entries>> storeHeld() {
    if (held.isEmpty()) {
      return completedFuture(List.of());
    }
    List<Entries> entries = held;
    held = new ArrayList<>();
    heldBytes = 0;
    // With a deadline that has passed, a node of 0.6.0 collects the object as it does metadata.
    String key = Keys.meta(table, 0, loop.nonce() + "-" + rows.bucket() + "-" + rows.from(), KIND);
    return loop.bulk(() -> Json.write(new Contents(FORMAT, entries)))
        .thenCompose(
            bytes -> {
              Entries stored = Entries.at(new Entries.Location(key, bytes.length), entries);
              return storage.put(key, bytes).thenApply(_ -> List.of(stored));
            });
  }

  private static FirthException missing(String key) {
    return new FirthException(
        ErrorCode.UNAVAILABLE,
        key + " is missing. If the table's rows stay late, restart the owners of its buckets");
  }
}
