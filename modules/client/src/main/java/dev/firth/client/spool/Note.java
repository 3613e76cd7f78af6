package dev.firth.client.spool;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/**
 * A file with a length, a CRC-32 and a text. It is overwritten in place and never synced, so a
 * power cut or a full disk leaves an earlier text, or none.
 */
record Note(Path path) {
  private static final int HEADER_BYTES = 2 * Integer.BYTES;

  String load() throws IOException {
    byte[] all = Files.exists(path) ? Files.readAllBytes(path) : new byte[0];
    ByteBuffer header = ByteBuffer.wrap(Arrays.copyOf(all, HEADER_BYTES));
    int length = header.getInt();
    if (length < 0 || length > all.length - HEADER_BYTES) {
      return "";
    }
    byte[] text = Arrays.copyOfRange(all, HEADER_BYTES, HEADER_BYTES + length);
    return Segment.checksum(text) == header.getInt() ? new String(text, UTF_8) : "";
  }

  void save(String text) {
    byte[] bytes = text.getBytes(UTF_8);
    ByteBuffer all = ByteBuffer.allocate(HEADER_BYTES + bytes.length);
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
      file.write(all.putInt(bytes.length).putInt(Segment.checksum(bytes)).put(bytes).array());
    } catch (IOException ignored) {
      // A full disk must still be emptied.
    }
  }
}
