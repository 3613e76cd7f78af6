package dev.firth.rows;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.Descriptors.Descriptor;
import dev.firth.rowformat.BadValue;
import dev.firth.rowformat.Bytes;
import dev.firth.rowformat.Field;
import dev.firth.rowformat.Kind;
import dev.firth.rowformat.RowBytes;
import dev.firth.rowformat.RowChecker;
import dev.firth.rowformat.Swelling;
import dev.firth.rowformat.TimeRules;
import dev.firth.rows.text.TextValues;
import dev.firth.wire.BucketHash;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.RowOrder;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Types.NestedField;
import org.jspecify.annotations.Nullable;

/** One schema of a table, compiled. Immutable, and safe for any thread. */
public final class RowSchema {
  private static final int NO_KEY = -1;

  /**
   * Rows times columns, which take about 2 s to encode. A null struct is one bit of a row but a
   * level in each of its columns, so the limit on bytes does not bound this.
   */
  private static final long CELLS_PER_WRITE = 1_000_000_000;

  /** Each partition's file repeats the columns' names, so very long ones count as more columns. */
  private static final int NAME_BYTES_PER_COLUMN = 256;

  private final Schema schema;
  private final PartitionSpec spec;
  private final Field row;
  private final int keyIndex;
  private final int buckets;
  private final int columns;
  private final PartitionLimits limits;

  /**
   * Whether a nested column gained members between this schema and the first that a flushed file
   * can have. Nothing would then bound the nulls of a row.
   */
  private final boolean outgrown;

  private final WriteRules rules;
  private final TimeRules times;
  private final Collection<Schema> history;
  private final Collection<PartitionSpec> specs;
  private volatile @Nullable Descriptor protobuf;

  private RowSchema(
      Schema schema,
      Schema current,
      PartitionSpec spec,
      Field row,
      int keyIndex,
      int buckets,
      WriteRules rules,
      Collection<Schema> history,
      Collection<PartitionSpec> specs,
      boolean outgrown) {
    this.specs = specs;
    this.rules = rules;
    times = rules.times();
    this.history = history;
    this.columns = StreamLayout.columns(current);
    this.outgrown = outgrown;
    int asColumns = (int) Math.max(columns, row.pathBytes / NAME_BYTES_PER_COLUMN);
    this.limits = new PartitionLimits(row, current, spec, asColumns);
    this.schema = schema;
    this.spec = spec;
    this.row = row;
    this.keyIndex = keyIndex;
    this.buckets = buckets;
  }

  /** Throws INVALID for an unknown schema ID, or a type or key that streams cannot carry. */
  public static RowSchema of(StreamLayout layout, int schemaId) {
    Schema schema = layout.schemas().get(schemaId);
    if (schema == null) {
      throw invalid("The table has no schema " + schemaId);
    }
    Field row = Field.row(writtenColumns(schema), layout.spec(), layout.schemas().values());
    int keyIndex = row.indexOf(layout.keyFieldId());
    if (layout.hasKey()) {
      if (keyIndex < 0) {
        throw invalid("The bucket key is not a top-level column of schema " + schemaId);
      }
      requireKeyType(row.children[keyIndex]);
    }
    return new RowSchema(
        schema,
        layout.schema(),
        layout.spec(),
        row,
        keyIndex,
        layout.buckets(),
        layout.rules(),
        layout.schemas().values(),
        layout.specs().values(),
        gainedMembers(row, layout.firstStreaming(schemaId)));
  }

  private static boolean gainedMembers(Field row, Schema later) {
    return Arrays.stream(row.children)
        .anyMatch(
            column ->
                column.children.length > 0
                    && later.asStruct().field(column.id) instanceof NestedField now
                    && StreamLayout.leaves(List.of(now)) > column.leaves);
  }

  private static void requireKeyType(Field key) {
    switch (key.kind) {
      case INT, LONG, DECIMAL, FIXED, STRING, BINARY -> {}
      case BOOLEAN, FLOAT, DOUBLE, STRUCT, LIST, MAP ->
          throw invalid("Column '" + key.path + "' is a " + key.type + ", which cannot be a key");
    }
  }

