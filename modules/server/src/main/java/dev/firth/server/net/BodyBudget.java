package dev.firth.server.net;

import static java.util.Objects.requireNonNull;

import dev.firth.runtime.Futures;
import dev.firth.runtime.HeapBudget;
import dev.firth.runtime.MemoryUse;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.Limits;
import dev.firth.wire.Timeouts;
import java.util.Comparator;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The memory that a node holds for its clients' bytes, on any port: requests that have arrived in
 * part or wait to be taken in, and answers that have not been read. It is charged as bytes arrive,
 * so a sender cannot hold what it only announces. Any thread may call.
 *
 * <p>Two rules keep one client from taking it from others. The larger a claim, the more it must
 * leave free for smaller ones. And when memory is short, it is taken back from the clients that are
 * not keeping up, whose connections are closed.
 */
public final class BodyBudget {
  /** A claim this small may take the last of the memory. The largest leaves a quarter. */
  private static final double SMALL_BYTES = 4 << 10;

  /** A client keeps up if it sends or reads fast enough to move what it holds in this time. */
  public static final long STALLED_MS = 2 * Timeouts.HANDOFF_MS;

  /** Looking for clients that are behind visits them all, so it is not done for every refusal. */
  private static final long SEARCH_SPACING_MS = Timeouts.OVERDUE_MS / 10;

  private final long limit;
  private final LongSupplier clock;
  private final HeapBudget heap;
  private final MemoryUse use;
  private final AtomicLong used = new AtomicLong();
  private final Set<Claim> awaitingClients = ConcurrentHashMap.newKeySet();
  private final AtomicLong searchAtMs = new AtomicLong(Long.MIN_VALUE);

  /** One that is held only to its own limit. */
  public BodyBudget(long limit, LongSupplier clockMs) {
    this(limit, clockMs, new HeapBudget(Long.MAX_VALUE, clockMs), MemoryUse.REQUESTS);
  }

  /** One whose claims must also fit in the heap. */
  public BodyBudget(long limit, LongSupplier clockMs, HeapBudget heap, MemoryUse use) {
    this.heap = heap;
    this.use = use;
    this.limit = limit;
    this.clock = clockMs;
    heap.watch(use, used::get);
  }

  public long limit() {
    return limit;
  }

  /** What a claim of any size can get while there is no other. */
  public long largestClaim() {
    return ceilingFor(Limits.WRITE_BYTES);
  }

  public long used() {
    return used.get();
  }

  /**
   * Senders that wait for their turn at a full table may hold half, and leave the rest to others.
   */
  public boolean hasRoomToWait() {
    return used.get() < limit / 2;
  }

  /** Throws if the heap is too full even for a write that takes nothing of this budget. */
  public void requireHeapRoom() {
    if (!heap.admitsSmall(use.kind())) {
      throw HeapBudget.full();
    }
  }

  /** A claim for memory that only the node's own work keeps in use. */
  public Claim open() {
    return new Claim(null);
  }

  /** A claim that begins by waiting on its client. Any thread may run {@code hangUp}. */
  public Claim openFor(Runnable hangUp) {
    return new Claim(hangUp);
  }

  /** Holds so many bytes until some work has ended. Fails with {@link #full} before it starts. */
  public <T> CompletableFuture<T> during(long bytes, Supplier<CompletableFuture<T>> work) {
    Claim claim = open();
    return Futures.done()
        .thenRun(() -> claim.grow(bytes))
        .thenCompose(_ -> work.get())
        .whenComplete((_, _) -> claim.release());
  }

  public static FirthException full() {
    return new FirthException(
        ErrorCode.OVERLOADED, "The node has no memory left for request bodies; try again");
  }

  private long ceilingFor(long claimBytes) {
    double size = Math.log(claimBytes / SMALL_BYTES) / Math.log(Limits.WRITE_BYTES / SMALL_BYTES);
    return limit - (long) (Math.clamp(size, 0, 1) * (double) limit / 4);
  }

