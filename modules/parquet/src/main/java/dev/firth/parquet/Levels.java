package dev.firth.parquet;

import dev.firth.rowformat.Bytes;
import dev.firth.wire.Counts;
import java.nio.ByteBuffer;

/**
 * Levels in the encoding of {@link Hybrid}, from and to a byte each. A sparse table has far more of
 * them than values, so they are handled eight at a time, as a long.
 */
final class Levels {
  private static final long ONES = 0x0101010101010101L;
  private static final int GROUP = Hybrid.GROUP;

  private Levels() {}

  /** Writes the levels after their length. */
  static void write(Bytes levels, int highest, Bytes out) {
    int bitWidth = Hybrid.bitWidth(highest);
    int count = levels.size();
    int length = out.extend(Integer.BYTES);
    int packedFrom = 0;
    int at = 0;
    while (at < count) {
      int level = levels.array()[at];
      int end = endOfRun(levels, at, level * ONES);
      if (end - at >= 4 * GROUP / bitWidth || (end == count && at == packedFrom)) {
        pack(levels, packedFrom, at, bitWidth, out);
        Hybrid.writeRun(level, end - at, bitWidth, out);
        packedFrom = end;
      }
      at = Math.max(end, at + GROUP);
    }
    pack(levels, packedFrom, count, bitWidth, out);
    out.setInt(length, out.size() - length - Integer.BYTES);
  }

  /** Reads what {@link #write} wrote, any number of levels at a time. */
  static final class Reader {
    private final ByteBuffer in;
    private final int bitWidth;

    /** What is left of the current run, or of the current packed groups. */
    private int repeats;

    private int groups;
    private byte repeated;

    /** What is left of one group, a byte each. */
    private long group;

    private int held;

    /** Takes the levels at the page's position, which moves past them. */
    Reader(ByteBuffer page, int highest, boolean copy) {
      int length = page.getInt();
      ByteBuffer view = page.slice(page.position(), length);
      page.position(page.position() + length);
      this.in = copy ? ByteBuffer.allocate(length).put(view).flip() : view;
      this.bitWidth = Hybrid.bitWidth(highest);
    }

    void read(int count, Bytes into) {
      for (int left = count; left > 0; ) {
        int taken = 0;
        if (held > 0) {
          taken = Math.min(held, left);
          into.putPrefix(group, taken);
          group >>>= Byte.SIZE * taken;
          held -= taken;
        } else if (groups > 0) {
          long bits = 0;
          for (int i = 0; i < bitWidth; i++) {
            bits |= (in.get() & 0xFFL) << (8 * i);
          }
          group = Long.expand(bits, mask(bitWidth));
          held = GROUP;
          groups--;
        } else if (repeats > 0) {
          taken = Math.min(repeats, left);
          into.fill(repeated, taken);
          repeats -= taken;
        } else {
          readHeader();
        }
        left -= taken;
      }
    }

    private void readHeader() {
      int header = Counts.getInt(in);
      if ((header & 1) == 0) {
        repeats = header >>> 1;
        repeated = in.get();
      } else {
        groups = header >>> 1;
      }
    }
  }

  /** How many levels in a range are the highest, which is how many values they stand for. */
  static int countHighest(Bytes levels, int from, int to, int highest) {
    if (highest == 0) {
      return to - from;
    }
    // A level is below 128, so this carries into a byte's top bit only from the highest.
    long toCarry = (0x80 - highest) * ONES;
    int count = 0;
    for (int at = from; at < to; at += GROUP) {
      count += Long.bitCount((levels.getPrefix(at, to - at) + toCarry) & (ONES << 7));
    }
    return count;
  }

  /** A run is whole groups, except at the end of the page. */
  private static int endOfRun(Bytes levels, int from, long repeated) {
    int at = from;
    while (at + GROUP <= levels.size() && levels.getLong(at) == repeated) {
      at += GROUP;
    }
    int rest = levels.size() - at;
    boolean toEnd =
        rest > 0 && rest < GROUP && levels.getPrefix(at, rest) == repeated >>> (8 * (GROUP - rest));
    return toEnd ? levels.size() : at;
  }

  private static void pack(Bytes levels, int from, int to, int bitWidth, Bytes out) {
    if (from < to) {
      out.putVarint((long) Math.ceilDiv(to - from, GROUP) << 1 | 1);
      packGroups(levels, from, to, bitWidth, out);
    }
  }

  /** Also how booleans are stored, with a width of one bit. */
  static void packGroups(Bytes levels, int from, int to, int bitWidth, Bytes out) {
    for (int at = from; at < to; at += GROUP) {
      out.putPrefix(Long.compress(levels.getPrefix(at, to - at), mask(bitWidth)), bitWidth);
    }
  }

  private static long mask(int bitWidth) {
    return ((1 << bitWidth) - 1) * ONES;
  }
}
