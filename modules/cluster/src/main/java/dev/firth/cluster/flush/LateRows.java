package dev.firth.cluster.flush;

import dev.firth.cluster.Context;
import dev.firth.cluster.Member;
import dev.firth.runtime.Timing;
import dev.firth.store.DamagedException;
import dev.firth.wire.TableRef;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells operators why a table's acknowledged rows on this node have missed their 10 s. */
final class LateRows {
  private static final Logger LOG = LoggerFactory.getLogger(LateRows.class);

  private final Context context;
  private final TableRef table;
  private final Backlog backlog;
  private final TableFlusher flusher;
  private long quietUntilMs = Long.MIN_VALUE;

  LateRows(Context context, TableRef table, Backlog backlog, TableFlusher flusher) {
    this.context = context;
    this.table = table;
    this.backlog = backlog;
    this.flusher = flusher;
  }

  /** What the oldest rows wait for, or null if none is late. */
  @Nullable String reason() {
    if (ageMs() <= Timing.VISIBLE_MS) {
      return null;
    } else if (context.storage().damage().stopping(table.name()) instanceof DamagedException it) {
      return it.getMessage();
    } else if (backlog.unwritable().contains(table)) {
      return backlog.unwritable().refusal(table).getMessage();
    } else if (flusher.bundleIsOverdue()) {
      return "A write of several keys is still undecided";
    } else if (flusher.inherited().writers().findFirst().orElse(null) instanceof Member writer) {
      return "Earlier rows are still in the log of " + writer.name();
    } else if (flusher.oldestOwedMs() >= flusher.oldestInvisibleMs()) {
      return context.self().name() + " is still storing its files";
    }
    return context.streams().obstacle(table);
  }

  /** Logs the reason, and again now and then for as long as there is one. */
  void review() {
    long nowMs = context.loop().nowMs();
    if (nowMs >= quietUntilMs && reason() instanceof String reason) {
      quietUntilMs = nowMs + Timing.MEMORY_MS;
      LOG.warn("Rows of {} are in no version after {} ms: {}", table.name(), ageMs(), reason);
    }
  }

  private long ageMs() {
    return Math.max(flusher.oldestInvisibleMs(), flusher.inherited().ageMs());
  }
}