  /** The rows of a table that need not have a bucket key, as imports write them. */
  public static RowSchema unkeyed(Schema schema, PartitionSpec spec) {
    return new RowSchema(
        schema,
        schema,
        spec,
        Field.row(writtenColumns(schema), spec),
        NO_KEY,
        1,
        WriteRules.STRICT,
        List.of(),
        List.of(spec),
        false);
  }

  /** The same for a schema that has more columns after those of each struct. */
  RowSchema with(Schema wider) {
    Field widerRow = Field.row(writtenColumns(wider), spec, history);
    return new RowSchema(
        wider, wider, spec, widerRow, keyIndex, buckets, rules, history, specs, outgrown);
  }

  public WriteRules rules() {
    return rules;
  }

  TimeRules times() {
    return times;
  }

  /** An earlier schema may lack the columns that the rules call for. */
  boolean rescuesFields() {
    return rules.rescuesFields() && has(WriteRules.RESCUED_COLUMN, Kind.STRING);
  }

  boolean rescuesRows() {
    return rules.rescuesRows()
        && has(WriteRules.BAD_ROW_COLUMN, Kind.BINARY)
        && has(WriteRules.BAD_REASON_COLUMN, Kind.STRING);
  }

  private boolean has(String column, Kind kind) {
    int index = row.indexOf(column);
    return index >= 0 && row.children[index].kind == kind;
  }

  /** The message that a protobuf row is. Throws INVALID if the table names none. */
  Descriptor protobuf() {
    Descriptor message = protobuf;
    if (message == null) {
      message = ProtobufTypes.message(rules);
      protobuf = message;
    }
    return message;
  }

  int keyIndex() {
    return keyIndex;
  }

  boolean isKeyed() {
    return keyIndex != NO_KEY;
  }

  public int buckets() {
    return buckets;
  }

  public int specId() {
    return spec.specId();
  }

  public int schemaId() {
    return schema.schemaId();
  }

  /**
   * Throws INVALID, naming the row and the column, unless the bytes from position to limit are that
   * many canonical rows, which can become Parquet and whose keys all fall in the bucket. They must
   * also be within the {@link PartitionLimits}.
   */
  public void check(ByteBuffer rows, int rowCount, int bucket) {
    check(rows, rowCount, bucket, buckets > 1 || bucket != 0);
  }

  private void check(ByteBuffer rows, int rowCount, int bucket, boolean hashKeys) {
    if (rowCount < 1) {
      throw invalid("A share must have at least one row");
    }
    if (outgrown) {
      throw invalid(
          "Schema %d is from before the table took streams. Open the table again."
              .formatted(schemaId()));
    }
    ByteBuffer bytes = RowBytes.littleEndian(rows);
    RowChecker checker = new RowChecker(row, bytes);
    int at = bytes.position();
    int done = 0;
    try {
      for (; done < rowCount; done++) {
        int end = checker.check(at);
        if (!hashKeys && isKeyed()) {
          keyAt(bytes, at);
        }
        int actual = hashKeys ? bucketOf(bytes, at) : bucket;
        if (actual != bucket) {
          throw new BadValue(
              isKeyed() ? key() : row, "the key is in bucket " + actual + ", not " + bucket);
        }
        at = end;
      }
    } catch (BadValue bad) {
      throw bad.inRow(done + 1L);
    }
    if (at != bytes.limit()) {
      throw invalid((bytes.limit() - at) + " bytes follow the last of " + rowCount + " rows");
    }
    checkCells(rowCount);
    if (limits.applyTo(rowCount, bytes.remaining())) {
      limits.check(List.of(new BucketRows(bucket, rowCount, bytes)));
    }
  }

  /** The names by which writers may still fill renamed columns, by field ID. */
  public Map<Integer, Set<String>> formerNames() {
    Map<Integer, Set<String>> names = new HashMap<>();
    row.collectFormerNames(names);
    return names;
  }

  /** The bucket of a key that is spelled as in a JSON write. Throws INVALID for other text. */
  public int bucketOfKey(String text) {
    if (!isKeyed()) {
      return 0;
    }
    Bytes key = new Bytes(text.length() + 16);
    try {
      TextValues.write(key(), text, key);
    } catch (BadValue bad) {
      throw bad.in("The key");
    }
    return bucketOfKeyAt(key.view(), 0);
  }

