package dev.firth.rows;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import dev.firth.rowformat.BadValue;
import dev.firth.rowformat.Bytes;
import dev.firth.rowformat.RowBytes;
import dev.firth.rowformat.RowChecker;
import dev.firth.rowformat.Utf8;
import dev.firth.rows.text.JsonRow;
import dev.firth.rows.text.TornLines;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads a write from JSON. */
public final class JsonRows {
  private static final byte[] BYTE_ORDER_MARK = "\uFEFF".getBytes(UTF_8);
  private static final int ANY_MARGIN = Integer.MAX_VALUE;

  private final Conversion conversion;
  private byte[] body;
  private ByteBuffer view;
  private final boolean lines;

  /** After damage, a line that is indented further is part of a value, and no row of its own. */
  private final int margin;

  /** If the last line was torn where an object can follow, the least indentation of that object. */
  private int awaitedIndent = Integer.MAX_VALUE;

  private final boolean rescues;
  private final JsonRow row;

  private JsonRows(Conversion conversion, byte[] body, boolean lines, int margin) {
    RowSchema schema = conversion.schema();
    this.conversion = conversion;
    this.body = body;
    this.lines = lines;
    this.margin = schema.rules().hasFormerReading() ? ANY_MARGIN : margin;
    view = RowBytes.littleEndian(ByteBuffer.wrap(body));
    rescues = schema.rescuesRows();
    Bytes out = conversion.begin(body.length / 2 + 64);
    row = new JsonRow(schema.row(), out, schema.times(), conversion.unknownFields());
  }

  /** {@code lines} says that the body is an object on each line, and not one object or array. */
  public static Conversion.Source of(byte[] body, boolean lines) {
    return conversion -> new JsonRows(conversion, body, lines, ANY_MARGIN).read();
  }

  /** For a body whose sender has not said which it is. */
  public static Conversion.Source of(byte[] body) {
    boolean lines = isLines(body);
    int margin = lines ? marginOf(body) : ANY_MARGIN;
    return conversion -> new JsonRows(conversion, body, lines, margin).read();
  }

  /** Whether the body starts as an object or an array does, or has objects on later lines. */
  public static boolean mayBeJson(byte[] body) {
    int at = firstToken(body);
    return (at < body.length && (body[at] == '{' || body[at] == '[')) || isLines(body);
  }

  /**
   * Any line may be odd, the first too. But a damaged array or indented object is not lines, or its
   * parts would pass for rows.
   */
  private static boolean isLines(byte[] body) {
    int first = firstToken(body);
    if (first == body.length || opensArray(body, first)) {
      return false;
    }
    int end = lineEnd(body, first);
    int margin = marginOf(body);
    for (int at = nextToken(body, end); at < body.length; at = nextToken(body, lineEnd(body, at))) {
      if (body[at] == '{' && indentOf(body, at) == margin) {
        return body[first] != '[' || !JsonRow.isOneValue(body, first, body.length);
      }
    }
    return body[first] == '{'
        && indentOf(body, first) == margin
        && nextToken(body, end) < body.length
        && JsonRow.isOneValue(body, first, end);
  }

  /** A line such as {@code [INFO] starting} opens none: it closes its bracket, on no object. */
  private static boolean opensArray(byte[] body, int first) {
    if (body[first] != '[') {
      return false;
    }
    int second = nextToken(body, first + 1);
    if (second < body.length && body[second] == '{') {
      return true;
    }
    int depth = 0;
    for (int at = first; at < body.length && body[at] != '\n'; at++) {
      depth += body[at] == '[' ? 1 : body[at] == ']' ? -1 : 0;
    }
    return depth > 0;
  }

  /** The least indentation of any line that is not blank. */
  private static int marginOf(byte[] body) {
    int margin = Integer.MAX_VALUE;
    for (int at = firstToken(body); at < body.length; at = nextToken(body, lineEnd(body, at))) {
      margin = Math.min(margin, indentOf(body, at));
      if (margin == 0) {
        break;
      }
    }
    return margin;
  }

  private static int indentOf(byte[] body, int token) {
    return token - Math.max(textStart(body, 0, body.length), lineStart(body, token));
  }

  private static int firstToken(byte[] body) {
    return nextToken(body, textStart(body, 0, body.length));
  }

  private static int nextToken(byte[] body, int from) {
    int at = from;
    while (at < body.length && JsonRow.isSpace(body[at])) {
      at++;
    }
    return at;
  }

  private static int lineStart(byte[] body, int from) {
    int at = from;
    while (at > 0 && body[at - 1] != '\n') {
      at--;
    }
    return at;
  }

  private static int lineEnd(byte[] body, int from) {
    int at = from;
    while (at < body.length && body[at] != '\n') {
      at++;
    }
    return at;
  }

  /** Rows of {@link dev.firth.wire.TypedJson}, from position to limit. */
  public static Conversion.Source typed(ByteBuffer lines) {
    return conversion -> {
      byte[] body = new byte[lines.remaining()];
      lines.get(lines.position(), body);
      JsonRows rows = new JsonRows(conversion, body, true, ANY_MARGIN);
      rows.row.readTyped();
      rows.read();
    };
  }

  /** As {@link Conversion#read}, for a write without an ID. */
  public static List<BucketRows> parse(RowSchema schema, byte[] body, boolean lines) {
    return new Conversion(schema, "").read(of(body, lines));
  }

