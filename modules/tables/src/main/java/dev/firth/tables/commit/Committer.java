package dev.firth.tables.commit;

import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.firth.runtime.Futures;
import dev.firth.runtime.Loop;
import dev.firth.tables.Peer;
import dev.firth.tables.head.Head;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.TableName;
import dev.firth.wire.TableRef;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One table's queue on one node. It decides when to swap, and gives each swap all that waits.
 *
 * <p>Outside commits go in batches of their own, in turns with the rest. When one is refused as
 * stale, flushes and rewrites are held back for a moment so that its retry can get in.
 */
final class Committer {
  private static final int MAX_WAITING = 4096;

  /** How long a flush waits for those of the other owners, which flush on the same tick. */
  private static final long LINGER_MS = 250;

  /** The least time from one commit of flushes to the next, a little under the shortest tick. */
  private static final long PACE_MS = 900;

  private static final long HOLD_MS = 4_000;

  /** The longest that one change is held, whatever the owners' clocks say. */
  private static final long MAX_HELD_MS = 3_500;

  private static final long WATCH_MS = 2 * Commits.WATCH_EVERY_MS;

  private record Waiting(
      Change change,
      long arrivedMs,
      long holdLimitMs,
      boolean urgent,
      CompletableFuture<Outcome> outcome) {}

  private final Context context;
  private final Loop loop;
  private final TableName name;
  private final Swapper swapper;
  private List<Waiting> outside = new ArrayList<>();
  private List<Waiting> others = new ArrayList<>();
  private Loop.Timer timer = () -> {};
  private boolean swapping;
  private long swappingSinceMs;

  /** The committer whose role the next swap takes over. */
  private @Nullable String replacing;

  /** The node that the next swap hands the role to. */
  private @Nullable Peer successor;

  private boolean outsideWentLast;
  private long pacedUntilMs = Long.MIN_VALUE;
  private long heldUntilMs = Long.MIN_VALUE;
  private long usedMs;

  Committer(Context context, TableName name) {
    this.context = context;
    this.loop = context.loop();
    this.name = name;
    this.swapper = new Swapper(context, name);
  }

  /** Queues a change. An urgent one waits for nothing but the swap that is under way. */
  CompletableFuture<Outcome> submit(Change change, boolean urgent) {
    if (outside.size() + others.size() >= MAX_WAITING) {
      return failedFuture(
          new FirthException(ErrorCode.OVERLOADED, "Too many commits are waiting for " + name));
    }
    usedMs = loop.nowMs();
    Waiting waiting =
        new Waiting(change, usedMs, usedMs + holdableMs(change), urgent, new CompletableFuture<>());
    boolean alone = change instanceof Change.Outside || change instanceof Change.Create;
    (alone ? outside : others).add(waiting);
    review();
    return waiting.outcome();
  }

  /** Notes that a reader is loading this table. */
  void watch() {
    usedMs = loop.nowMs();
    swapper.watchUntil(usedMs + WATCH_MS);
  }

  /** Queues a change, and names this node in the head at once, so that all others come here. */
  CompletableFuture<Outcome> takeOver(String last, Change change, boolean urgent) {
    replacing = last;
    return submit(change, urgent);
  }

  void handTo(Peer next) {
    successor = next;
  }

  /** For how long the swap that is under way has been. */
  long swappingMs() {
    return swapping ? loop.nowMs() - swappingSinceMs : 0;
  }

  boolean idleFor(long ms) {
    return !swapping && others.isEmpty() && loop.nowMs() - usedMs > ms;
  }

  private long holdableMs(Change change) {
    return switch (change) {
      case Change.Flushes offer ->
          offer.flushes().stream()
              .mapToLong(flush -> flush.oldestAckMs() + Timing.HOLD_MS - loop.wallMs())
              .reduce(MAX_HELD_MS, Math::min);
      case Change.Rewrite _ -> MAX_HELD_MS;
      default -> 0;
    };
  }

