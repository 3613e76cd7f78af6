package dev.firth.importer.text;

import dev.firth.importer.input.RowFeed;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.PushbackInputStream;
import java.io.SequenceInputStream;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.zip.GZIPInputStream;
import java.util.zip.ZipException;

/** CSV or JSON from a pipe, which may be slow and may never end. */
public final class TextPipe {
  private static final Duration LULL = Duration.ofMillis(200);

  private TextPipe() {}

  /** Reads to the end. Whenever the pipe runs dry, the rows so far are passed on. */
  public static void read(
      String name, InputStream pipe, ReadOptions options, RowFeed feed, Consumer<String> notes)
      throws IOException {
    try {
      InputStream content = unzip(pipe);
      ByteArrayOutputStream sample = new ByteArrayOutputStream();
      boolean whole = readHead(content, sample);
      TextHead head = TextHead.of(name, sample.toByteArray(), whole, options);
      Dialect dialect = Dialect.of(head, options);
      dialect.notes().forEach(notes);
      InputStream again =
          new SequenceInputStream(
              new ByteArrayInputStream(sample.toByteArray()), flushingWhenDry(content, feed));
      again.skipNBytes(head.markBytes());
      dialect.read(once(again), feed);
    } catch (BadLine bad) {
      throw bad.in(name, 0);
    } catch (ZipException | EOFException e) {
      throw TextFile.corrupt(name, e);
    }
  }

  private static InputStream unzip(InputStream pipe) throws IOException {
    PushbackInputStream raw = new PushbackInputStream(pipe, 2);
    byte[] start = raw.readNBytes(2);
    raw.unread(start);
    return TextFile.isGzip(start) ? new GZIPInputStream(raw) : raw;
  }

  /**
   * Reads up to a sample's worth, or until a lull that follows whole lines.
   *
   * @return whether the sample ends in a whole line
   */
  private static boolean readHead(InputStream content, ByteArrayOutputStream sample)
      throws IOException {
    byte[] block = new byte[64 << 10];
    while (sample.size() < TextHead.SAMPLE_BYTES) {
      int count = content.read(block);
      if (count < 0) {
        return true;
      }
      sample.write(block, 0, count);
      if (block[count - 1] == '\n' && content.available() == 0) {
        LockSupport.parkNanos(LULL.toNanos());
        if (content.available() == 0) {
          return true;
        }
      }
    }
    return false;
  }

  private static InputStream flushingWhenDry(InputStream content, RowFeed feed) {
    return new FilterInputStream(content) {
      @Override
      public int read(byte[] target, int from, int length) throws IOException {
        if (available() == 0) {
          feed.flush();
        }
        return super.read(target, from, length);
      }
    };
  }

  private static Dialect.Body once(InputStream content) {
    return new Dialect.Body() {
      @Override
      public InputStream open() {
        return content;
      }

      @Override
      public boolean isFirst() {
        return true;
      }

      @Override
      public boolean canReopen() {
        return false;
      }
    };
  }
}
