package dev.firth.parquet;

import dev.firth.rowformat.Bytes;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.stream.LongStream;

/**
 * A bucket's {@link LogTimes} as a merged file stores them: pairs of varints, which are the
 * differences of offset and time from the pair before. A file may have millions, so they are
 * decoded one at a time. Immutable.
 */
public final class PackedTimes {
  public static final PackedTimes NONE = new PackedTimes(ByteBuffer.allocate(0));

  private final ByteBuffer bytes;

  PackedTimes(ByteBuffer bytes) {
    this.bytes = bytes;
  }

  /** From the bytes of {@link #toArray}. */
  public static PackedTimes of(byte[] bytes) {
    return new PackedTimes(ByteBuffer.wrap(bytes));
  }

  public byte[] toArray() {
    byte[] array = new byte[bytes.remaining()];
    bytes.duplicate().get(array);
    return array;
  }

  /** Takes pairs in order of offset. */
  static final class Writer {
    private final Bytes out = new Bytes(64);
    private long offset;
    private long timeMs;

    void add(long nextOffset, long nextMs) {
      long step = nextMs - timeMs;
      out.putVarint(nextOffset - offset);
      out.putVarint(step << 1 ^ step >> 63);
      offset = nextOffset;
      timeMs = nextMs;
    }

    PackedTimes finish() {
      return new PackedTimes(out.fitted());
    }
  }

  private final class Cursor {
    private final ByteBuffer in = bytes.duplicate();
    long offset;
    long timeMs;

    boolean next() {
      if (!in.hasRemaining()) {
        return false;
      }
      offset += varint();
      long step = varint();
      timeMs += step >>> 1 ^ -(step & 1);
      return true;
    }

    private long varint() {
      long value = 0;
      byte next = -1;
      for (int shift = 0; next < 0; shift += 7) {
        next = in.get();
        value |= (next & 0x7FL) << shift;
      }
      return value;
    }
  }

  /** Joins those of a merge's inputs. */
  static PackedTimes union(List<PackedTimes> all) {
    Queue<Cursor> cursors = new PriorityQueue<>(Comparator.comparingLong(cursor -> cursor.offset));
    all.stream().map(times -> times.new Cursor()).filter(Cursor::next).forEach(cursors::add);
    Writer union = new Writer();
    while (cursors.poll() instanceof Cursor lowest) {
      union.add(lowest.offset, lowest.timeMs);
      if (lowest.next()) {
        cursors.add(lowest);
      }
    }
    return union.finish();
  }

  /** Those that hold from one offset up to, but not including, the other. */
  public LogTimes between(long from, long to) {
    LongStream.Builder offsets = LongStream.builder();
    LongStream.Builder timesMs = LongStream.builder();
    Cursor at = new Cursor();
    Cursor ahead = new Cursor();
    ahead.next();
    while (at.next() && at.offset < to) {
      if (!ahead.next() || ahead.offset > from) {
        offsets.add(at.offset);
        timesMs.add(at.timeMs);
      }
    }
    return new LogTimes(offsets.build().toArray(), timesMs.build().toArray());
  }

  /**
   * The first offset from this one on that may have been logged at or after a time, or else {@link
   * Long#MAX_VALUE}. A row below the first pair has no known time, and so may.
   */
  public long firstAt(long from, long timeMs) {
    long found = from;
    for (Cursor at = new Cursor(); at.next() && (at.offset <= from || found == Long.MAX_VALUE); ) {
      found = at.timeMs >= timeMs ? Math.max(from, at.offset) : Long.MAX_VALUE;
    }
    return found;
  }

  ByteBuffer bytes() {
    return bytes.slice().order(ByteOrder.LITTLE_ENDIAN);
  }

  public long firstOffset() {
    Cursor first = new Cursor();
    return first.next() ? first.offset : Long.MAX_VALUE;
  }

  public long latestMs() {
    long latestMs = Long.MIN_VALUE;
    for (Cursor at = new Cursor(); at.next(); ) {
      latestMs = Math.max(latestMs, at.timeMs);
    }
    return latestMs;
  }
}
