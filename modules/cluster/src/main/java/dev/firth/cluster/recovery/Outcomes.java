package dev.firth.cluster.recovery;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.cluster.Context;
import dev.firth.cluster.bundle.StoredOutcomes;
import dev.firth.cluster.bundle.Verdict;
import dev.firth.cluster.log.Note;
import dev.firth.cluster.log.Part;
import dev.firth.cluster.log.TableParts;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Timing;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.TableRef;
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
  private final Context context;
  private final String incarnation;
  private final RoundOutcomes rounds;

  /** The latest reading for each coordinator, which all tables share. */
  private final Map<String, CompletableFuture<StoredOutcomes>> readings = new HashMap<>();

  private @Nullable Supplier<CompletableFuture<Verdict>> inquest;
  private @Nullable CompletableFuture<Verdict> verdict;
  private long retryMs;

  /** This heir's own verdict, which it knows a trip or two before the one that is on the store. */
  private final CompletableFuture<Verdict> expected = new CompletableFuture<>();

  Outcomes(Context context, String incarnation) {
    this.context = context;
    this.incarnation = incarnation;
    this.rounds = new RoundOutcomes(context, incarnation);
  }

  /**
   * Starts to read the outcomes of other coordinators' bundles, before the log is sealed. An abort
   * that one of those has forgotten by then is in the log for good.
   */
  void readAhead(List<Part> logged) {
    logged.stream()
        .flatMap(part -> Stream.ofNullable(part.tentative()))
        .map(Note.Tentative::coordinator)
        .filter(coordinator -> !coordinator.equals(incarnation))
        .forEach(coordinator -> readings.computeIfAbsent(coordinator, id -> read(id, null)));
  }

  /** Takes what decides the bundles that the log's writer coordinated, and starts it. */
  void sealed(Supplier<CompletableFuture<Verdict>> decide) {
    inquest = decide;
    seekVerdict();
  }

  boolean hasVerdict() {
    return verdict != null && verdict.state() == CompletableFuture.State.SUCCESS;
  }

  void expect(Verdict own) {
    expected.complete(own);
  }

  boolean wasAsExpected() {
    return hasVerdict() && requireNonNull(verdict).join().equals(expected.getNow(null));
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
   *
   * <p>It waits for as long as a coordinator has not decided, or until the caller ends the result.
   */
  CompletableFuture<List<Part>> counted(TableRef table, List<Part> logged) {
    CompletableFuture<List<Part>> counted = new CompletableFuture<>();
    Futures.pipe(countedBy(requireNonNull(verdict), table, logged, counted), counted);
    return counted;
  }

  /**
   * What {@link #counted} will give if this heir's own verdict is the one that is stored. It is
   * never known if that comes first.
   */
  CompletableFuture<List<Part>> likelyCounted(
      TableRef table, List<Part> logged, CompletableFuture<?> sure) {
    return expected.thenCompose(
        _ ->
            hasVerdict() || sure.isDone()
                ? new CompletableFuture<>()
                : countedBy(expected, table, logged, sure));
  }

  private CompletableFuture<List<Part>> countedBy(
      CompletableFuture<Verdict> own,
      TableRef table,
      List<Part> logged,
      CompletableFuture<?> wanted) {
    TableParts parts = new TableParts(logged);
    long sinceMs = context.loop().nowMs();
    return Futures.map(
            parts.parts(),
            part -> {
              if (!(part.tentative() instanceof Note.Tentative bundle)) {
                return completedFuture(true);
              }
              return bundle.coordinator().equals(incarnation)
                  ? own.thenApply(found -> found.commits(bundle.bundle()))
                  : commits(bundle, sinceMs, wanted);
            })
        .thenCompose(commits -> rounds.counted(table, parts.counted(commits)));
  }

  /**
   * Of one table's parts of a log that may go on, those that count, up to the first undecided one.
   *
   * @param stillEnds tells whether the log has not grown. If it has, it may have gained an abort
   *     that its coordinator has forgotten since, and so the coordinator's record proves nothing.
   */
  CompletableFuture<List<Part>> countedSoFar(
      List<Part> logged, Supplier<CompletableFuture<Boolean>> stillEnds) {
    TableParts all = new TableParts(logged);
    int shown = all.shown();
    return all.outcomes(this::outcomeNow)
        .thenCompose(
            commits ->
                commits.size() == shown
                    ? completedFuture(commits)
                    : stillEnds.get().thenApply(ends -> ends ? commits : commits.subList(0, shown)))
        .thenApply(all::counted);
  }

  private CompletableFuture<Optional<Boolean>> outcomeNow(Note.Tentative bundle) {
    return readings
        .computeIfAbsent(bundle.coordinator(), id -> read(id, null))
        .thenApply(stored -> Optional.ofNullable(stored.commits(bundle.bundle())));
  }

  private CompletableFuture<Boolean> commits(
      Note.Tentative bundle, long sinceMs, CompletableFuture<?> wanted) {
    String coordinator = bundle.coordinator();
    CompletableFuture<StoredOutcomes> reading =
        readings.computeIfAbsent(coordinator, id -> read(id, null));
    return reading.thenCompose(
        outcomes -> {
          if (outcomes.commits(bundle.bundle()) instanceof Boolean committed) {
            return completedFuture(committed);
          } else if (wanted.isDone() || context.life().over()) {
            throw new FirthException(ErrorCode.UNAVAILABLE, coordinator + " has not decided");
          }
          if (readings.get(coordinator) == reading) {
            long pauseMs =
                Math.clamp(
                    (context.loop().nowMs() - sinceMs) / 16, Timing.TRIP_MS / 8, Takeover.RETRY_MS);
            readings.put(
                coordinator,
                context.loop().sleep(pauseMs).thenCompose(_ -> read(coordinator, outcomes)));
          }
          return commits(bundle, sinceMs, wanted);
        });
  }

  private CompletableFuture<StoredOutcomes> read(
      String coordinator, @Nullable StoredOutcomes last) {
    return StoredOutcomes.read(context.storage(), coordinator, incarnation, last);
  }
}
