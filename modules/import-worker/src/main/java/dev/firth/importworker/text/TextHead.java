package dev.firth.importworker.text;

import static java.nio.charset.StandardCharsets.UTF_16BE;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.Charset;
import java.nio.charset.CodingErrorAction;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The start of a text, from which everything about its form is judged.
 *
 * @param name what messages call the text
 * @param skippedBytes the length of its byte-order mark and of the lines that the user leaves out
 * @param skippedLines how many those are. They are read as empty lines, so others keep their
 *     numbers.
 * @param whole whether the sample is all of it. If not, the sample's last record may be cut short.
 * @param undecodableLine the sample's first line that is not in the charset, or a number beyond it
 */
record TextHead(
    String name,
    Charset charset,
    int skippedBytes,
    int skippedLines,
    String sample,
    boolean whole,
    long undecodableLine) {
  static final int SAMPLE_BYTES = 1 << 20;

  private static final String NO_KNOWN_FORMAT = " is not Parquet, CSV or JSON. ";
  private static final String MARK = "\uFEFF";
  private static final Pattern NOT_YET_DATA = Pattern.compile("\\s*((#|//|```).*)?");
  private static final Pattern LINE = Pattern.compile("[^\r\n]*(\r\n?|\n|$)");

  private static final Pattern JSON_START =
      Pattern.compile("\\s*(\\{|\\[\\s*([\\]\\[{\"]|-?[\\d.]+\\s*,))");

  /** Formats that people try to import, by their first bytes in hexadecimal. */
  private static final Map<String, String> OTHER_FORMATS =
      Map.of(
          "504b0304", "a zip archive or a spreadsheet. Unpack it, or save it as CSV",
          "d0cf11e0", "a spreadsheet. Save it as CSV",
          "425a6839", "in bzip2. Unpack it, or use gzip",
          "fd377a58", "in xz. Unpack it, or use gzip",
          "28b52ffd", "in zstd. Unpack it, or use gzip");

  static TextHead of(String name, byte[] start, boolean whole, ReadOptions options) {
    String other = OTHER_FORMATS.get(HexFormat.of().formatHex(start, 0, Math.min(4, start.length)));
    if (other != null) {
      throw new FirthException(ErrorCode.INVALID, name + NO_KNOWN_FORMAT + "It is " + other);
    }
    Charset charset = options.encoding() == null ? UTF_8 : Charset.forName(options.encoding());
    int markBytes = 0;
    for (Charset marked : List.of(UTF_8, UTF_16LE, UTF_16BE)) {
      int length = MARK.getBytes(marked).length;
      if (start.length >= length && new String(start, 0, length, marked).equals(MARK)) {
        charset = marked;
        markBytes = length;
      }
    }
    int lines = start.length == markBytes ? 0 : Objects.requireNonNullElse(options.skipLines(), 0);
    ByteBuffer bytes = ByteBuffer.wrap(start, markBytes, start.length - markBytes);
    skipLines(bytes, charset, lines, whole);
    int skipped = bytes.position();
    String sample = "\n".repeat(lines) + new String(start, skipped, bytes.remaining(), charset);
    if (sample.lines().limit(1).anyMatch(line -> line.contains("\0"))) {
      throw new FirthException(
          ErrorCode.INVALID,
          name + NO_KNOWN_FORMAT + "If it is text, name its --encoding, such as UTF-16LE");
    }
    long undecodable =
        sample.contains("\uFFFD") ? undecodableLine(bytes, charset, lines) : Long.MAX_VALUE;
    return new TextHead(name, charset, skipped, lines, sample, whole, undecodable);
  }

  /** The text from the sample's start, given all of its bytes. */
  InputStream open(InputStream content) throws IOException {
    content.skipNBytes(skippedBytes);
    if (skippedLines == 0) {
      return content;
    }
    byte[] emptyLines = "\n".repeat(skippedLines).getBytes(charset);
    return new SequenceInputStream(new ByteArrayInputStream(emptyLines), content);
  }

  /** Moves the buffer past so many lines, whatever is in them. */
  private static void skipLines(ByteBuffer bytes, Charset charset, int lines, boolean whole) {
    if (lines == 0) {
      return;
    }
    Matcher line = LINE.matcher(charset.decode(bytes.duplicate()));
    for (int left = lines; left > 0; left--) {
      if (!line.find() || line.group().isEmpty() || (line.hitEnd() && !whole)) {
        throw new BadLine(1, "the first megabyte has fewer lines than --skip-lines leaves out");
      }
    }
    charset
        .newDecoder()
        .onMalformedInput(CodingErrorAction.REPLACE)
        .onUnmappableCharacter(CodingErrorAction.REPLACE)
        .decode(bytes, CharBuffer.allocate(line.end()), true);
  }

  private static long undecodableLine(ByteBuffer bytes, Charset charset, int linesBefore) {
    CharBuffer decoded = CharBuffer.allocate(bytes.remaining());
    return charset.newDecoder().decode(bytes, decoded, false).isError()
        ? linesBefore + (decoded.flip() + "?").lines().count()
        : Long.MAX_VALUE;
  }

  /** Read as CSV, such a text would be refused for some other reason. */
  void requireNoJsonUnderComments() {
    List<String> above = sample.lines().takeWhile(NOT_YET_DATA.asMatchPredicate()).toList();
    String next = sample.lines().skip(above.size()).findFirst().orElse("");
    if (next.startsWith("{\"") && !isJson()) {
      throw new BadLine(
          1,
          "JSON has no comments or fences. Give --skip-lines %d to leave these out"
              .formatted(above.size()));
    }
  }

  /** In other encodings, a backslash's byte can be part of another character. */
  boolean isBytewise() {
    return charset.equals(UTF_8)
        || (charset.canEncode() && charset.newEncoder().maxBytesPerChar() == 1);
  }

  /** JSON starts with an object or an array. A CSV header may start with a name in brackets. */
  boolean isJson() {
    return JSON_START.matcher(sample).lookingAt();
  }
}
