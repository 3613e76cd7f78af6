package dev.firth.importworker.text;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16LE;

import dev.firth.importworker.input.BlockStream;
import dev.firth.importworker.input.RowFeed;
import dev.firth.importworker.schema.NameSpellings;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.PushbackInputStream;
import java.io.SequenceInputStream;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.zip.ZipException;

/** CSV or JSON from a pipe, which may be slow and may never end. */
public final class TextPipe {
  private static final Duration LULL = Duration.ofMillis(200);
  private static final Pattern RECORD_END = Pattern.compile("[\n}]");

  /** How long the first rows may wait for a sample to fill. */
  private static final Duration SAMPLING = Duration.ofSeconds(1);

  /** Where a sample stops. */
  private enum Stop {
    IN_LINE,
    AFTER_LINE,
    AT_END
  }

  /** Where the rows go, and how they are read for that table. */
  public record Target(RowFeed feed, ReadOptions options) {}

  /** Chooses the target once the pipe's start has come. */
  public interface Opener {
    /** It gets the first whole lines of CSV, and no bytes of JSON. */
    Target open(byte[] csv) throws IOException;
  }

  private TextPipe() {}

  /** Reads to the end. Whenever the pipe runs dry, the rows so far are passed on. */
  public static void read(
      String name, InputStream pipe, ReadOptions given, Opener opener, Consumer<String> notes)
      throws IOException {
    try (Arrivals content = new Arrivals(unzip(pipe))) {
      ByteArrayOutputStream sample = new ByteArrayOutputStream();
      Stop stop = readHead(name, given, content, sample);
      TextHead head = TextHead.of(name, sample.toByteArray(), stop != Stop.IN_LINE, given);
      int lines =
          stop == Stop.IN_LINE ? sample.toString(ISO_8859_1).lastIndexOf('\n') + 1 : sample.size();
      // In UTF-16, a line's end has two bytes.
      lines += head.charset().equals(UTF_16LE) ? lines % 2 : 0;
      Target target = opener.open(Arrays.copyOf(sample.toByteArray(), head.isJson() ? 0 : lines));
      ReadOptions options = target.options();
      RowFeed feed = target.feed();
      FileColumns columns = new FileColumns(name, options, NameSpellings.learning());
      Dialect dialect = Dialect.of(head, columns);
      dialect.notes().forEach(notes);
      if (stop == Stop.AT_END) {
        dialect.checkEnd(head.sample());
      }
      InputStream again =
          new SequenceInputStream(
              new ByteArrayInputStream(sample.toByteArray()), flushingWhenDry(content, feed));
      feed.screenWith(Lossless.screen(options, notes));
      dialect.read(once(head.open(again)), feed);
      columns.notes().forEach(notes);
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
    return TextFile.isGzip(start) ? new GzipMembers(raw) : raw;
  }

  /**
   * Reads up to a sample's worth, until a lull that follows whole lines, or for {@link #SAMPLING}
   * after the first line, if that is enough to judge from.
   */
  private static Stop readHead(
      String name, ReadOptions options, Arrivals content, ByteArrayOutputStream sample)
      throws IOException {
    boolean whole = false;
    Long firstLineAtNs = null;
    // Nothing can be judged until a line has come after those that are left out.
    long awaitedLines =
        (long) Objects.requireNonNullElse(options.skipLines(), 0)
            + (options.noHeader() ? options.skipRows() : 0);
    while (sample.size() < TextHead.SAMPLE_BYTES) {
      ByteBuffer block = content.next(LULL);
      if (block == null ? whole : !block.hasRemaining()) {
        return block == null ? Stop.AFTER_LINE : Stop.AT_END;
      } else if (block != null) {
        String text = ISO_8859_1.decode(block).toString();
        sample.writeBytes(text.getBytes(ISO_8859_1));
        awaitedLines -= text.chars().filter(c -> c == '\n').count();
        whole = awaitedLines < 0 && text.endsWith("\n");
        if (firstLineAtNs == null
            && awaitedLines <= 0
            && !(awaitedLines == 0 && text.endsWith("\n"))
            && RECORD_END.matcher(text).find()) {
          firstLineAtNs = System.nanoTime();
        }
      }
      if (firstLineAtNs != null
          && System.nanoTime() - firstLineAtNs > SAMPLING.toNanos()
          && isEnough(TextHead.of(name, sample.toByteArray(), whole, options), options)) {
        return whole ? Stop.AFTER_LINE : Stop.IN_LINE;
      }
    }
    return Stop.IN_LINE;
  }

  /** CSV's first few lines may all be titles, or its header may be cut short. */
  private static boolean isEnough(TextHead head, ReadOptions options) {
    return head.isJson()
        || head.sample().lines().count() - head.skippedLines() - options.skipRows()
            > CsvDialect.PROBE_RECORDS;
  }

  private static InputStream flushingWhenDry(Arrivals content, RowFeed feed) {
    return new BlockStream() {
      @Override
      protected ByteBuffer next(ByteBuffer last) throws IOException {
        ByteBuffer next = content.next(Duration.ZERO);
        while (next == null) {
          feed.idle();
          next = content.next(LULL);
        }
        return next;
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
