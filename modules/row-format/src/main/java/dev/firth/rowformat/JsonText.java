package dev.firth.rowformat;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.HexFormat;

/** Writes JSON's strings into rows, whose size limit bounds what escapes add. */
public final class JsonText {
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long EACH_BYTE = 0x0101010101010101L;

  private JsonText() {}

  /** Where the next quote, backslash or control character is, or -1 if the range has none. */
  public static int endOfRun(byte[] buffer, int from, int to) {
    int last = Math.min(to - 1, buffer.length - Long.BYTES);
    int at = from;
    for (; at <= last; at += Long.BYTES) {
      long word = (long) LONG.get(buffer, at);
      long found =
          below(word, ' ') | below(word ^ '"' * EACH_BYTE, 1) | below(word ^ '\\' * EACH_BYTE, 1);
      if (found != 0) {
        int end = at + (Long.numberOfTrailingZeros(found) >>> 3);
        return end < to ? end : -1;
      }
    }
    for (; at < to; at++) {
      if ((buffer[at] & 0xFF) < ' ' || buffer[at] == '"' || buffer[at] == '\\') {
        return at;
      }
    }
    return -1;
  }

  /**
   * As {@link #endOfRun}, but it may pass what is no base64, which the decoder then refuses. That
   * is slow, so it looks closely at first, where a sender that escapes slashes shows itself.
   */
  public static int endOfBase64(byte[] buffer, int from, int to) {
    int at = Math.min(to, from + 256);
    int end = endOfRun(buffer, from, at);
    for (long low = 0; end < 0 && to - at >= 4 * Long.BYTES; at += 4 * Long.BYTES) {
      low |= (long) LONG.get(buffer, at) - '+' * EACH_BYTE;
      low |= (long) LONG.get(buffer, at + 8) - '+' * EACH_BYTE;
      low |= (long) LONG.get(buffer, at + 16) - '+' * EACH_BYTE;
      low |= (long) LONG.get(buffer, at + 24) - '+' * EACH_BYTE;
      if ((low & EACH_BYTE << 7) != 0) {
        break;
      }
    }
    return end < 0 ? endOfRun(buffer, at, to) : end;
  }

  /** Sets the top bit of the first byte that is below the limit, and of none before it. */
  private static long below(long word, int limit) {
    return (word - limit * EACH_BYTE) & ~word & EACH_BYTE << 7;
  }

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

  /**
   * Appends JSON that may have a bare NaN or infinity. Strict parsers take those only in quotes.
   */
  public static void putStrict(byte[] json, Bytes out) {
    int copied = 0;
    boolean inString = false;
    int at = 0;
    while (at < json.length) {
      if (inString || (json[at] != 'N' && json[at] != 'I')) {
        inString ^= json[at] == '"';
        at += json[at] == '\\' ? 2 : 1;
        continue;
      }
      int from = at > 0 && (json[at - 1] == '-' || json[at - 1] == '+') ? at - 1 : at;
      while (at < json.length && Character.isLetter(json[at])) {
        at++;
      }
      out.put(json, copied, from - copied);
      quote(ByteBuffer.wrap(json, from, at - from), out);
      copied = at;
    }
    out.put(json, copied, json.length - copied);
  }

  /** Appends text that is JSON already. */
  public static void put(String json, Bytes out) {
    out.put(json.getBytes(UTF_8));
  }
}
