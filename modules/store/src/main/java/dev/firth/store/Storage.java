package dev.firth.store;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.runtime.Futures;
import dev.firth.runtime.Loop;
import dev.firth.store.Requests.Verb;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The store as protocol code uses it: on one loop, with retries and hedging, and within the node's
 * {@link RequestBudget}.
 *
 * <p>A request that gets no answer in 30 s fails with {@link ErrorCode#UNAVAILABLE}. A put that
 * fails so may still land, at any later time. Records get {@link Checksums} as they are written,
 * and a whole read that fails its checksum fails with a {@link DamagedException}. One of a later
 * release's record fails with {@link Level.TooHigh}.
 */
public final class Storage {
  /** About the size of a small data file, and quickly sent even over a link that is busy. */
  public static final int TRIAL_BYTES = 16 << 10;

  private static final byte[] TRIAL = new byte[TRIAL_BYTES];

  /** A whole object's size is not known before it is read. */
  static final long RECORD_BYTES = 1 << 20;

  private static final int NAME_TRIES = 8;

  private final Loop loop;
  private final Store store;
  private final Requests requests;
  private final Damage damage;
  private final StuckPuts stuckPuts;
  private final Marks marks;
  private final Level level;
  private final Listeners listeners;

  private static final class Listeners {
    Consumer<String> slow = _ -> {};
    Supplier<CompletableFuture<?>> witness = Futures::done;
  }

  public Storage(Loop loop, Store store) {
    this(loop, store, Level.ofThisRelease());
  }

  /** For a caller with too few requests to tell what ails the store, which asks the other. */
  public Storage(Loop loop, Store store, Storage busier) {
    this(loop, store, busier.requests, Level.ofThisRelease());
  }

  /** For a process that goes no higher than this {@link Level}. */
  public Storage(Loop loop, Store store, int highestLevel) {
    this(loop, store, null, highestLevel);
  }

  private Storage(Loop loop, Store store, @Nullable Requests better, int highestLevel) {
    this.loop = loop;
    this.store = store;
    this.requests = new Requests(loop, store, better);
    this.damage = new Damage(loop);
    this.stuckPuts = new StuckPuts(loop);
    this.marks = new Marks(loop, this);
    this.level = new Level(marks, highestLevel);
    this.listeners = new Listeners();
  }

  private Storage(Storage shared, Priority priority) {
    this.loop = shared.loop;
    this.store = shared.store;
    this.requests = new Requests(shared.requests, priority);
    this.damage = shared.damage;
    this.stuckPuts = shared.stuckPuts;
    this.marks = shared.marks;
    this.level = shared.level;
    this.listeners = shared.listeners;
  }

  /** This same storage, for requests that all have one priority. */
  public Storage at(Priority priority) {
    return new Storage(this, priority);
  }

  /** How many requests, and keys of deletes, the store has answered with "slow down". */
  public long throttledRequests() {
    return requests.throttled();
  }

  public StuckPuts stuckPuts() {
    return stuckPuts;
  }

  /** The budget for putting again, under new keys, what is slow to land. */
  public Hedges renamedHedges() {
    return requests.renamedHedges();
  }

  public Marks marks() {
    return marks;
  }

  public Level level() {
    return level;
  }

  /**
   * Whether the store has lately lost or refused many requests that it then took, or urgent ones
   * have waited so that it would not.
   */
  public boolean lossy() {
    return requests.lossy();
  }

  /** Whether a key lies on a part of the store that has lately been slow. Any thread may ask. */
  public boolean isSlow(String key) {
    return requests.isSlow(key);
  }

  /** When the latest request that has been answered was sent. Any thread may ask. */
  public long answeredSentMs() {
    return requests.slowParts.answeredSentMs();
  }

  public boolean hasSlowParts() {
    return requests.slowParts.any();
  }

  /** Whether {@link #isSlow} can tell of a key that has never been asked for. */
  public boolean knowsProcesses() {
    return store.processes() > 1;
  }

  /** One of these new names that does not lie on a slow part of the store. */
  public String quickName(Supplier<String> names) {
    String name = names.get();
    // All names may lie in a folder that one process holds.
    for (int tries = 1; tries < NAME_TRIES && isSlow(name); tries++) {
      name = names.get();
    }
    return name;
  }

  public Damage damage() {
    return damage;
  }

  /** Sets who is told the keys of reads and puts that are slow or have failed. */
  public void onSlow(Consumer<String> listener) {
    listeners.slow = listener;
  }

  /** See {@link Store#swapsMayCreate}. */
  public boolean swapsMayCreate() {
    return store.swapsMayCreate();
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
    return requests
        .attempts(Verb.READ, key, RECORD_BYTES, store -> store.get(key))
        .whenSlow(() -> listeners.slow.accept(key))
        .run()
        .thenApply(found -> verified(key, found));
  }

  /** As {@link #get(String)}, for an object of about this size, which may be large. */
  public CompletableFuture<Optional<Blob>> get(String key, long bytes) {
    return requests
        .transfer(Verb.READ, key, bytes, store -> store.get(key))
        .whenSlow(() -> listeners.slow.accept(key))
        .run()
        .thenApply(found -> verified(key, found));
  }

  /** As {@link #get(String)}, but of a longer object it reads the start, which tells the size. */
  public CompletableFuture<Optional<Blob>> getUpTo(String key, int bytes) {
    return requests
        .attempts(Verb.READ, key, RECORD_BYTES, store -> store.getRange(key, 0, bytes))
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
    return requests
        .transfer(Verb.READ, key, length, store -> store.getRange(key, offset, length))
        .whenSlow(() -> listeners.slow.accept(key))
        .run();
  }

  /** See {@link Store#refresh}. */
  public CompletableFuture<Optional<Blob>> refresh(String key, Blob known) {
    return requests
        .attempts(Verb.READ, key, known.objectSize(), store -> store.refresh(key, known))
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

  /** As {@link #put(String, byte[])}, for several objects at once. */
  public CompletableFuture<Void> putAll(Map<String, byte[]> objects) {
    return Futures.each(objects.entrySet(), object -> put(object.getKey(), object.getValue()));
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
    Function<Store, CompletableFuture<String>> attempt =
        store -> {
          String key =
              tries.entrySet().stream()
                  .filter(earlier -> earlier.getValue().isDone() && !isSlow(earlier.getKey()))
                  .map(Map.Entry::getKey)
                  .findFirst()
                  .orElseGet(() -> tries.isEmpty() ? first : others.get());
          CompletableFuture<PutResult> put = store.putIf(key, null, body).thenApply(Storage::known);
          tries.put(key, put);
          return put.thenApply(_ -> key);
        };
    return followed(first, requests.renamingPut(first, body.readableBytes(), attempt), () -> true)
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
    return requests.attempts(Verb.WRITE, key, bytes.length, store -> store.put(key, body)).run();
  }

  /** See {@link Store#copy}. It is one try, since a second should go to another key. */
  public CompletableFuture<Boolean> copy(String from, String etag, long size, String to) {
    return requests.writeOnce(
        to, CopyPlan.of(size).parts(), () -> store.copy(from, etag, size, to));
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

  /** Tries once to put a final record in the place of one that {@code read} still finds damaged. */
  public CompletableFuture<Void> replaceDamaged(
      String key, Supplier<CompletableFuture<?>> read, byte[] record) {
    // Only a list gives the ETag of an object that fails its checksum.
    return list(key)
        .thenApply(found -> found.stream().filter(it -> it.key().equals(key)).findAny())
        .thenCompose(
            listed ->
                read.get()
                    .thenAccept(_ -> {})
                    .exceptionallyCompose(
                        error -> {
                          if (!(Futures.cause(error) instanceof DamagedException found)) {
                            return CompletableFuture.failedFuture(error);
                          }
                          damage.requireStoreSound();
                          String etag =
                              found.isMissing() ? null : listed.map(Listed::etag).orElse(null);
                          ByteBuf body = Unpooled.wrappedBuffer(Checksums.add(record));
                          return putIf(key, etag, body).run().thenAccept(_ -> {});
                        }));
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
    BiFunction<Store, Optional<Blob>, CompletableFuture<PutResult>> putIfUnchanged =
        (store, found) -> {
          if (found.isEmpty() || found.get().etag().equals(etag)) {
            return store.putIf(key, etag, body);
          }
          overtaken.set(!Arrays.equals(found.get().bytes(), bytes));
          return completedFuture(new PutResult.Lost());
        };
    Function<Store, CompletableFuture<PutResult>> attempt =
        store ->
            (unanswered.getAndIncrement() > 0 && !hasRead.getAndSet(true)
                    ? store
                        .get(key)
                        .thenComposeAsync(found -> putIfUnchanged.apply(store, found), loop)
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
    return requests
        .attempts(Verb.LIST, prefix, 4 * RECORD_BYTES, store -> store.list(prefix, after))
        .run();
  }

  /**
   * Whether a versioned bucket still keeps any object that was overwritten or deleted by this time
   * of the store's.
   *
   * @param key that of any new object
   * @param evenInDoubt the keys whose old versions also count if that time is unknown
   */
  public CompletableFuture<Boolean> keepsVersionsFrom(
      long storeMs, String key, Predicate<String> evenInDoubt) {
    return requests
        .attempts(Verb.LIST, key, RECORD_BYTES, store -> store.isVersioned(key))
        .run()
        .thenCompose(
            versioned ->
                versioned
                    ? findVersion(page -> page.hasAnyFrom(storeMs, evenInDoubt), null)
                    : CompletableFuture.completedFuture(false));
  }

  private CompletableFuture<Boolean> findVersion(
      Predicate<VersionPage> hasOne, VersionPage.@Nullable Cursor after) {
    return requests
        .attempts(Verb.LIST, "", 4 * RECORD_BYTES, store -> store.listVersions(after))
        .run()
        .thenCompose(
            page ->
                hasOne.test(page) || page.next() == null
                    ? CompletableFuture.completedFuture(hasOne.test(page))
                    : findVersion(hasOne, page.next()));
  }

  /** Deletes any number of keys. That is always background work. */
  public CompletableFuture<Void> delete(List<String> keys) {
    return new Deletion(requests, damage, keys).run();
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
      found.ifPresent(blob -> level.read(key, Checksums.format(blob.bytes())));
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
    return writing(key, body.readableBytes(), store -> store.putIf(key, etag, body), () -> true);
  }

  private Attempts<PutResult> writing(
      String key,
      long bytes,
      Function<Store, CompletableFuture<PutResult>> put,
      BooleanSupplier landed) {
    return followed(
        key,
        requests.transfer(
            Verb.WRITE, key, bytes, store -> put.apply(store).thenApply(Storage::known)),
        landed);
  }

  private static PutResult known(PutResult result) {
    if (result instanceof PutResult.Unknown unknown) {
      throw unknown.asFailure();
    }
    return result;
  }

  private <T> Attempts<T> followed(String key, Attempts<T> attempts, BooleanSupplier landed) {
    // No writer waits for background work, and its few puts say little about the node.
    Runnable overdue =
        requests.priority(key).isBackground()
            ? () -> {}
            : stuckPuts.follow(key, attempts.result(), landed);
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
}
