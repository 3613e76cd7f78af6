package dev.firth.cluster.ingest;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import dev.firth.cluster.Context;
import dev.firth.cluster.log.Round;
import dev.firth.cluster.log.Section;
import dev.firth.cluster.log.Term;
import dev.firth.runtime.Futures;
import dev.firth.tables.Ticks;
import dev.firth.wire.Timeouts;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * This node's part in one {@link Round} of one table: the participant of a two-phase commit.
 *
 * <p>It logs its shares as a tentative section, and votes once that is durable. Until it knows the
 * outcome it logs nothing else of the table, so an abort takes back only the last offsets given.
 * Nor does it let a version pass the time at which it logged them. A committed round has one time
 * on all its nodes, later than each of theirs, so a cut holds all of its shares or none.
 */
public final class Vote {
  private final OwnedTable table;
  private final Context context;
  private final Round round;
  private final Placing placing;
  private final Set<String> ids;
  private final CompletableFuture<Long> cast;
  private final CompletableFuture<Void> over = new CompletableFuture<>();
  private @Nullable Section section;
  private boolean settling;
  private boolean decided;

  Vote(OwnedTable table, Round round, List<Gathering.Settling> shares) {
    this.table = table;
    this.context = table.context();
    this.round = round;
    this.placing = new Placing(table, shares);
    this.ids = shares.stream().map(settling -> settling.gathered().share().id()).collect(toSet());
    this.cast = table.log().clearOf(table.known().ref()).thenCompose(_ -> log());
  }

  private CompletableFuture<Long> log() {
    long wallMs = context.loop().wallMs();
    if (!decided) {
      table.flusher().holdAt(wallMs);
      section = table.log().tentatively(table.known().ref(), round, wallMs, placing::log);
    }
    return table.log().durable().thenApply(_ -> wallMs);
  }

  public Round round() {
    return round;
  }

  /** Completes when the shares are durable, with a time of day that the round's must be after. */
  public CompletableFuture<Long> cast() {
    return cast;
  }

  /** Completes when the outcome has taken effect, and the table takes other shares again. */
  public CompletableFuture<Void> over() {
    return over;
  }

  boolean involves(String id) {
    return ids.contains(id);
  }

  /** The slot of its section. Neither its rows nor its IDs are anywhere else yet. */
  long slot() {
    return section == null ? Long.MAX_VALUE : section.slot();
  }

  /**
   * Finds the outcome on the store, as no word of it has come. An heir would need the same record,
   * so the node keeps its buckets however long that takes, and only this table waits.
   */
  public void settle() {
    if (!settling) {
      settling = true;
      readOutcome();
    }
  }

  private void readOutcome() {
    if (decided) {
      return;
    }
    Futures.on(
        Term.settle(context, table.known().ref(), round),
        term -> {
          if (term.commits(round)) {
            commit(requireNonNull(term.timesMs().get(context.self().id())));
          } else {
            abort();
          }
        },
        error -> {
          context.storage().damage().report(table.known().ref().name(), error);
          context.life().after(Timeouts.OVERDUE_MS, this::readOutcome);
        });
  }

  /**
   * Later shares must not be dated before these, so a clock that is behind is waited for. One that
   * is further off than a tick spoils the cuts in any case.
   */
  public void commit(long timeMs) {
    end(() -> commitAt(timeMs, context.loop().nowMs() + Ticks.TICK_MS));
  }

  private void commitAt(long timeMs, long untilMs) {
    long wallMs = context.loop().wallMs();
    long waitMs = Math.min(timeMs - wallMs, untilMs - context.loop().nowMs());
    if (table.closed()) {
      undo();
    } else if (waitMs > 0) {
      context.loop().schedule(waitMs, () -> commitAt(timeMs, untilMs));
    } else {
      placing.confirm();
      table.flusher().resume(section, Math.min(timeMs, wallMs));
      finish();
    }
  }

  /** Only for a round that has been aborted, or for a table that this node has closed. */
  public void abort() {
    end(this::undo);
  }

  private void undo() {
    if (section != null) {
      section.release();
      table.account().hold(-section.memoryBytes());
    }
    table.flusher().resume(null, 0);
    table.voted();
    if (table.closed()) {
      placing.abandon();
    } else {
      placing.undo();
    }
    finish();
  }

  /** The log still needs the section until it is durable, and no other share may join it. */
  private void end(Runnable outcome) {
    if (!decided) {
      decided = true;
      Futures.on(cast, _ -> outcome.run(), _ -> undo());
    }
  }

  private void finish() {
    table.voted();
    table.gathering().settleSoon();
    over.complete(null);
  }
}
