package dev.firth.cluster.follow;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.runtime.Batched;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Json;
import dev.firth.store.DamagedException;
import dev.firth.store.Listed;
import dev.firth.store.Storage;
import dev.firth.store.Stored;
import dev.firth.tables.iceberg.Progress;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The restores of backups in a cluster's past. A restore gives offsets out again, so each begins an
 * epoch, and a position from an earlier epoch holds only as far as the backup went. The {@link
 * RestoreRecorder} adds to them. Immutable, and safe for any thread.
 */
public final class Restores {
  public static final Restores NONE = new Restores(List.of(), List.of());

  private static final String PREFIX = "restores/";
  private static final Pattern KEY = Pattern.compile(PREFIX + "(1?[0-9]{1,9})");
  private static final Logger LOG = LoggerFactory.getLogger(Restores.class);
  private static final int FORMAT = 1;

  /** Epochs count seconds from here, so as to exceed those that the backup has never heard of. */
  private static final long EPOCHS_FROM_MS = Instant.parse("2020-01-01T00:00:00Z").toEpochMilli();

  /**
   * What a backup had.
   *
   * @param running the incarnations that may have gone on answering after it was taken
   * @param offsets by table, each bucket's first offset that neither its head nor the {@link
   *     LoggedEnds} had
   * @param offsetBase what Kafka's offsets add to rows' offsets from then on
   * @param copies what the {@link CopyCheck} found, so that no other node records it again
   */
  record Restore(
      int format,
      int epoch,
      Set<String> running,
      Map<UUID, List<Long>> offsets,
      long offsetBase,
      List<String> copies) {
    Restore(int epoch, Set<String> running, Map<UUID, List<Long>> offsets, List<String> copies) {
      this(FORMAT, epoch, running, offsets, (long) epoch << 32, copies);
    }

    Restore {
      if (format != FORMAT) {
        throw new IllegalArgumentException("This Firth cannot read a restore of format " + format);
      }
      requireNonNull(running);
      requireNonNull(offsets);
      copies = requireNonNullElse(copies, List.of());
    }
  }

  /** Oldest first. */
  private final List<Restore> all;

  /** The keys of the corrupt records. Each stands for a backup that had no rows. */
  private final List<String> corrupt;

  private Restores(List<Restore> all, List<String> corrupt) {
    this.corrupt = List.copyOf(corrupt);
    this.all = all.stream().sorted(Comparator.comparingInt(Restore::epoch)).toList();
  }

  public static CompletableFuture<Restores> load(Storage storage) {
    List<String> corrupt = new ArrayList<>();
    return storage
        .list(PREFIX)
        .thenCompose(
            listed ->
                Batched.flatMap(listed, Batched.RECORDS, one -> read(storage, one.key(), corrupt)))
        .thenApply(all -> new Restores(all, corrupt));
  }

  /**
   * Whether any of these objects shows a restore that is not among the recorded ones. Those of a
   * recorded one may lie beside it, if the node that recorded it died.
   */
  boolean lack(List<Listed> copies) {
    return !copies.stream().allMatch(this::hasRecorded);
  }

  private boolean hasRecorded(Listed copy) {
    return all.stream().anyMatch(restore -> restore.copies().contains(CopyCheck.withTime(copy)));
  }

  /** Stores the restore that follows these, unless it is there. */
  CompletableFuture<Void> add(
      Storage storage,
      long timeMs,
      Set<String> running,
      Map<UUID, List<Long>> offsets,
      List<Listed> copies) {
    int epoch = Math.max(epoch() + 1, Math.toIntExact((timeMs - EPOCHS_FROM_MS) / 1_000));
    List<String> names = copies.stream().map(CopyCheck::withTime).toList();
    return storage.put(PREFIX + epoch, Json.write(new Restore(epoch, running, offsets, names)));
  }

  /**
   * Whether the store has been restored since a node read these, whether or not another node has
   * recorded that yet.
   *
   * @param atStart what that node found before it read these
   */
  public CompletableFuture<Boolean> areOutdated(Storage storage, CopyCheck atStart) {
    // In this order, because copies are deleted only once their restore is recorded.
    return CopyCheck.read(storage)
        .thenCompose(
            check ->
                load(storage)
                    .thenApply(
                        now ->
                            !now.all.stream().map(Restore::epoch).allMatch(this::has)
                                || (lack(check.copies())
                                    && !atStart.copies().containsAll(check.copies()))));
  }

