package dev.firth.client;

import static java.util.Objects.requireNonNull;

import dev.firth.client.schema.StoredWrite;
import dev.firth.client.spool.AppendTimes.Moment;
import dev.firth.client.spool.Entry;
import dev.firth.client.spool.Spool;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.TableName;
import dev.firth.wire.TableRef;
import dev.firth.wire.Timeouts;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Empties a spool into its table, in order, on a thread of its own.
 *
 * <p>It works in attempts. Each has a new session, which takes nothing more once it has given a
 * write up. The next attempt starts again from the oldest record.
 */
final class SpoolSender {
  private static final System.Logger LOG = System.getLogger(SpooledWriter.class.getName());
  private static final int WINDOW_WRITES = 4096;
  private static final long WINDOW_BYTES = 16 << 20;

  /** The stored bytes that all spools may have under way. They are many times larger as values. */
  private static final long PROCESS_BYTES = Runtime.getRuntime().maxMemory() / 64;

  private static final AtomicInteger RUNNING = new AtomicInteger();
  private static final long LONGEST_PAUSE_MS = 5_000;
  private static final String AFTER_DAMAGE =
      ". Later writes go on. If you have a whole copy of the file, close the writer and put it back";

  private static final String REMADE =
      "The table has been dropped and made again since this was written. Resend the refused writes if they belong in the new one";

  /** A record in the window. One that {@code wasKeptBack} was refused by the client itself. */
  private record Sent(Entry entry, CompletableFuture<?> outcome, boolean wasKeptBack) {
    @Nullable FirthException refusal() {
      try {
        Waits.result(outcome);
        return null;
      } catch (FirthException e) {
        return e;
      }
    }

    /** An earlier run may have sent it while it still fitted. No other write has its ID. */
    boolean mayBeStored() {
      FirthException refusal = refusal();
      return refusal != null && refusal.code().isMisfit();
    }

    String id() {
      return StoredWrite.idOf(entry.data());
    }
  }

  private final Spool spool;
  private final String table;
  private final BiFunction<Duration, RestoreWatch, TableWriter> connect;
  private final Semaphore work = new Semaphore(0);
  private final Semaphore hurry = new Semaphore(0);
  private Duration patience;
  private RestoreWatch restores = new RestoreWatch(this::reportLoss);

  /** The table that the name last led to, in any run. */
  private @Nullable UUID reached;

  private long windowBytes = WINDOW_BYTES;
  private long settled;
  private Failures refusals = new Failures();
  private volatile @Nullable TableLayout layout;
  private volatile @Nullable String trouble;
  private volatile boolean stopped;

  /**
   * Does nothing until it is started.
   *
   * @param connect gives a writer with a new session, which gives up after so long
   */
  SpoolSender(
      Spool spool,
      String table,
      Duration patience,
      BiFunction<Duration, RestoreWatch, TableWriter> connect) {
    this.spool = spool;
    this.table = table;
    this.patience = patience;
    this.connect = connect;
    reached = restores.load(TableName.parse(table), spool.inheritedAcknowledged());
    FirthException inherited = spool.inheritedFailure();
    if (inherited != null) {
      refusals.add(inherited);
    }
  }

  void start() {
    RUNNING.incrementAndGet();
    Thread thread = new Thread(this::run, "firth-spool");
    thread.setDaemon(true);
    thread.start();
  }

  /** Null until the table has been reached. */
  @Nullable TableLayout layout() {
    return layout;
  }

  /** Why the last attempt failed, unless the table has answered since. */
  @Nullable String trouble() {
    return trouble;
  }

  void wake() {
    work.release();
  }

  /** Cuts the pause between two attempts short. */
  void hurry() {
    hurry.release();
  }

  void stop() {
    stopped = true;
    wake();
    hurry();
  }

  synchronized void reportRefusals() {
    Failures since = refusals;
    refusals = new Failures();
    if (!since.isEmpty()) {
      spool.forgetUnreported();
    }
    since.throwIfAny();
  }

  private void run() {
    int failures = 0;
    while (!stopped) {
      settled = 0;
      try {
        attempt();
      } catch (IOException | RuntimeException | OutOfMemoryError e) {
        windowBytes = e instanceof OutOfMemoryError ? Math.max(1, windowBytes() / 2) : windowBytes;
        String reason = e instanceof FirthException ? e.getMessage() : e.toString();
        if (trouble == null && !stopped) {
          LOG.log(Level.WARNING, "Writes to " + table + " wait in the spool: " + reason);
        }
        trouble = reason;
        failures = settled > 0 ? 1 : failures + 1;
        await(hurry, Timeouts.backoffMs(failures, LONGEST_PAUSE_MS, ThreadLocalRandom.current()));
      }
    }
    RUNNING.decrementAndGet();
  }

  private long windowBytes() {
    return Math.min(windowBytes, PROCESS_BYTES / RUNNING.get());
  }

  private static void await(Semaphore bell, long timeoutMs) {
    Waits.interruptibly(
        () -> {
          if (bell.tryAcquire(timeoutMs, TimeUnit.MILLISECONDS)) {
            bell.drainPermits();
          }
        });
  }

  private void attempt() throws IOException {
    restores = restores.successor();
    TableWriter writer = connect.apply(patience, restores);
    try {
      writer.requireWritable();
      trouble = null;
      spool.rewind();
      setAsideIfRemade(writer);
      sendAll(writer);
    } finally {
      if (writer.outbox.hasHalted() && settled == 0 && patience.toDays() == 0) {
        // The link may be too slow for the first write.
        patience = patience.multipliedBy(2);
      }
      writer.outbox.disconnect();
    }
  }

