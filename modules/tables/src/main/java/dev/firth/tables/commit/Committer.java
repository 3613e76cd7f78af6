package dev.firth.tables.commit;

import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.firth.runtime.Futures;
import dev.firth.runtime.Loop;
import dev.firth.runtime.Timing;
import dev.firth.tables.Head;
import dev.firth.tables.Peer;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.TableName;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Queues one table's changes on one node, and commits all that are waiting with one swap of the
 * head. Flushes wait in a {@link FlushGathering} until together they make a version.
 *
 * <p>A node that the head does not name first is a <i>stand-in</i>. It commits only on the very
 * head at which a sender turned to it. Once the head has moved, it sends all its changes back.
 *
 * <p>Engines' commits go in batches of their own, which alternate with the rest. When one is
 * refused as stale, flushes and rewrites are held back briefly so that its retry can succeed.
 */
final class Committer {
  private static final int MAX_WAITING = 4096;

  /** How often changes that are held back are looked at, when nothing else happens. */
  private static final long REVIEW_MS = 100;

  /** How long an outside writer has for its retry. */
  private static final long HOLD_MS = 4_000;

  /** The longest that one change is held, whatever the owners' clocks say. */
  private static final long MAX_HELD_MS = 3_500;

  /** How long engines wait for an erasure's next pass, once one of them has voided its last. */
  private static final long SEAL_HOLD_MS = 8_000;

  private static final long WATCH_MS = 2 * Commits.WATCH_EVERY_MS;

  private final Context context;
  private final Loop loop;
  private final TableName name;
  private final Supplier<Head> latest;
  private final Swapper swapper;
  private final FlushGathering flushes;
  private List<Waiting> outside = new ArrayList<>();
  private List<Waiting> others = new ArrayList<>();
  private Loop.Timer timer = () -> {};

  /** Whether a swap, or a read of the head before one, is under way. */
  private boolean busy;

  private long busySinceMs;
  private List<Long> offsetsBeforeSwap = List.of();
  private long lastVersionMs;

  /** The counter of the latest head that any sender has known of. */
  private long offeredCounter;

  /** Offers with a counter up to this one need no read of the head. */
  private long readCounter = -1;

  /** The head that waiting changes were last looked at with. */
  private Head reviewed = Head.ABSENT;

  /** The last head at which this node began to stand in. */
  private long warmedCounter = -1;

  private boolean outsideWentLast;
  private long heldUntilMs = Long.MIN_VALUE;
  private long outsideHeldUntilMs = Long.MIN_VALUE;
  private long usedMs;

  /** {@code latest} gives the latest head that this node knows of, perhaps without snapshots. */
  Committer(Context context, Calls calls, TableName name, Supplier<Head> latest) {
    this.latest = latest;
    this.context = context;
    this.loop = context.loop();
    this.name = name;
    this.swapper = new Swapper(context, name, latest, this::inTurn);
    this.flushes = new FlushGathering(context, calls, name, this::review);
  }

  /** Queues a change. An urgent one waits neither for a tick nor for an outside writer. */
  CompletableFuture<Outcome> submit(Offer offer) {
    if (size() >= MAX_WAITING) {
      return failedFuture(
          new FirthException(ErrorCode.OVERLOADED, "Too many commits are waiting for " + name));
    }
    offeredCounter = Math.max(offeredCounter, offer.counter());
    if (offer.urgent() && cached().counter() >= offer.counter()) {
      // An heir has just read the head, and writers are waiting.
      readCounter = Math.max(readCounter, offer.counter());
    }
    usedMs = loop.nowMs();
    Change change = offer.change();
    long holdableMs = holdableMs(change, Math.max(loop.wallMs(), offer.sentMs()));
    Waiting waiting =
        new Waiting(change, usedMs + holdableMs, offer.urgent(), new CompletableFuture<>());
    switch (change) {
      case Change.Flushes _ -> flushes.add(waiting);
      case Change.Outside _, Change.Create _ -> outside.add(waiting);
      default -> others.add(waiting);
    }
    review();
    return waiting.outcome();
  }

