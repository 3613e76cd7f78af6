package dev.firth.runtime;

import dev.firth.runtime.MemoryUse.Kind;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.Limits;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Adds up what every {@link MemoryUse} holds of a node's heap, and admits large work only while the
 * sum fits. Small work is held back only when the heap is nearly full, and each use also keeps to
 * its own limit. Any thread may call.
 */
public final class HeapBudget {
  /** Work of at most this size need not fit under the {@link #ceiling}. */
  public static final long SMALL_BYTES = 1 << 20;

  /** Work that has waited this long reserves its room, which turns other large work away. */
  static final long YIELD_MS = 1_000;

  /** If that frees too little in this time, small work holds the rest, and may do so for ever. */
  static final long RESERVE_MS = 10_000;

  /** After a write is refused, readers and upkeep leave the room free for its next try. */
  static final long RESEND_MS = 2_000;

  private static final long RETRY_MS = 50;

  /** What is kept between requests may take this part of the heap before the caches shrink. */
  private static final int STATE_PERCENT = 60;

  /** The rest of the heap is for the collector, and for what nobody counts. */
  private static final int FULL_PERCENT = 85;

  private static final int LARGEST_PERCENT = 60;

  /** Writes, and readers, may each have this part of the heap however full it is. */
  private static final int ASSURED_PERCENT = 3;

  /** Small work is too frequent to add everything up each time. */
  private static final long SUM_LIFE_MS = 10;

  /** A cache on the node's loop that can make do with less than its limit. */
  public interface Shrinkable {
    /** Evicts what it can until it holds at most this part of its limit. */
    void shrinkTo(double share);
  }

  private final Set<Shrinkable> caches = Collections.newSetFromMap(new WeakHashMap<>());
  private final long heapBytes;
  private final LongSupplier clockMs;
  private final Map<MemoryUse, LongSupplier> meters = new EnumMap<>(MemoryUse.class);
  private final Map<MemoryUse, Long> claimed = new EnumMap<>(MemoryUse.class);
  private volatile Set<Kind> heldBack = Set.of();
  private volatile long sumAgainAtMs = Long.MIN_VALUE;
  private boolean reserved;
  private long writesWantRoomUntilMs = Long.MIN_VALUE;

  public HeapBudget(long heapBytes, LongSupplier clockMs) {
    this.clockMs = clockMs;
    this.heapBytes = heapBytes;
  }

  public long heapBytes() {
    return heapBytes;
  }

  /**
   * The most that all uses may hold together once work of this kind is admitted. The rest is for
   * the collector, for what nobody counts, and for the brief copy that a growing array makes.
   */
  public long ceiling(Kind kind) {
    long forWrites = heapBytes / 100 * FULL_PERCENT - 3L * Limits.WRITE_BYTES;
    return kind == Kind.WRITING ? forWrites : forWrites - heapBytes / 100 * 15;
  }

  /** An idle node admits work of any size, so what could need more than this must be refused. */
  public long largestWorkBytes() {
    return heapBytes / 100 * LARGEST_PERCENT;
  }

  /**
   * While no more than this is under way, work of any size is admitted. Otherwise a node with full
   * caches could never take the largest request. It allows for that request's own body.
   */
  long idleBytes() {
    return Math.max(heapBytes / 10, 2L * Limits.WRITE_BYTES);
  }

  /**
   * Counts a use by a figure that its owner keeps, in place of any earlier one. Any thread may call
   * the meter, so it must only read fields, and take no lock. It may be a moment out of date.
   */
  public synchronized void watch(MemoryUse use, LongSupplier meter) {
    meters.put(use, meter);
  }

  /** Lets {@link #shrinkCaches} reach a cache, for as long as its owner keeps that. */
  public synchronized void add(Shrinkable cache) {
    caches.add(cache);
  }

  /**
   * Shrinks the fullest caches, to no less than an eighth of their limits, until all state fits.
   * Call it often, on the node's loop.
   */
  public synchronized void shrinkCaches() {
    for (int eighths = 7;
        eighths > 0 && used(Kind.STATE) > heapBytes / 100 * STATE_PERCENT;
        eighths--) {
      for (Shrinkable cache : caches) {
        cache.shrinkTo(eighths / 8.0);
      }
    }
  }

  private long used(Kind kind) {
    return Arrays.stream(MemoryUse.values())
        .filter(use -> use.kind() == kind)
        .mapToLong(this::used)
        .sum();
  }

  public synchronized long used(MemoryUse use) {
    LongSupplier meter = meters.get(use);
    return claimed.getOrDefault(use, 0L) + (meter == null ? 0 : meter.getAsLong());
  }

  /** Whether a connection or a small request of this kind may be taken now. It is cheap. */
  public boolean admitsSmall(Kind kind) {
    long nowMs = clockMs.getAsLong();
    if (nowMs >= sumAgainAtMs) {
      sumAgainAtMs = nowMs + SUM_LIFE_MS;
      sumAgain();
    }
    return !heldBack.contains(kind);
  }