  /** Evicts those that are behind, the largest first, until no more than this is in use. */
  private void reclaim(long targetBytes, Claim spared) {
    long nowMs = clock.getAsLong();
    long dueMs = searchAtMs.get();
    if (nowMs < dueMs || !searchAtMs.compareAndSet(dueMs, nowMs + SEARCH_SPACING_MS)) {
      return;
    }
    record Holder(Claim claim, long bytes) {}
    awaitingClients.stream()
        .filter(claim -> claim != spared && nowMs > claim.behindAtMs)
        .map(claim -> new Holder(claim, claim.held()))
        .sorted(Comparator.comparingLong(Holder::bytes).reversed())
        .takeWhile(_ -> used.get() > targetBytes)
        .forEach(holder -> holder.claim().evict());
  }

  /** One holder's part of the budget. Its holder uses it from one thread at a time. */
  public final class Claim {
    private final @Nullable Runnable hangUp;
    private long held;
    private boolean awaitsClient;
    private boolean listed;
    private boolean evicted;
    private volatile long behindAtMs;

    private Claim(@Nullable Runnable hangUp) {
      this.hangUp = hangUp;
      awaitsClient = hangUp != null;
    }

    /** Holds more, or throws {@link ErrorCode#OVERLOADED} and holds what it did. */
    public void grow(long bytes) {
      // Most of the time the budget is far from full, and the ceiling need not be worked out.
      long ceiling = used.get() + bytes < limit / 2 ? limit : ceilingFor(held() + bytes);
      if (used.get() + bytes > ceiling) {
        reclaim(Math.min(limit / 2, ceiling - bytes), this);
      }
      growBelow(ceiling, bytes);
    }

    /** Counts memory that is already in use, so that others are refused sooner. */
    public synchronized void force(long bytes) {
      add(bytes);
    }

    /** As {@link #grow}, but to a total, which may also be less than it holds. */
    public void resize(long bytes) {
      long more = bytes - held();
      if (more > 0) {
        grow(more);
      } else if (more < 0) {
        shrinkTo(bytes);
      }
    }

    public void release() {
      shrinkTo(0);
    }

    /** Says whether it is now for the client, and not the node, to free this memory. */
    public synchronized void awaitClient(boolean awaits) {
      awaitsClient = awaits && hangUp != null;
      add(0);
    }

    /** Notes that the client has sent or read so many bytes. */
    public synchronized void moved(long bytes) {
      if (listed) {
        long nowMs = clock.getAsLong();
        long earnedMs = STALLED_MS * bytes / held;
        long fromMs = Math.max(behindAtMs, nowMs - Timeouts.SILENT_MS);
        behindAtMs = Math.min(fromMs + earnedMs, nowMs + Timeouts.SILENT_MS);
      }
    }

    private synchronized long held() {
      return held;
    }

    private synchronized void growBelow(long ceiling, long bytes) {
      if (evicted
          || used.get() + bytes > ceiling
          || !(held + bytes > HeapBudget.SMALL_BYTES
              ? heap.hasRoomToGrow(use, held, bytes)
              : heap.admitsSmall(use.kind()))) {
        throw full();
      }
      add(bytes);
    }

    private synchronized void shrinkTo(long bytes) {
      add(Math.min(0, bytes - held));
    }

    private void add(long bytes) {
      used.addAndGet(bytes);
      held += bytes;
      if (listed != (awaitsClient && held > 0)) {
        listed = !listed;
        if (listed) {
          behindAtMs = clock.getAsLong() + Timeouts.SILENT_MS;
          awaitingClients.add(this);
        } else {
          awaitingClients.remove(this);
        }
      }
    }

    /** Its bytes count as free at once, though its own thread frees them a moment later. */
    private void evict() {
      synchronized (this) {
        if (!listed) {
          return;
        }
        evicted = true;
        add(-held);
      }
      requireNonNull(hangUp).run();
    }
  }
}
