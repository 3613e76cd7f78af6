package dev.firth.importworker.text;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.firth.importworker.input.BlockStream;
import dev.firth.importworker.text.ReadOptions.Quoting;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Turns the CSV that Spark writes by default into standard CSV. Within quotes, Spark puts a
 * backslash before each quote and each backslash. Outside them it escapes nothing.
 *
 * <p>Unless the user says which it is, a text is read in the one way in which it parses.
 */
final class BackslashEscapes extends BlockStream {
  private static final int BLOCK_BYTES = 64 << 10;

  /** Says how the whole text is read, or null if it parses both ways. */
  interface Judge {
    @Nullable Quoting quoting() throws IOException;
  }

  private enum State {
    CELL_START,
    BARE,
    QUOTED,
    AFTER_BACKSLASH,
    AFTER_QUOTE
  }

  /** Follows a text's quotes in one of the two ways. */
  private static final class Quotes {
    final CsvSyntax syntax;
    final boolean escapes;
    State state = State.CELL_START;
    boolean broken;

    Quotes(CsvSyntax syntax, boolean escapes) {
      this.syntax = syntax;
      this.escapes = escapes;
    }

    boolean isOpen() {
      return state == State.QUOTED || state == State.AFTER_BACKSLASH;
    }

    /** For a text without backslashes. Within a cell it skips to just before the next quote. */
    void takeQuickly(String text) {
      for (int at = 0; at < text.length(); at++) {
        take((byte) text.charAt(at));
        if (state == State.QUOTED || (state == State.BARE && !syntax.padded())) {
          int quote = text.indexOf('"', at + 1);
          at = Math.max(at, (quote < 0 ? text.length() : quote) - 2);
        }
      }
    }

    void take(byte b) {
      if (state == State.QUOTED) {
        state = b == '"' ? State.AFTER_QUOTE : b == '\\' && escapes ? State.AFTER_BACKSLASH : state;
      } else if (state == State.AFTER_BACKSLASH) {
        broken |= b != '"' && b != '\\';
        state = State.QUOTED;
      } else if (b == syntax.delimiter()
          || b == '\n'
          || b == '\r'
          || (b < 0 && syntax.delimiter() > 127)) {
        state = State.CELL_START;
      } else if (state != State.BARE && !(b == ' ' && syntax.padded())) {
        broken |= state == State.AFTER_QUOTE && (escapes || b != '"');
        state = b == '"' ? State.QUOTED : State.BARE;
      }
    }
  }

  private final InputStream source;
  private final Quotes quotes;
  private final @Nullable Judge judge;
  private @Nullable Quoting quoting;
  private final byte[] in = new byte[BLOCK_BYTES];

  /** A backslash may be held over from the last read. */
  private final byte[] out = new byte[in.length + 1];

  private int end;

  /**
   * The judge is asked at the first escape, and is null if the user has said that there are such.
   */
  BackslashEscapes(InputStream source, CsvSyntax syntax, @Nullable Judge judge) {
    this.source = source;
    this.quotes = new Quotes(syntax, true);
    this.judge = judge;
    this.quoting = syntax.quoting();
  }

  /** The only way in which a text parses, as far as it is read. Null if there are two. */
  static @Nullable Quoting judge(InputStream text, CsvSyntax syntax, boolean whole)
      throws IOException {
    Quotes standard = new Quotes(syntax, false);
    Quotes spark = new Quotes(syntax, true);
    // Spark's reading may have run on over a line end, into a row with a stray quote of its own.
    boolean ranOn = false;
    // The block after a proof is read too, since a stray quote is only a hint.
    for (int afterProof = 0;
        !spark.broken && afterProof < 2;
        afterProof += standard.broken ? 1 : 0) {
      byte[] block = text.readNBytes(BLOCK_BYTES);
      for (byte b : block) {
        ranOn = spark.isOpen() && (ranOn || ((b == '\n' || b == '\r') && !standard.isOpen()));
        standard.broken |= b == '"' && standard.state == State.BARE && spark.isOpen() && !ranOn;
        standard.take(b);
        spark.take(b);
      }
      if (block.length == 0) {
        spark.broken |= whole && spark.isOpen() && !standard.isOpen() && !standard.broken;
        standard.broken |= whole && standard.isOpen() && !spark.isOpen();
        break;
      }
    }
    return spark.broken ? Quoting.CSV : standard.broken ? Quoting.BACKSLASH : null;
  }

  static @Nullable Quoting judge(String text, CsvSyntax syntax, boolean whole) {
    try {
      return judge(bytes(text), syntax, whole);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static String toStandard(String text, CsvSyntax syntax) {
    try {
      return new String(new BackslashEscapes(bytes(text), syntax, null).readAllBytes(), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static InputStream bytes(String text) {
    return new ByteArrayInputStream(text.getBytes(UTF_8));
  }

  @Override
  public void close() throws IOException {
    source.close();
  }

  @Override
  protected ByteBuffer next(ByteBuffer last) throws IOException {
    end = 0;
    for (int count; end == 0 && (count = source.read(in)) >= 0; ) {
      String text = new String(in, 0, count, ISO_8859_1);
      if (quoting == null && quotes.state != State.AFTER_BACKSLASH && text.indexOf('\\') < 0) {
        quotes.takeQuickly(text);
        quoting = quotes.broken ? Quoting.CSV : null;
        end = count;
      } else if (quoting == Quoting.CSV) {
        end = count;
      }
      System.arraycopy(in, 0, out, 0, end);
      for (int i = end; i < count; i++) {
        take(in[i]);
      }
    }
    return ByteBuffer.wrap(out, 0, end);
  }

  private void take(byte b) throws IOException {
    boolean escaped = quotes.state == State.AFTER_BACKSLASH;
    if (quoting != Quoting.CSV) {
      quotes.take(b);
    }
    if (judge != null && quoting == null && (quotes.broken || escaped)) {
      quoting = quotes.broken ? Quoting.CSV : judge.quoting();
      quotes.state = quoting == Quoting.CSV ? State.BARE : quotes.state;
    }
    if (judge != null
        && (quoting == null ? escaped : quoting == Quoting.BACKSLASH && quotes.broken)) {
      throw new BadLine(
          0,
          "here or a little later, backslashes within quotes could be plain text, or escapes such as Spark writes. Give --quoting csv or --quoting backslash");
    } else if (escaped && (quoting == Quoting.CSV || b != '\\')) {
      out[end++] = quoting != Quoting.CSV && b == '"' ? b : (byte) '\\';
    }
    if (quotes.state != State.AFTER_BACKSLASH) {
      out[end++] = b;
    }
  }
}
