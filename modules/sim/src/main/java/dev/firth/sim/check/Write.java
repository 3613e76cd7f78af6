package dev.firth.sim.check;

import org.jspecify.annotations.Nullable;

/** One write to one bucket, and what has become of it. */
public final class Write {
  public static final int MAX_ROWS = 4;

  final History history;
  final String id;
  final long serial;
  final int rowCount;
  final @Nullable Write previous;
  long sentMs = -1;
  long sentWallMs;
  boolean loggedAfterDrop;
  boolean sentAfterReplacement;
  long ackedMs = -1;
  long ackedWallMs;
  long offset = -1;
  long epoch;

  Write(History history, String id, long serial, int rowCount, @Nullable Write previous) {
    this.history = history;
    this.id = id;
    this.serial = serial;
    this.rowCount = rowCount;
    this.previous = previous;
  }

  public String id() {
    return id;
  }

  public int rowCount() {
    return rowCount;
  }

  /** What the column {@code value} holds in one of its rows. No other row has the same. */
  public long value(int row) {
    return serial * MAX_ROWS + row;
  }

  public boolean acknowledged() {
    return ackedMs >= 0;
  }

  public boolean durable() {
    return offset >= 0;
  }

  public boolean visible() {
    return durable() && offset < history.committed;
  }

  @Override
  public String toString() {
    return "write " + id + " of " + history;
  }
}