  /** The current one, which is 0 in a cluster that was never restored. */
  public int epoch() {
    return all.isEmpty() ? 0 : all.getLast().epoch();
  }

  /** Whether the last restore is dated after a time of day. */
  public boolean anyAfter(long timeMs) {
    return !all.isEmpty() && EPOCHS_FROM_MS + epoch() * 1_000L > timeMs;
  }

  /** By epoch, from 0 on, what Kafka's offsets added to rows' offsets. */
  public NavigableMap<Integer, Long> offsetBases() {
    NavigableMap<Integer, Long> bases = new TreeMap<>(Map.of(0, 0L));
    all.forEach(restore -> bases.put(restore.epoch(), restore.offsetBase()));
    return bases;
  }

  /**
   * Judges a position from an epoch that has ended. It holds as far as the backup went, if the
   * epoch is on record and the row is one that this table can have had. Any other position is of a
   * past that the backup knows nothing of, or of another table of the same name.
   *
   * @param origin the offset at which the table began
   * @return the row at which a reader goes on so as to skip nothing. Empty if it must go back to
   *     the bucket's earliest row.
   */
  public OptionalLong resume(int epoch, UUID table, long origin, int bucket, long row) {
    List<Long> ends = endsOf(epoch, table).orElse(List.of());
    // The name's next table begins at least this far above the last row of this one.
    return bucket < 0
            || bucket >= ends.size()
            || row <= origin
            || row - Collections.max(ends) >= Progress.ORIGIN_STEP / 2
        ? OptionalLong.empty()
        : OptionalLong.of(Math.min(row, ends.get(bucket)));
  }

  /**
   * For each bucket that a table had in the backup that ended an epoch, the offset below which it
   * still has that epoch's rows. The list is empty if none of the table's rows is known to be from
   * that epoch, and absent if the epoch goes on.
   */
  public Optional<List<Long>> endsOf(int epoch, UUID table) {
    if (!has(epoch)) {
      // It began with the restore of some other backup, which may have had no rows.
      return Optional.of(List.of());
    }
    return all.stream()
        .filter(restore -> restore.epoch() > epoch)
        .findFirst()
        .map(next -> next.offsets().getOrDefault(table, List.of()));
  }

  /** The first epoch whose rows in a table are still all those below these offsets, by bucket. */
  int firstEpochWith(UUID table, Map<Integer, Long> offsets) {
    int epoch = 0;
    for (Restore next : all) {
      List<Long> ends = next.offsets().getOrDefault(table, List.of());
      if (offsets.entrySet().stream()
          .allMatch(at -> at.getKey() < ends.size() && at.getValue() <= ends.get(at.getKey()))) {
        break;
      }
      epoch = next.epoch();
    }
    return epoch;
  }

  /** Whether a table is older than the last restore. */
  public boolean broughtBack(UUID table) {
    return !all.isEmpty() && all.getLast().offsets().containsKey(table);
  }

  private boolean has(int epoch) {
    return epoch <= 0 || all.stream().anyMatch(restore -> restore.epoch() == epoch);
  }

  /** Whether a backup that was restored may have been taken while this incarnation ran. */
  boolean mayHaveCutShort(String incarnation) {
    return !corrupt.isEmpty()
        || all.stream().anyMatch(restore -> restore.running().contains(incarnation));
  }

  /** The key of a corrupt record, which may have named any incarnation as running. */
  Optional<String> corruptKey() {
    return corrupt.stream().findFirst();
  }

  /** A corrupt record stands for a backup that had no rows, and its key is added to the list. */
  private static CompletableFuture<List<Restore>> read(
      Storage storage, String key, List<String> corrupt) {
    Matcher epoch = KEY.matcher(key);
    if (!epoch.matches()) {
      // No restore has such a key, but a folder that a tool has copied does.
      return completedFuture(List.of());
    }
    return storage
        .get(key)
        .thenApply(found -> List.of(Stored.require(key, found, Restore.class).value()))
        .exceptionallyCompose(
            error -> {
              if (!(Futures.cause(error) instanceof DamagedException damage)) {
                return CompletableFuture.failedFuture(error);
              }
              LOG.warn(
                  "{}. Consumers from before that restore go back to the earliest row",
                  damage.getMessage());
              corrupt.add(key);
              int number = Integer.parseInt(epoch.group(1));
              return completedFuture(List.of(new Restore(number, Set.of(), Map.of(), List.of())));
            });
  }
}
