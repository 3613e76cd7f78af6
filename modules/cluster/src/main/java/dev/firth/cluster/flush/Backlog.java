package dev.firth.cluster.flush;

import dev.firth.cluster.Context;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The rows that a node has taken on and not yet made visible, and whether it can take more. */
public final class Backlog {
  /** A table whose oldest invisible write is older than this takes no more until it catches up. */
  private static final long MAX_TABLE_AGE_MS = 6_000;

  /** Encoding that waits longer than this means that the CPU is behind. */
  private static final long MAX_ENCODE_WAIT_MS = 1_000;

  /** With more active tables than this, the quiet ones flush less often, to save requests. */
  private static final int FEW_TABLES = 16;

  private final Context context;
  private final Set<TableFlusher> active = new LinkedHashSet<>();
  private final List<Long> encodingSinceMs = new ArrayList<>();
  private long bytes;
  private long lastCommitMs;
  private boolean cpuBehind;

  public Backlog(Context context) {
    this.context = context;
    this.lastCommitMs = context.loop().nowMs();
  }

  /**
   * Why the table must take no more rows for now, or null. When the node is short of memory or CPU,
   * the tables that hold the most are refused first, so a flood does not starve a quiet table.
   */
  public @Nullable String objection(TableFlusher table) {
    long limit = context.bufferBytes();
    if (table.late()) {
      return "its earlier writes are still being committed";
    }
    if (bytes >= limit) {
      return "the node's write buffer is full";
    }
    boolean pressed = cpuBehind || bytes >= limit / 4 * 3;
    if (pressed && table.bytes() > bytes / (2L * Math.max(4, active.size()))) {
      return "the node is behind, and this table is among the causes";
    }
    return null;
  }

  /** Looks at the ages that {@link #objection} goes by, so that a write need not. */
  public void review() {
    long nowMs = context.loop().nowMs();
    cpuBehind =
        !encodingSinceMs.isEmpty() && nowMs - encodingSinceMs.getFirst() > MAX_ENCODE_WAIT_MS;
    active.forEach(table -> table.setLate(table.oldestInvisibleMs() > MAX_TABLE_AGE_MS));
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

  <T> CompletableFuture<T> whileEncoding(CompletableFuture<T> encoding) {
    Long sinceMs = context.loop().nowMs();
    encodingSinceMs.add(sinceMs);
    return encoding.whenComplete((_, _) -> encodingSinceMs.remove(sinceMs));
  }

  void committed() {
    lastCommitMs = context.loop().nowMs();
  }
}
