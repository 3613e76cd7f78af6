package dev.firth.cluster.follow;

import dev.firth.cluster.Context;
import dev.firth.cluster.follow.FollowedBucket.Span;
import dev.firth.cluster.follow.FollowedPart.Range;
import dev.firth.cluster.follow.FollowedPart.Rows;
import dev.firth.cluster.log.DeadLog;
import dev.firth.cluster.log.Part;
import dev.firth.cluster.log.PartRef;
import dev.firth.cluster.log.Section;
import dev.firth.cluster.recovery.TailLogs;
import dev.firth.rowformat.LoggedRows;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Timing;
import dev.firth.store.Priority;
import dev.firth.wire.TableRef;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A followed table's recent rows on their owner. New ones are copied as they become durable and
 * decided. Those that came before the followers, or found no room, are read from the log on demand.
 * Such rows' offsets are final, so parts may be added in any order.
 */
final class RecentParts {
  private static final Logger LOG = LoggerFactory.getLogger(RecentParts.class);

  /** So many parts are read from the store side by side. They are two seconds of log. */
  private static final int READ_AHEAD_PARTS = 32;

  private record Contents(Collection<Range> ranges, Rows rows) {
    static Contents of(List<LoggedRows> shares, Set<Integer> wanted) {
      Stream<Range> ranges =
          shares.stream()
              .map(s -> new Range(s.bucket(), s.offset(), s.endOffset(), s.bytes().remaining()));
      return new Contents(Range.byBucket(ranges), Rows.copy(shares, wanted));
    }
  }

  private final Context context;
  private final TableRef table;
  private final RowCache cache;
  private final TailLogs tailLogs;
  private final Consumer<FollowedBucket> changed;
  private final Set<FollowedPart> parts = new LinkedHashSet<>();
  private final Set<FollowedPart> unindexed = new LinkedHashSet<>();
  private final Map<Integer, FollowedBucket> buckets = new TreeMap<>();
  private final Set<String> tailsBeingRead = new HashSet<>();

  /** The buckets whose rows are copied. It is immutable, as other threads read it. */
  private Set<Integer> followed = Set.of();

  /** {@code changed} hears of each bucket of which more has become known. */
  RecentParts(
      Context context,
      TableRef table,
      RowCache cache,
      TailLogs tailLogs,
      Consumer<FollowedBucket> changed) {
    this.context = context;
    this.table = table;
    this.cache = cache;
    this.tailLogs = tailLogs;
    this.changed = changed;
  }

  Collection<FollowedBucket> buckets() {
    return List.copyOf(buckets.values());
  }

  /** The bucket, whose rows are copied from now on. */
  FollowedBucket follow(int number) {
    if (!followed.contains(number)) {
      followed =
          Stream.concat(followed.stream(), Stream.of(number))
              .collect(Collectors.toUnmodifiableSet());
    }
    FollowedBucket bucket = bucket(number);
    bucket.askedMs = context.loop().nowMs();
    return bucket;
  }

  /** Stops copying the buckets that nobody has asked for since a time. Tells if any are left. */
  boolean keepFollowedSince(long sinceMs) {
    followed =
        followed.stream()
            .filter(number -> bucket(number).askedMs >= sinceMs)
            .collect(Collectors.toUnmodifiableSet());
    return !followed.isEmpty();
  }

  /** Takes note of a part of this node's log, whose rows are only on the store. */
  FollowedPart addStored(PartRef ref) {
    FollowedPart part = new FollowedPart(context.self().id(), ref);
    parts.add(part);
    unindexed.add(part);
    return part;
  }

  /** Writers wait for nothing here: rows that cannot be copied at once are left to the store. */
  void add(Section section) {
    FollowedPart part = addStored(section.ref());
    if (cache.copying.admits(section.usedBytes())) {
      Section shared = section.retained();
      Set<Integer> wanted = followed;
      fill(
          part,
          cache
              .copying
              .run(
                  section.usedBytes(),
                  () -> context.loop().serve(() -> Contents.of(shared.rows(), wanted)))
              .whenComplete((_, _) -> shared.release()));
    }
  }

  /** Reads a bucket's rows from an offset on into memory, as far as their parts are known. */
  void load(FollowedBucket bucket, long offset) {
    long next = offset;
    long room = cache.loading.limit();
    for (int i = 0; i < READ_AHEAD_PARTS && room > 0; i++) {
      if (!(bucket.spanAt(next) instanceof Span(Range range, FollowedPart part))) {
        return;
      }
      if (!part.busy && !part.rows.byBucket().containsKey(bucket.number)) {
        fill(part, cache.loading.run(part.length, () -> read(part)));
      }
      room -= part.length;
      next = range.to();
    }
  }

