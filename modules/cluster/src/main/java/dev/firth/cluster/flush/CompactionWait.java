package dev.firth.cluster.flush;

import dev.firth.cluster.Context;
import dev.firth.runtime.Futures;
import dev.firth.tables.Flush;
import dev.firth.tables.manifest.Entries;
import dev.firth.wire.TableRef;

/** Pauses one table's writes on this node for as long as its compaction asks. */
final class CompactionWait {
  /** A long pause is an estimate, and compaction may catch up sooner. */
  private static final long ASK_AGAIN_MS = 1_000;

  private final Context context;
  private final TableRef table;
  private final FileAccount account;
  private boolean willAsk;

  CompactionWait(Context context, TableRef table, FileAccount account) {
    this.context = context;
    this.table = table;
    this.account = account;
  }

  /** Rows that arrive in time have at most two partitions, and then no call is spent on this. */
  void after(Flush flush) {
    int files = flush.files().stream().mapToInt(Entries::files).sum();
    if (files > 2) {
      ask(files);
    }
  }

  private void ask(int files) {
    Futures.on(context.streams().pauseAfter(table, files), this::pauseFor, _ -> {});
  }

  private void pauseFor(long pauseMs) {
    account.pauseFor(pauseMs);
    if (pauseMs > ASK_AGAIN_MS && !willAsk) {
      willAsk = true;
      context
          .life()
          .after(
              ASK_AGAIN_MS,
              () -> {
                willAsk = false;
                ask(0);
              });
    }
  }
}
