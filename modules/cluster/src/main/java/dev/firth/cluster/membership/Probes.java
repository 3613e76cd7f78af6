package dev.firth.cluster.membership;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.cluster.Context;
import dev.firth.cluster.Member;
import dev.firth.cluster.time.ClusterClock;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Json;
import dev.firth.runtime.Peers;
import dev.firth.runtime.Timing;
import dev.firth.store.Stored;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The one call by which nodes ask each other how they are. It costs the store nothing. Its answer
 * carries the node's last heartbeat and any changes to the roster that the caller lacks, and the
 * caller may add a trial: to read a key, or to reach a third node. Both ways it carries the time.
 */
final class Probes {
  private static final String PROBE = "probe";

  /** How often a witness must read a key: a store that mostly fails would let one through. */
  private static final int TRIAL_READS = 4;

  record Request(
      String to,
      String from,
      String fromUrl,
      int busy,
      long roster,
      ClusterClock.Time time,
      @Nullable String read,
      @Nullable Member reach) {}

  /**
   * What a node says of itself.
   *
   * @param record its last heartbeat that landed; null if the incarnation has ended
   * @param quiet whether it is a spare that is leaving heartbeats out
   * @param owns whether it has any bucket
   * @param landing whether its heartbeats land, or only the store keeps them from it
   * @param well whether they do, and nothing hinders it
   * @param lossy whether the store loses many of its requests, so that what gets through is luck
   * @param crowded whether it has lately waited for cores
   * @param passed whether the trial succeeded, if there was one
   */
  record Answer(
      @Nullable Stored<NodeRecord> record,
      boolean quiet,
      boolean owns,
      boolean landing,
      boolean well,
      boolean lossy,
      boolean crowded,
      boolean passed,
      Roster.@Nullable Update update,
      ClusterClock.@Nullable Time time) {}

  /** How a probe ended. */
  sealed interface Outcome {
    /** The incarnation is running. */
    record Answered(Stored<NodeRecord> record, Answer said) implements Outcome {}

    /** Nothing listens at its address, or what does says that the incarnation is over. */
    record Gone() implements Outcome {}

    /** It may be paused, slow, cut off or dead. */
    record Silent() implements Outcome {}
  }

  private record Caller(long atMs, int busy) {}

  private final Context context;
  private final Roster roster;
  private final Heartbeat heartbeat;
  private final ClusterClock clock;
  private final StallMeter stalls;
  private final BooleanSupplier well;
  private final Map<String, Caller> callers = new HashMap<>();
  private boolean catchingUp;
  private boolean owns;
  private boolean everCalled;

  Probes(
      Context context,
      Roster roster,
      Heartbeat heartbeat,
      ClusterClock clock,
      StallMeter stalls,
      BooleanSupplier well) {
    this.context = context;
    this.roster = roster;
    this.heartbeat = heartbeat;
    this.clock = clock;
    this.stalls = stalls;
    this.well = well;
    context.peers().serve(PROBE, body -> answer(Json.read(body, Request.class)));
    context.life().every(Timing.MEMORY_MS, () -> callers.values().removeIf(this::longAgo));
  }

  /** Sets what this node answers: whether it has any bucket. */
  void setOwns(boolean owns) {
    this.owns = owns;
  }

  CompletableFuture<Outcome> probe(Member member) {
    return send(member.url(), member.id(), null, null, Timing.PROBE_TIMEOUT_MS);
  }

  /** The witness answers in time whatever the store does, so silence means a cut between nodes. */
  CompletableFuture<Outcome> askToRead(Member witness, String key) {
    return send(witness.url(), witness.id(), key, null, Timing.LATE_MS + Timing.BEAT_MS);
  }

  CompletableFuture<Outcome> askToReach(Member witness, Member member) {
    return send(witness.url(), witness.id(), null, member, Peers.DIAL_TIMEOUT_MS + Timing.BEAT_MS);
  }

  /** A node that answers calls but can be passed no shares is as good as cut off. */
  CompletableFuture<Boolean> reaches(Member member) {
    CompletableFuture<Boolean> forwards = context.peers().canForward(member.url());
    return probe(member)
        .thenCompose(got -> got instanceof Outcome.Answered ? forwards : completedFuture(false));
  }

