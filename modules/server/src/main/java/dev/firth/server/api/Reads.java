package dev.firth.server.api;

import dev.firth.runtime.Futures;
import dev.firth.runtime.Loop;
import dev.firth.runtime.api.ApiRequest;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;

/**
 * Schedules the requests that are cheap to make and may be costly to answer, such as loading a
 * table. They run behind the node's own work, a limited number at a time, and the tables and
 * imports that they are about take turns.
 *
 * <p>A burst waits. But a queue that has not been empty for {@link #BURST_MS} is overloaded, and
 * from then on a request that cannot start soon is refused, as in CoDel. So the node answers as
 * many as it can while their senders still wait. Nothing is started for a sender that has hung up.
 */
final class Reads {
  /** How the requests about one subject are run. */
  enum Kind {
    /** Loads of a table that start together share their reads of the store, and so one turn. */
    LOAD(1, 32, 8),

    /** Lists and plans, each of which may read and hold much. */
    OTHER(4, 1, 64);

    private final int slots;
    private final int requestsInTurn;
    private final int turnsOfSubject;

    Kind(int slots, int requestsInTurn, int turnsOfSubject) {
      this.slots = slots;
      this.requestsInTurn = requestsInTurn;
      this.turnsOfSubject = turnsOfSubject;
    }
  }

  /** A load makes two requests, so they take at most half of one thread's store connections. */
  private static final int SLOTS = 256;

  private static final long BURST_MS = 5_000;
  private static final long OVERLOADED_WAIT_MS = 250;

  /** A turn that takes longer is waiting for a part of the store, which the next may not need. */
  private static final long TURN_MS = 1_000;

  /** Such turns give up their slots this far apart, or a slow store would get ever more reads. */
  private static final long OVERDUE_SPACING_MS = 16;

  // About what a request takes in memory. Its text is kept as it came, and parsed.
  private static final long REQUEST_BYTES = 1_500;
  private static final long FIELD_BYTES = 150;
  private static final long COPIES = 2;

  private record Key(Kind kind, List<String> about) {}

  private record Read<T>(
      ApiRequest request,
      long arrivedMs,
      Function<Runnable, CompletableFuture<T>> work,
      CompletableFuture<T> result) {

    /** Completes when the read no longer needs its turn. */
    CompletableFuture<Void> start() {
      CompletableFuture<Void> turn = new CompletableFuture<>();
      Runnable endTurn = () -> turn.complete(null);
      Futures.pipe(Futures.done().thenCompose(_ -> work.apply(endTurn)), result);
      var _ = result.whenComplete((_, _) -> endTurn.run());
      return turn;
    }

    void refuse() {
      result.completeExceptionally(overloaded());
    }
  }

  private static final class Subject {
    final Key key;
    final Queue<Read<?>> waiting = new ArrayDeque<>(2);
    long waitingSinceMs;
    long bytes;
    int turns;
    boolean queued;

    Subject(Key key) {
      this.key = key;
    }
  }

  private static final class Turn {
    final int slots;
    final long startedMs;

    Turn(int slots, long startedMs) {
      this.slots = slots;
      this.startedMs = startedMs;
    }
  }

  private final Loop loop;
  private final long limitBytes;
  private final AtomicLong heldBytes = new AtomicLong();
  private final Map<Key, Subject> subjects = new HashMap<>();

  /** The subjects that wait only for free slots. */
  private final Queue<Subject> queue = new ArrayDeque<>();

  /** Oldest first. */
  private final SequencedSet<Turn> holdingSlots = new LinkedHashSet<>();

  private boolean backlogged;
  private long backloggedSinceMs;
  private int freeSlots = SLOTS;
  private boolean watching;
  private boolean starting;

  /** {@code limitBytes} is the memory for the requests that wait or run. */
  Reads(Loop loop, long limitBytes) {
    this.loop = loop;
    this.limitBytes = limitBytes;
  }

  /**
   * Any thread may call. The work runs on the loop, and is given a way to end its turn before it
   * waits.
   */
  <T> CompletableFuture<T> run(
      Kind kind,
      List<String> about,
      ApiRequest request,
      Function<Runnable, CompletableFuture<T>> work) {
    long bytes = bytesOf(request);
    if (heldBytes.addAndGet(bytes) > limitBytes) {
      heldBytes.addAndGet(-bytes);
      throw overloaded();
    }
    Read<T> read = new Read<>(request, loop.nowMs(), work, new CompletableFuture<>());
    CompletableFuture<T> answer = read.result().whenComplete((_, _) -> heldBytes.addAndGet(-bytes));
    loop.admit(() -> add(new Key(kind, about), read, bytes));
    return answer;
  }

