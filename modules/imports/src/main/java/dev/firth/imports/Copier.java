package dev.firth.imports;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.firth.parquet.footer.Misfit;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Gate;
import dev.firth.runtime.Loop;
import dev.firth.store.CopyPlan;
import dev.firth.store.Storage;
import dev.firth.store.StoreException;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Has the store copy checked files to where workers cannot write, so that the table keeps the bytes
 * that were checked.
 *
 * <p>S3 makes each copy slowly and any number at once, while a store of a few disks is soon full.
 * So the window of copies widens while they are quick, and narrows when they are not.
 */
final class Copier {
  /** A file takes a place for each MB, up to this many for each request that copies it. */
  private static final int PLACES_PER_REQUEST = 8;

  private static final long BYTES_PER_PLACE = 1 << 20;
  private static final int MOST_REQUESTS = 512;
  private static final int LEAST_PLACES = 32 * PLACES_PER_REQUEST;

  /** A request is quick if it copies at this speed, which is about half of S3's. */
  private static final long QUICK_BYTES_PER_MS = 35_000;

  private static final long TRIP_MS = 500;

  private static final int TRIES = 8;

  /** A try that the store throttles has cost it nothing, and the budget paces the next. */
  private static final int THROTTLED_TRIES = 60;

  private static final long FIRST_PAUSE_MS = 100;
  private static final long LOOK_EVERY_MS = 1_000;

  /** A store that has finished no late copy for so long is not working on any. */
  private static final long QUIET_MS = 30_000;

  /** The version of a file that is to be copied. */
  record Source(String uri, String etag, long bytes) {}

  private final Loop loop;
  private final Storage storage;
  private final Gate window = new Gate(LEAST_PLACES);
  private long landedLateMs = Long.MIN_VALUE;

  Copier(Loop loop, Storage storage) {
    this.loop = loop;
    this.storage = storage;
  }

  /** The keys of the copies, in the files' order. After a failure, no more are begun. */
  CompletableFuture<List<String>> copy(
      List<Source> files, KeptCopies kept, ReportProgress progress) {
    Batch batch = new Batch(files, kept, progress);
    batch.queueNext();
    return batch.result;
  }

  /** It has one file at a time in the queue for the window, so that reports take turns. */
  private final class Batch {
    final CompletableFuture<List<String>> result = new CompletableFuture<>();
    private final List<CompletableFuture<String>> keys = new ArrayList<>();
    private final List<Source> files;
    private final KeptCopies kept;
    private final ReportProgress progress;

    Batch(List<Source> files, KeptCopies kept, ReportProgress progress) {
      this.files = files;
      this.kept = kept;
      this.progress = progress;
    }

    void queueNext() {
      while (keys.size() < files.size()) {
        Source file = files.get(keys.size());
        Optional<String> made = kept.find(file.uri(), file.etag());
        if (made.isEmpty()) {
          Futures.on(
              window.run(places(file), () -> begin(file)),
              _ -> progress.copied++,
              result::completeExceptionally);
          return;
        }
        progress.copied++;
        keys.add(completedFuture(made.get()));
      }
      Futures.pipe(Futures.map(keys, key -> key), result);
    }

    private CompletableFuture<String> begin(Source file) {
      if (result.isDone()) {
        return failedFuture(result.exceptionNow());
      }
      progress.requireWanted();
      CompletableFuture<String> key = copy(file, kept, 0, 0);
      keys.add(key);
      loop.execute(this::queueNext);
      return key;
    }
  }

  private long places(Source file) {
    long bytes = file.bytes();
    long least = Math.ceilDiv(window.limit(), MOST_REQUESTS);
    return Math.clamp(Math.ceilDiv(bytes, BYTES_PER_PLACE), least, PLACES_PER_REQUEST)
        * CopyPlan.of(bytes).atOnce();
  }

  /** The window doubles or halves with each round of copies. It widens only while it is in use. */
  private void adapt(Source file, long tookMs) {
    long bytes = file.bytes();
    CopyPlan plan = CopyPlan.of(bytes);
    long quickMs = plan.rounds() * (TRIP_MS + plan.partBytes() / QUICK_BYTES_PER_MS);
    long places = places(file);
    long step = tookMs > quickMs ? -Math.ceilDiv(places, 2) : window.admits(places) ? 0 : places;
    window.setLimit(
        Math.clamp(window.limit() + step, LEAST_PLACES, MOST_REQUESTS * PLACES_PER_REQUEST));
  }

  private CompletableFuture<String> copy(Source file, KeptCopies kept, int failed, int throttled) {
    String uri = file.uri();
    String to = kept.newKey(file, loop.nonce());
    long begunMs = loop.nowMs();
    return storage
        .copy(storage.key(uri).orElseThrow(), file.etag(), file.bytes(), to)
        .whenComplete(
            (_, error) -> adapt(file, error == null ? loop.nowMs() - begunMs : Long.MAX_VALUE))
        .thenApply(
            copied -> {
              if (!copied) {
                throw new Misfit("it changed while it was being checked").of(uri);
              }
              return to;
            })
        .exceptionallyCompose(
            Futures.catching(
                StoreException.class,
                e -> {
                  if (!e.retry() || failed + 1 == TRIES || throttled + 1 == THROTTLED_TRIES) {
                    throw new FirthException(
                        ErrorCode.UNAVAILABLE,
                        "The store failed to copy %s to %s: %s".formatted(uri, to, e.getMessage()));
                  }
                  if (e.throttled()) {
                    return loop.sleep(loop.random().nextLong(LOOK_EVERY_MS))
                        .thenCompose(_ -> copy(file, kept, failed, throttled + 1));
                  }
                  long failedMs = loop.nowMs();
                  return loop.sleep(FIRST_PAUSE_MS << failed)
                      .thenCompose(_ -> lands(to, failedMs, Math.min(failedMs - begunMs, QUIET_MS)))
                      .thenCompose(
                          there ->
                              there
                                  ? completedFuture(to)
                                  : copy(file, kept, failed + 1, throttled));
                }));
  }

  /**
   * A slow store goes on with a copy that has timed out, and a second would only slow it further.
   * So this looks for it as long again as its try took, and for as long as other late ones land.
   */
  private CompletableFuture<Boolean> lands(String key, long failedMs, long patienceMs) {
    return storage
        .getRange(key, -1, 1)
        .thenCompose(
            found -> {
              if (found.isPresent()) {
                landedLateMs = loop.nowMs();
                return completedFuture(true);
              }
              return loop.nowMs() + LOOK_EVERY_MS > Math.max(failedMs, landedLateMs) + patienceMs
                  ? completedFuture(false)
                  : loop.sleep(LOOK_EVERY_MS).thenCompose(_ -> lands(key, failedMs, patienceMs));
            });
  }
}
