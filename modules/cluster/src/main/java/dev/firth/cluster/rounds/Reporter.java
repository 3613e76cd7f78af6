package dev.firth.cluster.rounds;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.cluster.Context;
import dev.firth.cluster.Member;
import dev.firth.cluster.directory.Directory;
import dev.firth.cluster.ingest.Candidates;
import dev.firth.cluster.ingest.Ingest;
import dev.firth.cluster.ingest.OwnedTable;
import dev.firth.cluster.log.Round;
import dev.firth.cluster.membership.Timing;
import dev.firth.cluster.rounds.Messages.Report;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Loop;
import dev.firth.wire.TableRef;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a table's sequencer told of what this node has gathered. The sequencer is the owner of one
 * bucket that follows from the table alone.
 */
final class Reporter {
  /** Shares that come together are reported together. */
  private static final long LINGER_MS = 3;

  /** A report lists every share, so a long one is made less often. */
  private static final int SHARES_PER_MS = 50;

  private static final long REPEAT_MS = 500;

  /** As many as can end while a call is on its way. */
  private static final int ENDS_KEPT = 32;

  private final Context context;
  private final Rounds rounds;
  private final Ingest ingest;
  private final Directory directory;
  private final OwnedTable table;
  private final int bucket;
  private @Nullable Member sequencer;
  private final Queue<Round> ended = new ArrayDeque<>();
  private Loop.Timer repeat = () -> {};
  private int reported;
  private boolean awaited;
  private boolean running;
  private boolean changed;

  Reporter(Context context, Rounds rounds, Ingest ingest, Directory directory, OwnedTable table) {
    this.context = context;
    this.rounds = rounds;
    this.ingest = ingest;
    this.directory = directory;
    this.table = table;
    this.bucket = Math.floorMod(ref().hashCode(), table.known().outline().firstBuckets());
  }

  void changed() {
    changed = true;
    if (!running) {
      running = true;
      repeat.cancel();
      context.life().after(LINGER_MS + reported / SHARES_PER_MS, this::report);
    }
  }

  /** The sequencer forgets the reports of all who were asked to vote, and waits for new ones. */
  void ended(Round round) {
    ended.add(round);
    if (ended.size() > ENDS_KEPT) {
      ended.remove();
    }
    reported = 0;
    awaited = sequencer != null;
    changed();
  }

  /** A request for a vote may come after the round's end, and after that of later ones. */
  boolean hasEnded(Round round) {
    return ended.contains(round);
  }

  private void report() {
    if (table.gathering().isEmpty() && reported == 0 && !awaited) {
      running = false;
      return;
    }
    Futures.on(
        locate().thenCompose(this::reportTo),
        heard -> {
          table.gathering().reportEnded();
          if (heard) {
            done();
          } else {
            lookAgain();
          }
        },
        _ -> lookAgain());
  }

  private CompletableFuture<Boolean> reportTo(Member to) {
    sequencer = to;
    List<Candidates.Candidate> shares = table.gathering().candidates();
    changed = false;
    boolean news = !shares.isEmpty() || reported > 0 || awaited;
    awaited = false;
    reported = shares.size();
    return news && table.vote() == null
        ? rounds.report(to, ref(), new Report(bucket, shares)).thenApply(Messages.Reply::yes)
        : completedFuture(true);
  }

  private void done() {
    running = false;
    if (changed) {
      changed();
    } else if (!table.gathering().isEmpty()) {
      repeat = context.loop().schedule(REPEAT_MS, this::changed);
    }
  }

  private void lookAgain() {
    sequencer = null;
    reported = 0;
    awaited = false;
    table.gathering().reportEnded();
    context.life().after(Timing.ROUND_MS, this::report);
  }

  private CompletableFuture<Member> locate() {
    if (ingest.holds(ref(), bucket)) {
      return completedFuture(context.self());
    }
    return sequencer != null
        ? completedFuture(sequencer)
        : directory.locate(ref(), bucket).thenApply(read -> requireNonNull(read.record().owner()));
  }

  private TableRef ref() {
    return table.known().ref();
  }
}
