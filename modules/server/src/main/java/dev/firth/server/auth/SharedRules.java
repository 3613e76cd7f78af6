package dev.firth.server.auth;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.firth.runtime.Futures;
import dev.firth.runtime.Json;
import dev.firth.runtime.Loop;
import dev.firth.runtime.Peers;
import dev.firth.runtime.SharedReads;
import dev.firth.store.Blob;
import dev.firth.store.DamagedException;
import dev.firth.store.Marks.Mark;
import dev.firth.store.Storage;
import dev.firth.store.Stored;
import dev.firth.store.Swap;
import dev.firth.tables.Peer;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Changes the {@link AccessRules} on the store, and keeps this node's copy fresh. Used on the loop.
 *
 * <p>The whole cluster reads the record about four times a second, whatever its size. Nodes ask
 * each other for the rest: an answer has the rules, if they are newer, and how long ago the store
 * confirmed them. A node whose confirmation grows old, as when it reaches no other, reads for
 * itself.
 *
 * <p>The record has a mark. If the store loses the record or sets it back, a node that has the
 * marked rules writes them again. Any other reports damage, changes no rule, and does not start.
 */
public final class SharedRules {
  static final String KEY = "access";
  private static final Logger LOG = LoggerFactory.getLogger(SharedRules.class);
  private static final String OPERATION = "access.rules";
  private static final long TICK_MS = 250;
  private static final long CALL_TIMEOUT_MS = 2_000;

  /** Leaves a slow read of the store time to end within the promised 10 s. */
  private static final long STALE_MS = 6_000;

  /** No node reads more often than this on average, however few there are. */
  private static final int MIN_TICKS_PER_READ = 16;

  /** How long a confirmation waits for another node, and for any answer. */
  private static final long HEDGE_MS = 100;

  private static final long CONFIRM_MS = 1_000;

  private static final int MAX_BYTES = 1 << 20;

  private final Loop loop;
  private final Storage storage;
  private final Peers peers;
  private final String ownUrl;
  private final Supplier<List<Peer>> members;
  private final Consumer<AccessRules> enforce;
  private final dev.firth.runtime.Gate changes = new dev.firth.runtime.Gate(1);
  private final SharedReads<String, Void> confirmations = new SharedReads<>(_ -> askAround());
  private AccessRules rules = AccessRules.NONE;
  private Mark mark = Mark.unraised(KEY);

  /** The rules hold every change that was stored before this time. */
  private long confirmedMs;

  private boolean reading;
  private CompletableFuture<?> marking = Futures.done();
  private int distance = 1;

  /** {@code members} must be in the same order on every node. */
  public SharedRules(
      Loop loop,
      Storage storage,
      Peers peers,
      String ownUrl,
      Supplier<List<Peer>> members,
      Consumer<AccessRules> enforce) {
    this.loop = loop;
    this.storage = storage;
    this.peers = peers;
    this.ownUrl = ownUrl;
    this.members = members;
    this.enforce = enforce;
    confirmedMs = loop.nowMs();
  }

  /**
   * Keeps clients out of a restored cluster, whose rules may lack revocations, until an admin lets
   * them in. No node may be running.
   */
  public static CompletableFuture<Void> holdAfterRestore(
      Loop loop, Storage storage, long restoredMs) {
    return hold(loop, storage, AccessRules.RESTORE_HOLD, restoredMs);
  }

  /** Keeps streamed rows from the tokens that have been made so far, until an admin lifts that. */
  public static CompletableFuture<Void> holdAfterUpgrade(Loop loop, Storage storage) {
    return hold(loop, storage, AccessRules.UPGRADE_HOLD, loop.wallMs());
  }

