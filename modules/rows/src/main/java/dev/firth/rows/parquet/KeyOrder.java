package dev.firth.rows.parquet;

import dev.firth.rows.format.Bytes;
import dev.firth.rows.format.Kind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.ToLongFunction;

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

  /** Its key lies between two indexes of the column's values. */
  private record Run(int number, int firstRow, int from, int to, long offset) {}

  static KeyOrder of(DecodedColumn keys, DecodedColumn offsets) {
    List<Run> runs = findRuns(keys, offsets);
    int[] firstRows = new int[runs.size() + 1];
    for (Run run : runs) {
      firstRows[run.number] = run.firstRow;
    }
    firstRows[runs.size()] = keys.defs.size();
    return new KeyOrder(firstRows, sort(keys, runs));
  }

  /** Sorts longs that each hold a head's top bits and a run's number, and then settles the ties. */
  private static int[] sort(DecodedColumn keys, List<Run> runs) {
    long[] heads = heads(keys, runs);
    int numberBits = Integer.SIZE - Integer.numberOfLeadingZeros(runs.size());
    LongSummaryStatistics range = Arrays.stream(heads).summaryStatistics();
    int spareBits = Long.numberOfLeadingZeros(range.getMax() - range.getMin());
    int shift = Math.max(0, numberBits + 1 - spareBits);
    long[] packed = new long[heads.length];
    Arrays.setAll(packed, i -> (((heads[i] - range.getMin()) >>> shift) << numberBits) | i);
    Arrays.sort(packed);
    Run[] sorted = new Run[packed.length];
    Arrays.setAll(sorted, i -> runs.get((int) (packed[i] & ((1L << numberBits) - 1))));
    byte[] bytes = keys.values.array();
    Comparator<Run> exactly =
        (a, b) -> {
          int order = Long.compare(heads[a.number], heads[b.number]);
          if (order == 0) {
            order = Arrays.compareUnsigned(bytes, a.from, a.to, bytes, b.from, b.to);
          }
          return order != 0 ? order : Long.compare(a.offset, b.offset);
        };
    for (int from = 0, to = 1; to <= packed.length; to++) {
      if (to == packed.length || packed[to] >>> numberBits != packed[from] >>> numberBits) {
        Arrays.sort(sorted, from, to, exactly);
        from = to;
      }
    }
    return Arrays.stream(sorted).mapToInt(Run::number).toArray();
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
        run = new Run(runs.size(), row, from, to, offset);
        runs.add(run);
      }
      at = to;
    }
    return runs;
  }

  /**
   * Each run's whole integer key, or the first bytes after those that all keys share, in a form
   * that orders.
   */
  private static long[] heads(DecodedColumn keys, List<Run> runs) {
    Bytes values = keys.values;
    int shared = sharedBytes(values.array(), runs);
    boolean signed = shared == 0 && keys.leaf.field().kind == Kind.DECIMAL;
    ToLongFunction<Run> head =
        switch (keys.leaf.physical()) {
          case INT32 -> run -> values.getInt(run.from);
          case INT64 -> run -> values.getLong(run.from);
          default ->
              run -> Bounds.head(values, run.from + shared, run.to - run.from - shared, signed);
        };
    return runs.stream().mapToLong(head).toArray();
  }

  private static int sharedBytes(byte[] bytes, List<Run> runs) {
    int shared = Integer.MAX_VALUE;
    for (Run run : runs) {
      Run first = runs.getFirst();
      int differs = Arrays.mismatch(bytes, first.from, first.to, bytes, run.from, run.to);
      shared = Math.min(shared, differs < 0 ? run.to - run.from : differs);
    }
    return shared;
  }
}
