package dev.firth.cluster.recovery;

import static java.util.Objects.requireNonNull;

import dev.firth.cluster.Context;
import dev.firth.cluster.log.Part;
import dev.firth.cluster.log.Round;
import dev.firth.cluster.log.Term;
import dev.firth.cluster.membership.Timing;
import dev.firth.runtime.Futures;
import dev.firth.wire.TableRef;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Finds out which tentative parts of one log count. Every heir comes to the same answer. */
final class Outcomes {
  /** The parts of an unsealed log that are known to count. No other share is before the time. */
  record SoFar(List<Part> parts, long throughMs) {}

  private final Context context;
  private final String incarnation;

  /** By the last round that each was asked about. */
  private final Map<Round, CompletableFuture<Term>> terms = new HashMap<>();

  Outcomes(Context context, String incarnation) {
    this.context = context;
    this.incarnation = incarnation;
  }

  /**
   * A table's parts without those of aborted rounds. A round that is still open is aborted.
   *
   * @param sealed whether the log is known to end with these. If not, a tentative part at the end
   *     is left out, as its time cannot be told yet.
   */
  CompletableFuture<List<Part>> counted(TableRef table, List<Part> parts, boolean sealed) {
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
    return Futures.within(context.loop(), Timing.TURN_MS, "Reading a round's outcome", read)
        .whenComplete((_, error) -> context.storage().damage().report(table.name(), error))
        .thenApply(_ -> counted(parts, found, sealed));
  }

  /**
   * As {@link #counted}, for all that an unsealed log had acknowledged by a time. It stops at the
   * first part that may be later, and speaks for no time after that part was logged.
   */
  CompletableFuture<SoFar> countedBy(TableRef table, List<Part> parts, long wallMs) {
    // The term's time for the last part may be that of a later round, which is only too late.
    return counted(table, parts, true)
        .thenApply(
            all -> {
              List<Part> known =
                  all.stream().takeWhile(part -> part.throughWallMs() <= wallMs).toList();
              return new SoFar(
                  known,
                  all.stream()
                      .skip(known.size())
                      .mapToLong(Part::loggedWallMs)
                      .reduce(wallMs, Math::min));
            });
  }

  private CompletableFuture<Term> settle(TableRef table, Round round) {
    terms.values().removeIf(CompletableFuture::isCompletedExceptionally);
    return terms.computeIfAbsent(round, _ -> Term.settle(context, table, round));
  }

  /** An owner logs nothing more of a table until the time of its round has come. */
  private List<Part> counted(List<Part> parts, Map<Long, Term> found, boolean sealed) {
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
      } else if (term.commits(round) && sealed) {
        counted.add(part.through(requireNonNull(term.timesMs().get(incarnation))));
      }
    }
    return counted;
  }
}
