package dev.firth.tables;

import org.jspecify.annotations.Nullable;

/**
 * What a head says of an erasure that is under way.
 *
 * @param rows how many rows it has removed
 * @param files from how many files
 * @param arrivals how often an import or an engine has changed the main branch
 * @param fences rises with a rollback, and before uncommitted files are discarded. Nothing that the
 *     erasure prepared earlier is then committed.
 * @param sealed a version that has none of the rows, and from which no earlier branch descends.
 *     Null while rows may be left.
 */
public record ErasureMark(
    long rows, long files, long arrivals, long fences, @Nullable Long sealed) {
  public static final ErasureMark NEW = new ErasureMark(0, 0, 0, 0, null);

  /** How many erasures a table can have under way. */
  public static final int MAX_OPEN = 64;

  public ErasureMark plus(long moreRows, long moreFiles) {
    return new ErasureMark(rows + moreRows, files + moreFiles, arrivals, fences, sealed);
  }

  public ErasureMark withArrival() {
    return new ErasureMark(rows, files, arrivals + 1, fences, sealed);
  }

  public ErasureMark withSeal(@Nullable Long version) {
    return new ErasureMark(rows, files, arrivals, fences, version);
  }

  public ErasureMark fenced() {
    return new ErasureMark(rows, files, arrivals, fences + 1, sealed);
  }
}
