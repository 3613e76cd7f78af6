package dev.firth.parquet;

/** A place in a {@link DecodedColumn}. */
public final class DecodedCursor extends ColumnCursor {
  private final DecodedColumn column;

  public DecodedCursor(DecodedColumn column) {
    super(
        column.defs,
        column.reps,
        column.values,
        column.leaf.width(),
        column.leaf.physical() == Leaf.Physical.FIXED_LEN_BYTE_ARRAY);
    this.column = column;
  }

  @Override
  protected boolean loadLevels() {
    column.movedLevels = level;
    boolean loaded = column.loadLevels();
    level = column.movedLevels;
    return loaded;
  }

  @Override
  protected void loadValue() {}

  /** Whether {@link #endRow} has anything to do. */
  public boolean mayHaveHugeRows() {
    return column.mayHaveHugeRows();
  }

  public void endRow() {
    column.movedLevels = level;
    column.narrowWindow();
    level = column.movedLevels;
  }

  public void skipRows(int rows) {
    column.movedLevels = level;
    column.movedBytes = at;
    column.moveRows(rows, null);
    level = column.movedLevels;
    at = column.movedBytes;
  }

  /** Skips the last rows, and throws unless that uses up the column. */
  public void skipLastRows(int rows) {
    skipRows(rows);
    column.requireAllMoved();
  }
}
