package dev.firth.bench.model;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.firth.bench.workload.Column;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/**
 * A column's values. {@link #cell} turns a row's hash into a cell's, and each accessor turns that
 * into a value, so the generator and the checker agree without keeping any rows.
 */
public final class ColumnModel {
  private static final long MICROS_PER_YEAR = 365L * 86_400 * 1_000_000;
  private static final int SIZE_SAMPLES = 100_000;

  private final Column column;
  private final long seed;
  private final Filler filler;

  /** The user bytes of every value, or 0 if they vary. */
  private final int width;

  /** The null fraction, as a bound on a draw of 53 bits. */
  private final long nullsBelow;

  ColumnModel(Column column, long seed) {
    this.column = column;
    this.seed = seed;
    this.filler = new Filler(seed, column.compressibility(), column.type() == Column.Type.STRING);
    nullsBelow = (long) Math.ceil(column.nullFraction() * 0x1p53);
    width =
        switch (column.type()) {
          case BOOLEAN -> 1;
          case INT, FLOAT -> 4;
          case LONG, DOUBLE, TIMESTAMP -> 8;
          case STRING, BINARY, FLOAT_LIST -> 0;
        };
  }

  public String name() {
    return column.name();
  }

  public Column.Type type() {
    return column.type();
  }

  public boolean isNull(long rowHash) {
    return presence(rowHash) == 0;
  }

  /** 1 if the row has a value in this column, and otherwise 0. */
  public int presence(long rowHash) {
    return nullsBelow == 0
        ? 1
        : (int) ((nullsBelow - 1 - (Hashes.mix(rowHash - seed) >>> 11)) >>> 63);
  }

  public long cell(long rowHash) {
    long fresh = Hashes.mix(rowHash + seed);
    return column.distinct() == 0 ? fresh : Hashes.of(seed, Hashes.below(fresh, column.distinct()));
  }

  public static boolean asBoolean(long cell) {
    return cell < 0;
  }

  public static int asInt(long cell) {
    return (int) cell;
  }

  public static float asFloat(long cell) {
    return (float) asDouble(cell);
  }

  public static double asDouble(long cell) {
    return 1000 * Hashes.fraction(cell);
  }

  public static long asMicros(long cell) {
    return TableModel.EPOCH_MICROS + Math.unsignedMultiplyHigh(cell, MICROS_PER_YEAR);
  }

  public int listLength(long cell) {
    return column.length().pick(cell);
  }

  public static float element(long cell, int index) {
    return asFloat(Hashes.of(cell, index));
  }

  /** Writes a string or binary value into an array from {@link #scratch}; returns its length. */
  public int fill(long cell, byte[] scratch) {
    int length = column.bytes().pick(cell);
    filler.fill(cell, scratch, length);
    return length;
  }

  /** An array that {@link #fill} can use for any of these columns. */
  public static byte[] scratch(List<ColumnModel> columns) {
    double longest = columns.stream().mapToDouble(c -> c.column.bytes().max()).max().orElse(0);
    return new byte[(int) longest + Filler.SLACK];
  }

  /** The value as Iceberg's readers and writers hold it. Binary values share the scratch array. */
  public @Nullable Object value(long rowHash, byte[] scratch) {
    if (isNull(rowHash)) {
      return null;
    }
    long cell = cell(rowHash);
    return switch (column.type()) {
      case BOOLEAN -> asBoolean(cell);
      case INT -> asInt(cell);
      case LONG -> cell;
      case FLOAT -> asFloat(cell);
      case DOUBLE -> asDouble(cell);
      case TIMESTAMP -> asMicros(cell);
      case STRING -> new String(scratch, 0, fill(cell, scratch), US_ASCII);
      case BINARY -> ByteBuffer.wrap(scratch, 0, fill(cell, scratch));
      case FLOAT_LIST -> list(cell);
    };
  }

  private List<Float> list(long cell) {
    int length = listLength(cell);
    List<Float> elements = new ArrayList<>(length);
    for (int i = 0; i < length; i++) {
      elements.add(element(cell, i));
    }
    return elements;
  }

  /** The bytes that a cell counts for in throughput. */
  public int userBytes(long cell) {
    if (width > 0) {
      return width;
    }
    return column.type() == Column.Type.FLOAT_LIST
        ? 4 * listLength(cell)
        : column.bytes().pick(cell);
  }

  double meanUserBytes() {
    long total =
        LongStream.range(0, SIZE_SAMPLES).map(n -> userBytes(cell(Hashes.of(seed, n)))).sum();
    return (1 - column.nullFraction()) * total / SIZE_SAMPLES;
  }

  Types.NestedField field(int id, int elementId) {
    Type type =
        switch (column.type()) {
          case BOOLEAN -> Types.BooleanType.get();
          case INT -> Types.IntegerType.get();
          case LONG -> Types.LongType.get();
          case FLOAT -> Types.FloatType.get();
          case DOUBLE -> Types.DoubleType.get();
          case TIMESTAMP -> Types.TimestampType.withZone();
          case STRING -> Types.StringType.get();
          case BINARY -> Types.BinaryType.get();
          case FLOAT_LIST -> Types.ListType.ofRequired(elementId, Types.FloatType.get());
        };
    return Types.NestedField.optional(id, column.name(), type);
  }
}