  private static CompletableFuture<Void> hold(
      Loop loop, Storage storage, AccessRules.Selector which, long sinceMs) {
    return Futures.both(
        storage.marks().read(KEY),
        storage.find(KEY),
        (mark, found) -> {
          AccessRules stored = parse(found);
          // The new counter would hide this damage.
          if (stored.counter() < mark.counter()) {
            throw damage(found, mark.counter(), stored);
          }
          // A token gives its time of issue in whole seconds.
          AccessRules held = stored.withHold(which, sinceMs / 1_000 * 1_000);
          if (stored.revocations().containsAll(held.revocations())) {
            return Futures.done();
          }
          byte[] next = Json.write(held.next(loop.nonce(), loop.wallMs()));
          return storage
              .swap(KEY, found.map(Blob::etag).orElse(null), next)
              .thenCompose(
                  swap ->
                      swap instanceof Swap.Won
                          ? Futures.done()
                          : hold(loop, storage, which, sinceMs));
        });
  }

  private static AccessRules parse(Optional<Blob> found) {
    return found.isEmpty()
        ? AccessRules.NONE
        : Stored.require(KEY, found, AccessRules.class).value();
  }

  private static DamagedException damage(Optional<Blob> found, long least, AccessRules stale) {
    return found.isEmpty()
        ? DamagedException.missing(KEY)
        : DamagedException.wentBack(KEY, least, stale.counter());
  }

  /** Completes once the stored rules are in force. The node must accept no token before that. */
  public CompletableFuture<Void> start() {
    return readMark()
        .thenCompose(_ -> read(storage::find))
        .thenRun(
            () -> {
              peers.serve(OPERATION, this::answer);
              tick();
            });
  }

  /** The rules, with every change that was made before this call. */
  public CompletableFuture<AccessRules> current() {
    return changes.run(1, this::readLatest).thenApply(_ -> rules);
  }

  /** Reads the rules after a pause. Damaged ones stay as they were, as on any node that runs. */
  public CompletableFuture<Void> catchUp() {
    return read(storage::get)
        .thenAccept(_ -> {})
        .exceptionallyCompose(Futures.catching(DamagedException.class, _ -> Futures.done()));
  }

  /**
   * Completes once another node, or else the store, has answered a question that was put after this
   * call. A machine may be stopped with its clocks, and nothing on it then shows how old the rules
   * are. It also completes if nobody answers, since the status is most needed then.
   */
  public CompletableFuture<Void> confirm() {
    return confirmations.read(KEY);
  }

  private CompletableFuture<Void> askAround() {
    if (members.get().size() < 2) {
      return Futures.done();
    }
    CompletableFuture<Void> answered = new CompletableFuture<>();
    Loop.Timer hedge =
        loop.schedule(HEDGE_MS, () -> Futures.on(catchUp(), answered::complete, _ -> {}));
    Loop.Timer limit = loop.schedule(CONFIRM_MS, () -> answered.complete(null));
    Futures.on(askNext(), answered::complete, _ -> {});
    return answered.thenRun(
        () -> {
          hedge.cancel();
          limit.cancel();
        });
  }

  /** Stores a change, which must be safe to apply twice. */
  public CompletableFuture<AccessRules> change(UnaryOperator<AccessRules> edit) {
    return changes.run(1, () -> swap(edit));
  }

  private CompletableFuture<AccessRules> swap(UnaryOperator<AccessRules> edit) {
    return readLatest()
        .thenCompose(
            found -> {
              AccessRules next = edit.apply(rules).next(loop.nonce(), loop.wallMs());
              byte[] bytes = Json.write(next);
              if (bytes.length > MAX_BYTES) {
                throw new FirthException(
                    ErrorCode.TOO_LARGE,
                    "Revocations and rates may take 1 MiB in all. Remove some, or the key that signed the tokens");
              }
              return storage
                  .swap(KEY, found.map(Blob::etag).orElse(null), bytes)
                  .thenCompose(swap -> swap instanceof Swap.Won ? mark(learn(next)) : swap(edit));
            });
  }

  private void tick() {
    loop.schedule(TICK_MS, this::tick);
    int nodes = members.get().size();
    if (nodes > 1) {
      // A node that does not answer is made up for by the next, or by the store.
      var _ = askNext();
    }
    boolean drawn = loop.random().nextInt(Math.max(MIN_TICKS_PER_READ, nodes)) == 0;
    if (!reading && (drawn || loop.nowMs() - confirmedMs > STALE_MS)) {
      reading = true;
      // A revocation does not wait for the mark, which the next read is held to.
      var _ = read(storage::get).whenComplete((_, _) -> reading = false);
      if (marking.isDone()) {
        marking = readMark().thenCompose(_ -> mark(rules));
      }
    }
  }

