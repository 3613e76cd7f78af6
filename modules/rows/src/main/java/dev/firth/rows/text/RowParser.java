package dev.firth.rows.text;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import dev.firth.rowformat.BadValue;
import dev.firth.rowformat.Bytes;
import dev.firth.rowformat.Field;
import dev.firth.rowformat.Kind;
import dev.firth.rowformat.TimeRules;
import dev.firth.rowformat.UnknownFields;
import dev.firth.rowformat.Values;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.regex.Pattern;
import org.apache.iceberg.types.Type.TypeID;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/**
 * Encodes rows from JSON objects, or from cells of text. It throws {@link BadValue} for what cannot
 * be encoded, and leaves the rules about encoded rows to the row checker.
 */
public final class RowParser {
  public static final JsonFactory JSON =
      JsonFactory.builder()
          .disable(JsonFactory.Feature.INTERN_FIELD_NAMES)
          .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
          .streamReadConstraints(new JsonLimits())
          .build();

  /** As microseconds these span 1973 to 5138. No present-day count of other units falls between. */
  private static final long LEAST_MICROS = 100_000_000_000_000L;

  private static final long MOST_MICROS = 100_000_000_000_000_000L;

  /** Only as a number would be printed: text such as 007 is not taken for one. */
  private static final Pattern INTEGER = Pattern.compile("0|-?[1-9][0-9]*");

  /** Shorter text may be a year, or a date such as 20270108. */
  private static final Pattern EPOCH = Pattern.compile("-?[0-9]{9,20}(\\.[0-9]{1,20})?");

  /** Sees each string and number before it is encoded, and may throw {@link BadValue}. */
  public interface Screen {
    void check(Field field, JsonParser atValue) throws IOException;
  }

  /** Reads past the value of a field that the struct lacks. The parser is at its name. */
  interface UnknownHandler {
    void take(Field struct, String name, JsonParser json) throws IOException;
  }

  private final Field row;
  private final Bytes out;
  private final IdentityHashMap<Field, StructBuilder> builders = new IdentityHashMap<>(2);
  private @Nullable Screen screen;
  private TimeRules times = TimeRules.STRICT;
  private boolean takesQuotedIntegers;
  private boolean typed;
  private @Nullable UnknownFields unknown;
  private @Nullable UnknownHandler unknownHandler;

  public RowParser(Field row, Bytes out) {
    this.row = row;
    this.out = out;
  }

  /**
   * A parser of writes. Unlike an import's, their columns' types were not guessed from the text.
   */
  public RowParser(Field row, Bytes out, TimeRules times) {
    this(row, out);
    this.times = times;
    takesQuotedIntegers = true;
  }

  RowParser(
      Field row,
      Bytes out,
      TimeRules times,
      @Nullable UnknownFields unknown,
      UnknownHandler handler) {
    this(row, out, times);
    this.unknown = unknown;
    unknownHandler = unknown == null ? null : handler;
  }

  /** From now on, the JSON is {@link dev.firth.wire.TypedJson}. */
  void readTyped() {
    typed = true;
  }

  public void screenWith(Screen screen) {
    this.screen = screen;
  }

  /** Reads the object that starts at the parser's current token. */
  public void object(JsonParser json) throws IOException {
    value(row, json);
  }

  /** A null cell is a null, and a nested column's cell is JSON. */
  public void cells(List<String> columns, List<? extends @Nullable String> cells) {
    if (cells.size() != columns.size()) {
      throw new BadValue(
          row, cells.size() + " values were given for " + columns.size() + " columns");
    }
    StructBuilder builder = begin(row);
    for (int i = 0; i < columns.size(); i++) {
      Field field = builder.field(columns.get(i));
      String cell = cells.get(i);
      if (cell != null) {
        text(field, cell);
        builder.filled();
      }
    }
    builder.end();
  }

  /** Appends the value that a cell spells. */
  public void text(Field field, String text) {
    if (field.children.length == 0) {
      TextValues.write(field, text, out);
    } else {
      json(field, text);
    }
  }

  private void key(Field field, String name) {
    if (!typed) {
      text(field, name);
      return;
    }
    TypedValues.Value key = TypedValues.Value.of(name);
    if (key.type().equals("json")) {
      json(field, key.text());
    } else {
      TypedValues.write(field, key, out);
    }
  }

