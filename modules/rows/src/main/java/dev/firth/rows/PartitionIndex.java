package dev.firth.rows;

import dev.firth.rows.Partitioner.Partition;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Runs of rows, grouped by the hash of their partition. A run takes 24 bytes and a partition none,
 * so the index stays small even if every row has a partition of its own. A group nearly always
 * holds one partition.
 */
final class PartitionIndex {
  private static final int FIELDS = 4;

  /** Consecutive rows of one share, which begin at the index {@code start} of its bytes. */
  record Run(int share, int start, int firstRow, int rowCount) {}

  private int[] runs = new int[16 * FIELDS];

  /** A partition's hash in the upper half, and a run's number in the lower. */
  private long[] order = new long[16];

  private int[] groupStarts = {};
  private int count;

  void add(Partition partition, int share, int start, int firstRow, int rowCount) {
    if (count == order.length) {
      order = Arrays.copyOf(order, count + count / 2);
      runs = Arrays.copyOf(runs, order.length * FIELDS);
    }
    int at = count * FIELDS;
    runs[at] = share;
    runs[at + 1] = start;
    runs[at + 2] = firstRow;
    runs[at + 3] = rowCount;
    order[count] = (long) partition.hashCode() << 32 | count;
    count++;
  }

  /** Ends the adding. Any number of threads may then read the index. */
  void sort() {
    Arrays.sort(order, 0, count);
    groupStarts =
        IntStream.range(0, count)
            .filter(i -> i == 0 || order[i] >> 32 != order[i - 1] >> 32)
            .toArray();
  }

  int groups() {
    return groupStarts.length;
  }

  /** A group's runs, in the order in which they were added. */
  Run[] group(int group) {
    int from = groupStarts[group];
    Run[] found = new Run[(group + 1 < groups() ? groupStarts[group + 1] : count) - from];
    for (int i = 0; i < found.length; i++) {
      int at = (int) order[from + i] * FIELDS;
      found[i] = new Run(runs[at], runs[at + 1], runs[at + 2], runs[at + 3]);
    }
    return found;
  }
}
