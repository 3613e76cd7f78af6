package dev.firth.bench.model;

import dev.firth.bench.workload.Group;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Types;

/**
 * What the tables of one group share.
 *
 * @param columns those after {@code robot_id} and {@code ts}
 */
public record Shape(Group group, Fleet fleet, List<ColumnModel> columns, double meanRowBytes) {
  /** The user bytes of {@code robot_id} and {@code ts}. */
  public static final int KEY_BYTES = Fleet.NAME_BYTES + Long.BYTES;

  /** The position of the first of {@link #columns} in a row. */
  public static final int FIRST_COLUMN = 2;

  static Shape of(Group group, long seed, String[] robots) {
    List<ColumnModel> columns =
        IntStream.range(0, group.columns().size())
            .mapToObj(i -> new ColumnModel(group.columns().get(i), Hashes.of(seed, i)))
            .toList();
    double rowBytes = KEY_BYTES + columns.stream().mapToDouble(ColumnModel::meanUserBytes).sum();
    Fleet fleet = new Fleet(robots, group.buckets(), group.robotSkew());
    return new Shape(group, fleet, columns, rowBytes);
  }

  /** The schema that a table is created with, its IDs in the order that Iceberg assigns them. */
  public Schema schema() {
    List<Types.NestedField> fields = new ArrayList<>();
    fields.add(Types.NestedField.required(1, Group.KEY_COLUMN, Types.StringType.get()));
    fields.add(Types.NestedField.required(2, Group.TIME_COLUMN, Types.TimestampType.withZone()));
    int lastId = FIRST_COLUMN + columns.size();
    for (ColumnModel column : columns) {
      Types.NestedField field = column.field(fields.size() + 1, lastId + 1);
      lastId += field.type().isNestedType() ? 1 : 0;
      fields.add(field);
    }
    return new Schema(fields);
  }

  /** The bytes that a row counts for in throughput. */
  public int userBytes(long rowHash) {
    int bytes = KEY_BYTES;
    for (ColumnModel column : columns) {
      bytes += column.isNull(rowHash) ? 0 : column.userBytes(column.cell(rowHash));
    }
    return bytes;
  }

  double meanWriteBytes() {
    return meanRowBytes * group.meanRows();
  }
}
