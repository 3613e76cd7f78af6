package dev.firth.cluster.ingest;

import java.util.ArrayDeque;

/** Tells which of a bucket's entries are durable, since they get their offsets before that. */
final class DurableOffsets {
  /** The offset of the bucket's first entry in a segment. */
  private record Start(long slot, long offset) {}

  private final ArrayDeque<Start> undurable = new ArrayDeque<>(0);

  /**
   * Takes the bucket's next entry.
   *
   * @param position the log's first slot that is not durable
   */
  void add(long slot, long offset, long position) {
    if (slot >= position && (undurable.isEmpty() || undurable.getLast().slot() != slot)) {
      forgetBelow(position);
      undurable.addLast(new Start(slot, offset));
    }
  }

  /** Every entry that begins below this offset is durable. One without rows may begin at it. */
  long below(long position) {
    forgetBelow(position);
    return undurable.isEmpty() ? Long.MAX_VALUE : undurable.getFirst().offset();
  }

  private void forgetBelow(long position) {
    while (!undurable.isEmpty() && undurable.getFirst().slot() < position) {
      undurable.removeFirst();
    }
  }
}
