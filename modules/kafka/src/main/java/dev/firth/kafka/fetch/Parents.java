package dev.firth.kafka.fetch;

import dev.firth.runtime.Futures;
import dev.firth.runtime.Loop;
import dev.firth.tables.StreamTable;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps each key's rows in order across a doubling, for one connection and table. The first read of
 * a partition that a doubling made waits until its consumer has had the parents' earlier rows. Used
 * on the loop.
 */
final class Parents {
  private static final Logger LOG = LoggerFactory.getLogger(Parents.class);

  /** How long parents that stand still are waited for. A group need not commit at all. */
  static final long STILL_MS = 30_000;

  /**
   * The same for a group that does commit. It is Kafka's default {@code max.poll.interval.ms},
   * which a member may spend on one batch.
   */
  static final long BATCH_MS = 300_000;

  /** The time between looks, which a consumer also has to begin reading a parent. */
  static final long LOOK_MS = 1_000;

  /** A bucket whose rows below {@code end} come first. */
  private record Parent(int bucket, long end) {}

  private static final class Wait {
    final CompletableFuture<Void> over = new CompletableFuture<>();
    final long beganMs;
    long movedMs;
    boolean assigned;
    boolean commits;

    /** Whether every node answered its last look. */
    boolean answered;

    /** By parent, the last committed offset that was seen. */
    final Map<Integer, Long> committed = new HashMap<>();

    /** By parent. A position falls back to the committed one whenever its cursor expires. */
    final Map<Integer, Long> highest = new HashMap<>();

    /** By parent, the last fetched offset that was seen. It outlasts a slow consumer's cursor. */
    final Map<Integer, Long> fetched = new HashMap<>();

    Wait(long nowMs) {
      beganMs = nowMs;
      movedMs = nowMs;
    }
  }

  private final Loop loop;
  private final Supplier<CompletableFuture<Positions.Known>> positions;
  private final Map<Integer, Wait> waits = new HashMap<>();

  /** By bucket, for those that a doubling made. */
  private final Map<Integer, Parent> parents = new HashMap<>();

  /** By bucket, a first offset that is above its start while a parent's earlier rows are kept. */
  private final Map<Integer, Long> floors = new HashMap<>();

  /** By bucket, the offset of its last read. */
  private final Map<Integer, Long> lastRead = new HashMap<>();

  private String name = "";
  private long origin;
  private boolean looking;

  Parents(Loop loop, Supplier<CompletableFuture<Positions.Known>> positions) {
    this.loop = loop;
    this.positions = positions;
  }

  void learn(StreamTable table) {
    name = table.ref().name().toString();
    if (origin != table.origin()) {
      close();
      origin = table.origin();
    }
    for (int bucket = table.firstBuckets() + parents.size();
        bucket < table.layout().buckets();
        bucket++) {
      parents.put(bucket, new Parent(table.parent(bucket), table.start(bucket)));
    }
  }

  /**
   * Prepares {@link #passed} for a consumer that has arrived or gone back. An erasure can give up a
   * bucket's first offsets and keep its parents', and a replay then begins above the start.
   */
  CompletableFuture<Void> findFloor(
      int bucket, long offset, IntFunction<CompletableFuture<Long>> earliest) {
    if (offset <= start(bucket)
        || offset >= lastRead.getOrDefault(bucket, Long.MAX_VALUE)
        || withRowsBefore(bucket).isEmpty()) {
      return Futures.done();
    }
    return earliest
        .apply(bucket)
        .thenCompose(
            floor ->
                Futures.map(
                    floor == offset ? withRowsBefore(bucket) : List.<Parent>of(),
                    parent -> earliest.apply(parent.bucket()).thenApply(at -> at < parent.end())))
        .thenAccept(
            kept -> {
              if (kept.contains(true)) {
                floors.put(bucket, offset);
              }
            });
  }

  /** Completes when the bucket may be read from this offset. */
  CompletableFuture<Void> passed(int bucket, long offset) {
    if (parents.containsKey(bucket)) {
      lastRead.put(bucket, offset);
    }
    if (!isFirst(bucket, offset) || withRowsBefore(bucket).isEmpty()) {
      waits.remove(bucket);
      return Futures.done();
    }
    Wait wait = waits.computeIfAbsent(bucket, _ -> new Wait(loop.nowMs()));
    if (!looking && !wait.over.isDone()) {
      looking = true;
      loop.execute(this::look);
    }
    return wait.over;
  }

  /** Whether a read from this offset has had its wait. */
  boolean hasPassed(int bucket, long offset) {
    return waits.containsKey(bucket) && !holdsBack(bucket) && isFirst(bucket, offset);
  }

