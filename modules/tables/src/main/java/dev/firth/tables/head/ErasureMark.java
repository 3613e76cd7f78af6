package dev.firth.tables.head;

/**
 * What a head says of an erasure that is under way.
 *
 * @param rows how many rows it has removed
 * @param files from how many files
 * @param rollbacks how often the main branch has gone back, which may have brought rows back
 * @param fences rises with a rollback, and before uncommitted files are discarded. Nothing that the
 *     erasure prepared earlier is then committed.
 */
public record ErasureMark(long rows, long files, long rollbacks, long fences) {
  public static final ErasureMark NEW = new ErasureMark(0, 0, 0, 0);

  /** How many erasures a table can have under way. */
  public static final int MAX_OPEN = 64;

  public ErasureMark plus(long moreRows, long moreFiles) {
    return new ErasureMark(rows + moreRows, files + moreFiles, rollbacks, fences);
  }

  public ErasureMark rolledBack() {
    return new ErasureMark(rows, files, rollbacks + 1, fences + 1);
  }

  public ErasureMark fenced() {
    return new ErasureMark(rows, files, rollbacks, fences + 1);
  }
}
