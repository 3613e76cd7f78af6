package dev.firth.imports;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.runtime.Futures;
import dev.firth.runtime.Json;
import dev.firth.runtime.Loop;
import dev.firth.store.Blob;
import dev.firth.store.Storage;
import dev.firth.store.Swap;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A lease on the store that lets one node at a time work on an attempt's files, and shows the
 * others how far it is. It only saves work: nothing goes wrong if two nodes hold it.
 */
final class Claim {
  private static final long RENEW_MS = 4_000;

  /** The holder of a claim that has not changed for so long is taken for dead. */
  static final long STALE_MS = 3 * RENEW_MS;

  private static final int MAX_BYTES = 32 << 10;
  private static final int MAX_MESSAGE_LENGTH = 4_000;

  /** A report's refusal that its worker has not heard, as it was waiting on another node. */
  record Refusal(ErrorCode code, String message) {
    static Refusal of(FirthException error) {
      String message = String.valueOf(error.getMessage());
      return new Refusal(
          error.code(), message.substring(0, Math.min(message.length(), MAX_MESSAGE_LENGTH)));
    }
  }

  /** The {@code job} tells which report the counts and the refusal are of. */
  record Body(
      int format,
      String nonce,
      boolean held,
      String job,
      int checked,
      int copied,
      @Nullable Refusal refusal)
      implements Versioned {}

  /** A claim as it was read. The ETag is null if there has never been one. */
  record Seen(@Nullable String etag, Body body) {}

  private static final Body FREE = new Body(Versioned.FORMAT, "", false, "", 0, 0, null);

  private final Loop loop;
  private final Storage storage;
  private final String key;
  private final String job;
  private final ReportProgress progress;
  private @Nullable String etag;
  private CompletableFuture<?> renewal = Futures.done();
  private Loop.Timer timer = () -> {};
  private boolean released;

  Claim(Loop loop, Storage storage, String key, String job, ReportProgress progress) {
    this.loop = loop;
    this.storage = storage;
    this.key = key;
    this.job = job;
    this.progress = progress;
  }

  /** A claim that is corrupt counts as free. A ranged read gives its ETag all the same. */
  CompletableFuture<Seen> read() {
    return storage
        .getRange(key, 0, MAX_BYTES)
        .thenApply(found -> new Seen(found.map(Blob::etag).orElse(null), parse(found)));
  }

  boolean isOfThisJob(Seen seen) {
    return job.equals(seen.body().job());
  }

  /** Takes the claim if it is still as seen, and then renews it until it is released. */
  CompletableFuture<Boolean> take(Seen seen) {
    etag = seen.etag();
    progress.checked = 0;
    progress.copied = 0;
    return write(true, null)
        .thenApply(
            won -> {
              if (won) {
                scheduleRenewal();
              }
              return won;
            });
  }

  /** Never fails, since a claim that stays behind goes stale. */
  CompletableFuture<Void> release(@Nullable Refusal refusal) {
    released = true;
    timer.cancel();
    return Futures.orLog(
        renewal.thenCompose(
            _ -> progress.superseded ? completedFuture(false) : write(false, refusal)),
        "Releasing " + key);
  }

  private void scheduleRenewal() {
    if (!released && !progress.superseded) {
      timer = loop.schedule(RENEW_MS, this::renew);
    }
  }

  private void renew() {
    CompletableFuture<?> written = write(true, null).thenAccept(won -> progress.superseded = !won);
    renewal = Futures.orLog(written, "Renewing " + key).thenRun(this::scheduleRenewal);
  }

  private CompletableFuture<Boolean> write(boolean held, @Nullable Refusal refusal) {
    Body body =
        new Body(
            Versioned.FORMAT, loop.nonce(), held, job, progress.checked, progress.copied, refusal);
    return storage
        .swap(key, etag, Json.write(body))
        .thenApply(
            swap -> {
              etag = swap.current().map(Blob::etag).orElse(null);
              return swap instanceof Swap.Won;
            });
  }

  private Body parse(Optional<Blob> found) {
    try {
      return found.map(blob -> Versioned.parse(key, blob, Body.class)).orElse(FREE);
    } catch (FirthException e) {
      return FREE;
    }
  }
}