  /** See {@link FlushGathering#keep}. */
  void keep(Change.Flushes copy) {
    usedMs = loop.nowMs();
    flushes.keep(copy, latest.get());
    review();
  }

  /** Notes that a reader is loading this table. */
  void watch() {
    usedMs = loop.nowMs();
    swapper.watchUntil(usedMs + WATCH_MS);
  }

  /**
   * Whether another node would probably take as long. That is so while this one waits for other
   * owners or for an engine, and while a swap takes about as long as its last version did.
   */
  boolean hasAReason() {
    return !busy || loop.nowMs() - busySinceMs < lastVersionMs;
  }

  /** How long the swap under way has taken, if rows have been committed since it began. */
  long overtakenSwapMs() {
    boolean overtaken = busy && !offsetsBeforeSwap.equals(Committers.offsetsIn(latest.get()));
    return overtaken ? loop.nowMs() - busySinceMs : 0;
  }

  boolean busy() {
    return busy;
  }

  /** Says, for people, what this node is doing about the changes that wait here. */
  String activity() {
    return busy ? "is waiting for the store" : flushes.activity();
  }

  boolean idle() {
    return !busy && size() == 0;
  }

  boolean idleFor(long ms) {
    return idle() && loop.nowMs() - usedMs > ms;
  }

  private int size() {
    return outside.size() + others.size() + flushes.size();
  }

  private static long holdableMs(Change change, long wallMs) {
    return switch (change) {
      case Change.Flushes offer ->
          offer.flushes().stream()
              .mapToLong(flush -> flush.oldestAckMs() + Timing.HOLD_MS - wallMs)
              .reduce(MAX_HELD_MS, Math::min);
      case Change.Rewrite _ -> MAX_HELD_MS;
      default -> 0;
    };
  }

  private boolean inTurn(Head head) {
    return head.openTo(context.owners().self()) || head.counter() <= offeredCounter;
  }

  private Head cached() {
    return context.heads().cached(name).head();
  }

  /** Starts a swap if one is due, or sends everything back if this node's turn is over. */
  void review() {
    if (busy || size() == 0) {
      return;
    }
    timer.cancel();
    // A full cache may drop the head while changes wait, which must not make them start again.
    Head head = cached().counter() >= reviewed.counter() ? cached() : reviewed;
    reviewed = Head.ABSENT;
    Head newest = latest.get().counter() > head.counter() ? latest.get() : head;
    boolean standIn = !head.openTo(context.owners().self());
    if (!inTurn(newest)) {
      removeAll().forEach(waiting -> waiting.outcome().complete(Outcome.redirect(newest)));
    } else if (offeredCounter > readCounter && (standIn || head.counter() < offeredCounter)) {
      read();
    } else {
      commitWhatIsDue(head, standIn);
    }
  }

  private void becomeBusy() {
    busy = true;
    busySinceMs = loop.nowMs();
    offsetsBeforeSwap = Committers.offsetsIn(latest.get());
  }

  private void read() {
    long offered = offeredCounter;
    becomeBusy();
    Futures.on(
        Futures.done().thenCompose(_ -> context.heads().read(name)),
        stored -> {
          reviewed = stored.head();
          readCounter = Math.max(offered, reviewed.counter());
          finished();
        },
        error -> {
          removeAll().forEach(waiting -> waiting.outcome().completeExceptionally(error));
          finished();
        });
  }

