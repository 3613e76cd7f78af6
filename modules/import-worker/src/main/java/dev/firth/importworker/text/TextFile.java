package dev.firth.importworker.text;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.firth.importworker.input.BadRows;
import dev.firth.importworker.input.InputFile;
import dev.firth.importworker.input.Inputs;
import dev.firth.importworker.input.Range;
import dev.firth.importworker.input.RowFeed;
import dev.firth.tables.ImportTables;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.zip.ZipException;
import org.apache.iceberg.types.Type;
import org.jspecify.annotations.Nullable;

/**
 * A CSV or JSON file, perhaps in gzip, read by ranges.
 *
 * <p>A line end in a quoted cell looks like the end of a record. So a cut is moved to a line end
 * after which records look right, which is a good guess, and the guess is then proved: the first
 * range starts at a record, and a range that does so fails unless it also ends at one.
 */
public final class TextFile {
  private static final int WINDOW_BYTES = 256 << 10;
  private static final int CANDIDATES = 500;
  private static final byte[] GZIP_MAGIC = {0x1f, (byte) 0x8b};

  private final Inputs inputs;
  private final InputFile file;
  private final boolean zipped;
  private final boolean inferred;
  private final TextHead head;
  private final Dialect dialect;

  public TextFile(Inputs inputs, InputFile file, FileColumns columns) throws IOException {
    ReadOptions options = columns.options();
    this.inputs = inputs;
    this.file = file;
    this.inferred = options.inferred() || !options.inferredIds().isEmpty();
    this.zipped = isGzip(inputs.read(file, 0, GZIP_MAGIC.length));
    try (InputStream stored = inputs.open(file.whole());
        InputStream content = content(stored)) {
      byte[] sample = sample(content);
      head = TextHead.of(file.uri(), sample, sample.length < TextHead.SAMPLE_BYTES, options);
      dialect = Dialect.of(head, columns);
    } catch (BadLine bad) {
      throw bad.in(file.uri(), 0);
    } catch (ZipException | EOFException e) {
      throw corrupt(file.uri(), e);
    }
  }

  public boolean isJson() {
    return head.isJson();
  }

  /** The struct that the first megabyte suggests, or the first few rows if they are longer. */
  public Type rowType() throws IOException {
    try (Records records = new Records(file.whole(), null)) {
      return dialect instanceof JsonDialect json && !head.whole()
          ? json.rowType(records)
          : dialect.rowType();
    } catch (BadLine bad) {
      throw bad.in(file.uri(), 0);
    } catch (ZipException | EOFException e) {
      throw corrupt(file.uri(), e);
    }
  }

  /** The struct of some columns, from their values anywhere in the file. */
  public Type typesOf(Predicate<String> columns) throws IOException {
    try (Records records = new Records(file.whole(), null)) {
      return dialect.typesOf(columns, records);
    } catch (BadLine bad) {
      throw bad.in(file.uri(), 0);
    } catch (ZipException | EOFException e) {
      throw corrupt(file.uri(), e);
    }
  }

  /**
   * Reads the records that belong to a range. Over all of a file's ranges, each is read once.
   *
   * @param badRows null if the caller cannot set any aside
   */
  public void read(Range range, RowFeed feed, @Nullable BadRows badRows, Consumer<String> notes)
      throws IOException {
    long from = boundary(range.start());
    long to = boundary(range.end());
    if (from > to) {
      throw new FirthException(
          ErrorCode.INVALID, file.uri() + " cannot be cut into records. Plan it with --no-split");
    } else if (from == to) {
      return;
    } else if (from == 0) {
      dialect.notes().forEach(notes);
      if (head.whole()) {
        dialect.checkEnd(head.sample());
      }
    }
    RejectedLines rejected =
        badRows != null && badRows.takesAny() ? new RejectedLines(badRows, head.charset()) : null;
    try (Records records = new Records(new Range(file, from, to), rejected)) {
      dialect.read(records, feed);
      if (to == file.size() && !head.whole()) {
        dialect.checkEnd(records.content.tail(head.charset()));
      }
      if (rejected != null && !rejected.isEmpty()) {
        rejected.handOver(file.uri(), linesBefore(from), records);
      }
    } catch (BadLine bad) {
      FirthException refusal = bad.in(file.uri(), linesBefore(from));
      String message = String.valueOf(refusal.getMessage());
      // A refusal that names an option is about the whole file.
      String aside =
          badRows != null && (badRows.takesAny() || !message.contains(" --"))
              ? badRows.advice()
              : "";
      throw new FirthException(
          ErrorCode.INVALID, message + advice(refusal, from, to) + aside, bad.problem());
    } catch (ZipException | EOFException e) {
      throw corrupt(file.uri(), e);
    }
  }