  /**
   * Forgets the finished waits whose consumer has since gone back in a parent, or may have. Gives
   * their buckets, whose next reads wait again.
   */
  CompletableFuture<List<Integer>> forgetRewound() {
    return positions
        .get()
        .handle(
            (known, failure) -> {
              List<Integer> rewound = new ArrayList<>();
              waits.forEach(
                  (bucket, wait) -> {
                    if (wait.over.isDone()
                        && (failure == null ? isRewound(known, bucket, wait) : wait.answered)) {
                      rewound.add(bucket);
                    }
                  });
              rewound.forEach(waits::remove);
              return rewound;
            });
  }

  /** A consumer whose offset is no longer kept goes forward to the floor. */
  void readFailed(int bucket) {
    lastRead.remove(bucket);
  }

  boolean holdsBack(int bucket) {
    return waits.get(bucket) instanceof Wait wait && !wait.over.isDone();
  }

  /** Such a one must be kept, or a consumer that seldom fetches would wait anew each time. */
  boolean hasWaited() {
    return !waits.isEmpty();
  }

  /** Ends the waits, and forgets the table. */
  void close() {
    List<Wait> ended = List.copyOf(waits.values());
    waits.clear();
    parents.clear();
    floors.clear();
    lastRead.clear();
    ended.forEach(wait -> wait.over.complete(null));
  }

  private boolean isFirst(int bucket, long offset) {
    return offset == start(bucket) || offset == floors.getOrDefault(bucket, -1L);
  }

  private boolean isRewound(Positions.Known known, int bucket, Wait wait) {
    return withRowsBefore(bucket).stream()
        .anyMatch(
            parent ->
                hasFallen(parent, wait.fetched, known.fetched(parent.bucket()))
                    || hasFallen(parent, wait.committed, known.committed(bucket, parent.bucket())));
  }

  private static boolean hasFallen(Parent parent, Map<Integer, Long> seen, OptionalLong now) {
    return now.orElse(parent.end())
        < Math.min(parent.end(), seen.getOrDefault(parent.bucket(), 0L));
  }

  private long start(int bucket) {
    return parents.get(bucket) instanceof Parent parent ? parent.end() : origin;
  }

  private List<Parent> withRowsBefore(int bucket) {
    List<Parent> found = new ArrayList<>();
    for (Parent next = parents.get(bucket); next != null; next = parents.get(next.bucket())) {
      if (start(next.bucket()) < next.end()) {
        found.add(next);
      }
    }
    return found;
  }

  private void look() {
    looking = waits.keySet().stream().anyMatch(this::holdsBack);
    if (looking) {
      long askedMs = loop.nowMs();
      Futures.on(positions.get(), known -> review(known, askedMs), _ -> review(null, askedMs));
    }
  }

  private void review(Positions.@Nullable Known known, long askedMs) {
    Map.copyOf(waits)
        .forEach(
            (bucket, wait) -> {
              if (known != null && wait.assigned && !known.isAssigned(bucket)) {
                // The member may get the partition back, and must then wait again.
                waits.remove(bucket);
                wait.over.completeExceptionally(
                    new FirthException(ErrorCode.UNAVAILABLE, "The partition has been reassigned"));
              } else if (!wait.over.isDone()) {
                // A finished wait keeps what it saw last, to show a later rewind.
                wait.answered = known != null;
                if (known != null && arePassed(known, bucket, wait, askedMs)) {
                  wait.over.complete(null);
                } else if (askedMs >= wait.movedMs + (wait.commits ? BATCH_MS : STILL_MS)) {
                  LOG.warn(
                      "A Kafka consumer has stood still in the parent of partition {} of {}, so it may now get a key's later rows first",
                      bucket,
                      name);
                  wait.over.complete(null);
                }
              }
            });
    loop.schedule(LOOK_MS, this::look);
  }

  private boolean arePassed(Positions.Known known, int bucket, Wait wait, long askedMs) {
    wait.assigned = known.isAssigned(bucket);
    boolean passed = askedMs >= wait.beganMs + LOOK_MS;
    for (Parent parent : withRowsBefore(bucket)) {
      long earlier = wait.fetched.getOrDefault(parent.bucket(), parent.end());
      long fetched = known.fetched(parent.bucket()).orElse(earlier);
      wait.fetched.put(parent.bucket(), fetched);
      known
          .committed(bucket, parent.bucket())
          .ifPresent(at -> wait.committed.put(parent.bucket(), at));
      long reached = known.before(bucket, parent.bucket()).orElse(fetched);
      if (reached < parent.end()) {
        passed = false;
        wait.commits |= known.hasCommitted(bucket, parent.bucket());
        boolean rewound = fetched < earlier;
        if (rewound || reached > wait.highest.getOrDefault(parent.bucket(), -1L)) {
          wait.highest.put(parent.bucket(), reached);
          wait.movedMs = askedMs;
        }
      }
    }
    return passed;
  }
}