  /** Where a range of text begins, after any byte-order mark. */
  static int textStart(byte[] utf8, int from, int to) {
    int mark = BYTE_ORDER_MARK.length;
    return Arrays.equals(utf8, from, Math.min(from + mark, to), BYTE_ORDER_MARK, 0, mark)
        ? from + mark
        : from;
  }

  private void read() {
    int at = textStart(body, 0, body.length);
    int malformedAt = Utf8.firstError(view, 0, body.length);
    if (malformedAt < 0) {
      at = readWellFormed(at);
    } else if (Compression.seenIn(body) instanceof Compression compression) {
      throw new FirthException(
          ErrorCode.INVALID,
          "The body is %1$s data, not JSON. Compress it once, and send Content-Encoding: %1$s"
              .formatted(compression.text()));
    } else if (rescues) {
      body = row.mend(body);
      view = RowBytes.littleEndian(ByteBuffer.wrap(body));
      at = readWellFormed(at);
    } else {
      throw new FirthException(
          ErrorCode.INVALID, "The body is not valid UTF-8 at byte " + (malformedAt + 1));
    }
    while (at < body.length) {
      at = JsonRow.isSpace(body[at]) ? at + 1 : readLine(at);
    }
  }

  /** Returns where the JSON stops being well formed. Only lines can be told apart from there on. */
  private int readWellFormed(int from) {
    try (JsonParser json = row.open(body, from, body.length)) {
      JsonToken token = json.nextToken();
      boolean array = !lines && token == JsonToken.START_ARRAY;
      if (array) {
        row.pass();
        token = json.nextToken();
      }
      while (token != null
          && token != JsonToken.END_ARRAY
          && (lines || array || conversion.rowCount() == 0)) {
        int rowFrom = row.end();
        conversion.add(row);
        if (lines && rescues && (isFollowedByScraps(row.end()) || goesOnAfter(row.end()))) {
          conversion.removeLast();
          return rowFrom;
        }
        token = json.nextToken();
      }
      if ((array ? json.nextToken() : token) != null) {
        throw new BadValue("", "more follows the JSON value; is this application/x-ndjson?")
            .inRow(conversion.rowCount() + 1L);
      }
      return body.length;
    } catch (IOException e) {
      if (!lines) {
        throw malformed(e).inRow(conversion.rowCount() + 1L);
      }
      return row.end();
    }
  }

  /** A stray brace ends an object early, and leaves the rest of it on the line. */
  private boolean isFollowedByScraps(int rowEnd) {
    int at = afterSpaces(rowEnd);
    return at < body.length && body[at] != '\n' && !startsObject(at);
  }

  /** Whether more of a value follows. Not if the sender has said that each line is a row. */
  private boolean goesOnAfter(int end) {
    int at = nextToken(body, end);
    return margin != ANY_MARGIN && at < body.length && TornLines.goesOn(body[at]);
  }

  /** It may be torn, or go on in the next line. */
  private boolean startsObject(int from) {
    int at = afterSpaces(from + 1);
    return body[from] == '{' && (at == body.length || "\"}\n".indexOf(body[at]) >= 0);
  }

  /** It stays within the line. */
  private int afterSpaces(int from) {
    int at = from;
    while (at < body.length && body[at] != '\n' && JsonRow.isSpace(body[at])) {
      at++;
    }
    return at;
  }

  /** Returns the line's end. */
  private int readLine(int from) {
    int next = lineEnd(body, from);
    int to = body[next - 1] == '\r' ? next - 1 : next;
    try {
      BadValue why = findDamage(from, to);
      boolean awaitsObject =
          why != null
              && margin != ANY_MARGIN
              && TornLines.awaitsObject(
                  new String(body, from, to - from, UTF_8), conversion.schema().row());
      awaitedIndent = awaitsObject ? indentOf(body, from) : Integer.MAX_VALUE;
      if (why != null) {
        row.setMalformed(body, from, to, why);
        conversion.add(row);
        return next;
      }
      try (JsonParser json = row.open(body, from, to)) {
        while (json.nextToken() != null) {
          conversion.add(row);
        }
      }
      return next;
    } catch (IOException e) {
      throw malformed(e).inRow(conversion.rowCount() + 1L);
    }
  }

  private @Nullable BadValue findDamage(int from, int to) {
    if (Utf8.firstError(view, from, to) >= 0) {
      return new BadValue("", RowChecker.NOT_UTF8);
    }
    try (JsonParser json = row.open(body, from, to)) {
      while (json.nextToken() != null) {
        json.skipChildren();
      }
      int indent = indentOf(body, from);
      boolean isPart =
          body[from] == '{' && (indent > margin || indent >= awaitedIndent || goesOnAfter(to));
      return isPart ? new BadValue("", "malformed JSON: this may be part of a torn value") : null;
    } catch (IOException e) {
      // A rescued row's reason is compared in a retry, so it cannot be in a library's words.
      return rescues ? new BadValue("", "malformed JSON") : malformed(e);
    }
  }

  private static BadValue malformed(IOException cause) {
    String why =
        cause instanceof JsonProcessingException json
            ? json.getOriginalMessage()
            : cause.getMessage();
    return new BadValue("", "malformed JSON: " + why);
  }
}
