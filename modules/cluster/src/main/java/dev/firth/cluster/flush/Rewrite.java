package dev.firth.cluster.flush;

import dev.firth.cluster.Context;
import dev.firth.cluster.KnownTable;
import dev.firth.cluster.KnownTables;
import dev.firth.cluster.log.DeadLog;
import dev.firth.runtime.Futures;
import dev.firth.tables.Flush;
import dev.firth.wire.TableRef;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes one of this node's flushes again, from the log, for as long as it takes. Only if another
 * node can write where this one cannot does the incarnation end, so that an heir does it.
 */
final class Rewrite {
  private static final Logger LOG = LoggerFactory.getLogger(Rewrite.class);
  private static final long RETRY_MS = 500;

  private final Context context;
  private final Backlog backlog;
  private final Backlog.Account account;
  private final TableRef table;
  private final String folder;
  private final FlushJob job;
  private final BooleanSupplier unwanted;
  private final CompletableFuture<Flush> written = new CompletableFuture<>();

  Rewrite(
      Context context,
      Backlog backlog,
      Backlog.Account account,
      KnownTable table,
      FlushJob job,
      BooleanSupplier unwanted) {
    this.context = context;
    this.backlog = backlog;
    this.account = account;
    this.table = table.ref();
    this.folder = table.outline().dataPrefix();
    this.job = job;
    this.unwanted = unwanted;
  }

  /** Completes when the flush is stored, or never if it has become unwanted. */
  CompletableFuture<Flush> after(Throwable failure) {
    failed(failure);
    return written;
  }

  private void failed(Throwable error) {
    if (unwanted.getAsBoolean()) {
      return;
    }
    if (backlog.unwritable().contains(table)) {
      context.life().after(RETRY_MS, this::write);
      return;
    }
    String problem = "a flush of " + table + " failed: " + Futures.cause(error).getMessage();
    Futures.logFailure(
        backlog
            .unwritable()
            .othersDoBetter(folder)
            .thenAccept(
                better -> {
                  if (better) {
                    context.life().end(problem);
                  } else {
                    LOG.warn("Rows stay in the log and will be written again, as {}", problem);
                    context.life().after(RETRY_MS, this::write);
                  }
                }),
        "Looking into " + folder);
  }

  private void write() {
    Futures.on(
        backlog.rewriting().run(job.bytes, this::writeFromLog),
        written::complete,
        error -> {
          context.storage().damage().report(table.name(), error);
          failed(error);
        });
  }

  private CompletableFuture<Flush> writeFromLog() {
    backlog.unwritable().requireWritable(table);
    account.hold(job.bytes);
    DeadLog log = new DeadLog(context.loop(), context.storage(), context.self().id());
    return Futures.both(
            context.streams().load(table),
            log.named(table, job.parts),
            (found, parts) ->
                new LogFlushWriter(context)
                    .write(found.orElseThrow(() -> KnownTables.gone(table)), log, parts, List.of()))
        .whenComplete((_, _) -> account.hold(-job.bytes));
  }
}