  boolean everCalled() {
    return everCalled;
  }

  /** Whether that node's probes are arriving here. */
  boolean watchedBy(Member member) {
    return callers.get(member.id()) instanceof Caller caller && !longAgo(caller);
  }

  /** How busy each of these nodes was, in percent, when it last probed this one. */
  Map<String, Integer> busy(List<Member> members) {
    Map<String, Integer> busy = new TreeMap<>();
    for (Member member : members) {
      if (callers.get(member.id()) instanceof Caller caller) {
        busy.put(member.id(), caller.busy());
      }
    }
    return busy;
  }

  private boolean longAgo(Caller caller) {
    return context.loop().nowMs() - caller.atMs() > Timing.BEAT_MS + Timing.TRIP_MS / 2;
  }

  private CompletableFuture<Outcome> send(
      String url, String id, @Nullable String read, @Nullable Member reach, long timeoutMs) {
    Member self = context.self();
    int busy = (int) (100 * heartbeat.recorded().usage().busy());
    Request request =
        new Request(id, self.id(), self.url(), busy, roster.counter(), clock.time(), read, reach);
    long askedMs = context.loop().nowMs();
    return context
        .peers()
        .call(url, PROBE, Json.write(request), timeoutMs)
        .handle(
            (body, error) -> {
              if (error == null) {
                return heard(Json.read(body, Answer.class), askedMs);
              }
              return Futures.cause(error).getCause() instanceof Peers.Refused
                  ? new Outcome.Gone()
                  : new Outcome.Silent();
            });
  }

  private Outcome heard(Answer answer, long askedMs) {
    if (answer.time() instanceof ClusterClock.Time time) {
      clock.hear(time, askedMs);
    }
    if (answer.update() instanceof Roster.Update update) {
      roster.apply(update);
    }
    return answer.record() instanceof Stored<NodeRecord> record
        ? new Outcome.Answered(record, answer)
        : new Outcome.Gone();
  }

  private CompletableFuture<byte[]> answer(Request request) {
    if (context.life().over() || !request.to().equals(context.self().id())) {
      return completedFuture(
          Json.write(
              new Answer(null, false, false, false, false, false, false, false, null, null)));
    }
    everCalled = true;
    clock.hear(request.time());
    callers.put(request.from(), new Caller(context.loop().nowMs(), request.busy()));
    if (request.roster() > roster.counter()) {
      catchUp(request);
    }
    return trial(request)
        .thenApply(
            passed ->
                Json.write(
                    new Answer(
                        heartbeat.record(),
                        heartbeat.quiet(),
                        owns,
                        heartbeat.landing(),
                        well.getAsBoolean(),
                        context.storage().lossy(),
                        stalls.latelyWaitedForCores(),
                        passed,
                        roster.since(request.roster()),
                        clock.time())));
  }

  /** Probing back makes changes to the roster spread both ways along every link. */
  private void catchUp(Request ahead) {
    if (!catchingUp) {
      catchingUp = true;
      Futures.logFailure(
          send(ahead.fromUrl(), ahead.from(), null, null, Timing.BEAT_MS)
              .thenRun(() -> catchingUp = false),
          "Following the roster");
    }
  }

  private CompletableFuture<Boolean> trial(Request request) {
    if (request.reach() instanceof Member member) {
      return reaches(member);
    }
    if (request.read() instanceof String key) {
      if (context.storage().isSlow(key)) {
        return completedFuture(false);
      }
      // One read goes ahead, since each would hold a connection to a store machine that has
      // stalled. If it comes back after the trial is over, the rest would tell nobody anything.
      List<String> rest = Collections.nCopies(TRIAL_READS - 1, key);
      long answerAtMs = context.loop().nowMs() + Timing.LATE_MS;
      var reads =
          heartbeat
              .reads(key)
              .thenCompose(
                  first ->
                      first && context.loop().nowMs() < answerAtMs
                          ? Futures.map(rest, heartbeat::reads)
                          : completedFuture(List.of(false)));
      return Futures.within(context.loop(), Timing.LATE_MS, "Reading " + key, reads)
          .handle((read, error) -> error == null && !read.contains(false));
    }
    return completedFuture(true);
  }
}
