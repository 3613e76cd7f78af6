package dev.firth.cluster.log;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.cluster.Context;
import dev.firth.cluster.Records;
import dev.firth.runtime.Json;
import dev.firth.store.Blob;
import dev.firth.store.DamagedException;
import dev.firth.store.Stored;
import dev.firth.wire.TableRef;
import java.util.Collection;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The record of an unbroken run of {@link Round}s. Only the node that began the term commits a
 * round, and anyone may close it, which aborts every later one. Both are swaps of this record, so
 * all agree on each round's outcome. It is never deleted.
 *
 * @param committed the last round that was committed
 * @param timesMs for each incarnation, the time of the last committed round that it took part in
 */
public record Term(
    int format, long committed, String nonce, boolean closed, Map<String, Long> timesMs) {
  private static final Term UNBEGUN = new Term(Records.FORMAT, 0, "", false, Map.of());

  public Term {
    Records.checkFormat(format);
  }

  public boolean commits(Round round) {
    return round.number() <= committed;
  }

  /**
   * Tries to commit the round after those of {@code last}, and answers with a record that decides
   * it.
   */
  public static CompletableFuture<Stored<Term>> commit(
      Context context,
      TableRef table,
      Round round,
      @Nullable Stored<Term> last,
      Collection<String> incarnations,
      long timeMs) {
    Map<String, Long> times = new TreeMap<>(last == null ? Map.of() : last.value().timesMs());
    incarnations.forEach(id -> times.put(id, timeMs));
    Term next = new Term(Records.FORMAT, round.number(), context.loop().nonce(), false, times);
    return swap(context, table, round, last, next);
  }

  /** Answers with a record that decides the round. If none does yet, this aborts it. */
  public static CompletableFuture<Term> settle(Context context, TableRef table, Round round) {
    return context
        .storage()
        .get(round.key(table))
        .thenCompose(found -> closeUnlessDecided(context, table, round, found))
        .thenApply(Stored::value);
  }

  private static CompletableFuture<Stored<Term>> swap(
      Context context, TableRef table, Round round, @Nullable Stored<Term> from, Term next) {
    return context
        .storage()
        .swap(round.key(table), from == null ? null : from.etag(), Json.write(next))
        .thenCompose(swap -> closeUnlessDecided(context, table, round, swap.current()));
  }

  private static CompletableFuture<Stored<Term>> closeUnlessDecided(
      Context context, TableRef table, Round round, Optional<Blob> found) {
    String key = round.key(table);
    Stored<Term> stored = found.isEmpty() ? null : Stored.require(key, found, Term.class);
    Term term = stored == null ? UNBEGUN : stored.value();
    // A round begins only once the one before it has been committed.
    if (term.committed < round.number() - 1) {
      throw stored == null
          ? DamagedException.missing(key)
          : DamagedException.wentBack(key, round.number() - 1, term.committed);
    }
    if (stored != null && (term.closed || term.commits(round))) {
      return completedFuture(stored);
    }
    Term closed =
        new Term(Records.FORMAT, term.committed, context.loop().nonce(), true, term.timesMs);
    return swap(context, table, round, stored, closed);
  }
}