  /** Whether all of these checked rows have their keys in the bucket. */
  public boolean allIn(ByteBuffer rows, int rowCount, int bucket) {
    ByteBuffer bytes = RowBytes.littleEndian(rows);
    int at = bytes.position();
    for (int i = 0; i < rowCount; i++, at = RowBytes.skip(row, bytes, at)) {
      if (bucketOf(bytes, at) != bucket) {
        return false;
      }
    }
    return true;
  }

  /**
   * Whether every row's key is the one that the text spells, as is any that it has for Kafka's
   * consumers. The rows need not be checked yet.
   */
  public boolean allKeysEqual(ByteBuffer rows, int rowCount, String key) {
    if (!isKeyed()) {
      return false;
    }
    Bytes expected = new Bytes(key.length() + 16);
    try {
      TextValues.write(key(), key, expected);
    } catch (BadValue notAKey) {
      return false;
    }
    ByteBuffer wanted = expected.view();
    int recordKey = rules.producersChooseBuckets() ? row.indexOf(KafkaColumns.KEY) : -1;
    Bytes asRecordKey = new Bytes(0);
    if (recordKey >= 0) {
      byte[] text = key.getBytes(UTF_8);
      asRecordKey.putVarint(text.length);
      asRecordKey.put(text);
    }
    ByteBuffer bytes = RowBytes.littleEndian(rows);
    RowChecker checker = new RowChecker(row, bytes);
    int at = bytes.position();
    for (int i = 0; i < rowCount; i++) {
      try {
        int end = checker.check(at);
        int recordKeyAt = recordKey < 0 ? -1 : RowBytes.find(row, bytes, at, recordKey);
        if (!valueAt(keyIndex, bytes, keyAt(bytes, at)).equals(wanted)
            || (recordKeyAt >= 0
                && !valueAt(recordKey, bytes, recordKeyAt).equals(asRecordKey.view()))) {
          return false;
        }
        at = end;
      } catch (BadValue bad) {
        throw bad.inRow(i + 1L);
      }
    }
    return true;
  }

  private ByteBuffer valueAt(int column, ByteBuffer rows, int at) {
    return rows.slice(at, RowBytes.skip(row.children[column], rows, at) - at);
  }

  public Schema schema() {
    return schema;
  }

  PartitionSpec spec() {
    return spec;
  }

  /** The names of the partition fields that the table has had, which Iceberg gives no column. */
  Set<String> partitionNames() {
    return specs.stream()
        .flatMap(one -> one.fields().stream())
        .map(PartitionField::name)
        .collect(Collectors.toSet());
  }

  Field row() {
    return row;
  }

  /** Returns the end of one row, or throws {@link BadValue}. */
  int checkRow(ByteBuffer littleEndian, int at) {
    int end = new RowChecker(row, littleEndian).check(at);
    if (keyIndex != NO_KEY) {
      keyAt(littleEndian, at);
    }
    return end;
  }

  /** Checks the rows that a write was converted to, and groups them by ascending bucket. */
  List<BucketRows> split(Bytes rows, int rowCount) {
    if (!isKeyed()) {
      return together(rows, rowCount);
    }
    ByteBuffer bytes = rows.view();
    RowChecker checker = new RowChecker(row, bytes);
    Swelling.growingTo(2L * Integer.BYTES * rowCount);
    int[] ends = new int[rowCount];
    int[] bucketOfRow = new int[rowCount];
    boolean mixed = false;
    int lastKeyAt = 0;
    int lastKeyEnd = 0;
    for (int i = 0; i < rowCount; i++) {
      int at = i == 0 ? 0 : ends[i - 1];
      try {
        ends[i] = checker.check(at);
        int keyAt = keyAt(bytes, at);
        int keyEnd = RowBytes.skip(key(), bytes, keyAt);
        // Neighbours mostly have one key, and comparing costs less than hashing.
        boolean sameKey =
            Arrays.equals(rows.array(), keyAt, keyEnd, rows.array(), lastKeyAt, lastKeyEnd);
        bucketOfRow[i] = sameKey ? bucketOfRow[i - 1] : bucketOfKeyAt(bytes, keyAt);
        lastKeyAt = keyAt;
        lastKeyEnd = keyEnd;
      } catch (BadValue bad) {
        throw bad.inRow(i + 1L);
      }
      mixed |= bucketOfRow[i] != bucketOfRow[0];
    }
    if (rowCount == 0) {
      return List.of();
    }
    List<BucketRows> shares =
        mixed
            ? regroup(rows, ends, bucketOfRow)
            : List.of(new BucketRows(bucketOfRow[0], rowCount, rows.fitted()));
    checkCells(rowCount);
    if (limits.applyTo(rowCount, ends[rowCount - 1])) {
      limits.check(shares);
    }
    return shares;
  }

