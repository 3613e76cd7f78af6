package dev.firth.kafka.fetch;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.firth.rowformat.Field;
import dev.firth.rowformat.Kind;
import dev.firth.rowformat.RowBytes;
import dev.firth.rows.JsonRowWriter;
import dev.firth.rows.KafkaColumns;
import dev.firth.rows.StreamLayout;
import dev.firth.rows.WriteRules;
import dev.firth.tables.StreamTable;
import java.nio.ByteBuffer;
import java.util.Set;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.jspecify.annotations.Nullable;

/**
 * Where the parts of a Kafka record lie in the rows of one schema. It is as large as the schema, so
 * no connection keeps one.
 */
final class RecordColumns {
  private static final Header[] NO_HEADERS = {};

  final StreamTable table;
  final Field row;

  /** The columns that are no part of a value's JSON. */
  final Set<String> outsideValue;

  // Positions among the row's columns, or -1.
  private final int bucketKey;
  private final int key;
  private final int value;
  private final int timestamp;
  private final int headers;
  private final int tombstone;

  /** Those that hold bad records' values. One keeps the earlier ones when it is renamed. */
  private final int[] badRows;

  RecordColumns(StreamTable table) {
    this.table = table;
    StreamLayout layout = table.layout();
    row = layout.row(layout.schemaId());
    // In other tables these names mean nothing, and may have any type.
    boolean produced = layout.rules().producersChooseBuckets();
    outsideValue = produced ? Set.copyOf(KafkaColumns.ALL) : Set.of();
    bucketKey = row.indexOf(layout.keyFieldId());
    key = produced ? row.indexOf(KafkaColumns.KEY) : -1;
    value = produced ? row.indexOf(KafkaColumns.VALUE) : -1;
    timestamp = produced ? row.indexOf(KafkaColumns.TIMESTAMP) : -1;
    headers = produced ? row.indexOf(KafkaColumns.HEADERS) : -1;
    tombstone = produced ? row.indexOf(KafkaColumns.TOMBSTONE) : -1;
    badRows =
        StreamLayout.everNamed(WriteRules.BAD_ROW_COLUMN, layout.schemas().values()).stream()
            .mapToInt(column -> row.indexOf(column.fieldId()))
            .filter(column -> produced && column >= 0 && isBytes(row.children[column]))
            .toArray();
  }

  /** The record's own timestamp, or else the time at which its row was logged. */
  long timestampMs(ByteBuffer rows, int rowAt, long loggedMs) {
    int at = find(rows, rowAt, timestamp);
    if (at < 0) {
      return loggedMs;
    }
    return rows.getLong(at) < 0 ? RecordBatch.NO_TIMESTAMP : rows.getLong(at) / 1_000;
  }

  /** A row that no Kafka producer wrote has its bucket key, as text. */
  @Nullable ByteBuffer key(ByteBuffer rows, int rowAt) {
    int produced = producedKey(rows, rowAt);
    int at = find(rows, rowAt, bucketKey);
    if (produced >= 0 || at < 0 || isKeyless(rows, rowAt)) {
      return bytes(rows, produced);
    }
    Field field = row.children[bucketKey];
    return isBytes(field) ? bytes(rows, at) : UTF_8.encode(JsonRowWriter.keyText(field, rows, at));
  }

  /** Whether a row without {@code _key} is a producer's. Those have headers, if only none. */
  private boolean isKeyless(ByteBuffer rows, int rowAt) {
    return find(rows, rowAt, timestamp) >= 0
        && (headers < 0 || key == bucketKey || find(rows, rowAt, headers) >= 0);
  }

  /** A table's key cannot be null, so a rescue puts an empty one where the record had none. */
  private int producedKey(ByteBuffer rows, int rowAt) {
    int at = find(rows, rowAt, key);
    boolean standsIn =
        at >= 0
            && key == bucketKey
            && RowBytes.count(rows, at) == 0
            && findBadRow(rows, rowAt) >= 0;
    return standsIn ? -1 : at;
  }

  boolean isTombstone(ByteBuffer rows, int rowAt) {
    int at = find(rows, rowAt, tombstone);
    return at >= 0 && rows.get(at) != 0;
  }

  /** The value as its producer sent it, if the row keeps that. */
  @Nullable ByteBuffer keptValue(ByteBuffer rows, int rowAt) {
    int at = find(rows, rowAt, value);
    return bytes(rows, at >= 0 ? at : findBadRow(rows, rowAt));
  }

  Header[] headers(ByteBuffer rows, int rowAt) {
    int at = find(rows, rowAt, headers);
    if (at < 0) {
      return NO_HEADERS;
    }
    Field pair = row.children[headers].children[0];
    Header[] found = new Header[RowBytes.count(rows, at)];
    at += RowBytes.countBytes(found.length);
    for (int i = 0; i < found.length; i++) {
      found[i] =
          new RecordHeader(
              bytes(rows, RowBytes.find(pair, rows, at, pair.indexOf("key"))),
              bytes(rows, RowBytes.find(pair, rows, at, pair.indexOf("value"))));
      at = RowBytes.skip(pair, rows, at);
    }
    return found;
  }

  private int findBadRow(ByteBuffer rows, int rowAt) {
    int at = -1;
    for (int column : badRows) {
      at = Math.max(at, find(rows, rowAt, column));
    }
    return at;
  }

  private int find(ByteBuffer rows, int rowAt, int column) {
    return column < 0 ? -1 : RowBytes.find(row, rows, rowAt, column);
  }

  private static boolean isBytes(Field field) {
    return field.kind == Kind.STRING || field.kind == Kind.BINARY;
  }

  private static @Nullable ByteBuffer bytes(ByteBuffer rows, int at) {
    if (at < 0) {
      return null;
    }
    int length = RowBytes.count(rows, at);
    return rows.slice(at + RowBytes.countBytes(length), length);
  }
}
