package dev.firth.rows.parquet;

/**
 * Where the row groups of a file that is sorted by key end. A query for one key reads one group of
 * each file, so more groups save it bytes, and each costs the writer some CPU and footer for every
 * column. The figures behind the limits are in journal/decisions/file-layout.md.
 *
 * @param bytes of rows, before compression
 */
public record GroupSize(long bytes) {
  private static final long LEAST_BYTES = 128 << 10;
  private static final long LEAST_BYTES_PER_COLUMN = 4 << 10;

  /**
   * A flush is on the write path, and has 16 groups, or up to 64 if it is large enough to stay as
   * it is.
   */
  public static GroupSize ofFlush(long fileBytes, int columns) {
    return of(Math.clamp(256 << 10, fileBytes / 64, fileBytes / 16), columns);
  }

  static GroupSize ofMerge(long fileBytes, int columns) {
    return of(Math.min(fileBytes / 64, 4 << 20), columns);
  }

  private static GroupSize of(long bytes, int columns) {
    return new GroupSize(Math.max(bytes, Math.max(LEAST_BYTES, columns * LEAST_BYTES_PER_COLUMN)));
  }

  /** Whether a group of this size may end. Ask {@link #mustEnd} too, if its last key goes on. */
  public boolean mayEnd(long groupBytes) {
    return groupBytes >= bytes;
  }

  public boolean mustEnd(long groupBytes) {
    return groupBytes >= 2 * bytes;
  }
}