  private CompletableFuture<Void> readMark() {
    return storage.marks().read(KEY).thenAccept(found -> mark = found);
  }

  private CompletableFuture<AccessRules> mark(AccessRules stored) {
    return storage.marks().raise(mark, stored.counter()).thenApply(_ -> stored);
  }

  private CompletableFuture<Optional<Blob>> readLatest() {
    return readMark().thenCompose(_ -> read(storage::get));
  }

  /** Gives a record that is at least as new as the rules and the mark that are known now. */
  private CompletableFuture<Optional<Blob>> read(
      Function<String, CompletableFuture<Optional<Blob>>> get) {
    long sentMs = loop.nowMs();
    long least = Math.max(mark.counter(), rules.counter());
    return get.apply(KEY)
        .thenCompose(
            found ->
                loop.compute(() -> parse(found))
                    .thenCompose(
                        stored -> {
                          learn(stored);
                          confirmedMs = Math.max(confirmedMs, sentMs);
                          return stored.counter() >= least
                              ? completedFuture(found)
                              : restore(found, stored);
                        }))
        .whenComplete((_, error) -> storage.damage().report(null, error));
  }

  private CompletableFuture<Optional<Blob>> restore(Optional<Blob> found, AccessRules stale) {
    Supplier<DamagedException> damage =
        () -> damage(found, Math.max(mark.counter(), rules.counter()), stale);
    // On an empty or old disk, the mark proves nothing either.
    return readMark()
        .thenCompose(
            _ ->
                rules.counter() < mark.counter()
                    ? failedFuture(damage.get())
                    : storage.requireSameDisk())
        .thenCompose(_ -> storage.swap(KEY, found.map(Blob::etag).orElse(null), Json.write(rules)))
        .thenCompose(
            swap -> {
              if (swap instanceof Swap.Won) {
                LOG.error("{}. This node has written it again", damage.get().getMessage());
                return completedFuture(swap.current());
              }
              boolean unchanged = swap.current().map(Blob::etag).equals(found.map(Blob::etag));
              return unchanged ? failedFuture(damage.get()) : read(storage::get);
            });
  }

  /**
   * Asking the nodes 1, 2, 4, ... places on spreads news as fast as asking at random, with few
   * connections.
   */
  private CompletableFuture<Void> askNext() {
    List<String> urls = members.get().stream().map(Peer::url).toList();
    distance = 2 * distance < urls.size() ? 2 * distance : 1;
    return ask(urls.get(Math.floorMod(urls.indexOf(ownUrl) + distance, urls.size())));
  }

  /** The question is the asker's counter. The answer is an age, and then any newer rules. */
  private CompletableFuture<Void> ask(String url) {
    long sentMs = loop.nowMs();
    byte[] question = ByteBuffer.allocate(Long.BYTES).putLong(rules.counter()).array();
    return peers
        .call(url, OPERATION, question, CALL_TIMEOUT_MS)
        .thenAccept(
            answer -> {
              if (answer.length > Long.BYTES) {
                learn(
                    Json.read(
                        Arrays.copyOfRange(answer, Long.BYTES, answer.length), AccessRules.class));
              }
              confirmedMs = Math.max(confirmedMs, sentMs - ByteBuffer.wrap(answer).getLong());
            });
  }

  private CompletableFuture<byte[]> answer(byte[] question) {
    byte[] newer =
        ByteBuffer.wrap(question).getLong() < rules.counter() ? Json.write(rules) : new byte[0];
    return completedFuture(
        ByteBuffer.allocate(Long.BYTES + newer.length)
            .putLong(loop.nowMs() - confirmedMs)
            .put(newer)
            .array());
  }

  /** Rules only move forward, so a store that has lost the record revives no token. */
  private AccessRules learn(AccessRules seen) {
    if (seen.counter() > rules.counter()) {
      rules = seen;
      enforce.accept(seen);
    }
    return rules;
  }
}
