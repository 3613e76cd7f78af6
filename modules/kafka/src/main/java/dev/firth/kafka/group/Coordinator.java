package dev.firth.kafka.group;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.firth.runtime.Futures;
import dev.firth.runtime.Loop;
import dev.firth.runtime.Timing;
import dev.firth.store.Storage;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.apache.kafka.common.protocol.Errors;

/**
 * This node's coordination of one group, from loading it until it is lost or idle. It applies
 * requests to the group in memory, in the order of their arrival, and holds each answer back until
 * the store has shown that what it rests on is stored and current. That goes for refusals too.
 */
final class Coordinator {
  /**
   * For so long after a restore, any group may be one that the backup lacks, as nothing tells that
   * from a new one. Kafka itself keeps the offsets of a group without members for as long.
   */
  private static final long LOST_GROUP_MS = TimeUnit.DAYS.toMillis(7);

  private static final long TICK_MS = 250;

  /** How often the record of a group with members is read, to notice another coordinator. */
  private static final long CONFIRM_MS = 3_000;

  /** How long an empty group stays in memory, so that Flink's commits need no takeover each. */
  private static final long IDLE_MS = 300_000;

  private final Loop loop;
  private final ClusterView cluster;
  private final String incarnation;
  private final Group group;
  private final StoredGroup stored;
  private final LongSupplier nodeBytes;
  private final Map<Long, CompletableFuture<?>> unanswered = new LinkedHashMap<>();
  private final Queue<Turn> turns = new ArrayDeque<>();

  /**
   * The time by which sessions end. It stands still while this process is paused or the store keeps
   * it waiting, as members cannot be heard then.
   */
  private long clockMs;

  private long askedMs;
  private long requests;

  /** A request that waits for its tables to be looked up, or for those of an earlier request. */
  private record Turn(CompletableFuture<?> lookUp, Runnable action) {}

  /** {@code nodeBytes} tells the size of all the groups of this node. */
  Coordinator(
      Loop loop,
      Storage storage,
      ClusterView cluster,
      String id,
      StoredGroup.Loaded loaded,
      LongSupplier nodeBytes) {
    this.loop = loop;
    this.cluster = cluster;
    this.nodeBytes = nodeBytes;
    incarnation = cluster.self();
    group =
        new Group(
            id,
            loaded.record().stateIn(cluster.restores().epoch()),
            () -> clockMs,
            loop::nonce,
            this::takeRoom,
            new CommitOrder(
                loaded.record(), loop.nowMs(), cluster::wallMs, cluster.clockSteadyForMs()),
            () -> cluster.restores().anyAfter(cluster.wallMs() - LOST_GROUP_MS));
    stored = new StoredGroup(loop, storage, loaded, cluster, group::save);
    whenOver(
        () ->
            List.copyOf(unanswered.values())
                .forEach(
                    answer -> answer.completeExceptionally(Errors.NOT_COORDINATOR.exception())));
    loop.schedule(TICK_MS, this::tick);
  }

  /** The group as it is in memory, which may be ahead of the store, or out of date. */
  Group group() {
    return group;
  }

  long nowMs() {
    return loop.nowMs();
  }

  long bytes() {
    return stored.bytes();
  }

  boolean isIdle() {
    return unanswered.isEmpty() && group.isIdle();
  }

  void end() {
    stored.release();
  }

  void whenOver(Runnable task) {
    Futures.logFailure(stored.lost().thenRun(task), "Giving up a group");
  }

  /** Whether a member's heartbeat that changes nothing may be answered without asking the store. */
  boolean isCurrentFor(String memberId) {
    return !stored.takingOver()
        && stored.unconfirmedMs() < 2 * CONFIRM_MS
        && !group.members().isStoredAsSilent(memberId);
  }

  <T> CompletableFuture<T> apply(Supplier<T> action) {
    return apply(completedFuture(Map.of()), _ -> action.get());
  }

