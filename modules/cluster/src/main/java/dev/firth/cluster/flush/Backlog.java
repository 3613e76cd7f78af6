package dev.firth.cluster.flush;

import dev.firth.cluster.Context;
import dev.firth.cluster.Stage;
import dev.firth.cluster.log.LogWriter;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The rows that a node has taken on and not yet made visible, and whether it can take more. */
public final class Backlog {
  /** A table whose oldest invisible write is older than this takes no more until it catches up. */
  private static final long MAX_TABLE_AGE_MS = 6_500;

  /** Encoding that takes longer than this means that the CPU is behind. */
  private static final long MAX_ENCODE_MS = 800;

  /** What the quiet tables may hold between them, however far behind the node is. */
  private static final long SPARE_BYTES = 4 << 20;

  /** For how long after it was behind a node takes no large burst and no more buckets. */
  private static final long STRAINED_MS = 10_000;

  /** With more active tables than this, the quiet ones flush less often, to save requests. */
  private static final int FEW_TABLES = 16;

  private final Context context;
  private final Set<TableFlusher> active = new LinkedHashSet<>();
  private final LogWriter log;
  private final Stage encoding;
  private final Uploads uploads;
  private long bytes;
  private long replayBytes;
  private long lastCommitMs;
  private long strainedUntilMs = Long.MIN_VALUE;
  private boolean linkBehind;
  private boolean behind;
  private boolean strained;

  public Backlog(Context context, LogWriter log) {
    this.log = log;
    this.encoding = new Stage(context.loop(), MAX_ENCODE_MS);
    this.uploads = new Uploads(context.loop());
    this.context = context;
    this.lastCommitMs = context.loop().nowMs();
  }

  /**
   * Why the table must take no more rows for now, or null. When the node is short of memory, CPU or
   * bandwidth, the tables that hold the most are refused first, so a flood does not starve a quiet
   * table.
   */
  public @Nullable String objection(TableFlusher table) {
    long limit = context.bufferBytes();
    if (table.late()) {
      return "its earlier writes are still being committed";
    }
    if (bytes >= limit) {
      return "the node's write buffer is full";
    }
    if (replayBytes >= replayLimit()) {
      return "too many of the node's writes are only in its log";
    }
    boolean nearlyFull = bytes >= limit / 4 * 3 || replayBytes >= replayLimit() / 4 * 3;
    boolean pressed = behind || log.window().full(strained) || nearlyFull;
    long spare = SPARE_BYTES / context.loop().scale();
    long share = Math.max(bytes / 2, spare) / Math.max(4, active.size());
    // On a full link, whatever one table puts in the log delays every table's acknowledgements.
    if (pressed && table.bytes() > (linkBehind ? Math.min(share, spare / 2) : share)) {
      return (nearlyFull ? "the node's memory is filling" : "the node is behind")
          + ", and this table is among the causes";
    }
    return null;
  }

  /** Looks at the ages that {@link #objection} goes by, so that a write need not. */
  public void review() {
    long nowMs = context.loop().nowMs();
    log.window().age(nowMs);
    uploads.review();
    linkBehind = uploads.behind() || log.behind();
    log.setYielding(linkBehind);
    behind = linkBehind || encoding.behind();
    // While the narrow window still holds writes back, they would fill a wide one at once.
    boolean stillShort = behind || (strained && log.window().full(true));
    strainedUntilMs = stillShort ? nowMs + STRAINED_MS : strainedUntilMs;
    strained = nowMs < strainedUntilMs;
    active.forEach(table -> table.setLate(table.oldestInvisibleMs() > MAX_TABLE_AGE_MS));
  }

  /** Whether work is queueing now, so that handing a bucket on would stop it for long. */
  public boolean behind() {
    return behind;
  }

  /**
   * Measures what an heir would have to replay. A late table is left out: it takes no more writes,
   * and if it is stuck it must not stop the others.
   */
  public void measureReplay(long idsSafeBelowSlot) {
    LongStream needed =
        active.stream().filter(t -> !t.late()).mapToLong(TableFlusher::firstNeededSlot);
    replayBytes = log.replayBytesFrom(needed.reduce(idsSafeBelowSlot, Math::min));
  }

  /**
   * The most heap that replaying the log may take. Tiny writes reach this long before their bytes
   * fill the buffer.
   */
  public long replayLimit() {
    return Math.max(SPARE_BYTES / context.loop().scale(), context.bufferBytes());
  }

  /** Whether the node has lately been short of CPU or bandwidth. */
  public boolean strained() {
    return strained;
  }

  public long bytes() {
    return bytes;
  }

  public long oldestInvisibleMs() {
    return active.stream().mapToLong(TableFlusher::oldestInvisibleMs).max().orElse(0);
  }

  public long sinceLastCommitMs() {
    return context.loop().nowMs() - lastCommitMs;
  }

  /** The first segment with rows that no head covers yet, or {@code otherwise} if that is lower. */
  public long firstNeededSlot(long otherwise) {
    return active.stream().mapToLong(TableFlusher::firstNeededSlot).reduce(otherwise, Math::min);
  }

  /**
   * The size at which a flush is cut without waiting for its tick. Rows that wait take memory, so a
   * node whose buffer is filling writes smaller files before it refuses anything.
   */
  long flushBytes() {
    long limit = context.bufferBytes();
    return Math.min(
        FlushWriter.FLUSH_BYTES / context.loop().scale(),
        bytes > limit / 2 ? limit / 128 : limit / 8);
  }

  boolean inDoubt() {
    return log.inDoubt();
  }

  boolean manyTables() {
    return active.size() > FEW_TABLES;
  }

  void addBytes(long delta) {
    bytes += delta;
  }

  void setActive(TableFlusher table, boolean isActive) {
    if (isActive) {
      active.add(table);
    } else {
      active.remove(table);
      table.setLate(false);
    }
  }

  Stage encoding() {
    return encoding;
  }

  Uploads uploads() {
    return uploads;
  }

  void committed() {
    lastCommitMs = context.loop().nowMs();
  }
}
