package dev.firth.parquet;

import dev.firth.parquet.StoredFile.StoredGroup;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;

/** One file of a merge: the row groups that have been fetched and wait to be decoded. */
final class MergeInput {
  /** A row group, and some bytes of its file that hold it and begin at {@code position}. */
  record Fetched(StoredGroup group, int firstRow, byte[] bytes, long position) {}

  /** The positions of the rows that the merge leaves out. */
  final BitSet omitted = new BitSet();

  /** By bucket, once they have been fetched. */
  final Map<Integer, PackedTimes> times = new HashMap<>();

  /** For each leaf of the output, its place in this file, or -1. */
  final int[] places;

  private final int number;
  private final StoredFile file;
  private final List<StoredGroup> groups;
  private final Queue<Fetched> fetched = new ArrayDeque<>();
  private int firstUnfetched;
  private int fetchedRows;

  MergeInput(int number, StoredFile file, int[] places) {
    this.places = places;
    this.number = number;
    this.file = file;
    this.groups = file.groups;
    file.times.forEach((bucket, flushed) -> times.put(bucket, flushed.packed()));
    if (file.bytes != null) {
      supply(0, file.bytes);
    }
  }

  /** The groups to fetch so as to have about so many bytes in hand, once half of those are used. */
  Optional<Merge.Read> wanted(long aheadBytes) {
    if (firstUnfetched == groups.size()) {
      return Optional.empty();
    }
    long start = groups.get(firstUnfetched).start();
    long inHand = fetched.isEmpty() ? 0 : start - fetched.element().group.start();
    if (inHand > aheadBytes / 2) {
      return Optional.empty();
    }
    int last = firstUnfetched;
    while (last + 1 < groups.size() && groups.get(last + 1).end() - start <= aheadBytes - inHand) {
      last++;
    }
    return Optional.of(
        new Merge.Read(number, start, Math.toIntExact(groups.get(last).end() - start)));
  }

  Optional<Merge.Read> wantedTimes() {
    return times.size() < file.timeBlocks.size()
        ? Optional.of(
            new Merge.Read(number, groups.getLast().end(), Math.toIntExact(file.timeBytes())))
        : Optional.empty();
  }

  void supply(long position, byte[] bytes) {
    file.timeBlocks.forEach(
        (bucket, block) -> {
          if (block.range().end() <= position + bytes.length) {
            times.put(bucket, block.in(bytes, position));
          }
        });
    while (firstUnfetched < groups.size()
        && groups.get(firstUnfetched).start() >= position
        && groups.get(firstUnfetched).end() <= position + bytes.length) {
      StoredGroup group = groups.get(firstUnfetched++);
      fetched.add(new Fetched(group, fetchedRows, bytes, position));
      fetchedRows += group.rows();
    }
  }

  boolean hasEnded() {
    return fetched.isEmpty() && firstUnfetched == groups.size();
  }

  /** The next row group, if it has been fetched. */
  Optional<Fetched> take() {
    return Optional.ofNullable(fetched.poll());
  }
}