  /** Appends the value of some JSON. */
  public void json(Field field, String text) {
    try (JsonParser json = JSON.createParser(text)) {
      json.nextToken();
      value(field, json);
      if (json.nextToken() != null) {
        throw new BadValue(field, "more follows the JSON value");
      }
    } catch (JsonProcessingException malformed) {
      throw new BadValue(field, "malformed JSON: " + malformed.getOriginalMessage());
    } catch (IOException impossible) {
      throw new UncheckedIOException(impossible);
    }
  }

  void value(Field field, JsonParser json) throws IOException {
    JsonToken token = json.currentToken();
    if (screen != null && token != null && (token == JsonToken.VALUE_STRING || token.isNumeric())) {
      screen.check(field, json);
    }
    if (typed && token != null && (token == JsonToken.VALUE_STRING || token.isNumeric())) {
      typedValue(field, json);
    } else if (token == JsonToken.VALUE_STRING) {
      string(field, json);
    } else if (token != null && token.isNumeric()) {
      number(field, json);
    } else if (token != null && token.isBoolean() && field.kind == Kind.BOOLEAN) {
      out.putByte(token == JsonToken.VALUE_TRUE ? 1 : 0);
    } else if (token == JsonToken.START_OBJECT && field.kind == Kind.STRUCT) {
      struct(field, json);
    } else if (token == JsonToken.START_OBJECT && field.kind == Kind.MAP) {
      map(field, json);
    } else if (token == JsonToken.START_ARRAY && field.kind == Kind.LIST) {
      list(field, json);
    } else {
      throw wrongType(field, json);
    }
  }

  private void typedValue(Field field, JsonParser json) throws IOException {
    boolean copied =
        field.kind == Kind.STRING
            && json instanceof Utf8JsonParser utf8
            && utf8.copyUnlabelled(out);
    if (!copied) {
      TypedValues.write(field, TypedValues.Value.at(json), out);
    }
  }

  private void string(Field field, JsonParser json) throws IOException {
    if (json instanceof Utf8JsonParser utf8
        && (field.kind == Kind.STRING
            ? utf8.copyString(out)
            : field.kind == Kind.BINARY && utf8.copyBase64(out))) {
      return;
    } else if ((field.kind == Kind.STRING || field.type instanceof Types.TimestampType)
        && plain(field, json)) {
      return;
    }
    string(field, json.getText());
  }

  /** Appends the value that a JSON string with this text stands for. */
  public void string(Field field, String text) {
    if (times.truncates() && truncatedTime(field, text)) {
      return;
    }
    if (field.typeId == TypeID.TIMESTAMP && takesQuotedIntegers && EPOCH.matcher(text).matches()) {
      out.putLong(epochMicros(field, text));
      return;
    }
    boolean hasTextForm =
        switch (field.typeId) {
          case BOOLEAN, STRUCT, LIST, MAP -> false;
          case INTEGER, LONG -> takesQuotedIntegers && INTEGER.matcher(text).matches();
          case FLOAT, DOUBLE -> TextValues.isNotFinite(text);
          default -> true;
        };
    if (!hasTextForm) {
      throw wrongType(field, "the string '" + BadValue.shorten(text) + "'");
    }
    try {
      TextValues.write(field, text, out);
    } catch (BadValue bad) {
      int size = out.size();
      boolean tooFine = truncatedTime(field, text);
      out.truncate(size);
      throw tooFine ? bad.advising(TimeRules.NANOS_ADVICE) : bad;
    }
  }

  /** Writes the string, cut to microseconds, if it is a time that fits the field. */
  private boolean truncatedTime(Field field, String time) {
    if (field.typeId != TypeID.TIMESTAMP && field.typeId != TypeID.TIME) {
      return false;
    }
    char[] text = time.toCharArray();
    try {
      out.putLong(
          field.typeId == TypeID.TIME
              ? IsoTimes.microOfDay(text, 0, text.length, true)
              : IsoTimes.epochMicros(text, 0, text.length, true));
      return true;
    } catch (DateTimeException _) {
      return false;
    }
  }

  private long epochMicros(Field field, String number) {
    if (times.epochUnit() == null) {
      String problem = " is not plainly microseconds since 1970; send ISO 8601 text";
      throw new BadValue(field, BadValue.shorten(number) + problem).advising(TimeRules.UNIT_ADVICE);
    }
    try {
      return times.micros(field, new BigDecimal(number));
    } catch (NumberFormatException _) {
      throw BadValue.doesNotFit(field, number);
    }
  }

