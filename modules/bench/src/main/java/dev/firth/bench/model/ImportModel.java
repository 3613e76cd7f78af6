package dev.firth.bench.model;

import dev.firth.bench.workload.Import;

/**
 * The rows of one import, numbered from 0 and divided evenly among its parts.
 *
 * @param index its place in the workload's imports
 */
public record ImportModel(int index, String id, Import spec, TableModel table) {
  /** Each import has its own stretch of the past, of about a day, for its {@code ts} values. */
  private static final long SPAN_MICROS = 100_000_000_000L;

  public long rows() {
    return Math.max(1, Math.round(spec.mb() * 1e6 / table.shape().meanRowBytes()));
  }

  /** The first row of a part, which is also the end of the part before it. */
  public long firstRow(int part) {
    return rows() * part / spec.workers();
  }

  public long ts(long row) {
    return TableModel.EPOCH_MICROS - (index + 1) * SPAN_MICROS + row;
  }

  /** The row with this {@code ts}, or -1 if this import has none. */
  public long rowOf(long ts) {
    long row = ts - ts(0);
    return 0 <= row && row < rows() ? row : -1;
  }

  public int robot(long row) {
    return table.shape().fleet().pick(table.rowHash(ts(row)));
  }

  /** Whether a part's worker runs twice. Those that do are spread evenly among the parts. */
  public boolean retried(int part) {
    return (long) part * spec.retriedWorkers() % spec.workers() < spec.retriedWorkers();
  }
}
