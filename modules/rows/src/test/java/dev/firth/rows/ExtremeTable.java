package dev.firth.rows;

import static java.util.Objects.requireNonNull;
import static org.apache.iceberg.types.Types.NestedField.optional;

import dev.firth.rowformat.BadValue;
import dev.firth.rowformat.Bytes;
import dev.firth.rowformat.Field;
import dev.firth.rowformat.Kind;
import dev.firth.rowformat.LoggedRows;
import dev.firth.rowformat.RowBytes;
import dev.firth.rowformat.RowChecker;
import dev.firth.wire.Limits;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;

/**
 * A table and one flush of its writes, drawn from a seed, that go as far as the limits on schemas,
 * rows and writes allow. The table may have gained columns since some of the writes.
 */
final class ExtremeTable {
  private static final long CELLS = 1_000_000_000;
  private static final int ROW_VALUES = 1 << 23;
  private static final int NAME_CHARS = 4_000_000;
  private static final int MOST_COLUMNS = 30_000;
  private static final int KEY_ID = 1;
  private static final int PART_ID = 2;

  /** Each is a way in which a file or a row group may be far larger than its rows. */
  enum Shape {
    /** Top-level columns, of which a row may have few. */
    FLAT,
    /** Wide structs, of which a row may have few. */
    STRUCTS,
    /** One wide struct deep within others. A row ends at any depth. */
    DEEP,
    /** Lists of structs. A row may have as many items as it is allowed. */
    LISTS,
    LONG_NAMES
  }

  final StreamLayout layout;
  final List<LoggedRows> shares = new ArrayList<>();

  private final SplittableRandom random;
  private final Shape shape;
  private final int keys;
  private final int partitions;
  private final int textBytes;

  /** The chance that a column is in a row, and that a member or an item is in its parent. */
  private final double columnChance;

  private final double memberChance;
  private final int mostItems;
  private int lastId = 4;

  /** Seeds take turns among the shapes. */
  ExtremeTable(long seed) {
    random = new SplittableRandom(seed);
    shape = Shape.values()[(int) (seed % Shape.values().length)];
    keys = pick(1, 1, 50, 1_000_000);
    partitions = pick(1, 1, 1, 3, 40);
    textBytes = pick(0, 8, 8, 2_000);
    memberChance = pick(0.0, 0.0, 0.001, 0.02, 0.5, 1.0);
    mostItems = pick(3, 1_000, ROW_VALUES, ROW_VALUES);
    List<NestedField> columns = new ArrayList<>(columns());
    columnChance = Math.min(1, pick(0.07, 0.5, 1.0, 1.0, 5.0) / columns.size());
    columns.addFirst(optional(PART_ID, "part", Types.IntegerType.get()));
    columns.addFirst(optional(KEY_ID, "key", Types.IntegerType.get()));
    columns.add(optional(3, StreamLayout.BUCKET_COLUMN, Types.IntegerType.get()));
    columns.add(optional(4, StreamLayout.OFFSET_COLUMN, Types.LongType.get()));
    Map<Integer, Schema> schemas = new HashMap<>(Map.of(0, new Schema(0, columns)));
    if (shape != Shape.LONG_NAMES && random.nextInt(3) == 0) {
      schemas.put(1, new Schema(1, widened(columns, pick(1, 150, 10_000))));
    }
    write(layoutOf(schemas, 0), 0);
    layout = layoutOf(schemas, schemas.size() - 1);
    for (int writes = pick(0, 1, 3); writes > 0 && bytes() < Limits.WRITE_BYTES; writes--) {
      write(layout, random.nextInt(schemas.size()));
    }
  }

  long rows() {
    return shares.isEmpty() ? 0 : shares.getLast().endOffset();
  }

  long bytes() {
    return shares.stream().mapToLong(share -> share.bytes().remaining()).sum();
  }

  @Override
  public String toString() {
    return "%s, %d columns (at first %d), %d partitions, %d keys, %d writes, %d rows, %d bytes"
        .formatted(
            shape,
            layout.columns(),
            layout.row(0).leaves,
            partitions,
            keys,
            shares.size(),
            rows(),
            bytes());
  }

  private List<NestedField> columns() {
    int leaves = pick(10, 250, 2_000, 2_000, 9_000, MOST_COLUMNS);
    int groups = Math.min(leaves, pick(1, 8, 40, 250));
    return switch (shape) {
      case FLAT -> fields(leaves, _ -> primitive());
      case STRUCTS -> fields(groups, _ -> struct(leaves / groups));
      case LISTS -> {
        int members = Math.min(leaves / groups, pick(1, 3, leaves));
        yield fields(groups, _ -> Types.ListType.ofOptional(++lastId, struct(members)));
      }
      case DEEP -> {
        Type type = struct(leaves);
        for (int depth = Math.min(pick(2, 7, 45), NAME_CHARS / leaves / 8); depth > 0; depth--) {
          type = Types.StructType.of(optional(++lastId, "s", type));
        }
        yield List.of(optional(++lastId, "s", type));
      }
      case LONG_NAMES ->
          List.of(optional(++lastId, "n".repeat(NAME_CHARS / (groups + 1) - 10), struct(groups)));
    };
  }

