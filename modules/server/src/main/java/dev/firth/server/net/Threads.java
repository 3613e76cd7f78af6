package dev.firth.server.net;

import dev.firth.rowformat.Swelling;
import dev.firth.runtime.HeapBudget;
import dev.firth.store.http.Transport;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * All of a node's threads. None of the pools is shared between work that clients can cause at will
 * and work that the promises depend on.
 *
 * <p>On a full machine, debts are paid first. Heartbeats, commits and takeovers have the usual
 * priority, flushes a lower one, and new writes and upkeep the lowest. On a large machine the few
 * threads that read streams can crowd nothing out, and a low priority would only let other programs
 * starve them.
 */
public final class Threads implements AutoCloseable {
  private static final int CORES = Runtime.getRuntime().availableProcessors();
  private static final boolean LARGE = CORES >= 16;
  private static final int FLUSHES = LARGE ? Thread.NORM_PRIORITY : Thread.MIN_PRIORITY + 1;
  private static final int NEW_WORK = Thread.MIN_PRIORITY;
  private static final int STREAMS = LARGE ? Thread.NORM_PRIORITY : NEW_WORK;

  /** A row with millions of values takes up to half of this while it is flushed. */
  private static final long HEAP_PER_HUGE_ROW = 256 << 20;

  private final EventLoopGroup protocolGroup = Transport.newGroup("protocol", 1);
  private final EventLoopGroup calls = LARGE ? Transport.newGroup("calls", 1) : protocolGroup;
  private final EventLoopGroup pulseGroup = Transport.newGroup("pulse", 1);
  private final EventLoopGroup io = Transport.newGroup("io", Math.clamp(CORES / 2, 1, 4), NEW_WORK);
  private final EventLoopGroup streams =
      Transport.newGroup("stream", Math.clamp(CORES / 2, 1, 2), STREAMS);
  private final EventLoopGroup forwarded = Transport.newGroup("forwarded", 1, STREAMS);
  private final EventLoopGroup store = Transport.newGroup("store", Math.clamp(CORES / 2, 1, 2));
  private final ExecutorService compute =
      pool("compute", Math.clamp(CORES / 2, 2, 4), Thread.NORM_PRIORITY);
  private final ExecutorService bulk = pool("bulk", Math.clamp(CORES, 2, 8), FLUSHES);
  private final ExecutorService parsers = pool("parse", Math.clamp(CORES / 2, 1, 4), NEW_WORK);
  private final ExecutorService readers = pool("readers", Math.clamp(CORES / 2, 1, 4), NEW_WORK);
  private final ExecutorService background = pool("background", Math.ceilDiv(CORES, 2), NEW_WORK);
  private final CpuMeter cpu = new CpuMeter();
  private final HeapBudget heap =
      new HeapBudget(Runtime.getRuntime().maxMemory(), () -> System.nanoTime() / 1_000_000);
  private final Swelling hugeRows =
      new Swelling(Math.clamp(heap.heapBytes() / HEAP_PER_HUGE_ROW, 1, 1024), heap);
  private final NettyLoop protocol = loopOn(protocolGroup);
  private final NettyLoop pulse = loopOn(pulseGroup);

  public Threads() {
    var _ =
        io.scheduleWithFixedDelay(
            BlockPool.SHARED::shrink,
            BlockPool.SHRINK_MS,
            BlockPool.SHRINK_MS,
            TimeUnit.MILLISECONDS);
  }

  /** Runs the node, and its calls to other nodes. */
  public NettyLoop protocol() {
    return protocol;
  }

  /** Runs heartbeats, and their connections to the store. */
  public NettyLoop pulse() {
    return pulse;
  }

  /** Runs HTTP and Flight connections and TLS handshakes, and converts small writes. */
  public EventLoopGroup io() {
    return io;
  }

  /** Runs the stream protocol's connections. */
  public EventLoopGroup streams() {
    return streams;
  }

  /**
   * Runs the connections on which peers forward shares. Each stands for thousands of clients, and
   * among theirs it would get one client's turn.
   */
  public EventLoopGroup forwarded() {
    return forwarded;
  }

  /**
   * Runs the connections on which peers call, and those that carry rows to them. On a large machine
   * the protocol loop is full long before the cores are, so it is spared their copying.
   */
  public EventLoopGroup calls() {
    return calls;
  }

  /** Runs connections to the store. */
  public EventLoopGroup store() {
    return store;
  }

  /** Converts large writes. Its queue is bounded by the memory that their bodies may take. */
  public Executor parsers() {
    return parsers;
  }

  /** The thread of {@link #io} that makes this call. */
  public EventExecutor currentIo() {
    for (EventExecutor thread : io) {
      if (thread.inEventLoop()) {
        return thread;
      }
    }
    throw new IllegalStateException(Thread.currentThread() + " is not an I/O thread");
  }

  /** Why this process can no longer serve, and should be restarted, if that is so. */
  public Optional<String> trouble() {
    for (EventLoopGroup group : List.of(io, streams, forwarded, calls, pulseGroup, store)) {
      for (EventExecutor thread : group) {
        if (thread.isShuttingDown()) {
          return Optional.of("One of its threads has ended");
        }
      }
    }
    return BlockPool.SHARED.isExhausted()
        ? Optional.of("Its direct memory is used up")
        : Optional.empty();
  }

  @Override
  public void close() {
    List.of(compute, bulk, parsers, readers, background).forEach(ExecutorService::shutdownNow);
    List.of(io, streams, forwarded, calls, protocolGroup, pulseGroup, store).stream()
        .map(group -> group.shutdownGracefully(0, 1, TimeUnit.SECONDS))
        .toList()
        .forEach(end -> end.awaitUninterruptibly(2, TimeUnit.SECONDS));
  }

  private NettyLoop loopOn(EventLoopGroup group) {
    return new NettyLoop(
        group.next(),
        compute,
        task -> bulk.execute(() -> hugeRows.flush(task)),
        readers,
        task -> background.execute(() -> runThenRest(task)),
        cpu,
        heap);
  }

  /**
   * Background work may have half the cores. If the node needs more than the other half, each
   * thread rests for as long as it ran.
   */
  private void runThenRest(Runnable task) {
    long startNs = System.nanoTime();
    cpu.runInBackground(task);
    if (CORES == 1 || cpu.lastBusy() > 0.5) {
      LockSupport.parkNanos(System.nanoTime() - startNs);
    }
  }

  private static ExecutorService pool(String name, int threads, int priority) {
    return Executors.newFixedThreadPool(threads, new DefaultThreadFactory(name, true, priority));
  }
}
