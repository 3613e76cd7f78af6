package dev.firth.cluster.log;

import dev.firth.runtime.Crc;
import dev.firth.wire.Limits;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/**
 * The log's description of one share. The rows themselves lie elsewhere in the segment.
 *
 * @param specId the partition spec that the rows were checked against, or {@link Basis#NO_SPEC}
 * @param length of the rows, in bytes
 * @param digest the CRC32C of the rows
 * @param stub see {@link dev.firth.wire.Place#stub}
 */
public record Entry(
    int bucket,
    long epoch,
    long offset,
    int rowCount,
    int schemaId,
    int specId,
    int length,
    int digest,
    int stub,
    String id) {
  /** The offset of a share in a segment that cannot be read. No head covers it. */
  public static final long UNKNOWN_OFFSET = Long.MAX_VALUE;

  static final int MAX_BYTES = 36 + Limits.WRITE_ID_BYTES;

  public long endOffset() {
    return offset + rowCount;
  }

  /** About how much heap an heir needs for the share, apart from its rows. Its owner needs less. */
  int replayBytes() {
    return 450 + 3 * id.length();
  }

  /** The CRC32C of a buffer's remaining bytes. Its position does not move. */
  public static int digestOf(ByteBuffer bytes) {
    return Crc.of(bytes);
  }

  void writeTo(ByteBuffer out) {
    out.putShort((short) bucket).putInt(stub).putInt(Math.toIntExact(epoch)).putLong(offset);
    out.putInt(rowCount).putChar((char) (specId + 1)).putChar((char) schemaId);
    out.putInt(length).putInt(digest);
    Segment.putText(out, id);
  }

  static List<Entry> readAll(ByteBuffer encoded) {
    return read(encoded, Segment::getText);
  }

  /** The IDs come out empty. */
  static List<Entry> readWithoutIds(ByteBuffer encoded) {
    return read(encoded, Segment::skipText);
  }

  private static List<Entry> read(ByteBuffer encoded, Function<ByteBuffer, String> id) {
    ByteBuffer in = encoded.duplicate();
    List<Entry> entries = new ArrayList<>();
    while (in.hasRemaining()) {
      int bucket = in.getShort();
      int stub = in.getInt();
      long epoch = in.getInt();
      long offset = in.getLong();
      int rowCount = in.getInt();
      int specId = in.getChar() - 1;
      entries.add(
          new Entry(
              bucket,
              epoch,
              offset,
              rowCount,
              in.getChar(),
              specId,
              in.getInt(),
              in.getInt(),
              stub,
              id.apply(in)));
    }
    return entries;
  }
}
