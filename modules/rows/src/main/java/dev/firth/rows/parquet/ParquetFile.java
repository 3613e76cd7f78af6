package dev.firth.rows.parquet;

import dev.firth.rows.format.Field;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.iceberg.Metrics;

/** Writes one Parquet file in memory. The rows' buffers must not change until it is finished. */
public final class ParquetFile implements AutoCloseable {
  /** Columns are asked whether their page is full after this many bytes or levels. */
  private static final int STRIDE = 64 << 10;

  private static final int STRIDE_ROWS = 1024;

  private final Field row;
  private final Workspace workspace = Workspace.borrow();
  private final Column[] columns;
  private final Chunk[] chunks;
  private final Map<Field, Shredder> shredders = new IdentityHashMap<>(2);
  private final List<Footer.RowGroup> rowGroups = new ArrayList<>();
  private final Parts file = new Parts();
  private int rows;
  private int rowsInEarlierGroups;
  private long sinceStride;

  public ParquetFile(Field row, int expectedRows) {
    this.row = row;
    List<Leaf> leaves = Leaf.of(row);
    this.columns = new Column[leaves.size()];
    this.chunks = new Chunk[leaves.size()];
    for (int i = 0; i < columns.length; i++) {
      columns[i] = new Column(leaves.get(i), expectedRows);
      chunks[i] = new Chunk(leaves.get(i), workspace);
    }
    file.add(ByteBuffer.wrap(Footer.magic()));
  }

  /** The place among the file's columns of a top-level primitive one, or -1. */
  public int columnIndex(String name) {
    int index = row.indexOf(name);
    if (index < 0) {
      return -1;
    }
    int leaves = 0;
    for (int i = 0; i < index; i++) {
      leaves += row.children[i].leaves;
    }
    return leaves;
  }

  /** Gives the next row a value in an int or long column that its own bytes lack. */
  public void set(int columnIndex, long value) {
    Column column = columns[columnIndex];
    column.level(rows, 0, column.leaf.maxDef());
    if (column.leaf.width() == Integer.BYTES) {
      column.values.putInt((int) value);
    } else {
      column.values.putLong(value);
    }
  }

  /**
   * Adds the checked row that starts at the given index, and returns its end. Its fields find their
   * columns by ID.
   */
  public int add(Field source, ByteBuffer littleEndian, int at) {
    Shredder shredder = shredders.get(source);
    if (shredder == null) {
      shredder = new Shredder(source, row, columns);
      shredders.put(source, shredder);
    }
    int end = shredder.shred(littleEndian, at, rows++);
    sinceStride += end - at + shredder.takeNestedLevels();
    if (sinceStride >= STRIDE || rows % STRIDE_ROWS == 0) {
      sinceStride = 0;
      cutPages(false);
    }
    return end;
  }

  /** Rows that follow go into a new row group. */
  public void endRowGroup() {
    if (rows == rowsInEarlierGroups) {
      return;
    }
    cutPages(true);
    List<Chunk.Written> written = new ArrayList<>(chunks.length);
    for (int i = 0; i < chunks.length; i++) {
      written.add(chunks[i].writeTo(file));
      chunks[i] = new Chunk(columns[i].leaf, workspace);
    }
    rowGroups.add(new Footer.RowGroup(rows - rowsInEarlierGroups, written));
    rowsInEarlierGroups = rows;
  }

  /** The file's bytes, for the caller to release. It must have a row. */
  public ByteBuf finish(ByteBufAllocator allocator) {
    endRowGroup();
    file.add(Footer.write(row, rowGroups));
    return file.toByteBuf(allocator);
  }

  /** A finished file's metrics. In a wide table, only early columns and the given ones have any. */
  public Metrics metrics(Set<Integer> alwaysFieldIds) {
    return FileMetrics.of(rowGroups, alwaysFieldIds);
  }

  @Override
  public void close() {
    workspace.close();
  }

  private void cutPages(boolean last) {
    for (int i = 0; i < columns.length; i++) {
      Column column = columns[i];
      column.fillTo(rows);
      if (last ? column.defs.size() > 0 : column.pageIsFull()) {
        chunks[i].addPage(column, last);
      }
    }
  }
}
