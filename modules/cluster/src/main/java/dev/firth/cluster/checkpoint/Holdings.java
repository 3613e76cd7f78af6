package dev.firth.cluster.checkpoint;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.cluster.Records;
import dev.firth.ids.IdSnapshot;
import dev.firth.store.Storage;
import dev.firth.store.Stored;
import dev.firth.wire.TableRef;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * An incarnation's buckets and their write IDs, as of its last checkpoint.
 *
 * @param settledPacks of its own packs below this number, it will name again only those that are
 *     named here or in a bucket record
 */
public record Holdings(int format, List<Table> tables, long settledPacks) {
  static final String PREFIX = "holdings/";
  private static final String SLOT_MARK = "-at-";
  static final Holdings NONE = new Holdings(Records.FORMAT, List.of(), 0);

  /**
   * The buckets held of one table.
   *
   * @param bucketCount how many the table has, for placing them; null if that was not recorded
   * @param keptSlots the segments that hold a late table's uncommitted rows. They are kept and
   *     replayed even if they lie below the replay start.
   */
  public record Table(
      TableRef ref, @Nullable Integer bucketCount, List<Bucket> buckets, List<Long> keptSlots) {
    /** Holdings of format 1 keep no slots. */
    public Table {
      keptSlots = requireNonNullElse(keptSlots, List.of());
    }
  }

  /** One bucket, with the IDs that supersede those in its record of the same epoch. */
  public record Bucket(int bucket, long epoch, IdSnapshot ids) {}

  public Holdings {
    Records.checkFormat(format);
  }

  public Optional<Bucket> bucket(TableRef ref, int number) {
    return tables.stream()
        .filter(table -> table.ref().equals(ref))
        .flatMap(table -> table.buckets().stream())
        .filter(bucket -> bucket.bucket() == number)
        .findAny();
  }

  /** The kept slots below a replay start, each with the tables that keep it. */
  public NavigableMap<Long, Set<TableRef>> keptBelow(long replayStart) {
    NavigableMap<Long, Set<TableRef>> kept = new TreeMap<>();
    for (Table table : tables) {
      for (long slot : table.keptSlots()) {
        kept.computeIfAbsent(slot, _ -> new LinkedHashSet<>()).add(table.ref());
      }
    }
    return kept.headMap(replayStart, false);
  }

  public static String prefix(String incarnation) {
    return PREFIX + incarnation + "/";
  }

  /** The key tells the slot below which the log was durable when the holdings were written. */
  static String key(String incarnation, long slot, String nonce) {
    return prefix(incarnation) + nonce + SLOT_MARK + slot;
  }

  /**
   * How far a log has surely reached, if any of it has been trimmed. Holdings are deleted before
   * the segments that later ones supersede, so those that a record names tell that if they exist.
   */
  public static CompletableFuture<Long> durableBelow(
      Storage storage, String incarnation, @Nullable String named) {
    return named != null
        ? completedFuture(slotOf(named))
        : storage
            .list(prefix(incarnation))
            .thenApply(all -> all.stream().mapToLong(o -> slotOf(o.key())).max().orElse(0));
  }

  /** The keys of earlier releases have no slot. */
  private static long slotOf(String key) {
    int mark = key.lastIndexOf(SLOT_MARK);
    return mark < 0 ? 0 : Long.parseLong(key.substring(mark + SLOT_MARK.length()));
  }

  public static CompletableFuture<Holdings> read(Storage storage, @Nullable String key) {
    if (key == null) {
      return completedFuture(NONE);
    }
    return storage
        .get(key)
        .thenApply(found -> Stored.require(key, found, Holdings.class).value())
        .whenComplete((_, error) -> storage.damage().report(null, error));
  }
}
