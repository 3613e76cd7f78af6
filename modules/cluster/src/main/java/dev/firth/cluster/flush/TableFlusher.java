package dev.firth.cluster.flush;

import static java.util.Objects.requireNonNull;

import dev.firth.cluster.Context;
import dev.firth.cluster.FlowLimits;
import dev.firth.cluster.KnownTable;
import dev.firth.cluster.log.Section;
import dev.firth.rows.PartitionLimits;
import dev.firth.runtime.Futures;
import dev.firth.tables.Flush;
import dev.firth.tables.StreamTable;
import dev.firth.tables.manifest.Entries;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes one table's durable rows on this node to a committed version: it cuts them into flushes,
 * uploads those side by side, and offers them in order.
 *
 * <p>All of a table's owners cut on the same wall-clock ticks, so that one commit takes the flushes
 * of all. A flush cut early for its size is uploaded at once, and offered with the tick's.
 */
public final class TableFlusher {
  private static final Logger LOG = LoggerFactory.getLogger(TableFlusher.class);

  private static final long INTERVAL_MS = 1_500;

  /** On a node with many active tables, whose commits are most of its requests. */
  private static final long BUSY_INTERVAL_MS = 1_800;

  private static final long QUIET_INTERVAL_MS = 2 * BUSY_INTERVAL_MS;

  /** Until its rows are this old, a flush waits for later ones of the same tick to be uploaded. */
  private static final long GATHER_MS = 3_000;

  private static final long BUSY_BYTES_PER_MS = 1_000;

  /** So many files take seconds to store, and have no time to wait for their tick. */
  private static final long EARLY_FILES_COST =
      PartitionLimits.PARTITIONS / 2L * FlowLimits.FILE_COST;

  private static final long RETRY_MS = 500;
  private static final long DOUBT_MS = 50;
  private static final long SLOW_MS = 7_500;

  private static final class Job {
    final List<Section> sections = new ArrayList<>();
    final CompletableFuture<Void> committed = new CompletableFuture<>();
    final FileAccount.Debt files;
    final long firstSlot;
    final long sinceMs;
    final long oldestAckWallMs;
    long bytes;
    long cost;
    long cutMs;
    long encodedMs;
    long uploadedMs;
    boolean due;
    boolean urgent;
    @Nullable Flush uploaded;

    Job(long firstSlot, long sinceMs, long oldestAckWallMs, FileAccount.Debt files) {
      this.files = files;
      this.firstSlot = firstSlot;
      this.sinceMs = sinceMs;
      this.oldestAckWallMs = oldestAckWallMs;
    }
  }

  private record Uploading(CompletableFuture<Flush> flush) {}

  private final Context context;
  private final KnownTable table;
  private final Backlog backlog;
  private final Backlog.Account account;
  private final FlushWriter writer;
  private final ArrayDeque<Job> jobs = new ArrayDeque<>();
  private @Nullable Job filling;

  private long bytesSinceTick;
  private long lastTickMs;
  private boolean busy;

  private boolean tickSet;
  private boolean committing;
  private boolean closed;

  public TableFlusher(Context context, KnownTable table, Backlog backlog) {
    this.context = context;
    this.table = table;
    this.backlog = backlog;
    this.account = backlog.openAccount();
    this.writer = new FlushWriter(context);
    this.lastTickMs = context.loop().nowMs();
  }

  public Backlog.Account account() {
    return account;
  }

  /** Takes over a section that has become durable. */
  public void add(Section section) {
    if (closed) {
      section.release();
      account.hold(-section.memoryBytes());
      account.owe(-section.cost());
      return;
    }
    Job job = filling;
    if (job == null) {
      job =
          new Job(
              section.slot(),
              context.loop().nowMs(),
              section.loggedWallMs(),
              account.files.openDebt());
      filling = job;
      jobs.addLast(job);
      backlog.setActive(this, true);
    }
    job.sections.add(section);
    job.bytes += section.memoryBytes();
    job.cost += section.cost();
    job.files.addThrough(section.slot());
    bytesSinceTick += section.memoryBytes();
    if (backlog.flushEarly(job.bytes, job.cost) || job.files.cost() >= EARLY_FILES_COST) {
      cut();
    }
    if (!tickSet) {
      tickSet = true;
      context.life().after(untilTickMs(), this::tick);
    }
  }

  /** Flushes without waiting for the tick. Completes when a head covers all rows added so far. */
  public CompletableFuture<Void> flushNow() {
    CompletableFuture<Void> all = jobs.isEmpty() ? Futures.done() : jobs.getLast().committed;
    jobs.forEach(job -> job.urgent = true);
    flush();
    return all;
  }

  /** Drops everything, because the table is gone or the log now belongs to an heir. */
  public void close() {
    closed = true;
    account.files.close();
    if (filling != null) {
      discard(filling);
      filling = null;
    }
    List<Job> dropped = List.copyOf(jobs);
    jobs.clear();
    backlog.setActive(this, false);
    FirthException stopped = new FirthException(ErrorCode.UNAVAILABLE, "Flushing has stopped");
    dropped.forEach(job -> job.committed.completeExceptionally(stopped));
  }

  public long oldestInvisibleMs() {
    return jobs.isEmpty() ? 0 : context.loop().nowMs() - jobs.getFirst().sinceMs;
  }

  long firstNeededSlot() {
    return jobs.isEmpty() ? Long.MAX_VALUE : jobs.getFirst().firstSlot;
  }