  private void number(Field field, JsonParser json) throws IOException {
    boolean isLong =
        json.hasToken(JsonToken.VALUE_NUMBER_INT)
            && json.getNumberType() != JsonParser.NumberType.BIG_INTEGER;
    switch (field.typeId) {
      case FLOAT, DOUBLE -> {
        if (!plain(field, json)) {
          TextValues.write(field, json.getText(), out);
        }
      }
      case INTEGER, LONG, DECIMAL -> {
        if (isLong && field.kind != Kind.DECIMAL) {
          Values.putInteger(field, json.getLongValue(), out);
        } else {
          TextValues.write(field, json.getText(), out);
        }
      }
      case TIMESTAMP -> {
        if (isLong) {
          epochTime(field, json.getLongValue());
        } else {
          out.putLong(epochMicros(field, json.getText()));
        }
      }
      default -> throw wrongType(field, json);
    }
  }

  /** Appends the timestamp that a whole number stands for. */
  public void epochTime(Field field, long count) {
    if (times.epochUnit() != null) {
      out.putLong(times.micros(field, count));
    } else if (count >= LEAST_MICROS && count < MOST_MICROS) {
      out.putLong(count);
    } else {
      out.putLong(epochMicros(field, Long.toString(count)));
    }
  }

  private boolean plain(Field field, JsonParser json) throws IOException {
    return PlainValues.write(
        field, json.getTextCharacters(), json.getTextOffset(), json.getTextLength(), out);
  }

  private void struct(Field struct, JsonParser json) throws IOException {
    StructBuilder builder = begin(struct);
    while (true) {
      if (screen == null && !typed && json instanceof Utf8JsonParser utf8) {
        utf8.copyPlainMembers(builder, this, out);
      }
      if (!(builder.next(json) instanceof Field field)) {
        break;
      }
      if (json.nextToken() != JsonToken.VALUE_NULL) {
        value(field, json);
        builder.filled();
      }
    }
    builder.end();
  }

  private void list(Field list, JsonParser json) throws IOException {
    CollectionBuilder builder = new CollectionBuilder(list, out);
    for (int index = 0; json.nextToken() != JsonToken.END_ARRAY; index++) {
      int mark = unknown == null ? 0 : unknown.mark();
      item(builder, json);
      if (unknown != null && unknown.mark() > mark) {
        unknown.wereIn(mark, list, Integer.toString(index));
      }
    }
    builder.end();
  }

  private void map(Field map, JsonParser json) throws IOException {
    CollectionBuilder builder = new CollectionBuilder(map, out);
    for (String name = json.nextFieldName(); name != null; name = json.nextFieldName()) {
      int keyAt = out.size();
      key(map.children[0], name);
      builder.takeKey(keyAt);
      json.nextToken();
      int mark = unknown == null ? 0 : unknown.mark();
      item(builder, json);
      if (unknown != null) {
        unknown.wereIn(mark, map, typed ? TypedValues.Value.of(name).text() : name);
      }
    }
    builder.end();
  }

  private void item(CollectionBuilder builder, JsonParser json) throws IOException {
    boolean present = builder.item().required || !json.hasToken(JsonToken.VALUE_NULL);
    builder.next(present);
    if (present) {
      value(builder.item(), json);
    }
  }

  /** Starts a struct, whose fields the caller then appends. */
  public StructBuilder begin(Field struct) {
    StructBuilder builder =
        builders.computeIfAbsent(
            struct, type -> new StructBuilder(type, out, unknownHandler, typed));
    builder.begin();
    return builder;
  }

  private static BadValue wrongType(Field field, JsonParser json) throws IOException {
    String found =
        switch (json.currentToken()) {
          case null -> "nothing";
          case START_OBJECT -> "an object";
          case START_ARRAY -> "an array";
          default -> BadValue.shorten(json.getText());
        };
    return wrongType(field, found);
  }

  public static BadValue wrongType(Field field, String found) {
    return new BadValue(field, "expected " + expectedBy(field) + ", but found " + found);
  }

  static String expectedBy(Field field) {
    return switch (field.kind) {
      case STRUCT, MAP -> "an object";
      case LIST -> "an array";
      default -> field.type.toString();
    };
  }
}
