package dev.firth.parquet;

import dev.firth.rowformat.Field;

/**
 * Where the row groups of a file that is sorted by key end. A query for one key reads one group of
 * each file, so more groups save it bytes, and each costs the writer some CPU and footer for every
 * column. The figures behind the limits are in journal/decisions/file-layout.md.
 *
 * @param bytes of rows, before compression
 */
public record GroupSize(long bytes) {
  private static final long LEAST_BYTES = 88 << 10;
  private static final long LEAST_BYTES_BEFORE_MERGE = 256 << 10;
  private static final long LEAST_BYTES_PER_COLUMN = 4 << 10;

  private static final long MOST_BYTES = 4 << 20;

  /** Readers decode a group's values at once, which may take four times their size in rows. */
  private static final long LARGE_BYTES = 16 << 20;

  /** A chunk takes about 400 bytes of memory until its file ends, and a quarter of that in it. */
  static final int MOST_CHUNKS = 1 << 16;

  /** A column with a longer name counts as several, since each group's footer repeats it. */
  private static final int NAME_BYTES = 64;

  /**
   * From this size on, compaction leaves a file as it is, unless the table asks for more. The
   * footer of 64 groups takes about 4 KiB for each column, and some readers fetch 64 KiB at least.
   * Either is then under 1.25% of a file of up to 23 columns.
   */
  public static long lastingBytes(int columns) {
    return Math.min(Math.max(columns, 16) * (352L << 10), 8L << 20);
  }

  /** A flush is on the write path, so one that will soon be merged gets fewer groups. */
  public static GroupSize ofFlush(long fileBytes, Field row) {
    return fileBytes < lastingBytes(row.leaves)
        ? of(fileBytes, 16, LEAST_BYTES_BEFORE_MERGE, row)
        : ofMerge(fileBytes, row);
  }

  static GroupSize ofMerge(long fileBytes, Field row) {
    return of(fileBytes, Math.max(64, fileBytes / MOST_BYTES), LEAST_BYTES, row);
  }

  private static GroupSize of(long fileBytes, long wantedGroups, long leastBytes, Field row) {
    long columns = Math.max(row.leaves, row.pathBytes / NAME_BYTES);
    long mostGroups = Math.clamp(MOST_CHUNKS / columns, 1, wantedGroups);
    long byColumns = Math.min(row.leaves * LEAST_BYTES_PER_COLUMN, LARGE_BYTES);
    long byNames = row.pathBytes / NAME_BYTES * LEAST_BYTES_PER_COLUMN;
    long least = Math.max(leastBytes, columns > row.leaves ? byNames : byColumns);
    return new GroupSize(1 + fileBytes / Math.clamp(fileBytes / least, 1, mostGroups));
  }

  /** Whether a group of this size may end. Ask {@link #mustEnd} too, if its last key goes on. */
  public boolean mayEnd(long groupBytes) {
    return groupBytes >= bytes;
  }

  /** What a group that has ended passes on to the next, so that the file gets all its groups. */
  public long excess(long groupBytes) {
    return Math.min(groupBytes - bytes, bytes / 2);
  }

  public boolean mustEnd(long groupBytes) {
    return groupBytes >= Math.clamp(LARGE_BYTES, bytes, 2 * bytes);
  }
}
