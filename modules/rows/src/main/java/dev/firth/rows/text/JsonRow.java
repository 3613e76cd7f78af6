package dev.firth.rows.text;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import dev.firth.rowformat.BadValue;
import dev.firth.rowformat.Bytes;
import dev.firth.rowformat.Field;
import dev.firth.rowformat.JsonText;
import dev.firth.rowformat.RowChecker;
import dev.firth.rowformat.SentRow;
import dev.firth.rowformat.TimeRules;
import dev.firth.rowformat.UnknownFields;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharsetDecoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/** Each in turn of the rows in some JSON text. For one thread. */
public final class JsonRow implements SentRow<IOException> {
  /** Zero bytes at the start of a line would pass for UTF-16. */
  private static final JsonFactory UTF8_JSON =
      RowParser.JSON.rebuild().disable(JsonFactory.Feature.CHARSET_DETECTION).build();

  /** Faster, for text that is known to be UTF-8. */
  private static final JsonFactory CHECKED_JSON = new Utf8JsonParser.Factory(RowParser.JSON);

  private final Field columns;
  private final RowParser parser;
  private final @Nullable UnknownFields unknown;
  private boolean typed;
  private boolean isReusable;

  /** The last copy that {@link #mend} made, and the bytes that were sent. */
  private byte[] mended = new byte[0];

  private byte[] sent = mended;
  private byte[] text = new byte[0];
  private @Nullable JsonParser json;

  /** Where in the text the parser began. */
  private int base;

  private int start;
  private int end;
  private @Nullable BadValue malformed;

  public JsonRow(Field columns, Bytes out, TimeRules times, @Nullable UnknownFields unknown) {
    this.columns = columns;
    this.unknown = unknown;
    parser = new RowParser(columns, out, times, unknown, this::takeUnknown);
  }

  /** From now on, the JSON is {@link dev.firth.wire.TypedJson}. */
  public void readTyped() {
    typed = true;
    parser.readTyped();
  }

  /** Starts on a range of valid UTF-8. The caller moves the parser to each row's first token. */
  public JsonParser open(byte[] utf8, int from, int to) throws IOException {
    text = utf8;
    base = from;
    end = from;
    malformed = null;
    json = CHECKED_JSON.createParser(utf8, from, to - from);
    return json;
  }

  /**
   * Encodes a range of valid UTF-8, or returns false if it is not one object. A parser costs more
   * than a small row, so the last one serves again if it has read a whole object of this array.
   */
  @SuppressWarnings({"ReferenceEquality", "ArrayEquals"})
  public boolean encodeOnly(byte[] utf8, int from, int to) throws IOException {
    JsonParser in = json;
    if (isReusable && utf8 == text && in instanceof Utf8JsonParser last) {
      last.turnTo(from, to);
      base = from;
      end = from;
    } else {
      close();
      in = open(utf8, from, to);
    }
    isReusable = false;
    if (in.nextToken() != JsonToken.START_OBJECT) {
      return false;
    }
    encode();
    while (end < to && isSpace(utf8[end])) {
      end++;
    }
    isReusable = end == to;
    return isReusable;
  }

  /** Gives the parser's buffers back. */
  public void close() {
    if (json != null) {
      unchecked(json::close);
    }
  }

  /**
   * A copy that is UTF-8, in which a control character stands for each bad byte. A row that is read
   * from it is bad if it has one, and loses only the values that do.
   */
  public byte[] mend(byte[] damaged) {
    sent = damaged;
    mended = damaged.clone();
    ByteBuffer in = ByteBuffer.wrap(damaged);
    CharsetDecoder decoder = UTF_8.newDecoder();
    CharBuffer scratch = CharBuffer.allocate(4096);
    while (in.hasRemaining()) {
      if (decoder.decode(in, scratch.clear(), true).isError()) {
        mended[in.position()] = 0x7F;
        in.get();
      }
    }
    return mended;
  }

  @SuppressWarnings({"ReferenceEquality", "ArrayEquals"})
  private byte[] asSent() {
    return text == mended ? sent : text;
  }

  private boolean hasBadByte(int from, int to) {
    return sent.length > 0 && !Arrays.equals(text, from, to, asSent(), from, to);
  }

  /** Makes a range of text that is not JSON the next row. */
  public void setMalformed(byte[] utf8, int from, int to, BadValue why) {
    text = utf8;
    start = from;
    end = to;
    malformed = why;
    isReusable = false;
  }

  /** Notes that the text up to the parser's place belongs to no later row. */
  public void pass() {
    end = position();
  }

  /** Where the last row ended. */
  public int end() {
    return end;
  }

  @Override
  public void encode() throws IOException {
    if (malformed != null) {
      throw malformed;
    }
    start = end;
    while (text[start] == ',' || isSpace(text[start])) {
      start++;
    }
    try {
      readWhole(columns);
    } catch (BadValue bad) {
      pass();
      throw hasBadByte(start, end) ? new BadValue("", RowChecker.NOT_UTF8) : bad;
    }
    pass();
    if (hasBadByte(start, end)) {
      throw new BadValue("", RowChecker.NOT_UTF8);
    }
  }

  @Override
  public byte[] original() {
    int to = end;
    while (to > start && isSpace(text[to - 1])) {
      to--;
    }
    return plainJson(start, to);
  }

