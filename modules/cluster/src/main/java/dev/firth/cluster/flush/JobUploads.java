package dev.firth.cluster.flush;

import dev.firth.cluster.Context;
import dev.firth.cluster.KnownTable;
import dev.firth.cluster.log.Section;
import dev.firth.runtime.Futures;
import dev.firth.runtime.MemoryUse;
import dev.firth.tables.Flush;
import dev.firth.tables.StreamTable;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Encodes and uploads one table's flushes once they are cut, and retries those that fail. */
final class JobUploads {
  private static final Logger LOG = LoggerFactory.getLogger(JobUploads.class);
  private static final long RETRY_MS = 500;

  private record Uploading(CompletableFuture<Flush> flush) {}

  private final Context context;
  private final KnownTable table;
  private final Backlog backlog;
  private final Backlog.Account account;
  private final FlushWriter writer;
  private final BooleanSupplier closed;
  private final BiConsumer<FlushJob, Flush> stored;

  /** Failed flushes are written again one at a time, in order. */
  private CompletableFuture<Void> rewrites = Futures.done();

  JobUploads(
      Context context,
      KnownTable table,
      Backlog backlog,
      Backlog.Account account,
      BooleanSupplier closed,
      BiConsumer<FlushJob, Flush> stored) {
    this.context = context;
    this.table = table;
    this.backlog = backlog;
    this.account = account;
    this.writer = new FlushWriter(context);
    this.closed = closed;
    this.stored = stored;
  }

  void write(FlushJob job) {
    Futures.on(
        account
            .pay(job.cost, job.sinceMs, () -> takeTurn(job))
            .thenCompose(
                uploading -> {
                  job.cost = 0;
                  return uploading.flush();
                }),
        flush -> {
          discard(job);
          stored.accept(job, flush);
        },
        error -> {
          if (job.sections.isEmpty()) {
            discard(job);
            rewrites = rewrites.thenCompose(_ -> rewrite(job, error));
          } else {
            LOG.error("Could not encode rows of {}; they stay in the log", table, error);
            context
                .loop()
                .schedule(RETRY_MS, closed.getAsBoolean() ? () -> discard(job) : () -> write(job));
          }
        });
  }

  /** A stuck table's flush gives up its turn and its debts, or other tables would wait for it. */
  private CompletableFuture<Uploading> takeTurn(FlushJob job) {
    CompletableFuture<Uploading> turn = encodeAndUpload(job);
    return turn.applyToEither(
        job.setAside.thenApply(
            _ -> {
              job.files.close();
              return new Uploading(turn.thenCompose(Uploading::flush));
            }),
        uploading -> uploading);
  }

  /** After a failed upload the rows are only in the log. */
  private CompletableFuture<Void> rewrite(FlushJob job, Throwable failure) {
    return new Rewrite(context, backlog, account, table, job, closed)
        .after(failure)
        .thenAccept(flush -> stored.accept(job, flush));
  }

  /** A flush of very many files leaves the queue of flushes early, as it would block it. */
  private CompletableFuture<Uploading> encodeAndUpload(FlushJob job) {
    StreamTable current = table.current();
    List<Section> sections = List.copyOf(job.sections);
    var encoding =
        writer.encode(
            current.layout(), () -> sections.stream().flatMap(s -> s.rows().stream()).toList());
    return context
        .loop()
        .heap()
        .count(MemoryUse.FLUSHES, job.bytes, encoding)
        .thenCompose(
            encoded -> {
              job.encodedMs = context.loop().nowMs();
              encoded.whenRowsAreFree(() -> sections.forEach(Section::release));
              job.sections.clear();
              encoded.afterEachFile(job.files::payOne);
              CompletableFuture<Flush> upload =
                  writer.upload(
                      current, context.self().id(), encoded, job.oldestAckWallMs, job.throughMs);
              return encoded.leadingFilesStored().thenApply(_ -> new Uploading(upload));
            });
  }

  void discard(FlushJob job) {
    job.sections.forEach(Section::release);
    account.hold(-job.bytes);
    account.owe(-job.cost);
    job.files.close();
  }
}
