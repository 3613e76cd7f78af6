package dev.firth.tables.follow;

import dev.firth.parquet.BucketIndex;
import dev.firth.parquet.LogTimes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Rows of a bucket in one flush: every offset {@code from} up to, but not including, {@code to}.
 *
 * @param files one for each partition that has any of them
 * @param bytes about how much memory they take
 * @param slice whether the files have more of the bucket's rows than these
 */
record Span(
    int bucket,
    long from,
    long to,
    int schemaId,
    List<FlushedFile> files,
    long bytes,
    LogTimes times,
    boolean slice) {
  /** A bucket's rows in one file. */
  record Part(FlushedFile file, int schemaId, BucketIndex.Entry rows, long bytes, LogTimes times) {
    static Optional<Part> of(OpenFile open, int bucket) {
      return Optional.ofNullable(open.index().get(bucket))
          .map(
              rows ->
                  new Part(
                      open.file(),
                      open.reader().schemaId(),
                      rows,
                      open.bytes(rows),
                      open.reader()
                          .times(bucket)
                          .orElseGet(() -> LogTimes.of(rows.from(), open.file().loggedByMs()))));
    }
  }

  long sequence() {
    return files.getFirst().sequence();
  }

  /**
   * This span if it takes at most so many bytes, and otherwise slices of half of that. Each slice
   * costs a pass over the files.
   */
  List<Span> sliced(long mostBytes) {
    if (bytes <= mostBytes) {
      return List.of(this);
    }
    long rowBytes = Math.ceilDiv(bytes, to - from);
    long rows = Math.max(1, mostBytes / 2 / rowBytes);
    List<Span> slices = new ArrayList<>();
    for (long start = from; start < to; start += rows) {
      long end = Math.min(to, start + rows);
      slices.add(
          new Span(bucket, start, end, schemaId, files, (end - start) * rowBytes, times, true));
    }
    return slices;
  }

  /** Joins the parts whose offsets interleave, and gives the spans that lack no row, in order. */
  static List<Span> whole(List<Part> unordered) {
    List<Part> parts =
        unordered.stream().sorted(Comparator.comparingLong(part -> part.rows.from())).toList();
    List<Span> spans = new ArrayList<>();
    for (int i = 0; i < parts.size(); ) {
      Part first = parts.get(i);
      List<FlushedFile> files = new ArrayList<>();
      List<LogTimes> times = new ArrayList<>();
      long from = first.rows.from();
      long to = from + 1;
      long rows = 0;
      long bytes = 0;
      for (; i < parts.size() && parts.get(i).rows.from() < to; i++) {
        Part part = parts.get(i);
        files.add(part.file);
        times.add(part.times);
        to = Math.max(to, part.rows.to());
        rows += part.rows.rows();
        bytes += part.bytes;
      }
      if (rows == to - from) {
        spans.add(
            new Span(
                first.rows.bucket(),
                from,
                to,
                first.schemaId,
                List.copyOf(files),
                bytes,
                LogTimes.union(times),
                false));
      }
    }
    return spans;
  }

  /** Of spans that are in order, the one with an offset, and those that follow it without a gap. */
  static List<Span> unbroken(List<Span> spans, long offset) {
    List<Span> unbroken = new ArrayList<>();
    long next = offset;
    for (Span span : spans) {
      if (span.from <= next && next < span.to) {
        unbroken.add(span);
        next = span.to;
      }
    }
    return unbroken;
  }
}
