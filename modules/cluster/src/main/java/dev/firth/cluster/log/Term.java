package dev.firth.cluster.log;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.cluster.Context;
import dev.firth.cluster.Records;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Json;
import dev.firth.store.Blob;
import dev.firth.store.DamagedException;
import dev.firth.store.Marks;
import dev.firth.store.Marks.Mark;
import dev.firth.store.Stored;
import dev.firth.wire.TableRef;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The record of an unbroken run of {@link Round}s, which heirs of a node of release 0.3.0 need.
 * Only that node committed a round, and anyone may close the term, which aborts every later one.
 * Both are swaps of this record, so all agree on each round's outcome. It is never deleted.
 *
 * <p>Nobody is told an outcome before the record's {@linkplain Marks mark} has it too. Otherwise a
 * record that had lost its last swap would pass for one whose round is still open.
 *
 * @param committed the last round that was committed
 * @param timesMs for each incarnation, the time of the last committed round that it took part in
 */
public record Term(
    int format, long committed, String nonce, boolean closed, Map<String, Long> timesMs) {
  private static final Term UNBEGUN = new Term(Records.FORMAT, 0, "", false, Map.of());

  /** A record, and the mark that has reached it. */
  private record Marked(Stored<Term> record, Mark mark) {
    Term term() {
      return record.value();
    }
  }

  public Term {
    Records.checkFormat(format);
  }

  public boolean commits(Round round) {
    return round.number() <= committed;
  }

  /** Answers with a record that decides the round. If none does yet, this aborts it. */
  public static CompletableFuture<Term> settle(Context context, TableRef table, Round round) {
    String key = round.key(table);
    return Futures.both(
            context.storage().marks().read(key),
            context.storage().get(key),
            (mark, found) ->
                // The record may have been read before the swap for which the mark was raised.
                (termIn(key, found).committed < committedBy(mark)
                        ? context.storage().get(key)
                        : completedFuture(found))
                    .thenCompose(latest -> closeUnlessDecided(context, round, mark, latest)))
        .thenApply(Marked::term);
  }

  private static CompletableFuture<Marked> swap(
      Context context, Round round, Mark mark, @Nullable Stored<Term> from, Term next) {
    return context
        .storage()
        .swap(mark.key(), from == null ? null : from.etag(), Json.write(next))
        .thenCompose(swap -> closeUnlessDecided(context, round, mark, swap.current()));
  }

  /** The mark must have been read before the record. */
  private static CompletableFuture<Marked> closeUnlessDecided(
      Context context, Round round, Mark mark, Optional<Blob> found) {
    String key = mark.key();
    Stored<Term> stored = found.isEmpty() ? null : Stored.require(key, found, Term.class);
    Term term = stored == null ? UNBEGUN : stored.value();
    // A round begins only once the one before it has been committed.
    long floor = Math.max(round.number() - 1, committedBy(mark));
    if (term.committed < floor) {
      throw stored == null
          ? DamagedException.missing(key)
          : DamagedException.wentBack(key, floor, term.committed);
    }
    if (stored != null && (term.closed || term.commits(round))) {
      return raise(context, stored, mark);
    }
    Term closed =
        new Term(Records.FORMAT, term.committed, context.loop().nonce(), true, term.timesMs);
    return swap(context, round, mark, stored, closed);
  }

  /**
   * A swap that was held up can land on a record that has gone back, and decide a round the other
   * way. The mark has only one of the two outcomes.
   */
  private static CompletableFuture<Marked> raise(Context context, Stored<Term> stored, Mark mark) {
    Term term = stored.value();
    if ((term.closed && committedBy(mark) > term.committed)
        || (isClosedBy(mark) && committedBy(mark) < term.committed)) {
      throw new DamagedException(
          mark.key(),
          "has gone back: it and its mark disagree on round %d"
              .formatted(Math.max(term.committed, committedBy(mark))));
    }
    long counter = 2 * term.committed + (term.closed ? 1 : 0);
    return mark.counter() >= counter
        ? completedFuture(new Marked(stored, mark))
        : context
            .storage()
            .marks()
            .tryToRaise(mark, counter)
            .thenCompose(next -> raise(context, stored, next));
  }

  private static long committedBy(Mark mark) {
    return mark.counter() / 2;
  }

  private static boolean isClosedBy(Mark mark) {
    return mark.counter() % 2 == 1;
  }

  private static Term termIn(String key, Optional<Blob> found) {
    return found.isEmpty() ? UNBEGUN : Stored.require(key, found, Term.class).value();
  }
}
