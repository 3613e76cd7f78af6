package dev.firth.standin.disk;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A batch of changes, which a crash leaves whole or absent. On disk: a marker that is also the
 * format's version, the length and CRC32C of the rest, the sequence number, and the changes.
 */
record Frame(long sequence, List<Change> changes) {
  private static final int MARKER = 0xF157_0001;
  private static final int HEADER_BYTES = 12;
  private static final ValueLayout.OfInt INT =
      ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.BIG_ENDIAN);

  interface Reader {
    void read(Frame frame) throws IOException;
  }

  ByteBuffer encode() throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream(512);
    DataOutputStream out = new DataOutputStream(bytes);
    out.write(new byte[HEADER_BYTES]);
    out.writeLong(sequence);
    for (Change change : changes) {
      change.write(out);
    }
    ByteBuffer frame = ByteBuffer.wrap(bytes.toByteArray());
    int length = frame.limit() - HEADER_BYTES;
    return frame
        .putInt(0, MARKER)
        .putInt(4, length)
        .putInt(8, crc(frame.slice(HEADER_BYTES, length)));
  }

  /**
   * Reads a file's frames, and returns where the last one ends. Each was synced before the next was
   * begun, so a broken frame with a whole one after it is damage, and not a torn write.
   */
  static long readAll(Path file, BodyFiles bodies, Reader reader) throws IOException {
    try (Arena arena = Arena.ofConfined();
        FileChannel channel = FileChannel.open(file)) {
      MemorySegment data = channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena);
      long end = 0;
      for (byte[] payload = payloadAt(data, 0); payload != null; payload = payloadAt(data, end)) {
        reader.read(decode(payload, bodies));
        end += HEADER_BYTES + payload.length;
      }
      for (long at = end + 1; at < data.byteSize(); at++) {
        if (payloadAt(data, at) != null) {
          throw new IOException(file + " is damaged at byte " + end);
        }
      }
      return end;
    }
  }

  private static byte @Nullable [] payloadAt(MemorySegment data, long at) {
    long room = data.byteSize() - at - HEADER_BYTES;
    if (room < 0 || data.get(INT, at) != MARKER) {
      return null;
    }
    int length = data.get(INT, at + 4);
    if (length < Long.BYTES || length > room) {
      return null;
    }
    byte[] payload = data.asSlice(at + HEADER_BYTES, length).toArray(ValueLayout.JAVA_BYTE);
    return crc(ByteBuffer.wrap(payload)) == data.get(INT, at + 8) ? payload : null;
  }

  private static Frame decode(byte[] payload, BodyFiles bodies) throws IOException {
    DataInputStream in = new DataInputStream(new ByteArrayInputStream(payload));
    Frame frame = new Frame(in.readLong(), new ArrayList<>());
    while (in.available() > 0) {
      frame.changes.add(Change.read(in, bodies));
    }
    return frame;
  }

  private static int crc(ByteBuffer bytes) {
    CRC32C crc = new CRC32C();
    crc.update(bytes);
    return (int) crc.getValue();
  }
}