  private long untilTickMs() {
    // A spread table's rows may also have to wait out the death of a committer on another node.
    boolean brisk = busy || table.buckets() >= KnownTable.SPREAD_FROM_BUCKETS;
    long intervalMs =
        !backlog.manyTables() ? INTERVAL_MS : brisk ? BUSY_INTERVAL_MS : QUIET_INTERVAL_MS;
    long phaseMs = context.loop().wallMs() + table.ref().hashCode();
    return intervalMs - Math.floorMod(phaseMs, intervalMs);
  }

  private void tick() {
    long nowMs = context.loop().nowMs();
    busy = bytesSinceTick * context.loop().scale() > BUSY_BYTES_PER_MS * (nowMs - lastTickMs);
    bytesSinceTick = 0;
    lastTickMs = nowMs;
    tickSet = false;
    flush();
  }

  private void flush() {
    cut();
    jobs.forEach(job -> job.due = true);
    maybeCommit();
  }

  private void cut() {
    if (filling != null) {
      Job job = filling;
      filling = null;
      account.files.flushWasCut();
      job.cutMs = context.loop().nowMs();
      write(job, context.loop().wallMs());
    }
  }

  private void write(Job job, long throughMs) {
    Futures.on(
        account
            .pay(job.cost, job.sinceMs, () -> encodeAndUpload(job, throughMs))
            .thenCompose(Uploading::flush),
        flush -> {
          account.hold(-job.bytes);
          job.files.close();
          maybePause(flush);
          job.uploaded = flush;
          job.uploadedMs = context.loop().nowMs();
          maybeCommit();
        },
        error -> {
          if (job.sections.isEmpty()) {
            discard(job);
            // The rows are now only in the log, which an heir will read.
            context.life().end("a flush of " + table + " failed: " + error.getMessage());
          } else {
            LOG.error("Could not encode rows of {}; they stay in the log", table, error);
            context
                .loop()
                .schedule(RETRY_MS, closed ? () -> discard(job) : () -> write(job, throughMs));
          }
        });
  }

  /** A flush of very many files leaves the queue of flushes early, as it would block it. */
  private CompletableFuture<Uploading> encodeAndUpload(Job job, long throughMs) {
    StreamTable current = table.current();
    List<Section> sections = List.copyOf(job.sections);
    return writer
        .encode(current.layout(), () -> sections.stream().flatMap(s -> s.rows().stream()).toList())
        .thenCompose(
            encoded -> {
              job.encodedMs = context.loop().nowMs();
              encoded.whenRowsAreFree(() -> sections.forEach(Section::release));
              job.sections.clear();
              encoded.afterEachFile(job.files::payOne);
              CompletableFuture<Flush> upload =
                  writer.upload(
                      current, context.self().id(), encoded, job.oldestAckWallMs, throughMs);
              return encoded.leadingFilesStored().thenApply(_ -> new Uploading(upload));
            });
  }

  /** Rows that arrive in time have at most two partitions, and then no call is spent on this. */
  private void maybePause(Flush flush) {
    int files = flush.files().stream().mapToInt(Entries::files).sum();
    if (files > 2) {
      Futures.on(
          context.streams().pauseAfter(table.ref(), files), account.files::pauseFor, _ -> {});
    }
  }

  private void discard(Job job) {
    job.sections.forEach(Section::release);
    account.hold(-job.bytes);
    account.owe(-job.cost);
    job.files.close();
  }

  private void maybeCommit() {
    List<Job> due = jobs.stream().takeWhile(job -> job.due).toList();
    List<Job> ready = due.stream().takeWhile(job -> job.uploaded != null).toList();
    boolean worthWaiting = ready.size() < due.size() && oldestInvisibleMs() < GATHER_MS;
    if (committing || ready.isEmpty() || worthWaiting) {
      return;
    }
    committing = true;
    if (backlog.inDoubt()) {
      // Heirs may be rescuing these rows, and a commit of some would make them start again.
      commitAfter(DOUBT_MS);
      return;
    }
    List<Flush> flushes = ready.stream().map(job -> requireNonNull(job.uploaded)).toList();
    Futures.on(
        ready.getFirst().urgent
            ? context.streams().commitUrgently(table.ref(), flushes)
            : context.streams().commit(table.ref(), flushes),
        head -> {
          committing = false;
          table.learn(head);
          if (!closed && head.isPresent()) {
            settle(ready, head.get());
          }
        },
        error -> {
          LOG.warn("Could not commit to {}; trying again: {}", table, error.toString());
          commitAfter(RETRY_MS);
        });
  }

  private void commitAfter(long delayMs) {
    context
        .life()
        .after(
            delayMs,
            () -> {
              committing = false;
              maybeCommit();
            });
  }

  private void settle(List<Job> offered, StreamTable head) {
    if (!offered.stream().allMatch(job -> covers(head, requireNonNull(job.uploaded)))) {
      context.life().end("an heir has committed some of its rows of " + table);
      return;
    }
    reportIfSlow(offered.getFirst());
    offered.forEach(_ -> jobs.removeFirst());
    backlog.committed();
    backlog.setActive(this, !jobs.isEmpty());
    offered.forEach(job -> job.committed.complete(null));
    maybeCommit();
  }

  private void reportIfSlow(Job job) {
    if (oldestInvisibleMs() > SLOW_MS) {
      LOG.warn(
          "Rows of {} took {} ms to become visible: {} to encode, {} to upload and {} to commit",
          table,
          oldestInvisibleMs(),
          job.encodedMs - job.cutMs,
          job.uploadedMs - job.encodedMs,
          context.loop().nowMs() - job.uploadedMs);
    }
  }

  private static boolean covers(StreamTable head, Flush flush) {
    return flush.ranges().stream().allMatch(r -> head.committed().get(r.bucket()) >= r.to());
  }
}
