package dev.firth.imports;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.firth.imports.Inspector.Checked;
import dev.firth.imports.footer.Misfit;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Gate;
import dev.firth.runtime.Loop;
import dev.firth.store.Storage;
import dev.firth.store.StoreException;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Has the store copy checked files to where workers cannot write, so that the table keeps the bytes
 * that were checked.
 *
 * <p>A copy's name takes nothing from the worker's, which could make it match a worker's grant.
 * Each try has a name of its own, so one that lands late replaces nothing.
 */
final class Copier {
  /** So many small files are copied at once, which keeps up with the reading of their footers. */
  private static final int PLACES = 256;

  /** A large copy holds a connection for long, and streaming writes need the rest. */
  private static final int MOST_PLACES_EACH = 8;

  private static final long BYTES_PER_PLACE = 1 << 20;

  private static final int TRIES = 8;
  private static final long FIRST_PAUSE_MS = 100;
  private static final long LOOK_EVERY_MS = 1_000;

  /** A store that has finished no late copy for so long is not working on any. */
  private static final long QUIET_MS = 30_000;

  private final Loop loop;
  private final Storage storage;
  private final Gate copies = new Gate(PLACES);
  private long landedLateMs = Long.MIN_VALUE;

  Copier(Loop loop, Storage storage) {
    this.loop = loop;
    this.storage = storage;
  }

  /** The keys of the copies, in the files' order. After a failure, no more are begun. */
  CompletableFuture<List<String>> copy(List<Checked> files, String prefix) {
    CompletableFuture<List<String>> result = new CompletableFuture<>();
    // A report queues only what could run at once, so a later one need not wait for all its files.
    Gate queued = new Gate(PLACES);
    Futures.pipe(
        Futures.map(
            IntStream.range(0, files.size()).boxed().toList(),
            i ->
                inTurn(
                    queued,
                    files.get(i),
                    () ->
                        result.isDone()
                            ? failedFuture(result.exceptionNow())
                            : copy(files.get(i), prefix + i, 0)
                                .whenComplete(
                                    (_, error) -> {
                                      if (error != null) {
                                        result.completeExceptionally(error);
                                      }
                                    }))),
        result);
    return result;
  }

  private <T> CompletableFuture<T> inTurn(
      Gate queued, Checked file, Supplier<CompletableFuture<T>> work) {
    int places =
        Math.clamp(
            Math.ceilDiv(file.file().fileSizeInBytes(), BYTES_PER_PLACE), 1, MOST_PLACES_EACH);
    return queued.run(places, () -> copies.run(places, work));
  }

  private CompletableFuture<String> copy(Checked file, String stem, int tried) {
    String uri = file.file().location();
    String to = stem + "-" + tried + ".parquet";
    long begunMs = loop.nowMs();
    return storage
        .copy(storage.key(uri).orElseThrow(), file.etag(), file.file().fileSizeInBytes(), to)
        .thenApply(
            copied -> {
              if (!copied) {
                throw new Misfit("it changed while it was being checked").of(uri);
              }
              return to;
            })
        .exceptionallyCompose(
            error -> {
              if (!(Futures.cause(error) instanceof StoreException e)) {
                return failedFuture(error);
              }
              if (!e.retry() || tried + 1 == TRIES) {
                throw new FirthException(
                    ErrorCode.UNAVAILABLE,
                    "The store failed to copy %s to %s: %s".formatted(uri, to, e.getMessage()));
              }
              long failedMs = loop.nowMs();
              return loop.sleep(FIRST_PAUSE_MS << tried)
                  .thenCompose(_ -> lands(to, failedMs, Math.min(failedMs - begunMs, QUIET_MS)))
                  .thenCompose(there -> there ? completedFuture(to) : copy(file, stem, tried + 1));
            });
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
