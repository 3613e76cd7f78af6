package dev.firth.kafka.fetch;

import dev.firth.kafka.metadata.OffsetShift;
import dev.firth.rowformat.LoggedRows;
import dev.firth.rowformat.RowBytes;
import dev.firth.rows.JsonRowWriter;
import dev.firth.tables.BucketPage;
import dev.firth.tables.StreamTable;
import dev.firth.wire.FirthException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.DefaultRecord;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.EndTransactionMarker;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.MemoryRecordsBuilder;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.jspecify.annotations.Nullable;

/** Turns the first rows of a page into one record batch, with each row's offset. Used once. */
final class BatchWriter {
  private static final int HEADER_BYTES = DefaultRecordBatch.RECORD_BATCH_OVERHEAD;

  /**
   * A batch, and what is left of its page.
   *
   * @param next the row that the client will ask for next
   */
  record Batch(MemoryRecords records, long next, List<LoggedRows> rest) {}

  private final BucketPage page;
  private final OffsetShift shift;
  private final RecordColumns columns;
  private final ChargedOutput out;
  private final ChargedOutput text;
  private final JsonRowWriter json;
  private final MemoryRecordsBuilder builder;
  private final long baseOffset;
  private long baseTimestampMs;
  private int lastRecordBytes;
  private long next;

  private BatchWriter(
      BucketPage page, OffsetShift shift, RecordColumns columns, int maxBytes, BatchMemory memory) {
    this.page = page;
    this.shift = shift;
    this.columns = columns;
    baseOffset = page.rows().getFirst().offset();
    next = baseOffset;
    out = new ChargedOutput(memory, HEADER_BYTES + (int) Math.min(maxBytes, 3 * page.bytes()));
    text = new ChargedOutput(memory, 0);
    json = new JsonRowWriter(columns.row, columns.outsideValue, text::write);
    builder =
        new MemoryRecordsBuilder(
            out.stream(),
            RecordBatch.CURRENT_MAGIC_VALUE,
            Compression.NONE,
            TimestampType.CREATE_TIME,
            shift.toKafka(baseOffset),
            RecordBatch.NO_TIMESTAMP,
            RecordBatch.NO_PRODUCER_ID,
            RecordBatch.NO_PRODUCER_EPOCH,
            RecordBatch.NO_SEQUENCE,
            /* isTransactional= */ false,
            /* isControlBatch= */ false,
            shift.epochIn(page.table().origin()),
            Integer.MAX_VALUE);
  }

  /**
   * A batch of up to {@code maxBytes}, or of one record and up to {@code maxAloneBytes}. Null if
   * even that is too little.
   */
  static @Nullable Batch write(
      BucketPage page,
      OffsetShift shift,
      RecordColumns columns,
      int maxBytes,
      int maxAloneBytes,
      BatchMemory memory) {
    if (maxAloneBytes < HEADER_BYTES) {
      return null;
    }
    return page.rows().isEmpty()
        ? new Batch(gapUpTo(page.next(), page.table(), shift), page.next(), List.of())
        : new BatchWriter(page, shift, columns, maxBytes, memory).fill(maxBytes, maxAloneBytes);
  }

  /**
   * A control record at the gap's last offset moves a client past it, and no application sees it.
   * librdkafka would take batches without records for a record that is too large to fetch.
   */
  static MemoryRecords gapUpTo(long next, StreamTable table, OffsetShift shift) {
    return MemoryRecords.withEndTransactionMarker(
        shift.toKafka(next) - 1,
        RecordBatch.NO_TIMESTAMP,
        shift.epochIn(table.origin()),
        /* producerId= */ 0,
        /* producerEpoch= */ (short) 0,
        new EndTransactionMarker(ControlRecordType.COMMIT, /* coordinatorEpoch= */ 0));
  }

  private @Nullable Batch fill(int maxBytes, int maxAloneBytes) {
    List<LoggedRows> runs = page.rows();
    for (int i = 0; i < runs.size(); i++) {
      LoggedRows run = runs.get(i);
      ByteBuffer rows = RowBytes.littleEndian(run.bytes());
      int at = rows.position();
      for (int row = 0; row < run.rowCount(); row++) {
        int end =
            tryAppend(
                run.offset() + row, run.loggedMs(), rows, at, isEmpty() ? maxAloneBytes : maxBytes);
        if (end < 0) {
          List<LoggedRows> rest = new ArrayList<>(runs.subList(i, runs.size()));
          rest.set(
              0,
              new LoggedRows(
                      run.bucket(),
                      run.offset() + row,
                      run.rowCount() - row,
                      run.schemaId(),
                      rows.slice(at, rows.limit() - at))
                  .loggedAt(run.loggedMs()));
          return isEmpty() ? null : new Batch(builder.build(), next, rest);
        }
        at = end;
      }
    }
    return new Batch(builder.build(), next, List.of());
  }

  private boolean isEmpty() {
    return next == baseOffset;
  }

  /** A record that is refused waits for a batch of its own, so that those before it are sent. */
  private int tryAppend(long offset, long loggedMs, ByteBuffer rows, int at, int maxBytes) {
    int room = maxBytes - out.stream().position();
    // A record that is as large as the last would be encoded in vain.
    if (lastRecordBytes > room || offset - baseOffset > Integer.MAX_VALUE) {
      return -1;
    }
    try {
      return append(offset, loggedMs, rows, at, room);
    } catch (FirthException refusal) {
      if (isEmpty()) {
        throw refusal;
      }
      return -1;
    }
  }

  /** Returns the end of the row, or -1 if its record does not fit. */
  private int append(long offset, long loggedMs, ByteBuffer rows, int at, int room) {
    boolean tombstone = columns.isTombstone(rows, at);
    ByteBuffer value = tombstone ? null : columns.keptValue(rows, at);
    int end;
    if (value == null && !tombstone) {
      text.stream().position(0);
      end = json.writeRow(rows, at);
      value = text.stream().buffer().slice(0, text.stream().position());
    } else {
      end = RowBytes.skip(columns.row, rows, at);
    }
    ByteBuffer key = columns.key(rows, at);
    Header[] headers = columns.headers(rows, at);
    long timestampMs = columns.timestampMs(rows, at, loggedMs);
    if (isEmpty()) {
      baseTimestampMs = timestampMs;
    }
    lastRecordBytes =
        DefaultRecord.sizeInBytes(
            (int) (offset - baseOffset), timestampMs - baseTimestampMs, key, value, headers);
    if (lastRecordBytes > room) {
      return -1;
    }
    out.reserve(lastRecordBytes);
    builder.appendWithOffset(shift.toKafka(offset), timestampMs, key, value, headers);
    next = offset + 1;
    return end;
  }
}
