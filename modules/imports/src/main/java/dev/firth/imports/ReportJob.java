package dev.firth.imports;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.firth.runtime.Futures;
import dev.firth.runtime.Loop;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One report, or one batch of files that is handed in early, on one node. The node does the work if
 * it gets the attempt's {@link Claim}, whether or not a caller still waits. Otherwise it watches
 * the claim, until its turn comes or a live node is seen to have this same job and nobody waits
 * here.
 */
final class ReportJob {
  private static final long WATCH_MS = 1_000;

  /** What a job does. Its outcome is the part's record, if the part has one. */
  interface Work {
    /** The outcome, if the work has become needless. */
    CompletableFuture<Optional<PartRecord>> settled();

    /** Throws if this node has no room for the work. */
    void requireRoom();

    /** Does the work, of which an earlier holder of the claim may have done some. */
    CompletableFuture<Optional<PartRecord>> run(boolean resumed);
  }

  private final Loop loop;
  private final Claim claim;
  private final ReportProgress progress;
  private final Work work;
  private final List<BooleanSupplier> callers = new ArrayList<>();
  private final CompletableFuture<Optional<PartRecord>> result = new CompletableFuture<>();
  private @Nullable String watchedEtag;
  private long watchedSinceMs;

  ReportJob(Loop loop, Claim claim, ReportProgress progress, Work work) {
    this.loop = loop;
    this.claim = claim;
    this.progress = progress;
    this.work = work;
  }

  ReportProgress progress() {
    return progress;
  }

  /** It fails if the job is left to another node. */
  CompletableFuture<Optional<PartRecord>> result() {
    return result;
  }

  /** Adds a caller, which says whether it still waits. */
  void join(BooleanSupplier waits) {
    callers.removeIf(caller -> !caller.getAsBoolean());
    callers.add(waits);
  }

  void start() {
    Futures.on(look(), _ -> {}, result::completeExceptionally);
  }

  private boolean awaited() {
    return callers.stream().anyMatch(BooleanSupplier::getAsBoolean);
  }

  /** The claim is read first: its holder stores the part's record before it lets go. */
  private CompletableFuture<Void> look() {
    return claim
        .read()
        .thenCompose(
            seen -> {
              if (seen.body().held() && !isStale(seen)) {
                return watch(seen);
              }
              return (seen.etag() == null
                      ? completedFuture(Optional.<PartRecord>empty())
                      : work.settled())
                  .thenCompose(settled -> settled.isPresent() ? end(settled) : take(seen));
            });
  }

  private boolean isStale(Claim.Seen seen) {
    return Objects.equals(seen.etag(), watchedEtag)
        && loop.nowMs() - watchedSinceMs >= Claim.STALE_MS;
  }

  private CompletableFuture<Void> watch(Claim.Seen seen) {
    if (!Objects.equals(seen.etag(), watchedEtag)) {
      if (watchedEtag != null && !awaited() && claim.isOfThisJob(seen)) {
        throw leftToAnother();
      }
      watchedEtag = seen.etag();
      watchedSinceMs = loop.nowMs();
    }
    if (claim.isOfThisJob(seen)) {
      progress.checked = seen.body().checked();
      progress.copied = seen.body().copied();
    }
    loop.schedule(WATCH_MS, this::start);
    return Futures.done();
  }

  private CompletableFuture<Void> take(Claim.Seen seen) {
    Claim.Refusal refusal = claim.isOfThisJob(seen) ? seen.body().refusal() : null;
    // Another node has ended this same job, and nobody here waits to hear how.
    if (!awaited()
        && !seen.body().held()
        && claim.isOfThisJob(seen)
        && (watchedEtag != null || refusal != null)) {
      throw leftToAnother();
    }
    if (refusal == null) {
      work.requireRoom();
    }
    return claim
        .take(seen)
        .thenCompose(
            won -> {
              if (!won) {
                return look();
              }
              return Futures.done()
                  .thenCompose(
                      _ ->
                          refusal == null
                              ? work.run(seen.etag() != null)
                              : failedFuture(new FirthException(refusal.code(), refusal.message())))
                  .exceptionallyCompose(this::releaseAndFail)
                  .thenCompose(this::releaseAndEnd);
            });
  }

  /** Once the part is won, no later report of it looks at the claim. */
  private CompletableFuture<Void> releaseAndEnd(Optional<PartRecord> outcome) {
    CompletableFuture<Void> released = claim.release(null);
    return outcome.isPresent() ? end(outcome) : released.thenCompose(_ -> end(outcome));
  }

  /** A refusal is left for one caller, so that a worker can mend its files and report again. */
  private CompletableFuture<Optional<PartRecord>> releaseAndFail(Throwable error) {
    Claim.Refusal unheard =
        Futures.cause(error) instanceof FirthException e && !e.code().retry() && !awaited()
            ? Claim.Refusal.of(e)
            : null;
    return claim.release(unheard).thenCompose(_ -> failedFuture(error));
  }

  /** Only a caller that has hung up can get this. */
  private static FirthException leftToAnother() {
    return new FirthException(ErrorCode.UNAVAILABLE, "Another node has this report. Report again");
  }

  private CompletableFuture<Void> end(Optional<PartRecord> outcome) {
    result.complete(outcome);
    return Futures.done();
  }
}