  private void add(Key key, Read<?> read, long bytes) {
    Subject subject = subjects.computeIfAbsent(key, Subject::new);
    subject.bytes += bytes;
    var _ =
        read.result()
            .whenComplete(
                (_, _) -> {
                  subject.bytes -= bytes;
                  if (subject.bytes == 0) {
                    subjects.remove(key);
                  }
                });
    while (!subject.waiting.isEmpty() && isAbandoned(subject.waiting.element())) {
      subject.waiting.remove().refuse();
    }
    // So a table that is stuck leaves at least half of the memory to the others.
    if (subject.bytes > limitBytes / 2) {
      read.refuse();
      return;
    }
    if (subject.waiting.isEmpty()) {
      subject.waitingSinceMs = loop.nowMs();
    }
    subject.waiting.add(read);
    enqueue(subject);
    startTurns();
  }

  private void enqueue(Subject subject) {
    if (!subject.queued
        && !subject.waiting.isEmpty()
        && subject.turns < subject.key.kind().turnsOfSubject) {
      subject.queued = true;
      queue.add(subject);
    }
  }

  /** Work that ends at once comes back here, and a long queue must not become a deep stack. */
  private void startTurns() {
    if (starting) {
      return;
    }
    starting = true;
    if (!backlogged) {
      backloggedSinceMs = loop.nowMs();
    }
    while (!queue.isEmpty() && queue.element().key.kind().slots <= freeSlots) {
      Subject subject = queue.remove();
      subject.queued = false;
      List<Read<?>> reads = takeNext(subject);
      if (!reads.isEmpty()) {
        startTurn(subject, reads);
      }
      enqueue(subject);
    }
    backlogged = !queue.isEmpty();
    starting = false;
  }

  /** The requests for a subject's next turn. Those that are not worth starting are refused. */
  private List<Read<?>> takeNext(Subject subject) {
    long nowMs = loop.nowMs();
    int most = subject.key.kind().requestsInTurn;
    boolean overloaded =
        nowMs - backloggedSinceMs > BURST_MS
            || (subject.waiting.size() > most && nowMs - subject.waitingSinceMs > BURST_MS);
    List<Read<?>> reads = new ArrayList<>(1);
    while (reads.size() < most && subject.waiting.poll() instanceof Read<?> read) {
      if (isAbandoned(read) || (overloaded && nowMs - read.arrivedMs() > OVERLOADED_WAIT_MS)) {
        read.refuse();
      } else {
        reads.add(read);
      }
    }
    return reads;
  }

  private void startTurn(Subject subject, List<Read<?>> reads) {
    int slots = subject.key.kind().slots;
    freeSlots -= slots;
    subject.turns++;
    Turn turn = new Turn(slots, loop.nowMs());
    holdingSlots.add(turn);
    watchOldest();
    var _ =
        CompletableFuture.allOf(
                reads.stream().map(Read::start).toArray(CompletableFuture<?>[]::new))
            .whenComplete(
                (_, _) -> {
                  subject.turns--;
                  enqueue(subject);
                  free(turn);
                  startTurns();
                });
  }

  private void free(Turn turn) {
    if (holdingSlots.remove(turn)) {
      freeSlots += turn.slots;
    }
  }

  private void watchOldest() {
    if (watching || holdingSlots.isEmpty()) {
      return;
    }
    watching = true;
    Turn oldest = holdingSlots.getFirst();
    loop.schedule(
        Math.max(OVERDUE_SPACING_MS, oldest.startedMs + TURN_MS - loop.nowMs()),
        () -> {
          watching = false;
          free(oldest);
          startTurns();
          watchOldest();
        });
  }

  private static boolean isAbandoned(Read<?> read) {
    return read.request().abandoned().getAsBoolean();
  }

  private static long bytesOf(ApiRequest request) {
    long bytes = REQUEST_BYTES;
    for (Map<String, String> fields : List.of(request.headers(), request.query())) {
      for (Map.Entry<String, String> field : fields.entrySet()) {
        bytes += FIELD_BYTES + COPIES * (field.getKey().length() + field.getValue().length());
      }
    }
    for (String segment : request.path()) {
      bytes += FIELD_BYTES + COPIES * segment.length();
    }
    return bytes;
  }

  private static FirthException overloaded() {
    return new FirthException(ErrorCode.OVERLOADED, "The node has too many reads waiting");
  }
}
