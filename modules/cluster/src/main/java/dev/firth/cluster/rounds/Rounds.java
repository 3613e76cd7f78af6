package dev.firth.cluster.rounds;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.cluster.Context;
import dev.firth.cluster.Member;
import dev.firth.cluster.directory.Directory;
import dev.firth.cluster.ingest.Ingest;
import dev.firth.cluster.ingest.OwnedTable;
import dev.firth.cluster.ingest.Vote;
import dev.firth.cluster.membership.Timing;
import dev.firth.cluster.rounds.Messages.End;
import dev.firth.cluster.rounds.Messages.Envelope;
import dev.firth.cluster.rounds.Messages.Prepare;
import dev.firth.cluster.rounds.Messages.Reply;
import dev.firth.cluster.rounds.Messages.Report;
import dev.firth.cluster.time.ClusterClock;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Json;
import dev.firth.tables.Owners;
import dev.firth.wire.TableRef;
import dev.firth.wire.Timeouts;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Commits the writes whose shares have several owners. Those report what they have gathered to the
 * table's {@link Sequencer}, which has the complete writes logged in rounds. Who that is matters
 * only for progress: the outcome of a round is on the store.
 */
public final class Rounds {
  public static final String OPERATION = "rounds";

  /** What a way through the store may add to a call. */
  private static final long LETTERS_MS = 3_000;

  private final Context context;
  private final Owners owners;
  private final Ingest ingest;
  private final Directory directory;
  private final ClusterClock clock;
  private final Map<OwnedTable, Reporter> reporters = new HashMap<>();
  private final Map<OwnedTable, Sequencer> sequencers = new HashMap<>();

  public Rounds(
      Context context, Owners owners, Ingest ingest, Directory directory, ClusterClock clock) {
    this.context = context;
    this.owners = owners;
    this.ingest = ingest;
    this.directory = directory;
    this.clock = clock;
    context.peers().serve(OPERATION, this::asked);
    ingest.onGathered(table -> reporter(table).changed());
  }

  private CompletableFuture<byte[]> asked(byte[] request) {
    return answer(Json.read(request, Envelope.class)).thenApply(Json::write);
  }

  /** The way back is probably cut too, and finding that out by a vote would cost a whole round. */
  public CompletableFuture<byte[]> askedByLetter(byte[] request) {
    Envelope envelope = Json.read(request, Envelope.class);
    owners.doubt(envelope.from().id());
    return answer(envelope).thenApply(Json::write);
  }

  /** How long a node may take to answer if it answers within so long when called directly. */
  long patienceMs(Member node, long directMs) {
    return directMs + (outOfReach(node) ? LETTERS_MS : 0);
  }

  long patienceMs(Collection<Member> nodes, long directMs) {
    return nodes.stream().mapToLong(node -> patienceMs(node, directMs)).max().orElseThrow();
  }

  CompletableFuture<Reply> report(Member to, TableRef table, Report report) {
    Envelope envelope = new Envelope(to.id(), context.self(), table, report, null, null);
    return call(to, envelope, patienceMs(to, Timeouts.OVERDUE_MS));
  }

  CompletableFuture<Reply> prepare(Member to, TableRef table, Prepare prepare) {
    Envelope envelope = new Envelope(to.id(), context.self(), table, null, prepare, null);
    return call(to, envelope, prepare.patienceMs());
  }

  /** A node that does not hear this reads it from the store. */
  void end(Member to, TableRef table, End end) {
    Envelope envelope = new Envelope(to.id(), context.self(), table, null, null, end);
    Futures.on(call(to, envelope, patienceMs(to, Timeouts.SILENT_MS)), _ -> {}, _ -> {});
  }

  private CompletableFuture<Reply> call(Member to, Envelope envelope, long limitMs) {
    if (context.isSelf(to)) {
      return Futures.within(
          context.loop(), limitMs, "A vote", Futures.enter(context.loop(), () -> answer(envelope)));
    }
    byte[] request = Json.write(envelope);
    CompletableFuture<byte[]> answer;
    if (outOfReach(to)) {
      answer =
          Futures.within(
              context.loop(),
              limitMs,
              "A letter",
              owners.callByLetter(to.id(), OPERATION, request));
    } else {
      answer = context.peers().call(to.url(), OPERATION, request, limitMs);
      Futures.on(answer, _ -> {}, _ -> owners.doubt(to.id()));
    }
    return answer.thenApply(bytes -> Json.read(bytes, Reply.class));
  }

