package dev.firth.cluster.recovery;

import static java.util.Comparator.comparing;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;

import dev.firth.cluster.FlowLimits;
import dev.firth.cluster.checkpoint.Holdings;
import dev.firth.cluster.directory.BucketRecord;
import dev.firth.cluster.directory.BucketRecords;
import dev.firth.cluster.log.Entry;
import dev.firth.cluster.log.Part;
import dev.firth.cluster.log.Tail;
import dev.firth.cluster.placement.BucketLoad;
import dev.firth.cluster.time.ClockDate;
import dev.firth.ids.IdSnapshot;
import dev.firth.ids.WriteIds;
import dev.firth.runtime.Timing;
import dev.firth.tables.Evidence;
import dev.firth.tables.Ticks;
import dev.firth.wire.TableRef;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * One table's state in a sealed log, which a takeover must recover.
 *
 * @param bucketCount how many buckets the table has, or 0 if it was not held at that checkpoint
 * @param held its buckets at its last checkpoint
 * @param parts the table's parts of its log, in order
 * @param entries every bucket that it may have written to, with that bucket's entries in the log
 */
public record TableRecovery(
    TableRef ref,
    int bucketCount,
    List<Holdings.Bucket> held,
    List<Part> parts,
    Map<Integer, List<Entry>> entries) {
  /** In the order of {@link #byDeadline}. */
  static List<TableRecovery> of(Holdings holdings, List<Part> parts) {
    Map<TableRef, TableRecovery> tables = new LinkedHashMap<>();
    for (Holdings.Table table : holdings.tables()) {
      tables.put(
          table.ref(),
          holding(table.ref(), requireNonNullElse(table.bucketCount(), 0), table.buckets()));
    }
    for (Part part : parts) {
      tables.computeIfAbsent(part.table(), table -> holding(table, 0, List.of())).add(part);
    }
    // The notes of bundles that the log's writer only coordinated need no recovery.
    Set<TableRef> held = holdings.tables().stream().map(Holdings.Table::ref).collect(toSet());
    return tables.values().stream()
        .filter(table -> held.contains(table.ref) || !table.entries.isEmpty())
        .sorted(comparing(TableRecovery::ref, byDeadline(parts)))
        .toList();
  }

  /**
   * Orders a log's tables by their oldest rows that are likely to be uncommitted, without reading
   * any head. Those are the rows whose flush was not yet due when the log ended.
   */
  static Comparator<TableRef> byDeadline(List<Part> parts) {
    long endMs = parts.stream().mapToLong(Part::loggedWallMs).max().orElse(0);
    Map<TableRef, Long> oldestMs =
        parts.stream()
            .filter(part -> committedByMs(part) > endMs)
            .collect(toMap(Part::table, Part::loggedWallMs, Math::min));
    return comparing(table -> oldestMs.getOrDefault(table, Long.MAX_VALUE));
  }

  /** A part is durable after two slow trips, and committed four after a quiet table's next tick. */
  private static long committedByMs(Part part) {
    return Ticks.from(part.table(), part.loggedWallMs() + 2 * Timing.TRIP_MS, 2)
        + 4 * Timing.TRIP_MS;
  }

  /** As {@link #of(Holdings, List)}, for one table, whose parts these are. */
  static TableRecovery of(TableRef table, Holdings holdings, List<Part> parts) {
    List<Holdings.Table> held =
        holdings.tables().stream().filter(t -> t.ref().equals(table)).toList();
    return of(new Holdings(holdings.format(), held, 0), parts).stream()
        .findAny()
        .orElseGet(() -> holding(table, 0, List.of()));
  }

  private static TableRecovery holding(
      TableRef table, int bucketCount, List<Holdings.Bucket> held) {
    TableRecovery recovery =
        new TableRecovery(table, bucketCount, held, new ArrayList<>(), new TreeMap<>());
    held.forEach(bucket -> recovery.entries.put(bucket.bucket(), new ArrayList<>()));
    return recovery;
  }

  /** The same buckets, with these parts in the place of all that were logged. */
  TableRecovery withOnly(List<Part> counted) {
    TableRecovery recovery = holding(ref, bucketCount, held);
    entries.keySet().forEach(bucket -> recovery.entries.put(bucket, new ArrayList<>()));
    counted.forEach(recovery::add);
    return recovery;
  }

  private void add(Part part) {
    parts.add(part);
    part.entries().forEach(e -> entries.computeIfAbsent(e.bucket(), _ -> new ArrayList<>()).add(e));
  }

  /** The buckets, each with the cost of its shares in the log. */
  Stream<BucketLoad> costs() {
    return entries.entrySet().stream()
        .map(
            bucket ->
                new BucketLoad(
                    new BucketLoad.Key(ref, bucket.getKey()),
                    bucketCount,
                    bucket.getValue().stream()
                        .mapToLong(e -> (long) e.length() + FlowLimits.SHARE_COST)
                        .sum()));
  }

  public boolean has(TableRef table, int bucket) {
    return ref.equals(table) && entries.containsKey(bucket);
  }

  /** Whether the log knows a bucket only from earlier epochs. A damaged segment may hide any. */
  public boolean heldOnlyBefore(int bucket, long epoch) {
    return entries.containsKey(bucket)
        && lastEpoch(bucket) < epoch
        && parts.stream().noneMatch(Part::isUnreadable);
  }

  /** The latest epoch in which the dead owner held a bucket. Its record is no older. */
  long lastEpoch(int bucket) {
    return LongStream.concat(
            held.stream().filter(b -> b.bucket() == bucket).mapToLong(Holdings.Bucket::epoch),
            requireNonNull(entries.get(bucket)).stream().mapToLong(Entry::epoch))
        .max()
        .orElseThrow();
  }

  /**
   * What the head must cover of a bucket. An owner lets go of a row only once that is committed, so
   * the head has all that comes before the log, but for the tails that the record names.
   */
  Optional<Evidence> evidence(BucketRecords.Read read) {
    int bucket = read.bucket();
    BucketRecord record = read.record();
    return LongStream.concat(
            requireNonNull(entries.get(bucket)).stream().mapToLong(Entry::offset),
            held.stream().filter(b -> b.bucket() == bucket).mapToLong(b -> b.ids().through()))
        .limit(1)
        .filter(offset -> offset != Entry.UNKNOWN_OFFSET)
        .map(
            offset ->
                offset <= record.ids().through()
                    ? Math.min(offset, record.committedBelow())
                    : offset)
        .mapToObj(offset -> new Evidence(ref, bucket, offset))
        .findAny();
  }

  /**
   * The tails for the record that replaces one of the dead owner's.
   *
   * @param end the offset after the bucket's last row in the log
   */
  List<Tail> tails(BucketRecords.Read read, long committed, long end, ClockDate owned) {
    List<Tail> tails = new ArrayList<>(Tail.beyond(read.record().tails(), committed));
    long from = Math.max(committed, read.record().ids().through());
    if (from < end) {
      Part first =
          parts.stream()
              .filter(
                  part ->
                      part.entries().stream()
                          .anyMatch(e -> e.bucket() == read.bucket() && e.offset() >= from))
              .findFirst()
              .orElseThrow(
                  () ->
                      new IllegalStateException(
                          "The log lacks offset %d of %s".formatted(from, read)));
      tails.add(
          Tail.of(requireNonNull(read.record().owner()), from, end, first.loggedWallMs(), owned));
    }
    return tails;
  }

  /** The offset after the last row of a bucket whose record still names the log's writer. */
  long end(BucketRecords.Read read) {
    List<Entry> logged = entries.getOrDefault(read.bucket(), List.of());
    return Math.max(snapshot(read).through(), logged.isEmpty() ? 0 : logged.getLast().endOffset());
  }

  private IdSnapshot snapshot(BucketRecords.Read read) {
    return held.stream()
        .filter(
            bucket -> bucket.bucket() == read.bucket() && bucket.epoch() == read.record().epoch())
        .map(Holdings.Bucket::ids)
        .findAny()
        .orElse(read.record().ids());
  }

  /** The write IDs of a bucket whose record still names the dead owner. */
  WriteIds.Tail ids(BucketRecords.Read read) {
    long epoch = read.record().epoch();
    IdSnapshot snapshot = snapshot(read);
    List<WriteIds.Logged> writes = new ArrayList<>();
    long next = snapshot.through();
    for (Entry e : requireNonNull(entries.get(read.bucket()))) {
      // A claim may be the last entry of an earlier epoch, at the offset where this one begins.
      if (e.offset() < snapshot.through() || (e.isClaim() && e.epoch() < epoch)) {
        continue;
      }
      if (e.offset() != next || e.epoch() != epoch) {
        throw new IllegalStateException(
            "Bucket %d of %s needs offset %d of epoch %d, but the log goes on with %s"
                .formatted(read.bucket(), ref, next, epoch, e));
      }
      writes.add(new WriteIds.Logged(e.id(), e.sighting()));
      next = e.endOffset();
    }
    return new WriteIds.Tail(ref, read.bucket(), snapshot, writes);
  }
}
