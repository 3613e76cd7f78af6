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

  /** The file holds no number. */
  public static final class DamagedException extends IOException {
    private static final long serialVersionUID = 1L;

    DamagedException(Path file) {
      super(file + " is damaged");
    }
  }

  private final Path file;
  private long value;

  /** A file that does not exist yet holds zero. */
  public SequenceFile(Path file) throws IOException {
    this.file = file;
    if (Files.exists(file)) {
      ByteBuffer stored = ByteBuffer.wrap(Files.readAllBytes(file));
      if (stored.limit() != BYTES || stored.getLong(0) != ~stored.getLong(Long.BYTES)) {
        throw new DamagedException(file);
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
    if (value == 0) {
      replace(file, next);
    } else {
      try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
        DurableFiles.writeFully(channel, encode(next));
        channel.force(false);
      }
    }
    value = next;
  }

  /** Writes the file anew, whatever it held. */
  public static void replace(Path file, long value) throws IOException {
    DurableFiles.replace(file, encode(value).array());
  }

  private static ByteBuffer encode(long value) {
    return ByteBuffer.allocate(BYTES).putLong(value).putLong(~value).flip();
  }
}