  private boolean outOfReach(Member node) {
    return !context.isSelf(node) && owners.condition(node.id()) == Owners.Condition.OUT_OF_REACH;
  }

  private CompletableFuture<Reply> answer(Envelope envelope) {
    TableRef ref = envelope.table();
    if (!envelope.to().equals(context.self().id()) || context.life().over()) {
      return completedFuture(Reply.NO);
    } else if (envelope.report() instanceof Report report) {
      return completedFuture(reported(ref, envelope.from(), report));
    }
    OwnedTable table = ingest.table(ref).orElse(null);
    if (table == null) {
      return completedFuture(Reply.NO);
    } else if (envelope.prepare() instanceof Prepare prepare) {
      return vote(table, envelope.from(), prepare);
    }
    End end = requireNonNull(envelope.end());
    if (table.vote() instanceof Vote vote && vote.round().equals(end.round())) {
      if (end.timeMs() instanceof Long timeMs) {
        vote.commit(timeMs);
      } else {
        vote.abort();
      }
    } else {
      reporter(table).ended(end.round());
    }
    return completedFuture(Reply.YES);
  }

  private Reply reported(TableRef table, Member from, Report report) {
    if (!ingest.holds(table, report.sequencerBucket())) {
      // A node may have been given a bucket without hearing of it, and adopts it by looking.
      Futures.on(directory.locate(table, report.sequencerBucket()), _ -> {}, _ -> {});
      return Reply.NO;
    }
    if (clock.stepsBackSoon()) {
      // A round that spanned the step would have a time that none of its owners then reaches.
      return Reply.NO;
    }
    if (!owners.reachesStore()) {
      // It could commit no round, and would not hear that its bucket has been taken over.
      return Reply.NO;
    }
    untilClosed(
            sequencers,
            ingest.table(table).orElseThrow(),
            () -> new Sequencer(context, this, table))
        .hear(from, report.shares());
    return Reply.YES;
  }

  private CompletableFuture<Reply> vote(OwnedTable table, Member sequencer, Prepare prepare) {
    Reporter reporter = reporter(table);
    if (reporter.hasEnded(prepare.round())) {
      return completedFuture(Reply.NO);
    }
    table.gathering().roundMayTake(prepare.patienceMs());
    if (table.vote() instanceof Vote earlier && !earlier.round().equals(prepare.round())) {
      // Its sequencer has gone on, or has been replaced, and every round fails while it lasts.
      earlier.settle();
    } else if (table.vote() == null
        && table.beginVote(prepare.round(), prepare.writes()) instanceof Vote vote) {
      // The sequencer may take all of its patience, and then has the round's record to swap.
      watch(vote, sequencer, context.loop().nowMs() + prepare.patienceMs() + Timeouts.OVERDUE_MS);
      Futures.on(vote.over(), _ -> reporter.ended(prepare.round()), _ -> {});
    }
    return table.vote() instanceof Vote vote && vote.round().equals(prepare.round())
        ? vote.cast().thenApply(timeMs -> new Reply(true, timeMs))
        : completedFuture(Reply.NO);
  }

  private void watch(Vote vote, Member sequencer, long untilMs) {
    context
        .life()
        .after(
            Timing.ROUND_MS,
            () -> {
              if (vote.over().isDone()) {
                return;
              }
              boolean unwell =
                  !context.isSelf(sequencer)
                      && owners.condition(sequencer.id()) == Owners.Condition.UNWELL;
              if (context.loop().nowMs() >= untilMs) {
                vote.settle();
              } else if (unwell) {
                Futures.on(
                    owners.frozen(sequencer.id()),
                    frozen -> watch(vote, sequencer, frozen ? Long.MIN_VALUE : untilMs),
                    _ -> watch(vote, sequencer, untilMs));
              } else {
                watch(vote, sequencer, untilMs);
              }
            });
  }

  private Reporter reporter(OwnedTable table) {
    return untilClosed(
        reporters, table, () -> new Reporter(context, this, ingest, directory, table));
  }

  private static <T> T untilClosed(Map<OwnedTable, T> kept, OwnedTable table, Supplier<T> make) {
    T found = kept.get(table);
    if (found == null) {
      found = make.get();
      kept.put(table, found);
      Futures.on(table.whenClosed(), _ -> kept.remove(table), _ -> {});
    }
    return found;
  }

  /** How many reporters and sequencers it keeps. */
  int roles() {
    return reporters.size() + sequencers.size();
  }
}
