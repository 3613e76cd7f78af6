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
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The memory that a node holds for its clients' bytes, on any port: requests that have arrived in
 * part or wait to be taken in, and answers that have not been read. It is charged as bytes arrive.
 * Any thread may call.
 *
 * <p>Two rules keep one client from taking it from others. The larger a claim, the more it must
 * leave free for smaller ones. And when memory is short, it is taken back from the clients that are
 * not keeping up, whose connections are closed.
 *
 * <p>An upload that is refused starts again from its first byte. So a large one is promised the
 * room for all of it at its start: see {@link Claim#expect}. Slow links keep their promises for
 * minutes, so those may take only three quarters. The rest is for all other claims, and for uploads
 * that need no promise because they arrive quickly.
 */
public final class BodyBudget {
  /** The least limit at which the largest write fits both compressed and expanded. */
  public static final long LEAST_BYTES = (2L * Limits.WRITE_BYTES + (4 << 20)) / 3 * 4;

  /** A claim this small may take the last of the memory. The largest leaves a quarter. */
  private static final double SMALL_BYTES = 4 << 10;

  /** A client keeps up if it sends or reads fast enough to move what it holds in this time. */
  public static final long STALLED_MS = 2 * Timeouts.HANDOFF_MS;

  /**
   * A large upload keeps up if all of it would arrive in this time, which is twice as long as the
   * clients wait by default. Evicting one that is merely slow would let none on such links end.
   */
  private static final long UPLOAD_MS = 240_000;

  /** An upload without a promise has this long to get up to speed. */
  private static final long QUICK_START_MS = Timeouts.OVERDUE_MS / 2;

  /** It must then keep a pace at which all of it arrives in this time. */
  private static final long QUICK_UPLOAD_MS = 2 * Timeouts.SILENT_MS;

  /** An upload of up to this size has little to lose, and needs no promise. */
  private static final long SMALL_UPLOAD_BYTES = 32 << 10;

  /** Looking for clients that are behind visits them all, so it is not done for every refusal. */
  private static final long SEARCH_SPACING_MS = Timeouts.OVERDUE_MS / 10;

  private final long limit;
  private final LongSupplier clock;
  private final HeapBudget heap;
  private final MemoryUse use;
  private final AtomicLong used = new AtomicLong();
  private final AtomicLong promised = new AtomicLong();

  /** The part of {@link #used} that uploads hold while they have a promise. */
  private final AtomicLong arriving = new AtomicLong();

  private final Set<Claim> openEnded = ConcurrentHashMap.newKeySet();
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
    heap.watch(use, this::spokenFor);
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
   * Senders that wait for their turn at a full table may hold half of what large uploads leave, and
   * leave the rest to others.
   */
  public boolean hasRoomToWait() {
    return used.get() < (limit + arriving.get()) / 2;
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

  private long spokenFor() {
    return used.get() + promised.get();
  }

  /** What the uploads that have a promise hold, or will. */
  private long setAside() {
    return arriving.get() + promised.get();
  }

  private long ceilingFor(long claimBytes) {
    return ceilingFor(claimBytes, limit);
  }

  private static long ceilingFor(long claimBytes, long roomBytes) {
    double size = Math.log(claimBytes / SMALL_BYTES) / Math.log(Limits.WRITE_BYTES / SMALL_BYTES);
    return roomBytes - (long) (Math.clamp(size, 0, 1) * (double) roomBytes / 4);
  }

  /** The ceiling on {@link #used} for a claim that keeps to the room that promises leave. */
  private long ceilingBesidePromises(long claimBytes) {
    return arriving.get() + ceilingFor(claimBytes, limit - setAside());
  }

  /** A claim and its size at one moment, since sizes change while they are sorted. */
  private record Holder(Claim claim, long bytes) {}

  /** Evicts those that are behind, the largest first, until no more than this is spoken for. */
  private void reclaim(long targetBytes, Claim spared) {
    long nowMs = clock.getAsLong();
    long dueMs = searchAtMs.get();
    if (nowMs < dueMs || !searchAtMs.compareAndSet(dueMs, nowMs + SEARCH_SPACING_MS)) {
      return;
    }
    awaitingClients.stream()
        .filter(claim -> claim != spared && nowMs > claim.behindAtMs)
        .map(claim -> new Holder(claim, claim.size()))
        .sorted(Comparator.comparingLong(Holder::bytes).reversed())
        .takeWhile(_ -> spokenFor() > targetBytes)
        .forEach(holder -> holder.claim().evict());
  }

  /** Evicts uploads of unknown length that have come no further than this, the smallest first. */
  private void makeWayFor(Claim upload, BooleanSupplier fits) {
    long ownBytes = upload.held();
    List<Holder> lesser =
        openEnded.stream()
            .filter(claim -> claim != upload)
            .map(claim -> new Holder(claim, claim.held()))
            .filter(holder -> holder.bytes() <= ownBytes)
            .sorted(Comparator.comparingLong(Holder::bytes))
            .toList();
    for (int i = 0; i < lesser.size() && !fits.getAsBoolean(); i++) {
      lesser.get(i).claim().evict();
    }
  }

  /** One holder's part of the budget. Its holder uses it from one thread at a time. */
  public final class Claim {
    private final @Nullable Runnable hangUp;
    private long held;

    /** What is left of its promise. */
    private long due;

    /** Whether a large upload is arriving. Its buffers may take all of its promise early. */
    private boolean isUpload;

    /** When the large upload began, and what the claim held then and will hold at its end. */
    private long beganMs;

    private long firstBytes;
    private long lastBytes;

    /** Whether a large upload is arriving without a promise, and so must be quick. */
    private boolean isUnpromised;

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
      if (isTooSlow()) {
        promise(Math.max(bytes, lastBytes - held()));
      }
      if (growAsPromised(bytes)) {
        return;
      }
      long ceiling = ceilingToGrowBy(bytes);
      if (used.get() + bytes > ceiling) {
        reclaim(Math.min(limit / 2, ceiling - bytes), this);
        ceiling = ceilingToGrowBy(bytes);
      }
      growBelow(ceiling, bytes);
    }

    /**
     * Asks for room for so many more bytes, which the client has announced, until it has {@link
     * #arrived}. It is still charged as it grows. If there is no room to promise, it may go on only
     * while it is quick. Throws {@link ErrorCode#OVERLOADED} if it would not fit even then.
     */
    public void expect(long bytes) {
      if (bytes <= SMALL_UPLOAD_BYTES) {
        return;
      }
      begin(held() + bytes);
      if (!tryPromiseOrReclaim(bytes) && !goOnUnpromised(bytes)) {
        throw full();
      }
    }

    /**
     * As {@link #grow}, for an upload whose length is not known, so that only its next step can be
     * promised. When memory is short, those that have sent the least make way for it.
     */
    public void growOpenEnded(long bytes) {
      if (held() + bytes > 2 * SMALL_UPLOAD_BYTES) {
        begin(held() + bytes);
        if (!tryPromiseOrReclaim(bytes) && !goOnUnpromised(bytes)) {
          makeWayFor(this, () -> canPromise(bytes));
          promise(bytes);
        }
        becomeOpenEnded();
      }
      grow(bytes);
    }

    /** Whether so many more bytes would leave nearly all of the budget free. */
    public boolean isPlentiful(long bytes) {
      return used.get() + bytes <= limit / 8;
    }

    /** Notes that the upload has ended, and gives up what is left of its promise. */
    public synchronized void arrived() {
      isUnpromised = false;
      dropPromise();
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

    public synchronized void release() {
      update(0, 0);
      arrived();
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
        long earnedMs = (isUpload ? UPLOAD_MS : STALLED_MS) * bytes / size();
        long fromMs = Math.max(behindAtMs, nowMs - Timeouts.SILENT_MS);
        behindAtMs = Math.min(fromMs + earnedMs, nowMs + Timeouts.SILENT_MS);
      }
    }

    private synchronized long held() {
      return held;
    }

    private synchronized long size() {
      return held + due;
    }

    private synchronized long ceilingToGrowBy(long bytes) {
      if (isUnpromised) {
        return ceilingBesidePromises(held + bytes);
      } else if (used.get() + bytes < limit / 2) {
        // Most of the time the budget is far from full, and the ceiling need not be worked out.
        return limit;
      }
      return Math.max(ceilingFor(held + bytes), ceilingBesidePromises(held + bytes));
    }

    private synchronized void begin(long totalBytes) {
      if (!isUpload && !isUnpromised) {
        beganMs = clock.getAsLong();
        firstBytes = held;
      }
      lastBytes = totalBytes;
    }

    private synchronized boolean isTooSlow() {
      return isUnpromised && !isQuick();
    }

    private synchronized boolean isQuick() {
      long earnedMs = QUICK_UPLOAD_MS * Math.max(0, held - firstBytes) / (lastBytes - firstBytes);
      return clock.getAsLong() <= beganMs + QUICK_START_MS + earnedMs;
    }

    /** Lets a quick upload go on, if so many more bytes fit in the room that promises leave. */
    private synchronized boolean goOnUnpromised(long bytes) {
      boolean fits = used.get() + bytes <= ceilingBesidePromises(held + bytes);
      if (evicted || !isQuick() || !fits || !heapHasRoom(bytes)) {
        return false;
      }
      dropPromise();
      isUnpromised = true;
      return true;
    }

    private synchronized boolean canPromise(long bytes) {
      return !evicted
          && spokenFor() + bytes <= ceilingFor(held + bytes)
          && setAside() + (isUpload ? 0 : held) + bytes <= largestClaim()
          && heapHasRoom(bytes);
    }

    private boolean tryPromiseOrReclaim(long bytes) {
      if (tryPromise(bytes)) {
        return true;
      }
      reclaim(Math.min(limit / 2, largestClaim() - bytes), this);
      return tryPromise(bytes);
    }

    private synchronized boolean heapHasRoom(long bytes) {
      return held + bytes > HeapBudget.SMALL_BYTES
          ? heap.hasRoomToGrow(use, size(), bytes)
          : heap.admitsSmall(use.kind());
    }

    private void promise(long bytes) {
      if (!tryPromise(bytes)) {
        throw full();
      }
    }

    private synchronized boolean tryPromise(long bytes) {
      if (!canPromise(bytes)) {
        return false;
      }
      isUnpromised = false;
      setUpload(true);
      update(held, bytes);
      return true;
    }

    private void dropPromise() {
      if (isUpload) {
        update(held, 0);
        setUpload(false);
      }
    }

    private synchronized void becomeOpenEnded() {
      if (isUpload) {
        openEnded.add(this);
      }
    }

    private void setUpload(boolean now) {
      if (isUpload != now) {
        isUpload = now;
        arriving.addAndGet(now ? held : -held);
        openEnded.remove(this);
      }
    }

    /** The heap has counted these bytes already, and they may take the last of the budget. */
    private synchronized boolean growAsPromised(long bytes) {
      boolean isKept = due > 0 && bytes <= due && used.get() + bytes <= limit;
      if (isKept) {
        add(bytes);
      }
      return isKept;
    }

    private synchronized void growBelow(long ceiling, long bytes) {
      if (evicted || used.get() + bytes > ceiling || !heapHasRoom(bytes)) {
        throw full();
      }
      add(bytes);
    }

    private synchronized void shrinkTo(long bytes) {
      add(Math.min(0, bytes - held));
    }

    private void add(long bytes) {
      update(held + bytes, due - Math.clamp(bytes, 0, due));
    }

    private void update(long nowHeld, long nowDue) {
      used.addAndGet(nowHeld - held);
      if (isUpload) {
        arriving.addAndGet(nowHeld - held);
        promised.addAndGet(nowDue - due);
      }
      held = nowHeld;
      due = nowDue;
      if (listed != (awaitsClient && size() > 0)) {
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
        release();
      }
      requireNonNull(hangUp).run();
    }
  }
}