  private byte[] plainJson(int from, int to) {
    byte[] all = asSent();
    return typed ? TypedValues.withoutLabels(all, from, to) : Arrays.copyOfRange(all, from, to);
  }

  @Override
  public void salvage(Cells cells) {
    JsonParser outer = json;
    int outerBase = base;
    try (JsonParser again = UTF8_JSON.createParser(text, start, end - start)) {
      json = again;
      base = start;
      if (again.nextToken() == JsonToken.START_OBJECT) {
        salvageMembers(columns, again, cells);
      }
    } catch (IOException | UncheckedIOException _) {
      // What came before the damage has been offered.
    } finally {
      json = outer;
      base = outerBase;
    }
  }

  private void salvageMembers(Field struct, JsonParser in, Cells cells) throws IOException {
    while (in.nextFieldName() instanceof String name) {
      int index = struct.indexOf(typed ? TypedValues.fieldName(name, struct.childNames()) : name);
      JsonToken token = in.nextToken();
      if (token == JsonToken.VALUE_NULL || index < 0 || (token.isNumeric() && isTorn())) {
        in.skipChildren();
      } else if (token == JsonToken.START_OBJECT && cells.enter(struct.children[index])) {
        salvageMembers(struct.children[index], in, cells);
      } else {
        Field field = struct.children[index];
        cells.offer(field, () -> unchecked(() -> readUndamaged(field, in)));
      }
    }
  }

  private void readUndamaged(Field field, JsonParser in) throws IOException {
    int from = base + (int) in.currentTokenLocation().getByteOffset();
    readWhole(field);
    if (hasBadByte(from, Math.min(end, position()))) {
      throw new BadValue(field, RowChecker.NOT_UTF8);
    }
  }

  /** Whether the number that was just read may lack its last digits. */
  private boolean isTorn() {
    int at = position();
    return at >= end || !(text[at] == ',' || text[at] == '}' || isSpace(text[at]));
  }

  /** Whether a range of text is one well-formed value. */
  public static boolean isOneValue(byte[] text, int from, int to) {
    try (JsonParser json = UTF8_JSON.createParser(text, from, to - from)) {
      return json.nextToken() != null && json.skipChildren().nextToken() == null;
    } catch (IOException _) {
      return false;
    }
  }

  public static boolean isSpace(byte next) {
    return next == ' ' || next == '\n' || next == '\r' || next == '\t';
  }

  /** Encodes the value at the parser, and reads to its end even if it does not fit. */
  private void readWhole(Field field) throws IOException {
    JsonParser in = requireNonNull(json);
    int depth =
        in.getParsingContext().getNestingDepth() - (in.currentToken().isStructStart() ? 1 : 0);
    try {
      parser.value(field, in);
    } catch (BadValue bad) {
      while (in.getParsingContext().getNestingDepth() > depth) {
        in.nextToken();
      }
      throw bad;
    }
  }

  private int position() {
    return base + (int) requireNonNull(json).currentLocation().getByteOffset();
  }

  @SuppressWarnings("ReferenceEquality") // A map's key has a parser of its own.
  private void takeUnknown(Field struct, String name, JsonParser in) throws IOException {
    if (in != json) {
      throw BadValue.unknownColumn(struct, name);
    } else if (in.nextToken() != JsonToken.VALUE_NULL) {
      int from = base + (int) in.currentTokenLocation().getByteOffset();
      in.skipChildren();
      in.finishToken();
      requireNonNull(unknown).found(struct, name, new Unknown(from, position()));
    }
  }

  private final class Unknown implements UnknownFields.Value {
    private final int from;
    private final int to;

    Unknown(int from, int to) {
      this.from = from;
      this.to = to;
    }

    @Override
    public void writeJson(Bytes out) {
      JsonText.putStrict(plainJson(from, to), out);
    }

    @Override
    public void describe(UnknownFields.Parts parts) {
      unchecked(
          () -> {
            try (JsonParser value = UTF8_JSON.createParser(text, from, to - from)) {
              value.nextToken();
              infer(value, new ArrayList<>(), parts);
            }
          });
    }
  }

  private void infer(JsonParser value, List<String> path, UnknownFields.Parts parts)
      throws IOException {
    switch (value.currentToken()) {
      case VALUE_STRING ->
          parts.accept(
              path,
              typed ? TypedValues.columnFor(TypedValues.Value.at(value)) : Types.StringType.get());
      case VALUE_TRUE, VALUE_FALSE -> parts.accept(path, Types.BooleanType.get());
      case VALUE_NUMBER_FLOAT -> parts.accept(path, Types.DoubleType.get());
      case VALUE_NUMBER_INT -> parts.acceptWhole(path, value.getBigIntegerValue(), typed);
      case START_ARRAY, START_OBJECT -> {
        while (!value.nextToken().isStructEnd()) {
          String step = UnknownFields.ELEMENT;
          if (value.hasToken(JsonToken.FIELD_NAME)) {
            step = value.currentName().equals(step) ? "" : value.currentName();
            step = typed ? TypedValues.fieldName(step, Set.of()) : step;
            value.nextToken();
          }
          path.add(step);
          infer(value, path, parts);
          path.removeLast();
        }
      }
      default -> {}
    }
  }

  private interface Reading {
    void run() throws IOException;
  }

  private static void unchecked(Reading reading) {
    try {
      reading.run();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
