package dev.firth.cluster.log;

import dev.firth.ids.Digest;
import dev.firth.ids.Sighting;
import dev.firth.wire.Limits;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * The log's description of one share. The rows themselves lie elsewhere in the segment.
 *
 * @param specId the partition spec that the rows were checked against, or {@link Basis#NO_SPEC}
 * @param length of the rows, in bytes
 * @param checksum the CRC32C of the rows
 * @param digest see {@link Digest#of}, or {@link Digest#NONE}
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
    int checksum,
    long digest,
    int stub,
    String id) {
  /** The offset of a share in a segment that cannot be read. No head covers it. */
  public static final long UNKNOWN_OFFSET = Long.MAX_VALUE;

  static final int MAX_BYTES = 44 + Limits.WRITE_ID_BYTES;

  public long endOffset() {
    return offset + rowCount;
  }

  /** Whether it only stores its ID in the ID's home. */
  public boolean isClaim() {
    return rowCount == 0 && offset != UNKNOWN_OFFSET;
  }

  /** The entry with its offset lowered by its bucket's count. */
  Entry skipping(Map<Integer, Long> rows) {
    long skipped = offset == UNKNOWN_OFFSET ? 0 : rows.getOrDefault(bucket, 0L);
    return new Entry(
        bucket,
        epoch,
        offset - skipped,
        rowCount,
        schemaId,
        specId,
        length,
        checksum,
        digest,
        stub,
        id);
  }

  /** About how much heap an heir needs for the share, apart from its rows. Its owner needs less. */
  int replayBytes() {
    return 450 + 3 * id.length();
  }

  /** What its bucket remembers of the write. */
  public Sighting.Recent sighting() {
    return new Sighting.Recent(offset, rowCount, schemaId, digest, (int) epoch, stub);
  }

  void writeTo(ByteBuffer out) {
    out.putShort((short) bucket).putInt(stub).putInt(Math.toIntExact(epoch)).putLong(offset);
    out.putInt(rowCount).putChar((char) (specId + 1)).putChar((char) schemaId);
    out.putInt(length).putInt(checksum).putLong(digest);
    Segment.putText(out, id);
  }

  static List<Entry> readAll(ByteBuffer encoded, boolean withDigests) {
    return read(encoded, withDigests, Segment::getText);
  }

  /** The IDs come out empty. */
  static List<Entry> readWithoutIds(ByteBuffer encoded) {
    return read(encoded, true, Segment::skipText);
  }

  private static List<Entry> read(
      ByteBuffer encoded, boolean withDigests, Function<ByteBuffer, String> id) {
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
              withDigests ? in.getLong() : Digest.NONE,
              stub,
              id.apply(in)));
    }
    return entries;
  }
}
