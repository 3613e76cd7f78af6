package dev.firth.kafka.produce;

import dev.firth.ids.Digest;
import dev.firth.rows.Conversion;
import dev.firth.rows.KafkaRows;
import dev.firth.rows.KafkaRows.Header;
import dev.firth.rows.KafkaRows.Message;
import dev.firth.rows.KafkaRows.Span;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.ProducerIds;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.jspecify.annotations.Nullable;

/** A batch's records, read in place. Iterating throws INVALID at one that is malformed. */
final class Records implements Iterable<Message> {
  /** Each takes some 70 bytes while its record is read, and may be sent in two. */
  private static final int MOST_HEADERS = 10_000;

  /** A row has its timestamp in full, where a record has only a difference. */
  private static final int ROW_GROWTH_BYTES = 6;

  private static final int SMALLEST_RECORD_BYTES = 7;

  private final int count;
  private final long baseTimestampMs;
  private long hash;

  /** Its indexes are those of its array. */
  private final ByteBuffer body;

  /** {@code expanded} is the batch's body without compression, on the heap. */
  Records(Batch batch, ByteBuffer expanded) {
    count = batch.count();
    baseTimestampMs = batch.baseTimestampMs();
    int from = expanded.arrayOffset() + expanded.position();
    body = ByteBuffer.wrap(expanded.array(), from, expanded.remaining());
  }

  int bytes() {
    return body.remaining();
  }

  /** The same for every try of the batch, however it is compressed. It is never 0. */
  long hash() {
    hash = hash == 0 ? Digest.of(body) : hash;
    return hash == 0 ? 1 : hash;
  }

  /** See {@link ProducerIds#digest}. */
  long digest() {
    ByteBuffer in = body.duplicate();
    try {
      for (int index = 0; index < count - 1; index++) {
        require(span(in) != null);
      }
      return ProducerIds.digest(hash(), hashNext(in));
    } catch (BufferUnderflowException | IllegalArgumentException _) {
      throw malformed();
    }
  }

  /**
   * See {@link dev.firth.wire.ProducerBatch#recordHashes}. They take about as much as the records
   * at most.
   */
  ByteBuffer hashes() {
    ByteBuffer in = body.duplicate();
    try {
      require(count <= bytes() / SMALLEST_RECORD_BYTES);
      ByteBuffer hashes = ByteBuffer.allocate(count * Long.BYTES);
      while (hashes.hasRemaining()) {
        hashes.putLong(hashNext(in));
      }
      return hashes.flip();
    } catch (BufferUnderflowException | IllegalArgumentException _) {
      throw malformed();
    }
  }

  /** Hashes a record's timestamp, key, value and headers, which are the same in any batch. */
  private long hashNext(ByteBuffer in) {
    int length = ByteUtils.readVarint(in);
    int end = in.position() + length;
    var _ = in.get();
    long timestampMs = baseTimestampMs + ByteUtils.readVarlong(in);
    var _ = ByteUtils.readVarint(in);
    require(in.position() < end);
    long hash = Digest.of(in.duplicate().limit(end));
    in.position(end);
    return Digest.of(ByteBuffer.allocate(2 * Long.BYTES).putLong(hash).putLong(timestampMs).flip());
  }

  private static FirthException malformed() {
    return new FirthException(ErrorCode.INVALID, "A record is malformed");
  }

  Conversion.Source asRows() {
    int growth = ROW_GROWTH_BYTES * Math.min(count, bytes() / ROW_GROWTH_BYTES);
    return KafkaRows.of(body.array(), this, bytes() + growth);
  }

  @Override
  public Iterator<Message> iterator() {
    ByteBuffer in = body.duplicate();
    return new Iterator<>() {
      private int index;

      @Override
      public boolean hasNext() {
        return index < count;
      }

      @Override
      public Message next() {
        try {
          return read(in, index++);
        } catch (BufferUnderflowException | IllegalArgumentException _) {
          throw new FirthException(ErrorCode.INVALID, "Record " + index + " is malformed");
        }
      }
    };
  }

  private Message read(ByteBuffer in, int index) {
    int length = ByteUtils.readVarint(in);
    int end = in.position() + length;
    var _ = in.get(); // The attributes, of which none is defined.
    long timestampMs = baseTimestampMs + ByteUtils.readVarlong(in);
    int offsetDelta = ByteUtils.readVarint(in);
    Message record = new Message(span(in), span(in), timestampMs, headers(in));
    require(offsetDelta == index && in.position() == end);
    require(index < count - 1 || !in.hasRemaining());
    return record;
  }

  private static List<Header> headers(ByteBuffer in) {
    int number = ByteUtils.readVarint(in);
    if (number == 0) {
      return List.of();
    } else if (number > MOST_HEADERS) {
      throw new FirthException(
          ErrorCode.INVALID, "A record may have at most " + MOST_HEADERS + " headers");
    }
    List<Header> headers = new ArrayList<>(number);
    while (headers.size() < number && span(in) instanceof Span key) {
      headers.add(new Header(key, span(in)));
    }
    require(headers.size() == number);
    return headers;
  }

  private static @Nullable Span span(ByteBuffer in) {
    int length = ByteUtils.readVarint(in);
    if (length < 0) {
      return null;
    }
    int from = in.position();
    in.position(from + length);
    return new Span(from, from + length);
  }

  private static void require(boolean wellFormed) {
    if (!wellFormed) {
      throw new IllegalArgumentException();
    }
  }
}
