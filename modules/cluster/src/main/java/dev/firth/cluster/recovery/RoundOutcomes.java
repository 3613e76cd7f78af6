package dev.firth.cluster.recovery;

import static java.util.Objects.requireNonNull;

import dev.firth.cluster.Context;
import dev.firth.cluster.log.Part;
import dev.firth.cluster.log.Round;
import dev.firth.cluster.log.Term;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Timing;
import dev.firth.wire.TableRef;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Finds out which tentative parts count in a sealed log of release 0.3.0. */
final class RoundOutcomes {
  private final Context context;
  private final String incarnation;

  /** By the last round that each was asked about. */
  private final Map<Round, CompletableFuture<Term>> terms = new HashMap<>();

  RoundOutcomes(Context context, String incarnation) {
    this.context = context;
    this.incarnation = incarnation;
  }

  /** A table's parts without those of aborted rounds. A round that is still open is aborted. */
  CompletableFuture<List<Part>> counted(TableRef table, List<Part> parts) {
    Map<Long, Round> lastByTerm = new LinkedHashMap<>();
    for (Part part : parts) {
      if (part.round() instanceof Round round) {
        lastByTerm.put(round.term(), round);
      }
    }
    if (lastByTerm.isEmpty()) {
      return CompletableFuture.completedFuture(parts);
    }
    Map<Long, Term> found = new HashMap<>();
    CompletableFuture<Void> read =
        Futures.each(
            lastByTerm.values(),
            round -> settle(table, round).thenAccept(term -> found.put(round.term(), term)));
    // One table's key that does not answer must not hold up the rescues of the others.
    return Futures.within(
            context.loop(), Timing.SLOW_TAKEOVER_MS, "Reading a round's outcome", read)
        .whenComplete((_, error) -> context.storage().damage().report(table.name(), error))
        .thenApply(_ -> counted(parts, found));
  }

  private CompletableFuture<Term> settle(TableRef table, Round round) {
    terms.values().removeIf(CompletableFuture::isCompletedExceptionally);
    return terms.computeIfAbsent(round, _ -> Term.settle(context, table, round));
  }

  /** An owner logs nothing more of a table until the time of its round has come. */
  private List<Part> counted(List<Part> parts, Map<Long, Term> found) {
    List<Part> counted = new ArrayList<>();
    for (int i = 0; i < parts.size(); i++) {
      Part part = parts.get(i);
      if (!(part.round() instanceof Round round)) {
        counted.add(part);
        continue;
      }
      Term term = requireNonNull(found.get(round.term()));
      if (term.commits(round) && i + 1 < parts.size()) {
        counted.add(part.through(parts.get(i + 1).loggedWallMs()));
      } else if (term.commits(round)) {
        counted.add(part.through(requireNonNull(term.timesMs().get(incarnation))));
      }
    }
    return counted;
  }
}
