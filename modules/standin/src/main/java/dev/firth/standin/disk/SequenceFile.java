package dev.firth.standin.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/**
 * A durable number that only rises. It is stored with its complement, and replaced in place within
 * one sector, which a power loss leaves old or new.
 */
public final class SequenceFile {
  private static final int BYTES = 2 * Long.BYTES;

  private final Path file;
  private long value;

  /** A file that does not exist yet holds zero. */
  public SequenceFile(Path file) throws IOException {
    this.file = file;
    if (Files.exists(file)) {
      ByteBuffer stored = ByteBuffer.wrap(Files.readAllBytes(file));
      if (stored.limit() != BYTES || stored.getLong(0) != ~stored.getLong(Long.BYTES)) {
        throw new IOException(file + " is damaged");
      }
      value = stored.getLong(0);
    }
  }

  public long value() {
    return value;
  }

  public void raise(long next) throws IOException {
    if (next <= value) {
      return;
    }
    ByteBuffer bytes = ByteBuffer.allocate(BYTES).putLong(next).putLong(~next).flip();
    if (value == 0) {
      DurableFiles.replace(file, bytes.array());
    } else {
      try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
        DurableFiles.writeFully(channel, bytes);
        channel.force(false);
      }
    }
    value = next;
  }
}
