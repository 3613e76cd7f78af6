package dev.firth.importer.text;

import static java.nio.charset.StandardCharsets.UTF_16BE;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.Charset;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * The start of a text, from which everything about its form is judged.
 *
 * @param name what messages call the text
 * @param markBytes the length of its byte-order mark
 * @param whole whether the sample is all of it. If not, the sample's last record may be cut short.
 * @param undecodableLine the sample's first line that is not in the charset, or a number beyond it
 */
record TextHead(
    String name,
    Charset charset,
    int markBytes,
    String sample,
    boolean whole,
    long undecodableLine) {
  static final int SAMPLE_BYTES = 1 << 20;

  private static final String NO_KNOWN_FORMAT = " is not Parquet, CSV or JSON. ";
  private static final String MARK = "\uFEFF";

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
    String sample = new String(start, markBytes, start.length - markBytes, charset);
    if (sample.lines().limit(1).anyMatch(line -> line.contains("\0"))) {
      throw new FirthException(
          ErrorCode.INVALID,
          name + NO_KNOWN_FORMAT + "If it is text, name its --encoding, such as UTF-16LE");
    }
    ByteBuffer bytes = ByteBuffer.wrap(start, markBytes, start.length - markBytes);
    long undecodable = sample.contains("\uFFFD") ? undecodableLine(bytes, charset) : Long.MAX_VALUE;
    return new TextHead(name, charset, markBytes, sample, whole, undecodable);
  }

  private static long undecodableLine(ByteBuffer bytes, Charset charset) {
    CharBuffer decoded = CharBuffer.allocate(bytes.remaining());
    return charset.newDecoder().decode(bytes, decoded, false).isError()
        ? (decoded.flip() + "?").lines().count()
        : Long.MAX_VALUE;
  }

  /** JSON starts with an object or an array. A CSV header may start with a name in brackets. */
  boolean isJson() {
    return JSON_START.matcher(sample).lookingAt();
  }
}