  /** As {@link #split}, but leaves all the rows in bucket 0, whatever their keys. */
  List<BucketRows> together(Bytes rows, int rowCount) {
    if (rowCount == 0) {
      return List.of();
    }
    check(rows.view(), rowCount, 0, false);
    return List.of(new BucketRows(0, rowCount, rows.fitted()));
  }

  private void checkCells(int rowCount) {
    if ((long) rowCount * columns > CELLS_PER_WRITE) {
      throw new FirthException(
          ErrorCode.TOO_LARGE,
          "A write to a table of %d columns has at most %d rows, and this one has %d"
              .formatted(columns, CELLS_PER_WRITE / columns, rowCount));
    }
  }

  /** The columns that writers fill in. */
  static List<NestedField> writtenColumns(Schema schema) {
    List<NestedField> columns = new ArrayList<>(schema.columns());
    columns.removeIf(StreamLayout::isPosition);
    return columns;
  }

  private List<BucketRows> regroup(Bytes rows, int[] ends, int[] bucketOfRow) {
    Bytes[] shares = new Bytes[buckets];
    int[] counts = new int[buckets];
    int[] sizes = new int[buckets];
    for (int i = 0; i < ends.length; i++) {
      sizes[bucketOfRow[i]] += ends[i] - (i == 0 ? 0 : ends[i - 1]);
    }
    RowOrder order = new RowOrder();
    int at = 0;
    for (int i = 0; i < ends.length; i++) {
      int bucket = bucketOfRow[i];
      if (counts[bucket]++ == 0) {
        shares[bucket] = new Bytes(sizes[bucket]);
      }
      shares[bucket].put(rows.array(), at, ends[i] - at);
      order.add(bucket, ends[i] - at);
      at = ends[i];
    }
    List<BucketRows> parts = new ArrayList<>();
    for (int bucket = 0; bucket < buckets; bucket++) {
      if (counts[bucket] > 0) {
        parts.add(new BucketRows(bucket, counts[bucket], shares[bucket].fitted(), order));
      }
    }
    return parts;
  }

  private Field key() {
    return row.children[keyIndex];
  }

  private int keyAt(ByteBuffer rows, int rowAt) {
    int at = RowBytes.find(row, rows, rowAt, keyIndex);
    if (at < 0) {
      throw new BadValue(key(), "the bucket key must not be null");
    }
    return at;
  }

  int bucketOf(ByteBuffer rows, int rowAt) {
    return isKeyed() ? bucketOfKeyAt(rows, keyAt(rows, rowAt)) : 0;
  }

  private int bucketOfKeyAt(ByteBuffer rows, int at) {
    Field key = key();
    int hash =
        switch (key.kind) {
          case INT -> BucketHash.ofLong(rows.getInt(at));
          case LONG -> BucketHash.ofLong(rows.getLong(at));
          case DECIMAL ->
              BucketHash.ofDecimal(RowBytes.int128(rows.getLong(at + 8), rows.getLong(at)));
          case FIXED -> BucketHash.ofBytes(rows, at, key.width);
          default -> {
            int length = RowBytes.count(rows, at);
            yield BucketHash.ofBytes(rows, at + RowBytes.countBytes(length), length);
          }
        };
    return BucketHash.bucket(hash, buckets);
  }

  private static FirthException invalid(String message) {
    return new FirthException(ErrorCode.INVALID, message);
  }
}
