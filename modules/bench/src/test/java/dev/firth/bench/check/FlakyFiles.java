package dev.firth.bench.check;

import java.io.IOException;
import java.util.function.LongPredicate;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.io.SeekableInputStream;

/** A store whose downloads of one file break off. */
final class FlakyFiles implements FileIO {
  private static final long serialVersionUID = 1L;

  long bytesSent;

  private final FileIO store;
  private final String path;
  private final int bytesPerConnection;
  private final transient LongPredicate breaksAt;

  /** A connection ends early after so many bytes, and fails wherever {@code breaksAt} says. */
  FlakyFiles(FileIO store, String path, int bytesPerConnection, LongPredicate breaksAt) {
    this.store = store;
    this.path = path;
    this.bytesPerConnection = bytesPerConnection;
    this.breaksAt = breaksAt;
  }

  @Override
  public InputFile newInputFile(String location) {
    InputFile whole = store.newInputFile(location);
    return location.equals(path) ? new Flaky(whole) : whole;
  }

  @Override
  public OutputFile newOutputFile(String location) {
    return store.newOutputFile(location);
  }

  @Override
  public void deleteFile(String location) {
    store.deleteFile(location);
  }

  private final class Flaky implements InputFile {
    private final InputFile whole;

    Flaky(InputFile whole) {
      this.whole = whole;
    }

    @Override
    public SeekableInputStream newStream() {
      return new Connection(whole.newStream());
    }

    @Override
    public long getLength() {
      return whole.getLength();
    }

    @Override
    public String location() {
      return whole.location();
    }

    @Override
    public boolean exists() {
      return whole.exists();
    }
  }

  private final class Connection extends SeekableInputStream {
    private final SeekableInputStream in;
    private int left = bytesPerConnection;

    Connection(SeekableInputStream in) {
      this.in = in;
    }

    @Override
    public int read(byte[] into, int from, int length) throws IOException {
      if (breaksAt.test(getPos())) {
        throw new IOException("Connection reset");
      }
      int count = left == 0 ? -1 : in.read(into, from, Math.min(length, left));
      left -= Math.max(0, count);
      bytesSent += Math.max(0, count);
      return count;
    }

    @Override
    public int read() throws IOException {
      byte[] one = new byte[1];
      return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
    }

    @Override
    public long getPos() throws IOException {
      return in.getPos();
    }

    @Override
    public void seek(long position) throws IOException {
      in.seek(position);
    }
  }
}