  /** Writes that were made for a table that has been dropped must not enter its successor. */
  private void setAsideIfRemade(TableWriter writer) throws IOException {
    TableRef current = writer.layout().table();
    if (reached != null && !reached.equals(current.uuid())) {
      Moment asked = Moment.now();
      OptionalLong agoMs = writer.droppedMsAgo(reached);
      if (agoMs.isPresent()) {
        Moment dropped = asked.answered().minus(agoMs.getAsLong());
        while (spool.hasRecordBefore(dropped)) {
          Entry entry = requireNonNull(spool.read());
          if (entry.state() == Entry.State.INTACT) {
            setAside(entry, new FirthException(ErrorCode.STALE_TABLE, REMADE));
          } else {
            skip(entry);
          }
          spool.remove(entry);
        }
        restores.latestIn(new TableRef(reached, current.name())).clear();
        spool.saveAcknowledged(restores.save(current));
      }
    }
    reached = current.uuid();
  }

  private void sendAll(TableWriter writer) throws IOException {
    Deque<Sent> window = new ArrayDeque<>();
    long bytes = 0;
    while (!stopped) {
      layout = writer.layout();
      List<Sent> ended = window.stream().takeWhile(sent -> sent.outcome().isDone()).toList();
      if (!ended.isEmpty()) {
        spool.saveAcknowledged(restores.save(writer.layout().table()));
        settle(ended, writer);
      }
      for (int n = 0; n < ended.size(); n++) {
        bytes -= window.remove().entry().data().length;
      }
      List<Entry> batch = new ArrayList<>();
      while (window.size() + batch.size() < WINDOW_WRITES && bytes < windowBytes()) {
        Entry next = spool.read();
        if (next == null) {
          break;
        }
        batch.add(next);
        bytes += next.data().length;
      }
      if (batch.isEmpty()) {
        await(work, Long.MAX_VALUE);
      } else {
        send(batch, writer, window);
      }
    }
  }

  /** One look at the table, at the first misfit, serves all records that were read before it. */
  private void send(List<Entry> batch, TableWriter writer, Deque<Sent> window) {
    boolean hasLooked = false;
    for (int n = 0; n < batch.size() && !stopped; n++) {
      Sent sent = send(batch.get(n), writer);
      if (sent.wasKeptBack() && !hasLooked) {
        // A failed look ends the attempt, before a later write can pass.
        layout = writer.reloadLayout();
        hasLooked = true;
        sent = send(batch.get(n), writer);
      }
      CompletableFuture<?> unused = sent.outcome().whenComplete((result, failure) -> wake());
      window.add(sent);
    }
  }

  private Sent send(Entry entry, TableWriter writer) {
    if (entry.state() != Entry.State.INTACT) {
      return new Sent(entry, CompletableFuture.completedFuture(entry), false);
    }
    FirthException misfit;
    try {
      StoredWrite write = StoredWrite.decode(entry.data());
      return new Sent(entry, writer.writeUnasked(write.id(), write.rows()), false);
    } catch (FirthException e) {
      if (!mayBeOwnFault(e.code())) {
        throw e;
      }
      misfit = e;
    } catch (RuntimeException | StackOverflowError e) {
      misfit = new FirthException(ErrorCode.INVALID, "The client cannot convert a write: " + e, e);
    }
    return new Sent(entry, CompletableFuture.failedFuture(misfit), true);
  }

  private void settle(List<Sent> ended, TableWriter writer) throws IOException {
    Set<String> stored = null;
    for (Sent sent : ended) {
      Entry entry = sent.entry();
      FirthException refusal = sent.refusal();
      if (refusal != null) {
        if (!mayBeOwnFault(refusal.code()) || writer.outbox.hasHalted()) {
          throw refusal;
        }
        if (stored == null) {
          List<String> ids = ended.stream().filter(Sent::mayBeStored).map(Sent::id).toList();
          stored = ids.isEmpty() ? Set.of() : writer.usedAmong(ids);
          writer.requireWritable();
        }
        if (!(sent.mayBeStored() && stored.contains(sent.id()))) {
          setAside(entry, refusal);
        }
      } else if (entry.state() != Entry.State.INTACT) {
        skip(entry);
      }
      spool.remove(entry);
      settled++;
    }
  }

  private boolean mayBeOwnFault(ErrorCode code) {
    // A conflict is final only in an attempt that has just looked the table up.
    return code.isMisfit()
        || code == ErrorCode.ID_REUSED
        || code == ErrorCode.FORBIDDEN
        || (code == ErrorCode.CONFLICT && settled == 0);
  }

  private void setAside(Entry entry, FirthException refusal) {
    FirthException failure;
    synchronized (this) {
      failure = spool.setAside(entry, refusal);
      refusals.add(failure);
    }
    LOG.log(Level.ERROR, failure.getMessage());
  }

  private void reportLoss(FirthException failure) {
    synchronized (this) {
      spool.saveUnreported(failure);
      refusals.add(failure);
    }
    LOG.log(Level.ERROR, failure.getMessage());
  }

  private void skip(Entry entry) {
    if (entry.state() == Entry.State.UNFINISHED) {
      LOG.log(Level.WARNING, "Dropped an unfinished write: " + entry.where());
    } else {
      String cause =
          entry.isCut()
              ? "A file was deleted, cut or replaced, and lacks "
              : "The disk has damaged ";
      setAside(entry, new FirthException(ErrorCode.INVALID, cause + entry.where() + AFTER_DAMAGE));
    }
  }
}
