package dev.firth.upkeep;

import dev.firth.rows.parquet.PiecewiseStream;
import java.io.EOFException;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.SeekableInputStream;

/**
 * Some ranges of a file, in memory. Iceberg's reader blocks on its input, which nothing in a node
 * may do, so it is given only what has been fetched. Ranges that touch must be fetched as one.
 */
final class FetchedRanges implements InputFile {
  private final String uri;
  private final long length;
  private final NavigableMap<Long, byte[]> ranges = new TreeMap<>();
  private final byte[] tail;

  FetchedRanges(String uri, long length, byte[] tail) {
    this.uri = uri;
    this.length = length;
    this.tail = tail;
  }

  void add(long position, byte[] bytes) {
    ranges.put(position, bytes);
  }

  @Override
  public long getLength() {
    return length;
  }

  @Override
  public String location() {
    return uri;
  }

  @Override
  public boolean exists() {
    return true;
  }

  @Override
  public SeekableInputStream newStream() {
    return new PiecewiseStream(length, this::from);
  }

  private ByteBuffer from(long position) throws EOFException {
    long tailStart = length - tail.length;
    Map.Entry<Long, byte[]> range =
        position >= tailStart ? Map.entry(tailStart, tail) : ranges.floorEntry(position);
    if (range == null || position - range.getKey() >= range.getValue().length) {
      throw new EOFException("Byte " + position + " has not been fetched");
    }
    return ByteBuffer.wrap(range.getValue()).position((int) (position - range.getKey()));
  }
}
