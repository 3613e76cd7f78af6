package dev.firth.bench.load;

import dev.firth.bench.model.ColumnModel;
import dev.firth.bench.model.Shape;
import dev.firth.bench.model.TableModel;
import dev.firth.bench.model.WriteLayout;
import dev.firth.client.Rows;
import dev.firth.wire.RowWriter;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** Encodes one table's writes in the row format, for one thread. */
public final class WriteEncoder {
  private final TableModel table;
  private final ColumnModel[] columns;
  private final int[] present;
  private final WriteLayout layout;
  private final RowWriter out;
  private final byte[] scratch;

  /** For each share of a write, its bucket in the upper half and its first row in the lower. */
  private final long[] firstRows;

  private int userBytes;

  /** The buffers may be shared with the thread's other encoders. */
  public WriteEncoder(TableModel table, RowWriter out, byte[] scratch) {
    this.table = table;
    this.columns = table.shape().columns().toArray(ColumnModel[]::new);
    this.present = new int[columns.length];
    this.layout = new WriteLayout(table);
    this.firstRows = new long[table.group().buckets()];
    this.out = out;
    this.scratch = scratch;
  }

  /** The rows of a write, in the order of their buckets. */
  Rows.Part encode(long write) {
    layout.of(write);
    userBytes = 0;
    out.truncate(0);
    int shares = 0;
    for (int row = 0; row < layout.rows(); row++) {
      if (layout.placeInShare(row) == 0) {
        firstRows[shares++] = ((long) layout.bucket(row) << Integer.SIZE) | row;
      }
    }
    Arrays.sort(firstRows, 0, shares);
    for (int i = 0; i < shares; i++) {
      putShare(write, (int) firstRows[i]);
    }
    return new Rows.Part(
        shares == 1 ? layout.bucket(0) : Rows.ANY_BUCKETS,
        layout.rows(),
        ByteBuffer.wrap(Arrays.copyOf(out.bytes().array(), out.size())));
  }

  /** One row, valid until the next call. */
  public ByteBuffer encodeRow(int robot, long ts) {
    out.truncate(0);
    putRow(robot, ts);
    return out.bytes();
  }

  /** The size of the write last encoded, as throughput counts it. */
  int userBytes() {
    return userBytes;
  }

  private void putShare(long write, int firstRow) {
    for (int row = firstRow; row < layout.rows(); row = layout.nextInShare(row)) {
      putRow(layout.robot(row), table.ts(write, row));
    }
  }

  private void putRow(int robot, long ts) {
    int bitmap = out.putBitmap(Shape.FIRST_COLUMN + columns.length);
    out.setPresent(bitmap, 0);
    table.shape().fleet().putName(robot, out);
    out.setPresent(bitmap, 1);
    out.putLong(ts);
    userBytes += Shape.KEY_BYTES;
    long hash = table.rowHash(ts);
    // The list is made without a branch, which would go astray at every value of a sparse row.
    int count = 0;
    for (int i = 0; i < columns.length; i++) {
      present[count] = i;
      count += columns[i].presence(hash);
    }
    for (int i = 0; i < count; i++) {
      ColumnModel column = columns[present[i]];
      long cell = column.cell(hash);
      out.setPresent(bitmap, Shape.FIRST_COLUMN + present[i]);
      putValue(column, cell);
      userBytes += column.userBytes(cell);
    }
  }

  private void putValue(ColumnModel column, long cell) {
    switch (column.type()) {
      case BOOLEAN -> out.putBoolean(ColumnModel.asBoolean(cell));
      case INT -> out.putInt(ColumnModel.asInt(cell));
      case LONG -> out.putLong(cell);
      case FLOAT -> out.putFloat(ColumnModel.asFloat(cell));
      case DOUBLE -> out.putDouble(ColumnModel.asDouble(cell));
      case TIMESTAMP -> out.putLong(ColumnModel.asMicros(cell));
      case STRING, BINARY -> out.putBinary(scratch, 0, column.fill(cell, scratch));
      case FLOAT_LIST -> {
        int length = column.listLength(cell);
        out.putCount(length);
        for (int i = 0; i < length; i++) {
          out.putFloat(ColumnModel.element(cell, i));
        }
      }
    }
  }
}
