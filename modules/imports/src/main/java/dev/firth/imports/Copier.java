package dev.firth.imports;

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

  private final Loop loop;
  private final Storage storage;
  private final Gate copies = new Gate(PLACES);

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
              return loop.sleep(FIRST_PAUSE_MS << tried)
                  .thenCompose(_ -> copy(file, stem, tried + 1));
            });
  }
}
