package dev.firth.cluster.recovery;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.cluster.Context;
import dev.firth.cluster.bundle.StoredOutcomes;
import dev.firth.cluster.bundle.Verdict;
import dev.firth.cluster.log.Note;
import dev.firth.cluster.log.Part;
import dev.firth.cluster.log.PartId;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Timing;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.TableRef;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds out which tentative parts of one log count, and the true offsets of all its parts. Every
 * heir comes to the same answer.
 */
final class Outcomes {
  /** The parts of an unsealed log that are known to count. No other share is before the time. */
  record SoFar(List<Part> parts, long throughMs) {}

  private final Context context;
  private final String incarnation;
  private final RoundOutcomes rounds;

  /** The latest reading for each coordinator, which all tables share. */
  private final Map<String, CompletableFuture<StoredOutcomes>> readings = new HashMap<>();

  private @Nullable Supplier<CompletableFuture<Verdict>> inquest;
  private @Nullable CompletableFuture<Verdict> verdict;
  private long retryMs;

  Outcomes(Context context, String incarnation) {
    this.context = context;
    this.incarnation = incarnation;
    this.rounds = new RoundOutcomes(context, incarnation);
  }

  /** Takes what decides the bundles that the log's writer coordinated, and starts it. */
  void sealed(Supplier<CompletableFuture<Verdict>> decide) {
    inquest = decide;
    seekVerdict();
  }

  boolean hasVerdict() {
    return verdict != null && verdict.state() == CompletableFuture.State.SUCCESS;
  }

  void seekVerdict() {
    long nowMs = context.loop().nowMs();
    if (verdict == null || (verdict.isCompletedExceptionally() && nowMs >= retryMs)) {
      retryMs = nowMs + Takeover.RETRY_MS;
      verdict = Futures.done().thenCompose(_ -> requireNonNull(inquest).get());
    }
  }

  /**
   * Of one table's parts of a sealed log, those that count. Even a bundle that the writer knew to
   * be committed is looked up, as the log may be erased only once that outcome is on the store.
   */
  CompletableFuture<List<Part>> counted(TableRef table, List<Part> logged) {
    List<Part> parts = withoutNotedAborts(logged);
    long untilMs = context.loop().nowMs() + Timing.SLOW_TAKEOVER_MS;
    CompletableFuture<List<Boolean>> outcomes =
        Futures.map(
            parts,
            part ->
                part.tentative() instanceof Note.Tentative bundle
                    ? commits(bundle, untilMs)
                    : completedFuture(true));
    // One coordinator that is not decided must not hold up the rescues of other tables.
    return Futures.within(
            context.loop(), Timing.SLOW_TAKEOVER_MS, "Reading a bundle's outcome", outcomes)
        .thenCompose(commits -> rounds.counted(table, withoutAborted(parts, commits)));
  }

  /**
   * Of one table's parts of a log that may go on, the whole segments that the log itself shows to
   * count.
   */
  static List<Part> certain(List<Part> logged) {
    long end = firstOpenSlot(logged);
    return inOrderOfTime(withoutNotedAborts(logged).stream().filter(p -> p.slot() < end).toList());
  }

  /**
   * Of all that an unsealed log had acknowledged of one table by a time, what counts. It stops at
   * the first part that is undecided or may be later, and speaks for no time after that part's.
   *
   * @param stillEnds tells whether the log has not grown. If it has, it may have gained an abort
   *     that its coordinator has forgotten since, and so the coordinator's record proves nothing.
   */
  CompletableFuture<SoFar> countedBy(
      List<Part> logged, long wallMs, Supplier<CompletableFuture<Boolean>> stillEnds) {
    List<Part> parts = withoutNotedAborts(logged);
    long openSlot = firstOpenSlot(logged);
    int shown =
        (int)
            parts.stream()
                .takeWhile(
                    part ->
                        part.slot() < openSlot
                            || (part.tentative() == null && part.round() == null))
                .count();
    return Futures.map(parts, part -> outcomeNow(part, openSlot))
        .thenCompose(
            outcomes ->
                shown == parts.size()
                    ? completedFuture(outcomes)
                    : stillEnds
                        .get()
                        .thenApply(ends -> ends ? outcomes : outcomes.subList(0, shown)))
        .thenApply(
            outcomes -> {
              List<Boolean> commits =
                  outcomes.stream().takeWhile(Optional::isPresent).map(Optional::get).toList();
              List<Part> decided = withoutAborted(parts.subList(0, commits.size()), commits);
              List<Part> known =
                  decided.stream().takeWhile(part -> part.throughWallMs() <= wallMs).toList();
              return new SoFar(
                  known,
                  Stream.concat(
                          decided.stream().skip(known.size()), parts.stream().skip(commits.size()))
                      .mapToLong(Part::loggedWallMs)
                      .reduce(wallMs, Math::min));
            });
  }

