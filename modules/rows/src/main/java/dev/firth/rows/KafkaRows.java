package dev.firth.rows;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.firth.rowformat.BadValue;
import dev.firth.rowformat.Bytes;
import dev.firth.rowformat.Field;
import dev.firth.rowformat.Kind;
import dev.firth.rowformat.RowBytes;
import dev.firth.rowformat.RowChecker;
import dev.firth.rowformat.SentRow;
import dev.firth.rowformat.Utf8;
import dev.firth.rows.text.JsonRow;
import dev.firth.rows.text.TextValues;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.Limits;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads a write from a batch of Kafka records. Each record becomes exactly one row. */
public final class KafkaRows implements SentRow<RuntimeException> {
  /** A range of the batch's bytes. */
  public record Span(int from, int to) {}

  /** A record's header. */
  public record Header(Span key, @Nullable Span value) {}

  /** A record. Its timestamp is negative if it has none. */
  public record Message(
      @Nullable Span key, @Nullable Span value, long timestampMs, List<Header> headers) {}

  /** A column that is filled from a part of the record other than the fields of its JSON. */
  private record Part(int column, BooleanSupplier isPresent, Consumer<Bytes> encoder) {}

  private static final String NOT_JSON_ADVICE =
      "A table with firth.kafka.value=raw takes any bytes, and one with firth.bad-rows=rescue keeps such records";

  /** The parts of a record that {@link #original} lacks. */
  private static final Set<String> OUTSIDE_ORIGINAL =
      Set.of(KafkaColumns.KEY, KafkaColumns.TIMESTAMP, KafkaColumns.HEADERS);

  private final byte[] batch;
  private final ByteBuffer view;
  private final Field columns;
  private final int bucketKey;

  /** The record's key stands in for a table's key that nothing else has filled. */
  private final Part standIn;

  private final Bytes out;
  private final Bytes scratch = new Bytes(0, Limits.WRITE_BYTES);

  /** Null if values are kept only as bytes. */
  private final @Nullable JsonRow json;

  /** In the order of their columns. */
  private final List<Part> parts;

  private Message record = new Message(null, null, -1, List.of());

  private KafkaRows(Conversion conversion, byte[] batch, int expectedBytes) {
    RowSchema schema = conversion.schema();
    this.batch = batch;
    view = RowBytes.littleEndian(ByteBuffer.wrap(batch));
    columns = schema.row();
    bucketKey = schema.keyIndex();
    standIn = new Part(bucketKey, () -> record.key() != null, this::putBucketKey);
    out = conversion.begin(expectedBytes);
    json =
        schema.rules().hasRawValues()
            ? null
            : new JsonRow(columns, out, schema.times(), conversion.unknownFields());
    parts =
        allParts()
            .filter(part -> part.column() >= 0)
            .sorted(Comparator.comparingInt(Part::column))
            .toList();
  }

  /** The rows stay together, whatever their keys, and take about {@code expectedBytes}. */
  public static Conversion.Source of(byte[] batch, Iterable<Message> records, int expectedBytes) {
    return conversion -> {
      conversion.keepTogether();
      KafkaRows row = new KafkaRows(conversion, batch, expectedBytes);
      for (Message next : records) {
        row.record = next;
        conversion.add(row);
      }
      if (row.json != null) {
        row.json.close();
      }
    };
  }

  @Override
  public void encode() {
    int rowAt = out.size();
    if (json != null && record.value() instanceof Span value) {
      encodeJson(json, objectIn(value));
    } else {
      out.putZeros(RowBytes.bitmapBytes(columns.children.length));
    }
    int lastFilled = lastFilled(rowAt);
    for (Part part : parts) {
      int column = part.column();
      if (column <= lastFilled && RowBytes.bit(out.view(), rowAt, column)) {
        if (column != bucketKey) {
          throw new BadValue(columns.children[column], "a record's JSON cannot fill this column");
        } else if (!part.equals(standIn) && part.isPresent().getAsBoolean()) {
          requireEqual(part, rowAt);
        }
      } else if (part.isPresent().getAsBoolean()) {
        out.setBit(rowAt, column);
        if (column > lastFilled) {
          part.encoder().accept(out);
          lastFilled = column;
        } else {
          scratch.truncate(0);
          part.encoder().accept(scratch);
          out.insert(RowBytes.find(columns, out.view(), rowAt, column), scratch);
        }
      }
    }
  }

  /** The record's own part would be lost otherwise. */
  private void requireEqual(Part part, int rowAt) {
    Field column = columns.children[part.column()];
    scratch.truncate(0);
    part.encoder().accept(scratch);
    int at = RowBytes.find(columns, out.view(), rowAt, part.column());
    int end = RowBytes.skip(column, out.view(), at);
    if (!Arrays.equals(out.array(), at, end, scratch.array(), 0, scratch.size())) {
      throw new BadValue(column, "the record and its JSON give this column different values");
    }
  }

  @Override
  public void salvage(Cells cells) {
    if (json != null && record.value() instanceof Span value) {
      Span object = objectIn(value);
      byte[] text = Arrays.copyOfRange(batch, object.from(), object.to());
      json.setMalformed(json.mend(text), 0, text.length, notJson());
      json.salvage(
          new Cells() {
            @Override
            public void offer(Field field, Runnable encoder) {
              if (!KafkaColumns.ALL.contains(field.path)) {
                cells.offer(field, encoder);
              }
            }

            @Override
            public boolean enter(Field field) {
              return cells.enter(field);
            }
          });
    }
    for (Part part : parts) {
      if (part.isPresent().getAsBoolean()) {
        if (OUTSIDE_ORIGINAL.contains(columns.children[part.column()].name)) {
          requireFits(part);
        }
        cells.offer(columns.children[part.column()], () -> part.encoder().accept(out));
      }
    }
  }

