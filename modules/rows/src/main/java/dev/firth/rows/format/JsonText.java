package dev.firth.rows.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.HexFormat;

/** Writes JSON's strings into rows, whose size limit bounds what escapes add. */
public final class JsonText {
  private JsonText() {}

  public static void quote(String text, Bytes out) {
    quote(ByteBuffer.wrap(text.getBytes(UTF_8)), out);
  }

  public static void quote(ByteBuffer utf8, Bytes out) {
    out.putByte('"');
    for (int i = utf8.position(); i < utf8.limit(); i++) {
      byte next = utf8.get(i);
      if (next >= 0 && next < ' ') {
        put("\\u00" + HexFormat.of().toHexDigits(next), out);
        continue;
      } else if (next == '"' || next == '\\') {
        out.putByte('\\');
      }
      out.putByte(next);
    }
    out.putByte('"');
  }

  /** Appends text that is JSON already. */
  public static void put(String json, Bytes out) {
    out.put(json.getBytes(UTF_8));
  }
}