  private void commitWhatIsDue(Head head, boolean standIn) {
    if (standIn && head.table() instanceof Head.Table table && warmedCounter != head.counter()) {
      // These reads need not wait until the flushes make a version.
      warmedCounter = head.counter();
      var _ = context.heads().contents(name, table);
      flushes.putOffLook();
    }
    // A doubling keeps the table's writers waiting until these flushes are committed.
    boolean doubling = head.table() instanceof Head.Table table && table.progress().doubling();
    boolean held = loop.nowMs() < heldUntilMs && !doubling;
    Optional<FlushGathering.Ready> ready = flushes.ready(head, held, standIn);
    boolean due =
        ready.isPresent() || others.stream().anyMatch(w -> !held || loop.nowMs() >= w.limitMs());
    if (!outside.isEmpty() && loop.nowMs() >= outsideHeldUntilMs && !(due && outsideWentLast)) {
      List<Waiting> batch = outside;
      outside = new ArrayList<>();
      batch.sort(
          Comparator.comparingLong(
              w -> w.change() instanceof Change.Outside it ? it.waitingMs() : 0));
      run(batch, null, head, true);
    } else if (due) {
      List<Waiting> batch = others;
      others = new ArrayList<>();
      ready.ifPresent(found -> batch.addAll(found.offers()));
      run(batch, ready.map(FlushGathering.Ready::cut).orElse(null), head, false);
    } else if (size() > 0) {
      reviewed = head;
      timer = loop.schedule(REVIEW_MS, this::review);
    }
  }

  private List<Waiting> removeAll() {
    List<Waiting> all = new ArrayList<>(outside);
    all.addAll(others);
    all.addAll(flushes.removeAll());
    outside = new ArrayList<>();
    others = new ArrayList<>();
    return all;
  }

  /**
   * Whom the next head names. A version has just heard from every owner, and names the first three.
   * This node stays in front for as long as it is one of the owners, so a move seldom changes that.
   */
  private List<Peer> committers(Head head, @Nullable Cut cut) {
    Peer self = context.owners().self();
    List<Peer> nodes = cut == null ? head.committers() : flushes.owners();
    return cut == null || nodes.isEmpty() || nodes.contains(self)
        ? Stream.concat(Stream.of(self), nodes.stream()).distinct().limit(Committers.COUNT).toList()
        : nodes.stream().limit(Committers.COUNT).toList();
  }

  private void run(List<Waiting> batch, @Nullable Cut cut, Head head, boolean ofOutside) {
    becomeBusy();
    outsideWentLast = ofOutside;
    List<Change> changes = batch.stream().map(Waiting::change).toList();
    Futures.on(
        Futures.done().thenCompose(_ -> swapper.swap(changes, cut, committers(head, cut))),
        outcomes -> {
          lastVersionMs = cut == null ? lastVersionMs : loop.nowMs() - busySinceMs;
          if (ofOutside) {
            holdFor(outcomes);
          }
          for (int i = 0; i < batch.size(); i++) {
            if (batch.get(i).change() instanceof Change.SealErasure) {
              outsideHeldUntilMs =
                  outcomes.get(i).refusal() == null ? Long.MIN_VALUE : loop.nowMs() + SEAL_HOLD_MS;
            }
            if (batch.get(i).change() instanceof Change.Rebased
                && outcomes.get(i).refusal() == null) {
              // The commit that flushes were held for has been made without a retry.
              heldUntilMs = Long.MIN_VALUE;
            }
            if (batch.get(i).change() instanceof Change.Flushes) {
              flushes.settle(batch.get(i), outcomes.get(i));
            } else {
              batch.get(i).outcome().complete(outcomes.get(i));
            }
          }
          finished();
        },
        error -> {
          batch.addAll(flushes.removeAll());
          batch.forEach(waiting -> waiting.outcome().completeExceptionally(error));
          finished();
        });
  }

  private void holdFor(List<Outcome> outcomes) {
    long stale =
        outcomes.stream()
            .map(Outcome::refusal)
            .filter(refusal -> refusal != null && refusal.code() == ErrorCode.CONFLICT)
            .count();
    heldUntilMs = stale > 0 ? loop.nowMs() + HOLD_MS : Long.MIN_VALUE;
    // They will all be offered again, and the first to come would overtake the rest once more.
    outsideHeldUntilMs = stale > 1 ? loop.nowMs() + 2 * Timing.TRIP_MS : Long.MIN_VALUE;
    context.counters().add(Counters.Event.COMMIT_HOLDS, Math.min(stale, 1));
  }

  private void finished() {
    busy = false;
    review();
  }
}