  /** Refuses the batch if a rescue would lose this part of the record. */
  private void requireFits(Part part) {
    Field column = columns.children[part.column()];
    try {
      scratch.truncate(0);
      part.encoder().accept(scratch);
      var _ = new RowChecker(columns, scratch.view()).value(column, 0);
      if (part.column() == bucketKey
          && column.name.equals(KafkaColumns.KEY)
          && RowBytes.count(scratch.view(), 0) == 0) {
        throw new BadValue(column, "its key is empty, which in a rescued row stands for none");
      }
    } catch (BadValue bad) {
      throw new FirthException(
          ErrorCode.INVALID,
          "A record does not fit %s: %s. Only a record's value can be rescued"
              .formatted(column.name, bad.getMessage()),
          bad);
    }
  }

  @Override
  public byte[] original() {
    return record.value() instanceof Span value
        ? Arrays.copyOfRange(batch, value.from(), value.to())
        : new byte[0];
  }

  private Stream<Part> allParts() {
    return Stream.of(
        part(KafkaColumns.KEY, () -> record.key() != null, to -> putCounted(record.key(), to)),
        part(
            KafkaColumns.VALUE, () -> record.value() != null, to -> putCounted(record.value(), to)),
        part(KafkaColumns.TIMESTAMP, () -> record.timestampMs() >= 0, this::putTimestamp),
        part(KafkaColumns.HEADERS, this::storesHeaders, this::putHeaders),
        part(KafkaColumns.TOMBSTONE, () -> record.value() == null, to -> to.putByte(1)),
        // Consumers get this column in place of the value, so only a rescue may fill it.
        part(WriteRules.BAD_ROW_COLUMN, () -> false, _ -> {}),
        standIn);
  }

  /**
   * Consumers get the table's key for another writer's row. An empty list of headers tells them
   * that the row is a record which had no key.
   */
  private boolean storesHeaders() {
    return !record.headers().isEmpty() || (record.key() == null && bucketKey >= 0 && !keyedByKey());
  }

  private boolean keyedByKey() {
    return columns.children[bucketKey].name.equals(KafkaColumns.KEY);
  }

  private Part part(String column, BooleanSupplier isPresent, Consumer<Bytes> encoder) {
    return new Part(columns.indexOf(column), isPresent, encoder);
  }

  /** The value without a byte-order mark, and without the brackets that collectd puts round it. */
  private Span objectIn(Span value) {
    int start = JsonRows.textStart(batch, value.from(), value.to());
    int first = start;
    int last = value.to() - 1;
    while (first < last && JsonRow.isSpace(batch[first])) {
      first++;
    }
    while (first < last && JsonRow.isSpace(batch[last])) {
      last--;
    }
    return first < last && batch[first] == '[' && batch[last] == ']'
        ? new Span(first + 1, last)
        : new Span(start, value.to());
  }

  private void encodeJson(JsonRow row, Span value) {
    try {
      if (!isUtf8(value) || !row.encodeOnly(batch, value.from(), value.to())) {
        throw notJson();
      }
    } catch (IOException _) {
      throw notJson();
    }
  }

  private static BadValue notJson() {
    return new BadValue("", "the value is not one JSON object in UTF-8").advising(NOT_JSON_ADVICE);
  }

  /** The last column that has a value in the row, or -1. */
  private int lastFilled(int rowAt) {
    for (int i = RowBytes.bitmapBytes(columns.children.length) - 1; i >= 0; i--) {
      int bits = out.array()[rowAt + i] & 0xFF;
      if (bits != 0) {
        return Byte.SIZE * i + Integer.SIZE - 1 - Integer.numberOfLeadingZeros(bits);
      }
    }
    return -1;
  }

  private void putBucketKey(Bytes to) {
    Field field = columns.children[bucketKey];
    Span key = requireNonNull(record.key());
    if (field.kind == Kind.STRING || field.kind == Kind.BINARY) {
      putCounted(key, to);
    } else if (isUtf8(key)) {
      TextValues.write(field, new String(batch, key.from(), key.to() - key.from(), UTF_8), to);
    } else {
      throw new BadValue(field, RowChecker.NOT_UTF8);
    }
  }

  private void putTimestamp(Bytes to) {
    if (record.timestampMs() > Long.MAX_VALUE / 1000) {
      throw new BadValue(KafkaColumns.TIMESTAMP, record.timestampMs() + " ms is out of range");
    }
    to.putLong(record.timestampMs() * 1000);
  }

  private void putHeaders(Bytes to) {
    to.putVarint(record.headers().size());
    for (Header header : record.headers()) {
      to.putByte(header.value() == null ? 0b01 : 0b11);
      putCounted(header.key(), to);
      if (header.value() != null) {
        putCounted(header.value(), to);
      }
    }
  }

  private void putCounted(@Nullable Span present, Bytes to) {
    Span span = requireNonNull(present);
    to.putVarint(span.to() - span.from());
    to.put(batch, span.from(), span.to() - span.from());
  }

  private boolean isUtf8(Span span) {
    return Utf8.firstError(view, span.from(), span.to()) < 0;
  }
}
