package dev.firth.cluster.rounds;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.cluster.Context;
import dev.firth.cluster.Member;
import dev.firth.cluster.ingest.Candidates;
import dev.firth.cluster.ingest.Gathering;
import dev.firth.cluster.log.Round;
import dev.firth.cluster.log.Term;
import dev.firth.cluster.rounds.Messages.End;
import dev.firth.cluster.rounds.Messages.Prepare;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Loop;
import dev.firth.wire.Limits;
import dev.firth.wire.TableRef;
import dev.firth.wire.Timeouts;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Runs one table's rounds, one at a time: the coordinator of a two-phase commit. Each takes all the
 * complete writes. A round is committed by a swap of its {@link Term}, once every owner has its
 * shares in its log. It is aborted by giving the term up.
 */
final class Sequencer {
  /** The owners of a write report at about the same time. */
  private static final long LINGER_MS = 3;

  /** An owner repeats its report well within this, even by letter. */
  private static final long REPORT_MS = 4_000;

  /** An owner in reach that has heard of a round's end reports well within this. */
  private static final long NEXT_REPORT_MS = 100;

  /** Slow logs are given twice as long after each abort, so many times. */
  private static final int MOST_DOUBLINGS = 2;

  private record Report(Member owner, List<Candidates.Candidate> shares, long heardMs) {}

  private final Context context;
  private final Rounds rounds;
  private final TableRef table;
  private final Map<String, Report> reports = new LinkedHashMap<>();

  /** The owners of the last round that have not reported since. */
  private final Set<String> awaited = new HashSet<>();

  private long term;
  private Term.@Nullable Marked record;
  private Loop.Timer patience = () -> {};
  private int timeouts;
  private boolean running;

  Sequencer(Context context, Rounds rounds, TableRef table) {
    this.context = context;
    this.rounds = rounds;
    this.table = table;
    newTerm();
  }

  void hear(Member owner, List<Candidates.Candidate> shares) {
    reports.put(owner.id(), new Report(owner, shares, context.loop().nowMs()));
    awaited.remove(owner.id());
    runSoon();
  }

  private void runSoon() {
    if (!running) {
      running = true;
      context.life().after(LINGER_MS, this::run);
    }
  }

  private void run() {
    Map<Member, List<Gathering.Verdict>> plan = awaited.isEmpty() ? plan() : Map.of();
    if (plan.isEmpty()) {
      running = false;
      return;
    }
    long parts =
        plan.values().stream()
            .filter(own -> own.stream().anyMatch(Gathering.Verdict::addsRows))
            .count();
    Round round = new Round(term, record == null ? 1 : record.term().committed() + 1, (int) parts);
    List<Member> owners = List.copyOf(plan.keySet());
    Futures.on(
        votes(round, plan).thenCompose(timeMs -> commit(round, owners, timeMs)),
        timeMs -> {
          if (timeMs.isPresent()) {
            await(owners);
          }
          end(owners);
          owners.forEach(owner -> rounds.end(owner, table, new End(round, timeMs.orElse(null))));
        },
        // The swap may yet land, so the owners must find the outcome for themselves.
        _ -> {
          newTerm();
          end(owners);
        });
  }

  private Map<Member, List<Gathering.Verdict>> plan() {
    reports.values().removeIf(report -> context.loop().nowMs() - report.heardMs() > REPORT_MS);
    Map<String, List<Candidates.Candidate>> shares = new LinkedHashMap<>();
    reports.forEach((id, report) -> shares.put(id, report.shares()));
    Map<Member, List<Gathering.Verdict>> plan = new LinkedHashMap<>();
    for (Candidates.Chosen write :
        Candidates.choose(shares, Limits.WRITE_BYTES / context.loop().scale())) {
      write
          .shares()
          .forEach(
              (id, own) ->
                  plan.computeIfAbsent(
                          requireNonNull(reports.get(id)).owner(), _ -> new ArrayList<>())
                      .add(new Gathering.Verdict(own, write.refusal())));
    }
    return plan;
  }

  /** Gives the round's time, or nothing as soon as any owner is against it or fails. */
  private CompletableFuture<Optional<Long>> votes(
      Round round, Map<Member, List<Gathering.Verdict>> plan) {
    long directMs = Timeouts.SILENT_MS << Math.min(timeouts, MOST_DOUBLINGS);
    long patienceMs = rounds.patienceMs(plan.keySet(), directMs);
    long startMs = context.loop().nowMs();
    CompletableFuture<Optional<Long>> result = new CompletableFuture<>();
    Futures.on(
        Futures.map(
            plan.entrySet(),
            own ->
                rounds
                    .prepare(own.getKey(), table, new Prepare(round, own.getValue(), patienceMs))
                    .whenComplete(
                        (reply, error) -> {
                          if ((error != null || !reply.yes()) && !result.isDone()) {
                            timeouts += context.loop().nowMs() - startMs >= patienceMs ? 1 : 0;
                            result.complete(Optional.empty());
                          }
                        })),
        replies -> {
          if (!result.isDone()) {
            timeouts = context.loop().nowMs() - startMs < Timeouts.SILENT_MS ? 0 : timeouts;
            result.complete(replies.stream().map(reply -> reply.timeMs() + 1).max(Long::compare));
          }
        },
        _ -> {});
    return result;
  }

  private CompletableFuture<Optional<Long>> commit(
      Round round, List<Member> owners, Optional<Long> timeMs) {
    if (timeMs.isEmpty()) {
      newTerm();
      return completedFuture(timeMs);
    }
    List<String> ids = owners.stream().map(Member::id).toList();
    return Term.commit(context, table, round, record, ids, timeMs.get())
        .thenApply(
            stored -> {
              record = stored;
              if (stored.term().closed() || stored.term().timesMs().size() > Limits.BUCKETS) {
                newTerm();
              }
              return timeMs.filter(_ -> stored.term().commits(round));
            });
  }

  /**
   * The first to report would otherwise get a round for the few writes that only they share, and
   * then the others would, in turn. A write that needs them all would never have one.
   */
  private void await(List<Member> owners) {
    owners.forEach(owner -> awaited.add(owner.id()));
    patience.cancel();
    patience =
        context
            .loop()
            .schedule(
                rounds.patienceMs(owners, NEXT_REPORT_MS),
                () -> {
                  awaited.clear();
                  runSoon();
                });
  }

  /** Each of these reports again once it has heard of the end. */
  private void end(List<Member> owners) {
    owners.forEach(owner -> reports.remove(owner.id()));
    running = false;
    runSoon();
  }

  private void newTerm() {
    term = context.loop().random().nextLong();
    record = null;
  }
}