  private synchronized void sumAgain() {
    Set<Kind> pastTheirPart = EnumSet.noneOf(Kind.class);
    long sum = 0;
    for (Kind kind : List.of(Kind.STATE, Kind.WRITING, Kind.YIELDING)) {
      long bytes = used(kind);
      sum += bytes;
      if (bytes > heapBytes / 100 * (kind == Kind.STATE ? STATE_PERCENT : ASSURED_PERCENT)) {
        pastTheirPart.add(kind);
      }
    }
    heldBack = sum > heapBytes / 100 * FULL_PERCENT ? pastTheirPart : Set.of();
  }

  /** Whether a use may take so many bytes more. */
  public boolean hasRoom(MemoryUse use, long bytes) {
    return fits(use.kind(), bytes, 0);
  }

  /** As {@link #hasRoom}, for work that already holds some of what the use's meter shows. */
  public boolean hasRoomToGrow(MemoryUse use, long heldBytes, long moreBytes) {
    return fits(use.kind(), heldBytes + moreBytes, heldBytes);
  }

  public Claim open(MemoryUse use) {
    return new Claim(use);
  }

  /** Counts work that cannot wait, until it ends. */
  public <T> CompletableFuture<T> count(MemoryUse use, long bytes, CompletableFuture<T> work) {
    Claim claim = open(use);
    claim.force(bytes);
    return claim.during(() -> work);
  }

  /** Runs work at once, or fails with {@link #full}. */
  public <T> CompletableFuture<T> runOrRefuse(
      MemoryUse use, long bytes, Supplier<CompletableFuture<T>> work) {
    Claim claim = open(use);
    return claim.tryResize(bytes) ? claim.during(work) : CompletableFuture.failedFuture(full());
  }

  /** Runs work on the loop once there is room, or once it has reserved room in vain. */
  public <T> CompletableFuture<T> runWhenRoom(
      Loop loop, MemoryUse use, long bytes, Supplier<CompletableFuture<T>> work) {
    return new Waiter<>(loop, open(use), bytes, work).start();
  }

  public static FirthException full() {
    return new FirthException(ErrorCode.OVERLOADED, "The node is short of memory; try again");
  }

  private synchronized boolean fits(Kind kind, long bytes, long ownBytes) {
    long state = 0;
    long underWay = -ownBytes;
    for (MemoryUse use : MemoryUse.values()) {
      if (use.kind() == Kind.STATE) {
        state += used(use);
      } else {
        underWay += used(use);
      }
    }
    if (underWay <= idleBytes()) {
      return true;
    }
    boolean fits = state + underWay + bytes <= ceiling(kind);
    if (kind != Kind.WRITING) {
      return fits && clockMs.getAsLong() >= writesWantRoomUntilMs;
    } else if (!fits) {
      writesWantRoomUntilMs = clockMs.getAsLong() + RESEND_MS;
    }
    return fits;
  }

  /** Only one waiter at a time has a reservation, since two might never fit together. */
  private synchronized boolean tryReserve() {
    boolean free = !reserved;
    reserved = true;
    return free;
  }

  private synchronized void endReservation() {
    reserved = false;
  }

  /** What one piece of work holds. */
  public final class Claim {
    private final MemoryUse use;
    private long held;

    private Claim(MemoryUse use) {
      this.use = use;
    }

    /** Holds so many bytes in all if there is room, and otherwise what it did. */
    public boolean tryResize(long bytes) {
      synchronized (HeapBudget.this) {
        boolean fits = bytes <= Math.max(held, SMALL_BYTES) || fits(use.kind(), bytes, held);
        if (fits) {
          force(bytes);
        }
        return fits;
      }
    }

    /** Holds so many bytes in all, whether or not there is room. */
    public void force(long bytes) {
      synchronized (HeapBudget.this) {
        claimed.merge(use, bytes - held, Long::sum);
        held = bytes;
      }
    }

    public void release() {
      force(0);
    }

    private <T> CompletableFuture<T> during(Supplier<CompletableFuture<T>> work) {
      return Futures.done().thenCompose(_ -> work.get()).whenComplete((_, _) -> release());
    }
  }

  private final class Waiter<T> {
    private final Loop loop;
    private final Claim claim;
    private final long bytes;
    private final Supplier<CompletableFuture<T>> work;
    private final CompletableFuture<T> result = new CompletableFuture<>();

    Waiter(Loop loop, Claim claim, long bytes, Supplier<CompletableFuture<T>> work) {
      this.loop = loop;
      this.claim = claim;
      this.bytes = bytes;
      this.work = work;
    }

    CompletableFuture<T> start() {
      if (claim.tryResize(bytes)) {
        return claim.during(work);
      }
      yieldUntil(loop.nowMs() + YIELD_MS);
      return result;
    }

    private void yieldUntil(long ms) {
      if (claim.tryResize(bytes)) {
        Futures.pipe(claim.during(work), result);
      } else if (loop.nowMs() >= ms && tryReserve()) {
        claim.force(bytes);
        reserveUntil(loop.nowMs() + RESERVE_MS);
      } else {
        loop.schedule(RETRY_MS, () -> yieldUntil(ms));
      }
    }

    private void reserveUntil(long ms) {
      if (fits(Kind.WRITING, bytes, bytes) || loop.nowMs() >= ms) {
        endReservation();
        Futures.pipe(claim.during(work), result);

      } else {
        loop.schedule(RETRY_MS, () -> reserveUntil(ms));
      }
    }
  }
}
