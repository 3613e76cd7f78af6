package dev.firth.bench.model;

import java.util.Arrays;

/** How the rows of one write at a time fall into buckets. Reused, and so not thread-safe. */
public final class WriteLayout {
  private final TableModel table;
  private final int[] robots;
  private final int[] placeInShare;
  private final int[] nextInShare;
  private final int[] shareRows;
  private final int[] lastInShare;
  private long write = -1;
  private int rows;

  public WriteLayout(TableModel table) {
    this.table = table;
    int mostRows = table.group().mostRows();
    robots = new int[mostRows];
    placeInShare = new int[mostRows];
    nextInShare = new int[mostRows];
    shareRows = new int[table.group().buckets()];
    lastInShare = new int[shareRows.length];
  }

  /** Turns to a write. */
  public WriteLayout of(long next) {
    if (next != write) {
      write = next;
      rows = table.rows(write);
      Arrays.fill(shareRows, 0);
      int keys = table.keys(write);
      for (int row = 0; row < rows; row++) {
        robots[row] = row < keys ? table.robot(write, row) : robots[row - keys];
        int bucket = bucket(row);
        placeInShare[row] = shareRows[bucket]++;
        nextInShare[row] = rows;
        if (placeInShare[row] > 0) {
          nextInShare[lastInShare[bucket]] = row;
        }
        lastInShare[bucket] = row;
      }
    }
    return this;
  }

  public int rows() {
    return rows;
  }

  public int robot(int row) {
    return robots[row];
  }

  public int bucket(int row) {
    return table.shape().fleet().bucket(robots[row]);
  }

  /** How many of the write's earlier rows are in this row's bucket. */
  public int placeInShare(int row) {
    return placeInShare[row];
  }

  /** The write's next row in this row's bucket, or {@link #rows} if there is none. */
  public int nextInShare(int row) {
    return nextInShare[row];
  }

  public int shareRows(int bucket) {
    return shareRows[bucket];
  }

  /** The number of buckets that the write has rows in. */
  public int shares() {
    int shares = 0;
    for (int row = 0; row < rows; row++) {
      shares += placeInShare[row] == 0 ? 1 : 0;
    }
    return shares;
  }
}
