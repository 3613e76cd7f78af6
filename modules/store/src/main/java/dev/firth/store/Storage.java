package dev.firth.store;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.runtime.Futures;
import dev.firth.runtime.Loop;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The store as protocol code uses it: on one loop, with retries and hedging, and within the node's
 * {@link RequestBudget}.
 *
 * <p>A request that gets no answer in 30 s fails with {@link ErrorCode#UNAVAILABLE}. A put that
 * fails so may still land, at any later time. Records get {@link Checksums} as they are written,
 * and a whole read that fails its checksum fails with a {@link DamagedException}.
 */
public final class Storage {
  /** About the size of a small data file, and quickly sent even over a link that is busy. */
  public static final int TRIAL_BYTES = 16 << 10;

  private static final byte[] TRIAL = new byte[TRIAL_BYTES];

  /** A whole object's size is not known before it is read. */
  private static final long RECORD_BYTES = 1 << 20;

  private static final long LARGE_BYTES = 256 << 10;

  private enum Verb {
    READ,
    LIST,
    WRITE,
    DELETE
  }

  private final Loop loop;
  private final Store store;
  private final Hedges smallHedges;
  private final Hedges largeHedges;

  /**
   * Copies under new keys have their own budget, as futile copies to a slow key use up the other.
   */
  private final Hedges renamedHedges;

  private final Losses losses;
  private final Damage damage;
  private final StuckPuts stuckPuts;
  private final Marks marks;
  private final RequestBudget reads;
  private final RequestBudget writes;
  private final Listeners listeners;

  /** Null if each request has that of its key. */
  private final @Nullable Priority priority;

  private static final class Listeners {
    Consumer<String> slow = _ -> {};
    Supplier<CompletableFuture<?>> witness = Futures::done;
  }

  public Storage(Loop loop, Store store) {
    this(loop, store, () -> false);
  }

  /** For a caller with too few requests to tell by itself that the store is {@link #lossy}. */
  public Storage(Loop loop, Store store, BooleanSupplier knownLossy) {
    this.loop = loop;
    this.store = store;
    this.smallHedges = new Hedges(64);
    this.largeHedges = new Hedges(3);
    this.losses = new Losses(loop, knownLossy);
    this.renamedHedges = new Hedges(16, smallHedges);
    this.damage = new Damage(loop);
    this.stuckPuts = new StuckPuts(loop);
    this.marks = new Marks(loop, this);
    this.reads = new RequestBudget(loop);
    this.writes = new RequestBudget(loop);
    this.listeners = new Listeners();
    this.priority = null;
  }

  private Storage(Storage shared, Priority priority) {
    this.loop = shared.loop;
    this.store = shared.store;
    this.smallHedges = shared.smallHedges;
    this.largeHedges = shared.largeHedges;
    this.renamedHedges = shared.renamedHedges;
    this.losses = shared.losses;
    this.damage = shared.damage;
    this.stuckPuts = shared.stuckPuts;
    this.marks = shared.marks;
    this.reads = shared.reads;
    this.writes = shared.writes;
    this.listeners = shared.listeners;
    this.priority = priority;
  }

  /** This same storage, for requests that all have one priority. */
  public Storage at(Priority priority) {
    return new Storage(this, priority);
  }

  /** How many requests, and keys of deletes, the store has answered with "slow down". */
  public long throttledRequests() {
    return reads.totalThrottled() + writes.totalThrottled();
  }

  public StuckPuts stuckPuts() {
    return stuckPuts;
  }

  /** The budget for putting again, under new keys, what is slow to land. */
  public Hedges renamedHedges() {
    return renamedHedges;
  }

  public Marks marks() {
    return marks;
  }

  /**
   * Whether the store has lately lost or refused many requests that it then took, or urgent ones
   * have waited so that it would not.
   */
  public boolean lossy() {
    long sinceMs = loop.nowMs() - Losses.MEMORY_MS;
    return losses.many() || reads.heldUrgentSince(sinceMs) || writes.heldUrgentSince(sinceMs);
  }

  public Damage damage() {
    return damage;
  }

  /** Sets who is told the keys of reads and puts that are slow or have failed. */
  public void onSlow(Consumer<String> listener) {
    listeners.slow = listener;
  }

  /** Sets a read that fails unless the store has the latest thing that this process wrote. */
  public void witnessedBy(Supplier<CompletableFuture<?>> read) {
    listeners.witness = read;
  }

  /** Fails on an old or empty disk, where an absence that was just read proves nothing. */
  public CompletableFuture<?> requireSameDisk() {
    return listeners.witness.get();
  }

  /** Reads an object of up to a few megabytes. Read larger ones by range. */
  public CompletableFuture<Optional<Blob>> get(String key) {
    return attempts(Verb.READ, key, RECORD_BYTES, () -> store.get(key))
        .whenSlow(() -> listeners.slow.accept(key))
        .run()
        .thenApply(found -> verified(key, found));
  }

  /** As {@link #get(String)}, for an object of about this size, which may be large. */
  public CompletableFuture<Optional<Blob>> get(String key, long bytes) {
    return transfer(Verb.READ, key, bytes, () -> store.get(key))
        .whenSlow(() -> listeners.slow.accept(key))
        .run()
        .thenApply(found -> verified(key, found));
  }

  /** As {@link #get(String)}, but of a longer object it reads the start, which tells the size. */
  public CompletableFuture<Optional<Blob>> getUpTo(String key, int bytes) {
    return attempts(Verb.READ, key, RECORD_BYTES, () -> store.getRange(key, 0, bytes))
        .whenSlow(() -> listeners.slow.accept(key))
        .run()
        .thenApply(found -> found.filter(Blob::isWhole).isPresent() ? verified(key, found) : found);
  }

  /**
   * As {@link #get}, for a key that is never deleted and whose absence would be acted on. A store
   * may answer 404 for a while for a key that it has, as S3 does after versioning is switched on,
   * so an absence is believed only if a list agrees.
   */
  public CompletableFuture<Optional<Blob>> find(String key) {
    return find(key, Futures::done);
  }

  /** As {@link #find(String)}, with other work that an absence calls for, done beside the list. */
  public CompletableFuture<Optional<Blob>> find(
      String key, Supplier<CompletableFuture<?>> ifAbsent) {
    return get(key)
        .thenCompose(
            found ->
                found.isPresent()
                    ? completedFuture(found)
                    : confirmAbsent(key).thenCombine(ifAbsent.get(), (sure, _) -> sure));
  }

  /** See {@link Store#getRange}. */
  public CompletableFuture<Optional<Blob>> getRange(String key, long offset, int length) {
    return transfer(Verb.READ, key, length, () -> store.getRange(key, offset, length))
        .whenSlow(() -> listeners.slow.accept(key))
        .run();
  }

  /** See {@link Store#refresh}. */
  public CompletableFuture<Optional<Blob>> refresh(String key, Blob known) {
    return attempts(Verb.READ, key, known.objectSize(), () -> store.refresh(key, known))
        .whenSlow(() -> listeners.slow.accept(key))
        .run()
        .thenApply(found -> verified(key, found));
  }

  /**
   * Writes under a name that is never used for other bytes. It is a put-if-absent, so that a hedge
   * replaces nothing: on MinIO, a replacement that fails halfway can destroy the object.
   */
  public CompletableFuture<Void> put(String key, byte[] bytes) {
    return put(key, Unpooled.wrappedBuffer(Checksums.add(bytes)));
  }

  /** As {@link #put(String, byte[])}. The caller keeps the body alive until the future ends. */
  public CompletableFuture<Void> put(String key, ByteBuf body) {
    return putIf(key, null, body).run().thenAccept(_ -> {});
  }

  /**
   * As {@link #put(String, ByteBuf)}, for an object that may have any unused name. A hedge takes a
   * new one, and so gets round a slow part of the store. Answers with the key that landed first.
   * The other copies are deleted.
   */
  public CompletableFuture<String> putUnderAny(
      String first, Supplier<String> others, ByteBuf body) {
    Map<String, CompletableFuture<PutResult>> tries = new LinkedHashMap<>();
    Supplier<CompletableFuture<String>> attempt =
        () -> {
          String key =
              tries.entrySet().stream()
                  .filter(earlier -> earlier.getValue().isDone())
                  .map(Map.Entry::getKey)
                  .findFirst()
                  .orElseGet(() -> tries.isEmpty() ? first : others.get());
          CompletableFuture<PutResult> put = store.putIf(key, null, body).thenApply(Storage::known);
          tries.put(key, put);
          return put.thenApply(_ -> key);
        };
    long bytes = (long) body.readableBytes() * loop.scale();
    Hedges hedges = bytes > LARGE_BYTES ? largeHedges : renamedHedges;
    return followed(first, attempts(Verb.WRITE, first, bytes, hedges, attempt), () -> true)
        .run()
        .thenApply(
            winner -> {
              tries.remove(winner);
              tries.forEach(this::deleteAfter);
              return winner;
            });
  }

  private void deleteAfter(String key, CompletableFuture<?> put) {
    Futures.logFailure(
        put.handleAsync((_, _) -> List.of(key), loop).thenCompose(this::delete), "Deleting " + key);
  }

  /**
   * Whether the store takes a small object under a new key, at one try. It is not empty, as a full
   * quota would let that through. The object is then deleted. {@link StuckPuts} does not hear of
   * it.
   */
  public CompletableFuture<Boolean> takes(String key) {
    return store
        .putIf(key, null, Unpooled.wrappedBuffer(TRIAL))
        .handleAsync(
            (result, _) -> {
              boolean won = result instanceof PutResult.Won;
              if (won) {
                Futures.logFailure(delete(List.of(key)), "Deleting " + key);
              }
              return won;
            },
            loop);
  }

  /** Writes a marker, again if it exists, for the sake of its modification time. */
  public CompletableFuture<Void> touch(String key, byte[] bytes) {
    ByteBuf body = Unpooled.wrappedBuffer(bytes);
    return attempts(Verb.WRITE, key, bytes.length, () -> store.put(key, body)).run();
  }

  /** See {@link Store#copy}. It is one try, since a second should go to another key. */
  public CompletableFuture<Boolean> copy(String from, String etag, long size, String to) {
    int cost = CopyPlan.of(size).parts();
    return writes
        .take(priority(to), cost, false)
        .thenCompose(
            _ -> {
              long sentMs = loop.nowMs();
              return store
                  .copy(from, etag, size, to)
                  .whenCompleteAsync(
                      (_, error) -> writes.answered(sentMs, false, cost, error), loop);
            });
  }

  /**
   * Puts if absent, and tells whether the answer was a win. After {@code false} the object may
   * still be ours, from an earlier attempt, so the caller reads it.
   */
  public CompletableFuture<Boolean> createLarge(String key, ByteBuf body) {
    return putIf(key, null, body).run().thenApply(result -> result instanceof PutResult.Won);
  }

  /**
   * Replaces the object that has this ETag or, when it is null, creates it. The bytes must hold a
   * nonce, which is how we know our own put after a lost reply.
   */
  public CompletableFuture<Swap> swap(String key, @Nullable String etag, byte[] record) {
    byte[] bytes = Checksums.add(record);
    return swap(key, bytes, putIf(key, etag, Unpooled.wrappedBuffer(bytes)));
  }

  /**
   * As {@link #swap}, but it reads the object before it repeats a put that is still out. On a full
   * link it is mostly the answer that is late, and a second put would only lose to the first. It
   * reads only once: where requests are lost, a try that needs two fails nearly twice as often.
   */
  public CompletableFuture<Swap> swapSparingly(String key, @Nullable String etag, byte[] record) {
    byte[] bytes = Checksums.add(record);
    ByteBuf body = Unpooled.wrappedBuffer(bytes);
    AtomicInteger unanswered = new AtomicInteger();
    AtomicBoolean hasRead = new AtomicBoolean();
    AtomicBoolean overtaken = new AtomicBoolean();
    Function<Optional<Blob>, CompletableFuture<PutResult>> putIfUnchanged =
        found -> {
          if (found.isEmpty() || found.get().etag().equals(etag)) {
            return store.putIf(key, etag, body);
          }
          overtaken.set(!Arrays.equals(found.get().bytes(), bytes));
          return completedFuture(new PutResult.Lost());
        };
    Supplier<CompletableFuture<PutResult>> attempt =
        () ->
            (unanswered.getAndIncrement() > 0 && !hasRead.getAndSet(true)
                    ? store.get(key).thenComposeAsync(putIfUnchanged, loop)
                    : store.putIf(key, etag, body))
                .whenComplete((_, _) -> unanswered.decrementAndGet());
    return swap(key, bytes, writing(key, bytes.length, attempt, () -> !overtaken.get()));
  }

  private CompletableFuture<Swap> swap(String key, byte[] bytes, Attempts<PutResult> attempts) {
    return attempts
        .firstTurn()
        .thenCompose(_ -> damage.unlessDamaged(key, attempts::start))
        .thenCompose(
            result ->
                result instanceof PutResult.Won(String newEtag)
                    ? completedFuture(new Swap.Won(new Blob(bytes, newEtag, bytes.length)))
                    : get(key).thenApply(current -> judge(bytes, current, attempts.repeated())));
  }

  /** Lists everything under a prefix, in key order. */
  public CompletableFuture<List<Listed>> list(String prefix) {
    return listFrom(prefix, "", new ArrayList<>());
  }

  /** See {@link Store#list}. */
  public CompletableFuture<List<Listed>> listPage(String prefix, String after) {
    return attempts(Verb.LIST, prefix, 4 * RECORD_BYTES, () -> store.list(prefix, after)).run();
  }

  /** Deletes any number of keys. That is always background work. */
  public CompletableFuture<Void> delete(List<String> keys) {
    List<CompletableFuture<Void>> batches = new ArrayList<>();
    return deleteFrom(List.copyOf(keys), 0, batches)
        .thenCompose(_ -> Futures.each(batches, Function.identity()));
  }

  public String uri(String key) {
    return store.root() + key;
  }

  /** The key of a URI, or nothing if it lies outside the cluster's prefix. */
  public Optional<String> key(String uri) {
    return uri.startsWith(store.root())
        ? Optional.of(uri.substring(store.root().length()))
        : Optional.empty();
  }

  /** A key that is listed may have been created since the read, so it is read once more. */
  private CompletableFuture<Optional<Blob>> confirmAbsent(String key) {
    return listPage(key, "")
        .thenCompose(
            listed ->
                listed.isEmpty() || !listed.getFirst().key().equals(key)
                    ? completedFuture(Optional.<Blob>empty())
                    : get(key)
                        .thenApply(
                            found ->
                                Optional.of(
                                    found.orElseThrow(() -> DamagedException.missing(key)))))
        .whenComplete((_, error) -> damage.report(null, error));
  }

  private Optional<Blob> verified(String key, Optional<Blob> found) {
    try {
      found.ifPresent(blob -> Checksums.verify(key, blob.bytes()));
      return found;
    } catch (DamagedException e) {
      damage.report(null, e);
      throw e;
    }
  }

  private static Swap judge(byte[] ours, Optional<Blob> current, boolean repeated) {
    if (current.isPresent() && Arrays.equals(current.get().bytes(), ours)) {
      return new Swap.Won(current.get());
    }
    return repeated ? new Swap.Unknown(current) : new Swap.Lost(current);
  }

  Attempts<PutResult> putIf(String key, @Nullable String etag, ByteBuf body) {
    return writing(key, body.readableBytes(), () -> store.putIf(key, etag, body), () -> true);
  }

  private Attempts<PutResult> writing(
      String key, long bytes, Supplier<CompletableFuture<PutResult>> put, BooleanSupplier landed) {
    return followed(
        key, transfer(Verb.WRITE, key, bytes, () -> put.get().thenApply(Storage::known)), landed);
  }

  private static PutResult known(PutResult result) {
    if (result instanceof PutResult.Unknown unknown) {
      throw unknown.asFailure();
    }
    return result;
  }

  private <T> Attempts<T> followed(String key, Attempts<T> attempts, BooleanSupplier landed) {
    Runnable overdue = stuckPuts.follow(key, attempts.result(), landed);
    return attempts.whenSlow(
        () -> {
          overdue.run();
          listeners.slow.accept(key);
        });
  }

  private CompletableFuture<List<Listed>> listFrom(String prefix, String after, List<Listed> all) {
    return listPage(prefix, after)
        .thenCompose(
            page -> {
              // Copying tools that keep folders write an empty object for each.
              page.stream().filter(object -> !object.key().endsWith("/")).forEach(all::add);
              return page.size() < Store.PAGE
                  ? completedFuture(all)
                  : listFrom(prefix, page.getLast().key(), all);
            });
  }

  /** Queues one batch at a time, so that a long list keeps no short one waiting. */
  private CompletableFuture<Void> deleteFrom(
      List<String> keys, int from, List<CompletableFuture<Void>> batches) {
    if (from == keys.size()) {
      return Futures.done();
    }
    int to = Math.min(keys.size(), from + writes.batchSize());
    Attempts<Void> batch = deleting(keys.subList(from, to));
    return batch
        .firstTurn()
        .thenCompose(
            _ -> {
              batches.add(damage.unlessDamaged(keys.get(from), batch::start));
              return deleteFrom(keys, to, batches);
            });
  }

  /** A further try has only the keys that have failed. */
  private Attempts<Void> deleting(List<String> keys) {
    AtomicReference<List<String>> left = new AtomicReference<>(keys);
    Supplier<CompletableFuture<Void>> request =
        () ->
            store
                .delete(requireNonNull(left.get()))
                .whenComplete(
                    (_, error) -> {
                      if (error != null
                          && Futures.cause(error) instanceof StoreException e
                          && !e.keysLeft().isEmpty()) {
                        left.set(e.keysLeft());
                      }
                    });
    return attempts(Verb.DELETE, keys.getFirst(), 8 * RECORD_BYTES, request)
        .costing(() -> requireNonNull(left.get()).size());
  }

  private Priority priority(String key) {
    return priority == null ? Priority.of(key) : priority;
  }

  private <T> Attempts<T> attempts(
      Verb verb, String key, long bytes, Supplier<CompletableFuture<T>> request) {
    return attempts(verb, key, bytes, smallHedges, request);
  }

  /** A request that is known to move this many bytes. */
  private <T> Attempts<T> transfer(
      Verb verb, String key, long bytes, Supplier<CompletableFuture<T>> request) {
    long scaled = bytes * loop.scale();
    return attempts(verb, key, scaled, scaled > LARGE_BYTES ? largeHedges : smallHedges, request);
  }

  private <T> Attempts<T> attempts(
      Verb verb, String key, long bytes, Hedges hedges, Supplier<CompletableFuture<T>> request) {
    boolean read = verb == Verb.READ || verb == Verb.LIST;
    // Polls and loads read records too. In one queue with them, a commit's reads would take
    // seconds.
    Priority rank = read && priority(key) == Priority.COMMIT ? Priority.LOG : priority(key);
    return new Attempts<>(
        loop,
        verb.name().toLowerCase(Locale.ROOT) + " " + key,
        bytes,
        hedges,
        losses,
        read ? reads : writes,
        verb == Verb.DELETE && !rank.isBackground() ? Priority.UPKEEP : rank,
        request);
  }
}
