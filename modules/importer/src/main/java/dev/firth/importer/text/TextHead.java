package dev.firth.importer.text;

import static java.nio.charset.StandardCharsets.UTF_16BE;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.nio.charset.Charset;
import java.util.List;

/**
 * The start of a text, from which everything about its form is judged.
 *
 * @param name what messages call the text
 * @param markBytes the length of its byte-order mark
 * @param whole whether the sample is all of it. If not, the sample's last record may be cut short.
 */
record TextHead(String name, Charset charset, int markBytes, String sample, boolean whole) {
  static final int SAMPLE_BYTES = 1 << 20;

  private static final String MARK = "\uFEFF";

  static TextHead of(String name, byte[] start, boolean whole, ReadOptions options) {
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
          name + " is not Parquet, CSV or JSON. If it is text, name its --encoding");
    }
    return new TextHead(name, charset, markBytes, sample, whole);
  }

  /** JSON starts with an object or an array of them, and no CSV header does. */
  boolean isJson() {
    String start = sample.stripLeading();
    String inside = start.startsWith("[") ? start.substring(1).stripLeading() : start;
    return inside.startsWith("{") || (start.startsWith("[") && inside.startsWith("]"));
  }
}
