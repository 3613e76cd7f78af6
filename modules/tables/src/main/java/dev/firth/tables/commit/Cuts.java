package dev.firth.tables.commit;

import dev.firth.tables.Flush;
import dev.firth.tables.head.Head;
import dev.firth.tables.head.Progress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Works out which versions can be made of the flushes on offer.
 *
 * <p>Each share has a time that lies between its sending and its acknowledgement. A version is a
 * cut at time T if it holds exactly the shares whose time is before T. That takes two things: no
 * flush in it goes past T, and every bucket is <i>complete</i> through T, meaning that its next
 * share, if there is one, is not before T.
 */
final class Cuts {
  private static final long UNKNOWN = Long.MIN_VALUE;

  /** An owner's word that a bucket has no share before a time, from an offset on. */
  record Mark(long offset, long throughMs) {}

  /** A bucket's record named this incarnation at a time. */
  record Owner(String id, long readMs) {}

  /** The flushes up to some time, and how far each bucket is with them. */
  private record Taken(List<Flush> flushes, List<Long> offsets, long[] completeMs) {}

  private final UUID table;
  private final Progress head;
  private final List<Change.Flushes> offers;
  private final List<Flush> flushes;
  private final Map<Integer, Mark> marks;
  private final Map<Integer, Owner> records;
  private final long[] headCompleteMs;

  /** No row in the table is later than this, so no cut can be earlier. */
  private final long floorMs;

  Cuts(
      Head.Table table,
      List<Change.Flushes> offered,
      Map<Integer, Mark> marks,
      Map<Integer, Owner> records,
      long wallMs) {
    this.table = table.uuid();
    this.head = table.progress();
    this.marks = marks;
    this.records = records;
    Set<String> sealed =
        offered.stream().flatMap(o -> Stream.ofNullable(o.sealed())).collect(Collectors.toSet());
    // To take some of a rescue's rows from their dead owner would make the heir start again.
    offers =
        offered.stream()
            .filter(o -> o.sealed() != null || !sealed.contains(o.sender().id()))
            .toList();
    flushes =
        offers.stream()
            .flatMap(offer -> offer.flushes().stream())
            .filter(flush -> !flush.isBelow(head.offsets()))
            .toList();
    // A time that a wrong clock has left far in the future must not stand in every cut's way.
    headCompleteMs =
        head.throughMs().stream()
            .mapToLong(ms -> ms > wallMs + Timing.HOLD_MS ? UNKNOWN : ms)
            .toArray();
    floorMs = Arrays.stream(headCompleteMs).max().orElse(UNKNOWN);
  }

  /** For each flush, the earliest time of a cut that could hold it. The latest comes first. */
  List<Long> times() {
    return flushes.stream()
        .map(this::earliestMs)
        .distinct()
        .sorted(Comparator.reverseOrder())
        .toList();
  }

  long earliestMs(Change.Flushes offer) {
    return offer.flushes().stream().mapToLong(this::earliestMs).max().orElse(floorMs);
  }

  private long earliestMs(Flush flush) {
    return Math.max(floorMs, flush.throughMs());
  }

  /** The latest cut in time that adds any rows. */
  Optional<Cut> latest() {
    for (long cutMs : times()) {
      Taken taken = take(cutMs);
      if (!taken.flushes().isEmpty()
          && Arrays.stream(taken.completeMs()).allMatch(ms -> ms >= cutMs)) {
        return Optional.of(cut(taken, Collections.nCopies(head.buckets(), cutMs)));
      }
    }
    return Optional.empty();
  }

  /** Every flush that continues the head, whether or not that is a cut in time. */
  Optional<Cut> everything() {
    Taken taken = take(Long.MAX_VALUE);
    if (taken.flushes().isEmpty()) {
      return Optional.empty();
    }
    // The head's latest time is the next cut's floor, so it goes no further than the rows do.
    long lastMs = taken.flushes().stream().mapToLong(this::earliestMs).max().orElseThrow();
    List<Long> throughMs = new ArrayList<>(head.throughMs());
    for (int bucket = 0; bucket < head.buckets(); bucket++) {
      if (taken.completeMs()[bucket] != UNKNOWN) {
        throughMs.set(bucket, Math.min(lastMs, taken.completeMs()[bucket]));
      }
    }
    return Optional.of(cut(taken, throughMs));
  }

  /** The buckets of which more must be heard before a cut can be made at a time. */
  List<Integer> incomplete(long cutMs) {
    long[] completeMs = take(Long.MAX_VALUE).completeMs();
    return IntStream.range(0, head.buckets()).filter(b -> completeMs[b] < cutMs).boxed().toList();
  }

  private Cut cut(Taken taken, List<Long> throughMs) {
    return new Cut(
        table, head.offsets(), taken.flushes(), new Progress(taken.offsets(), throughMs));
  }

  private Taken take(long cutMs) {
    List<Long> offsets = new ArrayList<>(head.offsets());
    List<Flush> taken = new ArrayList<>();
    List<Flush> left = new ArrayList<>(flushes);
    // One flush can make way for another that was offered before it.
    while (left.removeIf(flush -> flush.throughMs() <= cutMs && advance(offsets, flush, taken))) {}

    long[] completeMs = headCompleteMs.clone();
    for (Flush flush : taken) {
      flush
          .ranges()
          .forEach(r -> raise(completeMs, offsets, r.bucket(), r.to(), flush.throughMs()));
    }
    // Only a flush that continues the head proves that its buckets have not changed hands.
    for (Flush next : left.stream().filter(flush -> flush.continues(offsets)).toList()) {
      for (Flush.Range range : next.ranges()) {
        long nextMs = range.idle() ? next.throughMs() : next.oldestAckMs();
        raise(completeMs, offsets, range.bucket(), range.from(), nextMs);
      }
    }
    marks.forEach((b, mark) -> raise(completeMs, offsets, b, mark.offset(), mark.throughMs()));
    offers.stream()
        .filter(offer -> offer.sealed() != null && offer.isBelow(offsets))
        .forEach(rescue -> completeAfter(rescue, completeMs));
    return new Taken(taken, offsets, completeMs);
  }

  /**
   * A sealed log has no more rows, and a bucket whose rows it holds takes no others until those are
   * committed. Its idle buckets may have moved on earlier, which only their records tell.
   */
  private void completeAfter(Change.Flushes rescue, long[] completeMs) {
    records.forEach(
        (bucket, record) -> {
          if (bucket < completeMs.length && record.id().equals(rescue.sealed())) {
            completeMs[bucket] = Math.max(completeMs[bucket], record.readMs());
          }
        });
    rescue.flushes().stream()
        .filter(flush -> !flush.isBelow(head.offsets()))
        .flatMap(flush -> flush.ranges().stream())
        .filter(range -> range.bucket() < completeMs.length)
        .forEach(range -> completeMs[range.bucket()] = Long.MAX_VALUE);
  }

  private static boolean advance(List<Long> offsets, Flush flush, List<Flush> taken) {
    if (!flush.continues(offsets)) {
      return false;
    }
    flush.rows().forEach(range -> offsets.set(range.bucket(), range.to()));
    return taken.add(flush);
  }

  /** What is said of a bucket from some offset on counts only if the version ends just there. */
  private static void raise(long[] completeMs, List<Long> offsets, int bucket, long at, long ms) {
    if (bucket < offsets.size() && offsets.get(bucket) == at) {
      completeMs[bucket] = Math.max(completeMs[bucket], ms);
    }
  }
}