  /** Starts a swap if one is due, or sends everything on if another node has the role by now. */
  void review() {
    if (swapping) {
      return;
    }
    timer.cancel();
    Head head = context.heads().cached(name).head();
    replacing = Offer.idOf(head.committer()).equals(replacing) ? replacing : null;
    if (replacing == null && !head.openTo(context.owners().self())) {
      redirect(head);
      return;
    }
    long dueMs = dueMs();
    boolean due = dueMs <= loop.nowMs();
    if (!outside.isEmpty() && !(due && outsideWentLast)) {
      List<Waiting> batch = outside;
      outside = new ArrayList<>();
      run(batch, true);
    } else if (due) {
      List<Waiting> batch = others;
      others = new ArrayList<>();
      run(batch, false);
    } else if (replacing != null) {
      run(List.of(), false);
    } else if (!others.isEmpty()) {
      timer = loop.schedule(dueMs - loop.nowMs(), this::review);
    }
  }

  private void redirect(Head head) {
    List<Waiting> all = new ArrayList<>(outside);
    all.addAll(others);
    outside = new ArrayList<>();
    others = new ArrayList<>();
    successor = null;
    all.forEach(waiting -> waiting.outcome().complete(Outcome.redirect(head)));
  }

  /** When the first of the changes that are not outside commits should go. */
  private long dueMs() {
    long dueMs = Long.MAX_VALUE;
    boolean gathered = gathered();
    for (Waiting waiting : others) {
      long readyMs = waiting.arrivedMs();
      if (!waiting.urgent()) {
        if (waiting.change() instanceof Change.Flushes offer
            && !context.owners().soleOwner(new TableRef(offer.table(), name))) {
          readyMs = Math.max(readyMs + (gathered ? 0 : LINGER_MS), pacedUntilMs);
        }
        readyMs = Math.max(readyMs, Math.min(heldUntilMs, waiting.holdLimitMs()));
      }
      dueMs = Math.min(dueMs, readyMs);
    }
    return dueMs;
  }

  /** Whether every bucket has a flush waiting. */
  private boolean gathered() {
    Set<Integer> buckets = new HashSet<>();
    for (Waiting waiting : others) {
      if (waiting.change() instanceof Change.Flushes offer) {
        offer.flushes().forEach(flush -> flush.ranges().forEach(r -> buckets.add(r.bucket())));
      }
    }
    Head.Table table = context.heads().cached(name).head().table();
    return table != null && buckets.size() == table.progress().buckets();
  }

  private void run(List<Waiting> batch, boolean ofOutside) {
    swapping = true;
    swappingSinceMs = loop.nowMs();
    String last = replacing;
    Peer next = successor != null ? successor : context.owners().self();
    replacing = null;
    successor = null;
    outsideWentLast = ofOutside;
    List<Change> changes = batch.stream().map(Waiting::change).toList();
    if (changes.stream().anyMatch(Change.Flushes.class::isInstance)) {
      pacedUntilMs = loop.nowMs() + PACE_MS;
    }
    Futures.on(
        Futures.done().thenCompose(_ -> swapper.swap(changes, last, next)),
        outcomes -> {
          if (ofOutside) {
            holdFor(outcomes);
          }
          for (int i = 0; i < batch.size(); i++) {
            batch.get(i).outcome().complete(outcomes.get(i));
          }
          finished();
        },
        error -> {
          batch.forEach(waiting -> waiting.outcome().completeExceptionally(error));
          finished();
        });
  }

  private void holdFor(List<Outcome> outcomes) {
    boolean stale =
        outcomes.stream()
            .map(Outcome::refusal)
            .anyMatch(refusal -> refusal != null && refusal.code() == ErrorCode.CONFLICT);
    heldUntilMs = stale ? loop.nowMs() + HOLD_MS : Long.MIN_VALUE;
    context.counters().add(Counters.Event.COMMIT_HOLDS, stale ? 1 : 0);
  }

  private void finished() {
    swapping = false;
    review();
  }
}
