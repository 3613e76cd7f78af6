package dev.firth.sim.check;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import dev.firth.runtime.Json;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/**
 * Reads a log segment's index as docs/storage-format.md describes it, with none of the node's code.
 */
public final class SegmentView {
  /** A run of one table's entries. Its note is a missing node if it has none. */
  record Part(UUID table, JsonNode note, List<Share> shares) {}

  record Share(UUID table, int bucket, long epoch, long offset, int rowCount, String id) {}

  private SegmentView() {}

  public static boolean isSeal(byte[] segment) {
    return ByteBuffer.wrap(segment).getShort(6) == 1;
  }

  /**
   * Whether any part has a note of this kind: {@code begin}, {@code tentative} or {@code abort}.
   */
  public static boolean notes(byte[] segment, String kind) {
    return parts(segment).stream().anyMatch(part -> part.note().has(kind));
  }

  static List<Part> parts(byte[] segment) {
    ByteBuffer whole = ByteBuffer.wrap(segment);
    ByteBuffer in = whole.slice(24, whole.getInt(16));
    List<Part> parts = new ArrayList<>();
    while (in.hasRemaining()) {
      UUID table = new UUID(in.getLong(), in.getLong());
      text(in);
      byte[] note = new byte[in.getInt()];
      in.get(note);
      skip(in, Long.BYTES + Integer.BYTES);
      int entryBytes = in.getInt();
      List<Share> shares = new ArrayList<>();
      for (int end = in.position() + entryBytes; in.position() < end; ) {
        int bucket = in.getShort();
        skip(in, Integer.BYTES);
        long epoch = in.getInt();
        long offset = in.getLong();
        int rowCount = in.getInt();
        skip(in, 3 * Integer.BYTES + Long.BYTES);
        shares.add(new Share(table, bucket, epoch, offset, rowCount, text(in)));
      }
      parts.add(
          new Part(
              table,
              note.length == 0 ? MissingNode.getInstance() : Json.read(note, JsonNode.class),
              shares));
    }
    return parts;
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