  /** Applies a request once its tables have been looked up. */
  <T> CompletableFuture<T> apply(
      CompletableFuture<Map<String, Topic>> lookUp, Function<Map<String, Topic>, T> action) {
    return applyAndWait(lookUp, topics -> completedFuture(action.apply(topics)));
  }

  /** Applies a request whose answer may have to wait for other members. */
  <T> CompletableFuture<T> applyAndWait(Supplier<CompletableFuture<T>> action) {
    return applyAndWait(completedFuture(Map.of()), _ -> action.get());
  }

  /**
   * Has a request sent again if it came before this node had taken the group over from another. It
   * may have lain in a socket while this node was paused, and its client may have gone on since.
   */
  <T> CompletableFuture<T> unlessTakingOver(Supplier<CompletableFuture<T>> request) {
    return stored.takingOver()
        ? applyAndWait(() -> failedFuture(Errors.COORDINATOR_LOAD_IN_PROGRESS.exception()))
        : request.get();
  }

  /** Applies a request once its tables have been looked up. Its answer may have to wait. */
  <T> CompletableFuture<T> applyAndWait(
      CompletableFuture<Map<String, Topic>> lookUp,
      Function<Map<String, Topic>, CompletableFuture<T>> action) {
    if (stored.lost().isDone()) {
      return failedFuture(Errors.NOT_COORDINATOR.exception());
    }
    askedMs = clockMs;
    CompletableFuture<T> answer = new CompletableFuture<>();
    long number = requests++;
    unanswered.put(number, answer);
    Futures.on(answer, _ -> unanswered.remove(number), _ -> unanswered.remove(number));
    var topics = Futures.within(loop, GroupLimits.ANSWER_MS, "Looking up tables", lookUp);
    turns.add(new Turn(topics, () -> run(topics, action, answer)));
    Futures.on(topics, _ -> takeTurns(), _ -> takeTurns());
    return answer;
  }

  private void takeTurns() {
    while (turns.peek() instanceof Turn turn && turn.lookUp().isDone()) {
      turns.remove().action().run();
    }
  }

  private <T> void run(
      CompletableFuture<Map<String, Topic>> lookUp,
      Function<Map<String, Topic>, CompletableFuture<T>> action,
      CompletableFuture<T> answer) {
    if (lookUp.isCompletedExceptionally()) {
      answer.completeExceptionally(lookUp.exceptionNow());
      return;
    }
    CompletableFuture<T> outcome =
        lookUp.thenCompose(
            topics -> {
              group.observe(topics.values());
              return action.apply(topics);
            });
    group.tidy();
    Futures.pipe(
        outcome
            .handle((_, _) -> true)
            .thenCompose(
                _ -> Futures.within(loop, GroupLimits.ANSWER_MS, "The store", stored.sync()))
            .thenCompose(_ -> outcome),
        answer);
  }

  private void takeRoom(long bytes, Errors refusal) {
    if (bytes <= 0) {
      return;
    }
    if (stored.bytes() + bytes > GroupLimits.GROUP_BYTES
        || nodeBytes.getAsLong() + bytes > GroupLimits.NODE_BYTES) {
      throw refusal.exception(
          "A group's members and offsets can take %d MiB, and those of a node's groups %d MiB"
              .formatted(GroupLimits.GROUP_BYTES >> 20, GroupLimits.NODE_BYTES >> 20));
    }
    stored.grow(bytes);
  }

  private void tick() {
    boolean unused = isIdle() && clockMs - askedMs >= IDLE_MS;
    if (stored.lost().isDone() || unused || !cluster.self().equals(incarnation)) {
      end();
      return;
    }
    loop.schedule(TICK_MS, this::tick);
    if (stored.waitedMs() < Timing.SILENT_MS) {
      clockMs += TICK_MS;
    }
    boolean confirmDue =
        !group.isIdle() && stored.unconfirmedMs() >= CONFIRM_MS && stored.waitedMs() == 0;
    if (group.members().expire() || confirmDue) {
      group.tidy();
      // A failure ends this coordinator, and the next request loads the group again.
      var _ = stored.sync();
    }
  }
}
