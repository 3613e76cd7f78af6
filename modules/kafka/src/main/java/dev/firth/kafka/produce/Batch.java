package dev.firth.kafka.produce;

import dev.firth.rows.Decompressor;
import dev.firth.runtime.Crc;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.nio.ByteBuffer;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * A record batch of Kafka's format 2, whose header has been checked.
 *
 * @param producerId negative unless the producer is idempotent
 * @param codec null if the body is not compressed
 * @param body the records, on the heap
 */
record Batch(
    long producerId,
    short epoch,
    int baseSequence,
    long baseTimestampMs,
    int count,
    @Nullable Decompressor codec,
    ByteBuffer body) {

  private static final int LENGTH_AT = 8;
  private static final int MAGIC_AT = 16;
  private static final int CRC_AT = 17;
  private static final int ATTRIBUTES_AT = 21;
  private static final int LAST_OFFSET_DELTA_AT = 23;
  private static final int BASE_TIMESTAMP_AT = 27;
  private static final int PRODUCER_ID_AT = 43;
  private static final int EPOCH_AT = 51;
  private static final int BASE_SEQUENCE_AT = 53;
  private static final int COUNT_AT = 57;
  private static final int BODY_AT = 61;

  private static final int CODEC_BITS = 0x07;
  private static final int TRANSACTION_BITS = 0x30;

  /** Reads what a Produce request has for one partition, which must be exactly one batch. */
  static Batch parse(ByteBuffer records) {
    ByteBuffer in = records.slice();
    int size = in.remaining();
    if (size > MAGIC_AT && in.get(MAGIC_AT) != 2) {
      throw new ProduceException(
          Errors.UNSUPPORTED_FOR_MESSAGE_FORMAT,
          "Only the record format of Kafka 0.11 and later is taken");
    } else if (size < BODY_AT || in.getInt(LENGTH_AT) != size - LENGTH_AT - Integer.BYTES) {
      throw invalid("A partition's records must be exactly one whole batch");
    } else if (in.getInt(CRC_AT) != Crc.of(in.slice(ATTRIBUTES_AT, size - ATTRIBUTES_AT))) {
      throw new ProduceException(Errors.CORRUPT_MESSAGE, "The batch fails its checksum");
    } else if ((in.getShort(ATTRIBUTES_AT) & TRANSACTION_BITS) != 0) {
      throw ProduceException.noTransactions();
    }
    Batch batch =
        new Batch(
            in.getLong(PRODUCER_ID_AT),
            in.getShort(EPOCH_AT),
            in.getInt(BASE_SEQUENCE_AT),
            in.getLong(BASE_TIMESTAMP_AT),
            in.getInt(COUNT_AT),
            Codecs.withNumber(in.getShort(ATTRIBUTES_AT) & CODEC_BITS),
            in.slice(BODY_AT, size - BODY_AT));
    if (batch.count < 1 || batch.count - 1 != in.getInt(LAST_OFFSET_DELTA_AT)) {
      throw invalid("A batch must have records, with consecutive offsets");
    } else if (batch.isIdempotent() && (batch.epoch < 0 || batch.baseSequence < 0)) {
      throw invalid("A batch with a producer ID needs an epoch and a sequence number");
    }
    return batch;
  }

  /** Where a batch begins among its producer's records. */
  record Start(long producerId, short epoch, int sequence) {}

  Start start() {
    return new Start(producerId, epoch, baseSequence);
  }

  boolean isIdempotent() {
    return producerId >= 0;
  }

  private static FirthException invalid(String message) {
    return new FirthException(ErrorCode.INVALID, message);
  }
}
