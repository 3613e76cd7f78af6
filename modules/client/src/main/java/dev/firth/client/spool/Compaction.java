package dev.firth.client.spool;

import static dev.firth.client.spool.Segment.HEADER_BYTES;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;

/** Frees the room between a held segment's entries, on a disk that has none for a copy. */
final class Compaction {
  /** Small gaps take many syncs to close, and free next to nothing. */
  private static final double LEAST_FREED_SHARE = 1.0 / 16;

  private Compaction() {}

  /**
   * Moves its held entries to the front, and cuts the file behind them.
   *
   * <p>Entries are copied only into a gap that holds them whole, and their old place is given up
   * only afterwards. So a power cut can leave an entry twice, but cannot destroy one.
   */
  static void compact(Segment segment) throws IOException {
    Deque<Entry> held = new ArrayDeque<>(segment.entriesFrom(0));
    held.removeIf(entry -> entry.start >= segment.heldUntil);
    long spare = segment.heldUntil - held.stream().mapToLong(Entry::length).sum();
    if (spare < LEAST_FREED_SHARE * segment.heldUntil) {
      segment.cut(segment.heldUntil);
      return;
    }
    long place = 0;
    while (!held.isEmpty()) {
      long gap = held.element().start - place;
      ByteArrayOutputStream moved = new ByteArrayOutputStream();
      while (!held.isEmpty() && fits(moved.size() + segment.asStored(held.element()).length, gap)) {
        moved.writeBytes(segment.asStored(held.remove()));
      }
      segment.markGap(place, place + gap);
      int size = moved.size();
      if (size > 0) {
        fill(segment, place, gap, moved);
        place += size;
      } else {
        place = held.remove().end;
      }
    }
    segment.cut(place);
  }

  private static boolean fits(int size, long gap) {
    return size == gap || size <= gap - HEADER_BYTES;
  }

  /** The gap's header hides the entries until they are on the disk. */
  private static void fill(Segment segment, long place, long gap, ByteArrayOutputStream entries)
      throws IOException {
    segment.sync();
    if (entries.size() < gap) {
      entries.writeBytes(segment.gapHeader(gap - entries.size()));
    }
    byte[] all = entries.toByteArray();
    segment.overwrite(place + HEADER_BYTES, Arrays.copyOfRange(all, HEADER_BYTES, all.length));
    segment.sync();
    segment.overwrite(place, Arrays.copyOf(all, HEADER_BYTES));
    segment.sync();
  }
}
