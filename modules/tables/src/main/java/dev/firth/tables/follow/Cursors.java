package dev.firth.tables.follow;

import dev.firth.parquet.BucketIndex;
import dev.firth.tables.StreamTable;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** The places of the followers that read one table's files through this node. Used on the loop. */
final class Cursors {
  private final Footers footers;
  private final Map<Integer, List<Cursor>> cursors = new HashMap<>();
  private StreamTable table;

  Cursors(StreamTable table, Footers footers) {
    this.table = table;
    this.footers = footers;
  }

  /** It has the schema of every span that a cursor has found. */
  StreamTable table() {
    return table;
  }

  /** Takes in the table as another head describes it, unless that is an older one. */
  void update(StreamTable seen) {
    boolean isOlder =
        seen.layout().revision() < table.layout().revision()
            || IntStream.range(0, table.layout().buckets())
                .anyMatch(
                    bucket ->
                        bucket >= seen.layout().buckets()
                            || seen.committed(bucket) < table.committed(bucket));
    table = isOlder ? table : seen;
  }

  boolean isEmpty() {
    return cursors.isEmpty();
  }

  /** The cursor of the follower that is furthest on among those that may read at an offset next. */
  Cursor cursor(int bucket, long offset, Supplier<Cursor> fresh) {
    List<Cursor> all = cursors.computeIfAbsent(bucket, _ -> new ArrayList<>());
    return all.stream()
        .filter(cursor -> cursor.continuesAt(offset))
        .max(Comparator.comparingLong(Cursor::position))
        .orElseGet(
            () -> {
              all.add(fresh.get());
              return all.getLast();
            });
  }

  boolean isFollowedBelow(int bucket, long offset) {
    return cursors.getOrDefault(bucket, List.of()).stream()
        .anyMatch(cursor -> cursor.position() < offset);
  }

  /** The buckets of a file that have a follower not far before it. */
  List<BucketIndex.Entry> soonNeeded(OpenFile file) {
    long followedBytes = followedBytes(file);
    List<BucketIndex.Entry> needed = new ArrayList<>();
    for (BucketIndex.Entry rows : file.index().entries()) {
      for (Cursor cursor : cursors.getOrDefault(rows.bucket(), List.of())) {
        if (cursor.approaches(
            rows, file.reader().rowBytes(), (double) file.bytes(rows) / followedBytes)) {
          needed.add(rows);
          break;
        }
      }
    }
    return needed;
  }

  /** Whether a follower is not far before a span's files, or in them. */
  boolean isSoonNeeded(Span span) {
    return footers.ifOpen(span.files().getFirst()) instanceof OpenFile file
        && !soonNeeded(file).isEmpty();
  }

  /** About the most that decoding a span's files leaves in memory, for all their followers. */
  long sharedBytes(Span span) {
    if (span.slice()) {
      return span.bytes();
    }
    long bytes = 0;
    for (FlushedFile file : span.files()) {
      bytes += footers.ifOpen(file) instanceof OpenFile open ? followedBytes(open) : file.bytes();
    }
    return bytes;
  }

  /** Forgets the followers that have not read since a time. */
  void forgetIdleSince(long ms) {
    List.copyOf(cursors.keySet()).forEach(bucket -> forgetIdleSince(bucket, ms));
  }

  void forgetIdleSince(int bucket, long ms) {
    cursors.computeIfPresent(
        bucket,
        (_, all) -> {
          all.stream().filter(cursor -> cursor.isIdleSince(ms)).forEach(Cursor::close);
          all.removeIf(cursor -> cursor.isIdleSince(ms));
          return all.isEmpty() ? null : all;
        });
  }

  private long followedBytes(OpenFile file) {
    long bytes = 0;
    for (BucketIndex.Entry rows : file.index().entries()) {
      bytes += cursors.containsKey(rows.bucket()) ? file.bytes(rows) : 0;
    }
    return bytes;
  }
}