  private CompletableFuture<Optional<Boolean>> outcomeNow(Part part, long openSlot) {
    if (part.round() != null) {
      return completedFuture(Optional.empty());
    } else if (part.slot() >= openSlot && part.tentative() instanceof Note.Tentative bundle) {
      return readings
          .computeIfAbsent(bundle.coordinator(), this::read)
          .thenApply(stored -> Optional.ofNullable(stored.commits(bundle.bundle())));
    }
    return completedFuture(Optional.of(true));
  }

  /** The log's writer had learnt the outcome of every part in the slots before this. */
  private static long firstOpenSlot(List<Part> logged) {
    long openSlot = Long.MAX_VALUE;
    for (Part part : logged) {
      if (part.tentative() instanceof Note.Tentative bundle) {
        openSlot = bundle.oldestOpen() instanceof PartId oldest ? oldest.slot() : part.slot();
      } else if (part.round() != null) {
        openSlot = Math.min(openSlot, part.slot());
      }
    }
    return openSlot;
  }

  private static List<Part> withoutAborted(List<Part> parts, List<Boolean> commits) {
    List<Part> left = new ArrayList<>(parts);
    for (int i = parts.size() - 1; i >= 0; i--) {
      if (!commits.get(i)) {
        Map<Integer, Long> rows = left.remove(i).rowsByBucket();
        left.subList(i, left.size()).replaceAll(later -> later.skipping(rows));
      }
    }
    return inOrderOfTime(left);
  }

  static List<Part> withEntries(List<Part> parts) {
    return parts.stream().filter(part -> !part.entries().isEmpty()).toList();
  }

  private static List<Part> withoutNotedAborts(List<Part> logged) {
    List<Part> parts = new ArrayList<>();
    for (Part part : logged) {
      if (part.abort() instanceof Note.Abort abort) {
        parts.removeIf(earlier -> earlier.id().equals(abort.part()));
        parts.replaceAll(
            earlier ->
                earlier.id().isAfter(abort.part()) ? earlier.skipping(abort.rows()) : earlier);
      } else if (!part.entries().isEmpty()) {
        parts.add(part);
      }
    }
    return parts;
  }

  /** A bundle may be stamped earlier than the part before it, which then stands for both. */
  private static List<Part> inOrderOfTime(List<Part> parts) {
    List<Part> ordered = new ArrayList<>(parts.size());
    for (Part part : parts) {
      boolean follows = part.tentative() != null && !ordered.isEmpty();
      ordered.add(follows ? part.through(ordered.getLast().throughWallMs()) : part);
    }
    return ordered;
  }

  private CompletableFuture<Boolean> commits(Note.Tentative bundle, long untilMs) {
    String coordinator = bundle.coordinator();
    if (coordinator.equals(incarnation)) {
      return requireNonNull(verdict).thenApply(found -> found.commits(bundle.bundle()));
    }
    CompletableFuture<StoredOutcomes> reading = readings.computeIfAbsent(coordinator, this::read);
    return reading.thenCompose(
        outcomes -> {
          if (outcomes.commits(bundle.bundle()) instanceof Boolean committed) {
            return completedFuture(committed);
          } else if (context.loop().nowMs() > untilMs || context.life().over()) {
            throw new FirthException(ErrorCode.UNAVAILABLE, coordinator + " has not decided");
          }
          if (readings.get(coordinator) == reading) {
            readings.put(
                coordinator,
                context.loop().sleep(Timing.TRIP_MS / 8).thenCompose(_ -> read(coordinator)));
          }
          return commits(bundle, untilMs);
        });
  }

  private CompletableFuture<StoredOutcomes> read(String coordinator) {
    return StoredOutcomes.read(context.storage(), coordinator, incarnation);
  }
}