  /** Whether the offsets of all parts are known. */
  boolean areIndexed() {
    return unindexed.isEmpty();
  }

  /** Finds out which offsets lie in the parts of this node's log that were not copied. */
  void readIndexes() {
    List<FollowedPart> wave =
        unindexed.stream().limit(READ_AHEAD_PARTS).filter(part -> !part.busy).toList();
    if (wave.isEmpty()) {
      return;
    }
    wave.forEach(part -> part.busy = true);
    whenRead(
        log(context.self().id()).named(table, wave.stream().map(part -> part.ref).toList()),
        () -> wave.forEach(part -> part.busy = false),
        found -> {
          for (int i = 0; i < wave.size(); i++) {
            index(wave.get(i), ranges(found.get(i)));
          }
          buckets().forEach(changed);
        });
  }

  /** Finds the parts in an earlier owner's log that are known to count. */
  void readTail(String writer) {
    if (!tailsBeingRead.add(writer)) {
      return;
    }
    whenRead(
        tailLogs.countedParts(table, writer),
        // The last parts may still be undecided, and a reading right after this would agree.
        () -> context.life().after(Timing.TRIP_MS, () -> tailsBeingRead.remove(writer)),
        found -> {
          for (Part stored : found) {
            Collection<Range> ranges = ranges(stored);
            if (ranges.stream().anyMatch(r -> bucket(r.bucket()).spanAt(r.from()) == null)) {
              FollowedPart part = new FollowedPart(writer, stored.ref());
              parts.add(part);
              index(part, ranges);
            }
          }
          buckets().forEach(changed);
        });
  }

  /** Forgets parts. Those of this node's own log must have been committed. */
  void forget(Predicate<FollowedPart> spent) {
    for (FollowedPart part : parts.stream().filter(spent).toList()) {
      parts.remove(part);
      unindexed.remove(part);
      cache.evict(part);
      boolean own = part.writer.equals(context.self().id());
      part.ranges.forEach(range -> bucket(range.bucket()).forget(range, own));
    }
  }

  private CompletableFuture<Contents> read(FollowedPart part) {
    DeadLog log = log(part.writer);
    return log.named(table, List.of(part.ref))
        .thenCompose(log::rows)
        .thenCompose(
            shares -> {
              Set<Integer> wanted = followed;
              return context.loop().serve(() -> Contents.of(shares, wanted));
            });
  }

  private void fill(FollowedPart part, CompletableFuture<Contents> reading) {
    part.busy = true;
    whenRead(
        reading,
        () -> part.busy = false,
        contents -> {
          if (parts.contains(part)) {
            index(part, contents.ranges());
            cache.put(part, contents.rows(), context.loop().nowMs());
            contents.ranges().forEach(range -> changed.accept(bucket(range.bucket())));
          }
        });
  }

  /**
   * A failed read is repeated after a pause, if anyone still waits. Mostly its segment has been
   * deleted, and its rows are in the table's files. Flushes and rescues report damage.
   */
  private <T> void whenRead(CompletableFuture<T> read, Runnable allowAnother, Consumer<T> take) {
    Futures.on(
        read,
        value -> {
          allowAnother.run();
          take.accept(value);
        },
        error -> {
          LOG.debug("A follower's rows of {} were not read from the log", table, error);
          context.life().after(Timing.CALL_MS, allowAnother);
        });
  }

  private void index(FollowedPart part, Collection<Range> ranges) {
    if (parts.contains(part)) {
      unindexed.remove(part);
      part.ranges = ranges;
      part.length = ranges.stream().mapToLong(Range::bytes).sum();
      ranges.forEach(range -> bucket(range.bucket()).add(range, part));
    }
  }

  private static Collection<Range> ranges(Part part) {
    return Range.byBucket(
        part.entries().stream()
            .map(e -> new Range(e.bucket(), e.offset(), e.endOffset(), e.length())));
  }

  private FollowedBucket bucket(int number) {
    return buckets.computeIfAbsent(number, FollowedBucket::new);
  }

  private DeadLog log(String writer) {
    return new DeadLog(context.loop(), context.storage().at(Priority.READER), writer);
  }
}
