package dev.firth.kafka.produce;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.kafka.net.Call;
import dev.firth.rows.Conversion;
import dev.firth.rows.Decompressor;
import dev.firth.rows.WriteRules;
import dev.firth.runtime.Futures;
import dev.firth.server.ingest.Intake;
import dev.firth.server.ingest.Sent;
import dev.firth.server.ingest.Target;
import dev.firth.server.ingest.Write;
import dev.firth.server.ingest.WriteId;
import dev.firth.server.net.BodyBudget;
import dev.firth.wire.Answer;
import dev.firth.wire.Basis;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.Frames;
import dev.firth.wire.Limits;
import dev.firth.wire.Place;
import dev.firth.wire.ProducerBatch;
import dev.firth.wire.ProducerIds;
import dev.firth.wire.Share;
import dev.firth.wire.TableName;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** Turns one batch into a checked write. It runs, and completes, on the connection's thread. */
final class BatchConverter {
  private static final String RUN = UUID.randomUUID().toString();
  private static final AtomicLong MADE_IDS = new AtomicLong();

  /** An ID may grow by so many digits when its owner unwraps its number. */
  private static final String SPARE_DIGITS = "0".repeat(19);

  /** A batch as its owner is to get it. */
  record Converted(Write write, long digest, ProducerBatch batch) {
    Share share(Place place) {
      return write.share(place).named(write.id(), digest).withBatch(batch);
    }
  }

  private final Intake intake;
  private final Call call;
  private final Executor io;
  private final TableName table;
  private final int partition;
  private final Batch batch;
  private final String id;
  private final EarlierBatches.Heard heard;

  BatchConverter(
      Intake intake,
      Call call,
      TableName table,
      int partition,
      Batch batch,
      EarlierBatches.Heard heard) {

    this.intake = intake;
    this.call = call;
    this.io = call.session().executor();
    this.table = table;
    this.partition = partition;
    this.batch = batch;
    this.heard = heard;
    this.id =
        batch.isIdempotent()
            ? ProducerIds.sequenced(
                requireNonNullElse(call.caller().key(), ""),
                batch.producerId(),
                partition,
                batch.epoch(),
                batch.baseSequence(),
                batch.count())
            : ProducerIds.unsequenced(RUN, partition, MADE_IDS.incrementAndGet());
    Frames.checkId(id + SPARE_DIGITS);
  }

  CompletableFuture<Converted> convert() {
    BodyBudget.Claim expanded = intake.budget().open();
    return findTable()
        .thenCompose(target -> expand(expanded).thenCompose(all -> convert(all, target, true)))
        .whenComplete((_, _) -> expanded.release());
  }

  /** A refusal must rest on the table as it is now, and not as this node last saw it. */
  private CompletableFuture<Target> findTable() {
    return onIo(intake.targets().recent(table))
        .thenCompose(known -> objectionOf(known) == null ? completedFuture(known) : freshTable());
  }

  private CompletableFuture<Target> freshTable() {
    return onIo(intake.targets().fresh(table))
        .thenApply(
            target -> {
              if (objectionOf(target) instanceof FirthException objection) {
                throw objection;
              }
              return target;
            });
  }

  private @Nullable FirthException objectionOf(Target target) {
    WriteRules rules = target.schema().rules();
    if (!rules.producersChooseBuckets()) {
      return new ProduceException(
          Errors.POLICY_VIOLATION,
          "%s takes no Kafka producers. Give it the property %s=%s"
              .formatted(table, WriteRules.BUCKETING, WriteRules.BY_PRODUCER));
    } else if (!batch.isIdempotent() && rules.requiresIds()) {
      return new ProduceException(
          Errors.POLICY_VIOLATION,
          "Set enable.idempotence=true in the producer, or give %s the property %s=optional to take its records at least once"
              .formatted(table, WriteRules.WRITE_IDS));
    }
    return partition >= 0 && partition < target.schema().buckets()
        ? null
        : new FirthException(ErrorCode.NOT_FOUND, table + " has no bucket " + partition);
  }

