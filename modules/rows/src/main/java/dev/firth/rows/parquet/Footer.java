package dev.firth.rows.parquet;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.firth.rows.format.Bytes;
import dev.firth.rows.format.Field;
import dev.firth.rows.format.Kind;
import dev.firth.rows.parquet.Leaf.Physical;
import java.util.List;
import org.apache.iceberg.types.Types;

/** Writes a file's metadata. The numbers are the field IDs and enum values of parquet.thrift. */
final class Footer {
  /** The key of how much memory the file's columns take once decoded. */
  static final String PLAIN_BYTES = "firth.plain-bytes";

  private static final int ZSTD = 6;

  static final int EXACT_BOUND_BYTES = 64;

  private Footer() {}

  static byte[] magic() {
    return "PAR1".getBytes(US_ASCII);
  }

  /** Everything that follows the row groups, which lie back to back after the opening magic. */
  static byte[] write(Field row, List<RowGroup> rowGroups) {
    Bytes out = new Bytes(128 * row.leaves * rowGroups.size());
    Thrift thrift = new Thrift(out);
    thrift.i32(1, 1).list(2, Thrift.STRUCT, elements(row));
    thrift.structItem().text(4, row.name).i32(5, row.children.length).end();
    for (Field column : row.children) {
      element(column, thrift);
    }
    thrift.i64(3, RowGroup.rows(rowGroups)).list(4, Thrift.STRUCT, rowGroups.size());
    long start = magic().length;
    long plainBytes = 0;
    for (RowGroup group : rowGroups) {
      start = rowGroup(group, start, thrift);
      plainBytes += group.plainBytes();
    }
    thrift.list(5, Thrift.STRUCT, 1).structItem();
    thrift.text(1, PLAIN_BYTES).text(2, Long.toString(plainBytes)).end();
    thrift.text(6, ParquetFile.CREATED_BY).list(7, Thrift.STRUCT, row.leaves);
    for (int i = 0; i < row.leaves; i++) {
      thrift.structItem().struct(1).end().end(); // bounds follow the order of the column's type
    }
    thrift.end();
    out.putInt(out.size());
    out.put(magic());
    return out.toArray();
  }

  private static int elements(Field field) {
    int count = field.kind == Kind.LIST || field.kind == Kind.MAP ? 2 : 1;
    for (Field child : field.children) {
      count += elements(child);
    }
    return count;
  }

  private static void element(Field field, Thrift thrift) {
    thrift.structItem();
    if (field.children.length == 0) {
      Physical physical = Physical.of(field);
      thrift.i32(1, physical.code);
      if (physical == Physical.FIXED_LEN_BYTE_ARRAY) {
        thrift.i32(2, Leaf.width(field));
      }
    }
    thrift.i32(3, field.required ? 0 : 1).text(4, field.name);
    if (field.children.length > 0) {
      thrift.i32(5, field.kind == Kind.STRUCT ? field.children.length : 1);
    }
    annotate(field, thrift);
    thrift.end();
    if (field.kind == Kind.LIST || field.kind == Kind.MAP) {
      thrift.structItem().i32(3, 2).text(4, Leaf.repeatedGroup(field));
      thrift.i32(5, field.children.length).end();
    }
    for (Field child : field.children) {
      element(child, thrift);
    }
  }

  /** The converted type, the Iceberg field ID and the logical type. */
  private static void annotate(Field field, Thrift thrift) {
    switch (field.type.typeId()) {
      case STRING -> logical(thrift.i32(6, 0), field, 1).end().end();
      case MAP -> logical(thrift.i32(6, 1), field, 2).end().end();
      case LIST -> logical(thrift.i32(6, 3), field, 3).end().end();
      case DATE -> logical(thrift.i32(6, 6), field, 6).end().end();
      case UUID -> logical(thrift, field, 14).end().end();
      case TIME -> micros(logical(thrift.i32(6, 8), field, 7), false);
      case TIMESTAMP -> {
        boolean utc = ((Types.TimestampType) field.type).shouldAdjustToUTC();
        micros(logical(thrift.i32(6, 10), field, 8), utc);
      }
      case DECIMAL -> {
        Types.DecimalType decimal = (Types.DecimalType) field.type;
        thrift.i32(6, 5).i32(7, decimal.scale()).i32(8, decimal.precision());
        logical(thrift, field, 5).i32(1, decimal.scale()).i32(2, decimal.precision()).end().end();
      }
      default -> thrift.i32(9, field.id);
    }
  }

  private static Thrift logical(Thrift thrift, Field field, int type) {
    return thrift.i32(9, field.id).struct(10).struct(type);
  }

  private static void micros(Thrift thrift, boolean utc) {
    thrift.bool(1, utc).struct(2).struct(2).end().end().end().end();
  }

  /** Returns where the next row group starts. */
  private static long rowGroup(RowGroup group, long start, Thrift thrift) {
    thrift.structItem().list(1, Thrift.STRUCT, group.chunks().size());
    long rawBytes = 0;
    long end = start;
    for (Chunk.Written chunk : group.chunks()) {
      chunk(chunk, end, thrift);
      rawBytes += chunk.rawBytes();
      end += chunk.bytes().size();
    }
    thrift.i64(2, rawBytes).i64(3, group.rows()).i64(5, start).i64(6, end - start).end();
    return end;
  }

  private static void chunk(Chunk.Written chunk, long start, Thrift thrift) {
    Leaf leaf = chunk.leaf();
    boolean indexed = chunk.dictionaryBytes() > 0;
    thrift.structItem().i64(2, 0).struct(3).i32(1, leaf.physical().code);
    thrift.list(2, Thrift.I32, indexed && chunk.hasPlainPages() ? 3 : 2).item(Page.RLE);
    if (indexed) {
      thrift.item(Page.PLAIN_DICTIONARY);
    }
    if (chunk.hasPlainPages()) {
      thrift.item(Page.PLAIN);
    }
    thrift.list(3, Thrift.BINARY, leaf.path().size());
    for (String name : leaf.path()) {
      thrift.item(name);
    }
    thrift.i32(4, chunk.zstd() ? ZSTD : 0).i64(5, chunk.levels());
    thrift.i64(6, chunk.rawBytes()).i64(7, chunk.bytes().size());
    thrift.i64(9, start + chunk.dictionaryBytes());
    if (indexed) {
      thrift.i64(11, start);
    }
    thrift.struct(12).i64(3, chunk.nulls());
    bounds(chunk, thrift);
    if (leaf.physical() == Physical.FLOAT || leaf.physical() == Physical.DOUBLE) {
      thrift.i64(9, chunk.bounds().nans());
    }
    thrift.end().end().end();
  }

  /** Readers disagree on where NaN sorts, so a chunk that holds one has no bounds. */
  private static void bounds(Chunk.Written chunk, Thrift thrift) {
    Bounds bounds = chunk.bounds();
    if (!bounds.publishable() || bounds.nans() > 0 || chunk.leaf().width() > EXACT_BOUND_BYTES) {
      return;
    }
    Field field = chunk.leaf().field();
    byte[] least = bounds.least();
    byte[] greatest = bounds.greatest();
    boolean exact = Math.max(least.length, greatest.length) <= EXACT_BOUND_BYTES;
    byte[] upper = exact ? greatest : FileMetrics.shortUpperBound(field, greatest);
    if (upper != null) {
      thrift.binary(5, upper).binary(6, exact ? least : FileMetrics.shortLowerBound(field, least));
      thrift.bool(7, exact).bool(8, exact);
    }
  }
}