  /** The columns with more members in their first struct, or else with more after them. */
  private List<NestedField> widened(List<NestedField> fields, int added) {
    List<NestedField> wider = new ArrayList<>(fields);
    for (int i = 0; i < fields.size(); i++) {
      NestedField field = fields.get(i);
      if (field.type().isNestedType()) {
        List<NestedField> inner = widened(field.type().asNestedType().fields(), added);
        Type type =
            field.type().isListType()
                ? Types.ListType.ofOptional(inner.getFirst().fieldId(), inner.getFirst().type())
                : Types.StructType.of(inner);
        wider.set(i, optional(field.fieldId(), field.name(), type));
        return wider;
      }
    }
    wider.addAll(fields(Math.min(added, MOST_COLUMNS - fields.size() + 4), _ -> primitive()));
    return wider;
  }

  private Type struct(int members) {
    return Types.StructType.of(fields(members, _ -> primitive()));
  }

  private List<NestedField> fields(int count, IntFunction<Type> types) {
    return IntStream.range(0, count)
        .mapToObj(types)
        .map(type -> optional(++lastId, "c" + lastId, type))
        .toList();
  }

  private Type primitive() {
    return pick(Types.DoubleType.get(), Types.BooleanType.get(), Types.BinaryType.get());
  }

  private StreamLayout layoutOf(Map<Integer, Schema> schemas, int current) {
    PartitionSpec.Builder spec = PartitionSpec.builderFor(requireNonNull(schemas.get(current)));
    return new StreamLayout(
        schemas, current, (partitions > 1 ? spec.identity("part") : spec).build(), KEY_ID, 1);
  }

  /** Logs rows until the next would pass a limit, or until a part of the way there. */
  private void write(StreamLayout table, int schemaId) {
    RowSchema schema = RowSchema.of(table, schemaId);
    double part = pick(1.0, 1.0, 0.1, 0.001);
    long mostRows = Math.max(1, (long) (part * Math.min(CELLS / table.columns(), 3_000_000)));
    ByteBuffer rows = ByteBuffer.allocateDirect(Limits.WRITE_BYTES).order(ByteOrder.LITTLE_ENDIAN);
    RowChecker checker = new RowChecker(schema.row(), rows);
    Bytes row = new Bytes(0);
    int count = 0;
    int end = 0;
    try {
      for (; count < mostRows; count++) {
        row.truncate(0);
        row(schema.row(), row, count == 0);
        if (row.size() > rows.capacity() - end) {
          break;
        }
        rows.put(end, row.array(), 0, row.size());
        end = checker.check(end);
      }
    } catch (BadValue _) {
      // The write has all the nested values that it may.
    }
    ByteBuffer taken = rows.slice(0, end);
    schema.check(taken, count, 0);
    shares.add(new LoggedRows(0, rows(), count, schemaId, taken).loggedAt(shares.size()));
  }

  /** A bare row has only its key and its partition, and so fits any write. */
  private void row(Field row, Bytes out, boolean bare) {
    int bitmap = out.putZeros(RowBytes.bitmapBytes(row.children.length));
    out.setBit(bitmap, 0);
    out.putInt(random.nextInt(keys));
    out.setBit(bitmap, 1);
    out.putInt(random.nextInt(partitions));
    if (!bare) {
      some(row, 2, row.children.length, columnChance, bitmap, out);
    }
  }

  /** Writes some of a struct's members, or of a list's items. */
  private void some(Field parent, int from, int to, double chance, int bitmap, Bytes out) {
    for (long i = from + gap(chance); i < to && out.size() < 8 << 20; i += 1 + gap(chance)) {
      out.setBit(bitmap, (int) i);
      value(parent.children[parent.kind == Kind.LIST ? 0 : (int) i], out);
    }
  }

  private long gap(double chance) {
    return chance == 0
        ? Integer.MAX_VALUE
        : (long) (Math.log(1 - random.nextDouble()) / Math.log1p(-chance));
  }

  private void value(Field field, Bytes out) {
    switch (field.kind) {
      case BOOLEAN -> out.putByte(random.nextInt(2));
      case DOUBLE -> out.putLong(Double.doubleToLongBits(random.nextInt(field.id)));
      case BINARY -> {
        byte[] bytes = new byte[random.nextInt(textBytes + 1)];
        random.nextBytes(bytes);
        out.putVarint(bytes.length);
        out.put(bytes);
      }
      case STRUCT -> {
        boolean onTheWayDown = field.children[0].kind == Kind.STRUCT;
        int bitmap = out.putZeros(RowBytes.bitmapBytes(field.children.length));
        some(field, 0, field.children.length, onTheWayDown ? 0.7 : memberChance, bitmap, out);
      }
      default -> {
        int items = random.nextInt(1 + Math.min(mostItems, ROW_VALUES / field.leaves));
        out.putVarint(items);
        some(field, 0, items, memberChance, out.putZeros(RowBytes.bitmapBytes(items)), out);
      }
    }
  }

  @SafeVarargs
  private <T> T pick(T... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
