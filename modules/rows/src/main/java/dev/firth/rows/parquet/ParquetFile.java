package dev.firth.rows.parquet;

import dev.firth.rows.format.Field;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;

/** Writes rows as one row group. Their buffers must not change until the file has been copied. */
public final class ParquetFile implements AutoCloseable {
  /** The version changes when Firth's own reader could no longer read what is written. */
  public static final String CREATED_BY = "firth version 1";

  /** Columns are asked whether their page is full after this many bytes or levels. */
  private static final int STRIDE = 64 << 10;

  private static final int STRIDE_ROWS = 1024;

  private final Field row;
  private final Workspace workspace = Workspace.borrow();
  private final Column[] columns;
  private final Chunk[] chunks;
  private final IdentityHashMap<Field, Shredder> shredders = new IdentityHashMap<>(2);
  private int rows;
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
  }

  /** Gives the next row a value in an int or long column that its own bytes lack. */
  public void set(int columnIndex, long value) {
    Column column = columns[columnIndex];
    column.firstLevel(rows, column.leaf.maxDef());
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

  /** The file must have a row. */
  public FinishedFile finish() {
    cutPages(true);
    List<Chunk.Written> written = new ArrayList<>(chunks.length);
    for (Chunk chunk : chunks) {
      written.add(chunk.finish());
    }
    return new FinishedFile(row, List.of(new RowGroup(rows, written)));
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
