package dev.firth.sim.check;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/**
 * Reads a log segment's index as docs/storage-format.md describes it, with none of the node's code.
 */
public final class SegmentView {
  /** {@code round} is 0 unless the share is tentative. */
  record Share(
      UUID table,
      int bucket,
      long epoch,
      long offset,
      int rowCount,
      String id,
      long term,
      long round) {}

  private SegmentView() {}

  public static boolean isSeal(byte[] segment) {
    return ByteBuffer.wrap(segment).getShort(6) == 1;
  }

  static List<Share> shares(byte[] segment) {
    ByteBuffer whole = ByteBuffer.wrap(segment);
    ByteBuffer in = whole.slice(24, whole.getInt(16));
    List<Share> shares = new ArrayList<>();
    while (in.hasRemaining()) {
      UUID table = new UUID(in.getLong(), in.getLong());
      text(in);
      boolean hasRound = whole.getShort(4) >= 2;
      long term = hasRound ? in.getLong() : 0;
      // The top 16 bits count the round's parts.
      long round = hasRound ? in.getLong() << Short.SIZE >>> Short.SIZE : 0;
      skip(in, Long.BYTES + Integer.BYTES);
      int entryBytes = in.getInt();
      for (int end = in.position() + entryBytes; in.position() < end; ) {
        int bucket = in.getShort();
        skip(in, Integer.BYTES);
        long epoch = in.getInt();
        long offset = in.getLong();
        int rowCount = in.getInt();
        skip(in, 3 * Integer.BYTES + (whole.getShort(4) >= 3 ? Long.BYTES : 0));
        shares.add(new Share(table, bucket, epoch, offset, rowCount, text(in), term, round));
      }
    }
    return shares;
  }

  private static void skip(ByteBuffer in, int bytes) {
    in.position(in.position() + bytes);
  }

  private static String text(ByteBuffer in) {
    byte[] bytes = new byte[in.getShort()];
    in.get(bytes);
    return new String(bytes, UTF_8);
  }
}
