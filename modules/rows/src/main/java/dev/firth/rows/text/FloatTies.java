package dev.firth.rows.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.Optional;

/**
 * A double that lies halfway between two floats is rounded to the even one. Its shortest text lies
 * a little to one side, and may go to the other. So the same value can be two floats, by its way
 * in.
 */
public final class FloatTies {
  private FloatTies() {}

  public static boolean isTie(double value) {
    return (float) Math.nextDown(value) != (float) Math.nextUp(value) && !Double.isNaN(value);
  }

  /**
   * JSON with each tie spelled in full, to round as its double does. Empty if it has none, or is
   * malformed.
   */
  public static Optional<byte[]> spelledInFull(byte[] json) {
    String text = new String(json, UTF_8).replaceFirst("^\uFEFF", "");
    StringBuilder out = new StringBuilder();
    int copied = 0;
    try (JsonParser in = RowParser.JSON.createParser(text)) {
      for (JsonToken token = in.nextToken(); token != null; token = in.nextToken()) {
        if (token == JsonToken.VALUE_NUMBER_FLOAT && isTie(in.getDoubleValue())) {
          int start = (int) in.currentTokenLocation().getCharOffset();
          out.append(text, copied, start).append(new BigDecimal(in.getDoubleValue()));
          copied = start + in.getTextLength();
        }
      }
    } catch (IOException _) {
      return Optional.empty();
    }
    return copied == 0
        ? Optional.empty()
        : Optional.of(out.append(text, copied, text.length()).toString().getBytes(UTF_8));
  }
}
