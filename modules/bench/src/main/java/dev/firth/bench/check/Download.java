package dev.firth.bench.check;

import java.io.IOException;
import java.io.InterruptedIOException;
import org.apache.iceberg.exceptions.NotFoundException;
import org.apache.iceberg.inmemory.InMemoryInputFile;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.IOUtil;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.SeekableInputStream;
import org.jspecify.annotations.Nullable;

/**
 * A data file whose download goes on from where it broke off. If it cannot, the store is asked
 * whether it has the whole file, since a failed download alone says nothing about that.
 */
final class Download implements InputFile {
  /** A smaller file is fetched in one request, where the reader would make several. */
  static final int FETCH_WHOLE_BYTES = 32 << 20;

  /** How many tries in a row may bring no byte. The store's client repeats each of them too. */
  private static final int TRIES = 5;

  private static final long FIRST_PAUSE_MS = 50;

  /** Why the file could not be read: {@link Breach#LOST} or {@link Breach#UNVERIFIED}. */
  record Failure(Breach breach, String problem) {}

  private final FileIO io;
  private final DataFileRef file;
  private @Nullable Failure failure;

  Download(FileIO io, DataFileRef file) {
    this.io = io;
    this.file = file;
  }

  InputFile open() throws IOException {
    if (file.bytes() > FETCH_WHOLE_BYTES) {
      return this;
    }
    byte[] bytes = new byte[(int) file.bytes()];
    try (SeekableInputStream in = newStream()) {
      IOUtil.readFully(in, bytes, 0, bytes.length);
    }
    return new InMemoryInputFile(file.path(), bytes);
  }

  /** Null if every byte that was asked for came. */
  @Nullable Failure failure() {
    return failure;
  }

  @Override
  public SeekableInputStream newStream() {
    return new Resuming();
  }

  @Override
  public long getLength() {
    return file.bytes();
  }

  @Override
  public String location() {
    return file.path();
  }

  @Override
  public boolean exists() {
    return io.newInputFile(file.path()).exists();
  }

  private Failure diagnose(long position, String problem) {
    Failure missing = new Failure(Breach.LOST, "the store does not have the file");
    try {
      InputFile stored = io.newInputFile(file.path());
      if (!stored.exists()) {
        return missing;
      } else if (stored.getLength() < file.bytes()) {
        return new Failure(
            Breach.LOST,
            "the store has " + stored.getLength() + " of the file's " + file.bytes() + " bytes");
      }
      return new Failure(
          Breach.UNVERIFIED,
          "the store has the whole file, but its download stops at byte "
              + position
              + ": "
              + problem);
    } catch (NotFoundException _) {
      return missing;
    } catch (RuntimeException e) {
      return new Failure(Breach.UNVERIFIED, "the store does not answer for the file: " + e);
    }
  }

  private final class Resuming extends SeekableInputStream {
    private @Nullable SeekableInputStream in;
    private long position;

    @Override
    public long getPos() {
      return position;
    }

    @Override
    public void seek(long to) {
      position = to;
    }

    @Override
    public int read() throws IOException {
      byte[] one = new byte[1];
      return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
    }

    @Override
    public int read(byte[] into, int from, int length) throws IOException {
      if (length == 0 || position >= file.bytes()) {
        return length == 0 ? 0 : -1;
      }
      for (int tries = 1; ; tries++) {
        String problem = "it ends early";
        try {
          int count = connected().read(into, from, length);
          if (count > 0) {
            position += count;
            return count;
          }
        } catch (IOException | RuntimeException e) {
          problem = e.toString();
        }
        close();
        if (tries == TRIES) {
          failure = diagnose(position, problem);
          throw new IOException(failure.problem());
        }
        pause(FIRST_PAUSE_MS << (tries - 1));
      }
    }

    @Override
    public void close() {
      SeekableInputStream open = in;
      in = null;
      try {
        if (open != null) {
          open.close();
        }
      } catch (IOException | RuntimeException _) {
        // A connection that fails as it closes has already given every byte that was wanted of it.
      }
    }

    private SeekableInputStream connected() throws IOException {
      if (in == null) {
        in = io.newInputFile(file.path(), file.bytes()).newStream();
      }
      if (in.getPos() != position) {
        in.seek(position);
      }
      return in;
    }

    private static void pause(long ms) throws InterruptedIOException {
      try {
        Thread.sleep(ms);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("The download was interrupted");
      }
    }
  }
}