  private CompletableFuture<Records> expand(BodyBudget.Claim memory) {
    return batch.codec() instanceof Decompressor codec
        ? onIo(intake.expand(codec, batch.body(), Limits.WRITE_BYTES, memory))
            .thenApply(bytes -> new Records(batch, ByteBuffer.wrap(bytes)))
        : completedFuture(new Records(batch, batch.body()));
  }

  private CompletableFuture<Converted> convert(Records records, Target target, boolean mayAdd) {
    Sent sent = new Sent(WriteId.of(id), call.caller(), records.bytes(), _ -> records.asRows());
    return intake
        .convert(
            target.table().ref().name(),
            records.bytes(),
            () -> sent.convert(target, mayAdd).in(partition),
            io)
        .thenApply(write -> converted(write, records))
        .exceptionallyCompose(
            error -> {
              Throwable cause = Futures.cause(error);
              if (cause instanceof Sent.NeedsColumns) {
                return unlessRepeat(records, target, () -> addColumns(records, target, sent));
              } else if (cause instanceof FirthException misfit && misfit.code().isMisfit()) {
                return unlessRepeat(records, target, () -> retryOrThrow(records, target, misfit));
              }
              return CompletableFuture.failedFuture(cause);
            });
  }

  private Converted converted(Write write, Records records) {
    if (!batch.isIdempotent()) {
      return new Converted(write, 0, ProducerBatch.NONE);
    }
    boolean mayBeRenumbered = batch.epoch() > 0 && batch.baseSequence() == 0;
    ByteBuffer hashes = mayBeRenumbered ? records.hashes() : ProducerBatch.NONE.recordHashes();
    if (hashes.hasRemaining() && write.bytes() + hashes.remaining() > Limits.WRITE_BYTES) {
      throw new FirthException(
          ErrorCode.TOO_LARGE, "A batch may hold at most " + Limits.WRITE_BYTES + " bytes");
    }
    return new Converted(
        write,
        records.digest(),
        new ProducerBatch(records.hash(), heard.through(), heard.resumes(), hashes));
  }

  private CompletableFuture<Converted> addColumns(Records records, Target target, Sent sent) {
    return intake
        .evolution()
        .addColumnsOfNewWrite(target, sent, io)
        .thenCompose(next -> convert(records, next, next.revision() > target.revision()));
  }

  private CompletableFuture<Converted> retryOrThrow(
      Records records, Target tried, FirthException misfit) {
    return freshTable()
        .thenCompose(
            fresh ->
                fresh.table().hasLayoutOf(tried.table())
                    ? CompletableFuture.failedFuture(misfit)
                    : convert(records, fresh, true));
  }

  /**
   * Records that do not fit the table may have been taken before it changed. The owner can tell by
   * their digest alone, so it is asked with an empty row that it never logs.
   */
  private CompletableFuture<Converted> unlessRepeat(
      Records records, Target target, Supplier<CompletableFuture<Converted>> ifNew) {
    if (!batch.isIdempotent()) {
      return ifNew.get();
    }
    ByteBuffer row = Conversion.emptyRows(target.schema(), 1);
    Converted repeat =
        converted(new Write(target, id, partition, 1, row, Basis.Claim.REPEAT, List.of()), records);
    return intake
        .submit(repeat.share(Place.ALONE), io)
        .thenCompose(
            answer -> {
              if (!(answer instanceof Answer.Refusal refusal)) {
                return completedFuture(repeat);
              } else if (refusal.code() == ErrorCode.STALE_REVISION) {
                return ifNew.get();
              }
              throw new FirthException(refusal.code(), refusal.message());
            });
  }

  private <T> CompletableFuture<T> onIo(CompletableFuture<T> future) {
    return future.isDone() ? future : future.whenCompleteAsync((_, _) -> {}, io);
  }
}
