package dev.firth.rows.arrow;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import dev.firth.rows.arrow.Vector.Layout;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.nio.ByteBuffer;
import org.apache.arrow.flatbuf.BodyCompression;
import org.apache.arrow.flatbuf.Buffer;
import org.apache.arrow.flatbuf.FieldNode;
import org.apache.arrow.flatbuf.RecordBatch;
import org.jspecify.annotations.Nullable;

/** Cuts the body of one record batch into arrays, in the order of the schema's fields. */
final class Batch {
  /**
   * More than a write can hold, but for nulls, and few enough that an index times 32 bytes is still
   * an int.
   */
  private static final long MAX_LENGTH = 1 << 25;

  private static final long NOT_COMPRESSED = -1;
  private static final ByteBuffer[] NO_BUFFERS = {};
  private static final Array[] NO_ARRAYS = {};

  private final RecordBatch header;
  private final ByteBuffer body;
  private final Budget budget;
  private final @Nullable BodyCompression compression;
  private final FieldNode.Vector nodes;
  private final Buffer.Vector buffers;
  private final Inflater inflater = new Inflater();
  private int nextNode;
  private int nextBuffer;
  private int nextViews;

  Batch(RecordBatch header, ByteBuffer body, Budget budget) {
    this.header = header;
    this.body = body.slice();
    this.budget = budget;
    this.compression = header.compression();
    this.nodes = Messages.present(header.nodesVector(), "a batch's fields");
    this.buffers = Messages.present(header.buffersVector(), "a batch's buffers");
  }

  /** The whole batch, as a struct of these fields. */
  Array read(Vector... fields) {
    Array rows;
    try (inflater) {
      rows = new Array(length(header.length()), null, NO_BUFFERS, arrays(fields));
    }
    if (nextNode != nodes.length() || nextBuffer != buffers.length()) {
      throw Messages.malformed("a batch has more fields than its schema");
    }
    for (Array column : rows.children()) {
      if (column.length() != rows.length()) {
        throw Messages.malformed("a batch's columns differ in length");
      }
    }
    return rows;
  }

  private Array[] arrays(Vector[] fields) {
    Array[] arrays = fields.length == 0 ? NO_ARRAYS : new Array[fields.length];
    for (int i = 0; i < arrays.length; i++) {
      arrays[i] = array(fields[i]);
    }
    return arrays;
  }

  private Array array(Vector field) {
    if (nextNode >= nodes.length()) {
      throw Messages.malformed("a batch has fewer fields than its schema");
    }
    FieldNode node = nodes.get(nextNode++);
    int length = length(node.length());
    if (field.layout() == Layout.NULLS || field.layout() == Layout.RUNS) {
      return new Array(length, null, NO_BUFFERS, arrays(field.children()));
    }
    ByteBuffer validity = null;
    if (node.nullCount() == 0) {
      nextBuffer++;
    } else {
      validity = buffer();
    }
    int variadic = field.layout() == Layout.VIEWS ? variadicCount() : 0;
    ByteBuffer[] own = new ByteBuffer[field.layout().buffers + variadic];
    for (int i = 0; i < own.length; i++) {
      own[i] = buffer();
    }
    return new Array(length, validity, own, arrays(field.children()));
  }

  private int variadicCount() {
    long count =
        nextViews < header.variadicBufferCountsLength()
            ? header.variadicBufferCounts(nextViews++)
            : -1;
    if (count < 0 || count > header.getByteBuffer().limit() / 16) {
      throw Messages.malformed("a view column's buffers are not counted");
    }
    return (int) count;
  }

  private ByteBuffer buffer() {
    if (nextBuffer >= buffers.length()) {
      throw Messages.malformed("a batch has too few buffers");
    }
    Buffer place = buffers.get(nextBuffer++);
    ByteBuffer stored =
        body.slice(Math.toIntExact(place.offset()), Math.toIntExact(place.length()))
            .order(LITTLE_ENDIAN);
    if (compression == null || !stored.hasRemaining()) {
      return stored;
    }
    long length = stored.getLong();
    // Arrow's Java library writes an empty buffer as a length of zero, with no frame after it.
    if (length == NOT_COMPRESSED || (length == 0 && !stored.hasRemaining())) {
      return stored.slice().order(LITTLE_ENDIAN);
    }
    if (length < 0) {
      throw Messages.malformed("a compressed buffer has a negative length");
    }
    // Many buffers may name the same stored bytes, so reading them is paid for too.
    budget.spend(Math.max(length, stored.remaining()));
    byte[] packed = new byte[stored.remaining()];
    stored.get(packed);
    return ByteBuffer.wrap(inflater.inflate(compression.codec(), packed, (int) length))
        .order(LITTLE_ENDIAN);
  }

  private static int length(long length) {
    if (length < 0) {
      throw Messages.malformed("an array claims " + length + " values");
    } else if (length > MAX_LENGTH) {
      throw new FirthException(
          ErrorCode.INVALID,
          "An Arrow array may have %d values, and one has %d. Send smaller batches."
              .formatted(MAX_LENGTH, length));
    }
    return (int) length;
  }
}