  /** Fills one array. Left to itself, a stream would gather small ones and then join them. */
  private byte[] sample(InputStream content) throws IOException {
    int most = zipped ? TextHead.SAMPLE_BYTES : (int) Math.min(file.size(), TextHead.SAMPLE_BYTES);
    byte[] sample = new byte[most];
    int count = content.readNBytes(sample, 0, most);
    return count == most ? sample : Arrays.copyOf(sample, count);
  }

  private String advice(FirthException refusal, long rangeStart, long rangeEnd) {
    String message = refusal.getMessage();
    if (rangeEnd < file.size() && message.contains("malformed")) {
      return ". If it is not, plan with --no-split";
    }
    if (rangeStart > 0 && message.contains("cell") && !message.contains(", column '")) {
      return ". If this line is within a quoted cell, plan with --no-split";
    }
    return inferred && message.contains(", column '") && !message.contains(" --")
        ? ". The columns were inferred from the first rows, so abort any import. If the table exists, alter it, or unset "
            + ImportTables.INFERRED_PROPERTY
            + " to accept its types; otherwise give a --schema"
        : "";
  }

  public static boolean isGzip(byte[] start) {
    return start.length >= 2 && Arrays.equals(start, 0, 2, GZIP_MAGIC, 0, 2);
  }

  static FirthException corrupt(String name, IOException cause) {
    return new FirthException(
        ErrorCode.INVALID, name + " is truncated or corrupt gzip: " + cause.getMessage());
  }

  /** Where the records before a cut end. It depends only on the file, so neighbours agree. */
  private long boundary(long cut) throws IOException {
    if (cut == 0) {
      return 0;
    }
    boolean bytewise = "\n".getBytes(head.charset()).length == 1;
    if (zipped || !bytewise || !dialect.splitsAtLines()) {
      return file.size();
    }
    // The header lies within the sample.
    for (long at = Math.max(cut, TextHead.SAMPLE_BYTES); at < file.size(); at += WINDOW_BYTES) {
      String window = new String(inputs.read(file, at, WINDOW_BYTES), ISO_8859_1);
      int first = window.indexOf('\n') + 1;
      int line = first;
      for (int tried = 0; line > 0 && tried < CANDIDATES; tried++) {
        if (dialect.startsRecord(window.substring(line))) {
          return at + line;
        }
        line = window.indexOf('\n', line) + 1;
      }
      if (first > 0) {
        return at + window.length() == file.size() ? file.size() : at + first;
      }
    }
    return file.size();
  }

  /** Slow, and needed only to name a line in a refusal. */
  private long linesBefore(long end) throws IOException {
    byte[] block = new byte[WINDOW_BYTES];
    long lines = 0;
    try (InputStream before = inputs.open(new Range(file, 0, end))) {
      for (int count = before.read(block); count > 0; count = before.read(block)) {
        for (int i = 0; i < count; i++) {
          lines += block[i] == '\n' ? 1 : 0;
        }
      }
    }
    return lines;
  }

  /** Each call to zlib starts and ends slowly, and saves its window, so it is asked for much. */
  private InputStream content(InputStream stored) throws IOException {
    return zipped ? new BufferedInputStream(new GzipMembers(stored), WINDOW_BYTES) : stored;
  }

  private final class Records implements Dialect.Body, Closeable {
    private final Range range;
    private final @Nullable RejectedLines rejected;
    private InputStream stored = InputStream.nullInputStream();
    private TailStream content = new TailStream(stored);

    Records(Range range, @Nullable RejectedLines rejected) {
      this.range = range;
      this.rejected = rejected;
    }

    @Override
    public @Nullable RejectedLines rejected() {
      return rejected;
    }

    @Override
    public boolean isLast() {
      return range.end() == file.size();
    }

    @Override
    public InputStream open() throws IOException {
      stored.close();
      stored = inputs.open(range);
      content = new TailStream(content(stored));
      return isFirst() ? head.open(content) : content;
    }

    @Override
    public InputStream openWhole() throws IOException {
      return head.open(content(inputs.open(file.whole())));
    }

    @Override
    public boolean isFirst() {
      return range.start() == 0;
    }

    @Override
    public boolean canReopen() {
      return true;
    }

    @Override
    public void close() throws IOException {
      stored.close();
    }
  }
}
