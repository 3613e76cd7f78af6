package dev.firth.rows.parquet;

import dev.firth.rows.format.Bytes;
import dev.firth.rows.format.Kind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Rows ordered by key and then offset. A write's rows share a key and are neighbours, so what is
 * sorted and moved is runs of them.
 *
 * @param firstRows where each run starts in the input, and lastly the number of rows
 * @param runs the runs' numbers, in sorted order
 */
record KeyOrder(int[] firstRows, int[] runs) {
  /** Pages and row groups end between runs, so a run stays short. */
  private static final int RUN_ROWS = 64;

  /** The head is a whole integer key, or the first bytes of another, in a form that orders. */
  private record Run(int number, int firstRow, long head, int from, int to, long offset) {}

  static KeyOrder of(DecodedColumn keys, DecodedColumn offsets) {
    byte[] bytes = keys.values.array();
    List<Run> runs = findRuns(keys, offsets);
    int[] firstRows = new int[runs.size() + 1];
    for (Run run : runs) {
      firstRows[run.number] = run.firstRow;
    }
    firstRows[runs.size()] = keys.defs.size();
    runs.sort(
        (a, b) -> {
          if (a.head != b.head) {
            return Long.compare(a.head, b.head);
          }
          int order = Arrays.compareUnsigned(bytes, a.from, a.to, bytes, b.from, b.to);
          return order != 0 ? order : Long.compare(a.offset, b.offset);
        });
    return new KeyOrder(firstRows, runs.stream().mapToInt(Run::number).toArray());
  }

  int rows(int run) {
    return firstRows[run + 1] - firstRows[run];
  }

  private static List<Run> findRuns(DecodedColumn keys, DecodedColumn offsets) {
    byte[] bytes = keys.values.array();
    List<Run> runs = new ArrayList<>();
    Run run = null;
    int at = 0;
    for (int row = 0; row < keys.defs.size(); row++) {
      int from = keys.leaf.width() > 0 ? at : at + Integer.BYTES;
      int to = keys.endOfValue(at);
      long offset = offsets.values.getLong(row * Long.BYTES);
      if (run == null
          || row - run.firstRow == RUN_ROWS
          || offset - run.offset != row - run.firstRow
          || !Arrays.equals(bytes, run.from, run.to, bytes, from, to)) {
        run = new Run(runs.size(), row, head(keys.leaf, keys.values, from, to), from, to, offset);
        runs.add(run);
      }
      at = to;
    }
    return runs;
  }

  private static long head(Leaf leaf, Bytes values, int from, int to) {
    return switch (leaf.physical()) {
      case INT32 -> values.getInt(from);
      case INT64 -> values.getLong(from);
      default -> Bounds.head(values, from, to - from, leaf.field().kind == Kind.DECIMAL);
    };
  }
}
