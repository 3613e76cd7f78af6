package dev.firth.rows.parquet;

import dev.firth.rows.format.Field;
import dev.firth.rows.format.Prefetch;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Merges files of one schema into one that is sorted by key. It works a column at a time and never
 * builds rows, so a nested column costs no more than a flat one, and one column is decoded at once.
 */
public final class Merge {
  /** A reader that wants one key reads about this much, once decoded. */
  private static final long GROUP_PLAIN_BYTES = 4 << 20;

  private static final int FETCHED_RUNS = 64;

  /** The sorted runs that make up a row group. */
  private record Span(int from, int to, RowGroup group) {}

  private final KeyOrder order;
  private final Workspace workspace;
  private final List<Span> spans = new ArrayList<>();
  private final Prefetch prefetch = new Prefetch();

  /** For the column in hand: where each run starts, among its levels and among its values. */
  private final int[] levelStarts;

  private final int[] valueStarts;

  private Merge(KeyOrder order, long plainBytes, Workspace workspace) {
    this.order = order;
    this.workspace = workspace;
    int runs = order.runs().length;
    this.levelStarts = new int[runs + 1];
    this.valueStarts = new int[runs + 1];
    long groups = Math.ceilDiv(plainBytes, GROUP_PLAIN_BYTES);
    long groupRows = Math.ceilDiv(order.firstRows()[runs], Math.max(1, groups));
    int from = 0;
    int rows = 0;
    for (int i = 0; i < runs; i++) {
      rows += order.rows(order.runs()[i]);
      if (rows >= groupRows || i == runs - 1) {
        spans.add(new Span(from, i + 1, new RowGroup(rows, new ArrayList<>())));
        from = i + 1;
        rows = 0;
      }
    }
  }

  /** The two indexes are places among the row's leaves. Neither column may hold a null. */
  public static FinishedFile of(Field row, List<StoredFile> files, int key, int offset) {
    List<Leaf> leaves = Leaf.of(row);
    try (Workspace workspace = Workspace.borrow()) {
      DecodedColumn keys = new DecodedColumn(leaves.get(key), key, files, workspace);
      DecodedColumn offsets = new DecodedColumn(leaves.get(offset), offset, files, workspace);
      long plainBytes = files.stream().mapToLong(StoredFile::plainBytes).sum();
      Merge merge = new Merge(KeyOrder.of(keys, offsets), plainBytes, workspace);
      for (int i = 0; i < leaves.size(); i++) {
        merge.add(
            i == key
                ? keys
                : i == offset ? offsets : new DecodedColumn(leaves.get(i), i, files, workspace));
      }
      return new FinishedFile(row, merge.spans.stream().map(Span::group).toList());
    }
  }

  private void add(DecodedColumn source) {
    findStarts(source);
    ByteBuffer values = source.values.view();
    Column column = new Column(source.leaf, source.defs.size(), Column.LONG_VALUE);
    for (Span span : spans) {
      Chunk chunk = new Chunk(source.leaf, workspace);
      for (int i = span.from; i < span.to; i++) {
        if (i % FETCHED_RUNS == 0) {
          fetch(source, i, Math.min(i + FETCHED_RUNS, order.runs().length));
        }
        copyRun(source, values, order.runs()[i], column);
        if (i == span.to - 1 || column.pageIsFull(1)) {
          chunk.addPage(column, i == span.to - 1);
        }
      }
      span.group.chunks().add(chunk.finish());
    }
  }

  private void fetch(DecodedColumn source, int from, int to) {
    for (int i = from; i < to; i++) {
      int run = order.runs()[i];
      prefetch.at(source.defs, levelStarts[run]);
      prefetch.at(source.values, valueStarts[run]);
      prefetch.at(source.values, (valueStarts[run] + valueStarts[run + 1]) >>> 1);
      prefetch.at(source.values, valueStarts[run + 1]);
    }
  }

  private void copyRun(DecodedColumn source, ByteBuffer values, int run, Column column) {
    int levels = levelStarts[run + 1] - levelStarts[run];
    column.defs.put(source.defs, levelStarts[run], levels);
    if (source.leaf.maxRep() > 0) {
      column.reps.put(source.reps, levelStarts[run], levels);
    }
    int from = valueStarts[run];
    int to = valueStarts[run + 1];
    if (source.leaf.width() > 0 || to - from < Column.LONG_VALUE) {
      column.values.put(source.values, from, to - from);
      return;
    }
    for (int at = from; at < to; at = source.endOfValue(at)) {
      column.binary(values, at + Integer.BYTES, values.getInt(at));
    }
  }

  private void findStarts(DecodedColumn source) {
    int level = 0;
    int value = 0;
    for (int run = 0; run < order.runs().length; run++) {
      int end = endOfRows(source, level, order.rows(run));
      int present = Levels.countHighest(source.defs, level, end, source.leaf.maxDef());
      level = end;
      value += present * source.leaf.width();
      for (int i = 0; i < present && source.leaf.width() == 0; i++) {
        value = source.endOfValue(value);
      }
      levelStarts[run + 1] = level;
      valueStarts[run + 1] = value;
    }
    if (level != source.defs.size() || value != source.values.size()) {
      throw new IllegalArgumentException("Column " + source.leaf.path() + " does not fit the rows");
    }
  }

  private static int endOfRows(DecodedColumn source, int from, int rows) {
    if (source.leaf.maxRep() == 0) {
      return from + rows;
    }
    byte[] reps = source.reps.array();
    int level = from;
    for (int row = 0; row < rows; row++) {
      do {
        level++;
      } while (level < source.reps.size() && reps[level] != 0);
    }
    return level;
  }
}
