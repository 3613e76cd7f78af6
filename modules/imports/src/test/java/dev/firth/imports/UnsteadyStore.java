package dev.firth.imports;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.firth.runtime.Futures;
import dev.firth.runtime.Loop;
import dev.firth.store.Blob;
import dev.firth.store.Listed;
import dev.firth.store.PutResult;
import dev.firth.store.Store;
import dev.firth.store.StoreException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** One node's way to the shared store: 50 to 200 ms, with replies lost and requests held. */
final class UnsteadyStore implements Store {
  double lostReplies;
  long forwardReadMs;
  int requests;
  long bytesRead;
  int mostInFlight;
  int heldReads;

  /** How many reads of files have begun at a position, and not from the end. */
  int forwardReads;

  /** How fast the store copies, one file after another. At 0, a copy's size does not matter. */
  long copiedBytesPerMs;

  /** How fast the store makes each copy, with any number at once. */
  long eachCopyBytesPerMs = Long.MAX_VALUE;

  int copies;
  int mostCopying;

  /** While it is set, no request leaves, as if the node had died. */
  boolean dead;

  /** How many of the next copies never reach the store. */
  int lostCopies;

  /** How many of the next copies are told that their source is absent. */
  int absentSources;

  /** The keys whose reads are refused. */
  Predicate<String> unreadable = _ -> false;

  Function<Listed, String> listedEtag = Listed::etag;

  private final Loop loop;
  private final Store shared;
  private int inFlight;
  private int copying;
  private long copyingUntilMs;
  private String heldPrefix = "";
  private CompletableFuture<Void> hold = Futures.done();
  private String heldKey = "";
  private final CompletableFuture<Void> readHold = new CompletableFuture<>();

  UnsteadyStore(Loop loop, Store shared) {
    this.loop = loop;
    this.shared = shared;
  }

  /** Writes under this prefix wait, on their way to the store, until the result is completed. */
  CompletableFuture<Void> holdWrites(String prefix) {
    heldPrefix = prefix;
    hold = new CompletableFuture<>();
    return hold;
  }

  /** Reads of this whole object are counted, and wait, until the result is completed. */
  CompletableFuture<Void> holdReads(String key) {
    heldKey = key;
    return readHold;
  }

  @Override
  public CompletableFuture<Optional<Blob>> get(String key) {
    if (key.equals(heldKey) && !readHold.isDone()) {
      heldReads++;
      return readHold.thenCompose(_ -> get(key));
    }
    return read(key, () -> shared.get(key)).thenApply(this::counted);
  }

  @Override
  public CompletableFuture<Optional<Blob>> getRange(String key, long offset, int length) {
    boolean pages = offset >= 0 && key.endsWith(".parquet");
    forwardReads += pages ? 1 : 0;
    boolean slow = forwardReadMs > 0 && (pages || key.startsWith("imports/inputs/"));
    CompletableFuture<Void> wait = slow ? loop.sleep(forwardReadMs) : Futures.done();
    return wait.thenCompose(_ -> read(key, () -> shared.getRange(key, offset, length)))
        .thenApply(this::counted);
  }

  @Override
  public CompletableFuture<Optional<Blob>> refresh(String key, Blob known) {
    return read(key, () -> shared.refresh(key, known));
  }

  @Override
  public CompletableFuture<Void> put(String key, ByteBuf body) {
    ByteBuf copy = Unpooled.copiedBuffer(body);
    return released(key).thenCompose(_ -> slowly(() -> shared.put(key, copy)));
  }

  @Override
  public CompletableFuture<PutResult> putIf(String key, String etag, ByteBuf body) {
    ByteBuf copy = Unpooled.copiedBuffer(body);
    return released(key)
        .thenCompose(_ -> slowly(() -> shared.putIf(key, etag, copy)))
        .exceptionally(_ -> new PutResult.Unknown("lost"));
  }

  @Override
  public CompletableFuture<Boolean> copy(String from, String etag, long size, String to) {
    if (absentSources > 0) {
      absentSources--;
      return CompletableFuture.completedFuture(false);
    } else if (lostCopies > 0) {
      lostCopies--;
      return timingOut(size);
    }
    Supplier<CompletableFuture<Boolean>> copy =
        () -> slowly(() -> shared.copy(from, etag, size, to));
    copies += dead ? 0 : 1;
    mostCopying = Math.max(mostCopying, ++copying);
    return released(to)
        .thenCompose(_ -> loop.sleep(size / eachCopyBytesPerMs))
        .thenCompose(_ -> copiedBytesPerMs == 0 ? copy.get() : inTurn(size, copy))
        .whenComplete((_, _) -> copying--);
  }

  @Override
  public CompletableFuture<List<Listed>> list(String prefix, String after) {
    return slowly(() -> shared.list(prefix, after))
        .thenApply(
            all ->
                all.stream()
                    .map(
                        one ->
                            new Listed(
                                one.key(), one.size(), one.modifiedMs(), listedEtag.apply(one)))
                    .toList());
  }

  @Override
  public CompletableFuture<Void> delete(List<String> keys) {
    return slowly(() -> shared.delete(keys));
  }

  @Override
  public String root() {
    return shared.root();
  }

  /** The caller gives up when the S3 client would, and the store still makes the copy. */
  private CompletableFuture<Boolean> inTurn(long size, Supplier<CompletableFuture<Boolean>> copy) {
    copyingUntilMs = Math.max(copyingUntilMs, loop.nowMs()) + size / copiedBytesPerMs;
    CompletableFuture<Boolean> reply = timingOut(size);
    Futures.pipe(loop.sleep(copyingUntilMs - loop.nowMs()).thenCompose(_ -> copy.get()), reply);
    return reply;
  }

  private CompletableFuture<Boolean> timingOut(long size) {
    CompletableFuture<Boolean> reply = new CompletableFuture<>();
    loop.schedule(
        12_000 + size / 5_000,
        () -> reply.completeExceptionally(new StoreException("timed out", true)));
    return reply;
  }

  private <T> CompletableFuture<T> read(String key, Supplier<CompletableFuture<T>> request) {
    return unreadable.test(key)
        ? failedFuture(new StoreException("refused", false))
        : slowly(request);
  }

  private CompletableFuture<Void> released(String key) {
    return key.startsWith(heldPrefix) ? hold : Futures.done();
  }

  private Optional<Blob> counted(Optional<Blob> found) {
    bytesRead += found.map(blob -> blob.bytes().length).orElse(0);
    return found;
  }

  private <T> CompletableFuture<T> slowly(Supplier<CompletableFuture<T>> request) {
    if (dead) {
      return new CompletableFuture<>();
    }
    requests++;
    mostInFlight = Math.max(mostInFlight, ++inFlight);
    long halfMs = loop.random().nextLong(25, 101);
    boolean lost = loop.random().nextDouble() < lostReplies;
    return loop.sleep(halfMs)
        .thenCompose(_ -> request.get())
        .thenCompose(value -> loop.sleep(halfMs).thenApply(_ -> value))
        .thenCompose(
            value -> {
              inFlight--;
              return lost ? failedFuture(new StoreException("lost", true)) : completedFuture(value);
            });
  }
}
