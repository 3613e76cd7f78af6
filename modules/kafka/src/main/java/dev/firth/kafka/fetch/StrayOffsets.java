package dev.firth.kafka.fetch;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.cluster.follow.BucketReader;
import dev.firth.kafka.metadata.OffsetShift;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Loop;
import dev.firth.tables.StreamTable;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Answers the Fetch of an offset that is not in its partition's log. {@code OFFSET_OUT_OF_RANGE}
 * sends most consumers to the log's end, so an offset that a restore may explain never gets it.
 * Used on the loop.
 */
final class StrayOffsets {
  private static final Logger LOG = LoggerFactory.getLogger(StrayOffsets.class);

  /** Half the least step between two epochs' offsets, which is less than that between origins. */
  private static final long FAR = 1L << 31;

  private static final long WARN_EVERY_MS = 60_000;

  private final Loop loop;
  private final BucketReader reader;
  private final OffsetShift shift;
  private long nextWarningMs = Long.MIN_VALUE;

  StrayOffsets(Loop loop, BucketReader reader, OffsetShift shift) {
    this.loop = loop;
    this.reader = reader;
    this.shift = shift;
  }

  /** Fills in the answer. It never fails. */
  CompletableFuture<?> answer(
      CompletableFuture<StreamTable> table, long offset, PartitionData answer) {
    var verdict = table.thenCompose(found -> judge(found, answer.partitionIndex(), offset));
    return Futures.within(loop, ListOffsetsApi.ANSWER_MS, "Finding an offset", verdict)
        .exceptionally(error -> refusal(ReadErrors.of(error)))
        .thenAccept(found -> answer.setErrorCode(found.errorCode()).setRecords(found.records()));
  }

  private CompletableFuture<PartitionData> judge(StreamTable table, int bucket, long offset) {
    ListOffsetsApi.requireBucket(table, bucket);
    if (shift.isOld(offset, table.ref().uuid(), table.origin())) {
      // A gap takes the consumer to where it goes on.
      OptionalLong row = shift.resume(offset, -1, table.ref().uuid(), table.origin(), bucket);
      return gapUpTo(
          row.isPresent() ? completedFuture(row.getAsLong()) : reader.earliest(table.ref(), bucket),
          table);
    }
    if (shift.epoch() > 0 && shift.toRow(offset) == table.start(bucket)) {
      // A group whose offsets a restore may have taken starts here, though the row has expired.
      return gapUpTo(reader.earliest(table.ref(), bucket), table);
    }
    long beyond = shift.toRow(offset) - table.committed(bucket);
    if (offset >= 0 && beyond > 0) {
      warn(table, bucket, offset);
    }
    // No answer can take a consumer back, and clients report this error without a reset.
    return completedFuture(
        refusal(
            offset >= 0 && beyond >= FAR ? Errors.POLICY_VIOLATION : Errors.OFFSET_OUT_OF_RANGE));
  }

  private CompletableFuture<PartitionData> gapUpTo(CompletableFuture<Long> row, StreamTable table) {
    return row.thenApply(
        next -> new PartitionData().setRecords(BatchWriter.gapUpTo(next, table, shift)));
  }

  private static PartitionData refusal(Errors error) {
    return new PartitionData().setErrorCode(error.code()).setRecords(MemoryRecords.EMPTY);
  }

  private void warn(StreamTable table, int bucket, long offset) {
    if (loop.nowMs() >= nextWarningMs) {
      nextWarningMs = loop.nowMs() + WARN_EVERY_MS;
      LOG.warn(
          "A Kafka consumer asks for offset {} in partition {} of {}, which is beyond its end. If the store has gone back to an earlier state, stop the nodes, check the store's clock, and run: firth mark-restored",
          offset,
          bucket,
          table.ref().name());
    }
  }
}
