package dev.firth.client.net;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.System.Logger.Level;
import java.nio.ByteBuffer;
import java.nio.channels.Selector;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;

/**
 * One thread that serves any number of clients. It owns the buffers through which all their bytes
 * pass, so that a connection needs none. Only {@link #execute} may be called from other threads.
 */
public final class IoThread extends Thread {
  private static final System.Logger LOG = System.getLogger(IoThread.class.getName());
  private static final long START_NANOS = System.nanoTime();
  private static final long TICK_MS = 100;
  private static final long SLOWEST_TICK_MS = 300;
  private static final long TICKS_PER_MS = 10;
  private static final int TASKS_PER_TURN = 4096;
  private static final int MANY_CLIENTS = 100;
  private static final long BUSY_TURN_NS = 3_000_000;
  private static final int SEND_BYTES = 256 << 10;
  private static final int RECEIVE_BYTES = 64 << 10;

  /** Covers the framing of TLS records, and the engine's need of room for one more. */
  private static final int TLS_SLACK_BYTES = 64 << 10;

  final ByteBuffer plainOut = ByteBuffer.allocateDirect(SEND_BYTES);
  final ByteBuffer cipherOut = ByteBuffer.allocateDirect(SEND_BYTES + TLS_SLACK_BYTES);
  final ByteBuffer socketIn = ByteBuffer.allocateDirect(RECEIVE_BYTES);
  final ByteBuffer plainIn = ByteBuffer.allocate(RECEIVE_BYTES + TLS_SLACK_BYTES);

  private record Timer(long atMs, Runnable task) {}

  final Selector selector;

  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final Queue<Runnable> endOfTurn = new ArrayDeque<>();
  private final Queue<Timer> timers = new PriorityQueue<>(Comparator.comparingLong(Timer::atMs));
  private final Set<Runnable> tickers = new LinkedHashSet<>();
  private final AtomicBoolean asleep = new AtomicBoolean();
  private boolean finished;
  private boolean hadWork;
  private long turnStartNs;

  private IoThread(int index) throws IOException {
    super("firth-io-" + index);
    selector = Selector.open();
  }

  static IoThread start(int index) {
    try {
      IoThread thread = new IoThread(index);
      thread.setDaemon(true);
      thread.start();
      return thread;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The client's clock: monotonic, and above zero. */
  public static long nowMs() {
    return 1 + (System.nanoTime() - START_NANOS) / 1_000_000;
  }

  public static boolean isCurrent() {
    return Thread.currentThread() instanceof IoThread;
  }

  public void execute(Runnable task) {
    tasks.add(task);
    if (asleep.get() && asleep.compareAndSet(true, false)) {
      selector.wakeup();
    }
  }

  /**
   * Runs a task every tenth of a second, or up to three on a thread with thousands of clients.
   * Ticks stand in for timers, which would cost per write.
   */
  public void startTicks(Runnable ticker) {
    tickers.add(ticker);
  }

  public void stopTicks(Runnable ticker) {
    tickers.remove(ticker);
  }

  /** For this thread only. */
  void after(long delayMs, Runnable task) {
    timers.add(new Timer(nowMs() + delayMs, task));
  }

  /** Runs a task after this turn's others, so that their writes share a system call. */
  void atEndOfTurn(Runnable task) {
    endOfTurn.add(task);
  }

  void finish() {
    execute(() -> finished = true);
  }

  @Override
  public void run() {
    try (selector) {
      long tickAtMs = 0;
      while (!finished) {
        napIfBusy();
        turnStartNs = System.nanoTime();
        select(Math.min(tickAtMs, nextTimerMs()) - nowMs());
        runSome(tasks, TASKS_PER_TURN);
        for (long nowMs = nowMs(); nextTimerMs() <= nowMs; ) {
          runSafely(timers.remove().task());
        }
        if (nowMs() >= tickAtMs) {
          tickers.forEach(IoThread::runSafely);
          tickAtMs = nowMs() + Math.min(TICK_MS + tickers.size() / TICKS_PER_MS, SLOWEST_TICK_MS);
        }
        runSome(endOfTurn, Integer.MAX_VALUE);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private long nextTimerMs() {
    return timers.isEmpty() ? Long.MAX_VALUE : timers.element().atMs();
  }

  /**
   * Answers to many clients come one by one, microseconds apart. Being woken for each costs more
   * than reading it, on both sides, so a thread that has just had some lets the next ones gather.
   */
  private void napIfBusy() {
    if (hadWork && tickers.size() >= MANY_CLIENTS) {
      LockSupport.parkNanos(turnStartNs + BUSY_TURN_NS - System.nanoTime());
    }
    hadWork = !tasks.isEmpty();
  }

  private void select(long waitMs) throws IOException {
    asleep.set(true);
    if (waitMs > 0 && tasks.isEmpty()) {
      selector.select(key -> ready((Runnable) key.attachment()), waitMs);
    } else {
      selector.selectNow(key -> ready((Runnable) key.attachment()));
    }
    asleep.set(false);
  }

  private void ready(Runnable socket) {
    asleep.lazySet(false);
    hadWork = true;
    runSafely(socket);
  }

  private static void runSome(Queue<Runnable> queue, int limit) {
    Runnable task;
    for (int i = 0; i < limit && (task = queue.poll()) != null; i++) {
      runSafely(task);
    }
  }

  private static void runSafely(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException e) {
      LOG.log(Level.ERROR, "A task of the Firth client failed", e);
    }
  }
}
