package dev.firth.importer.text;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.util.TokenBuffer;
import dev.firth.importer.schema.ColumnNames;
import dev.firth.rows.format.Field;
import dev.firth.rows.format.Kind;
import java.io.IOException;
import java.util.function.BiFunction;
import java.util.regex.Pattern;
import org.apache.iceberg.types.Type.TypeID;

/**
 * Rewrites a JSON row that a person or a spreadsheet made into the form that a table takes: its
 * column names, numbers without quotes, ISO dates. What it cannot mend it copies, to be refused.
 */
final class JsonRespeller {
  private static final Pattern BASE64 = Pattern.compile("[A-Za-z0-9+/]+");

  private final BiFunction<Field, String, String> standard;

  JsonRespeller(BiFunction<Field, String, String> standard) {
    this.standard = standard;
  }

  /** Reads the value at the parser's token, and gives the new one. */
  TokenBuffer respell(Field row, JsonParser in) throws IOException {
    TokenBuffer out = new TokenBuffer(null, false);
    value(row, in, out);
    return out;
  }

  private void value(Field field, JsonParser in, TokenBuffer out) throws IOException {
    JsonToken token = in.currentToken();
    if (token == JsonToken.START_OBJECT && (field.kind == Kind.STRUCT || field.kind == Kind.MAP)) {
      object(field, in, out);
    } else if (token == JsonToken.START_ARRAY && field.kind == Kind.LIST) {
      out.writeStartArray();
      while (in.nextToken() != JsonToken.END_ARRAY) {
        value(field.children[0], in, out);
      }
      out.writeEndArray();
    } else if (token.isScalarValue()
        && token != JsonToken.VALUE_NULL
        && field.kind == Kind.STRING) {
      out.writeString(in.getText());
    } else if (token == JsonToken.VALUE_STRING && !isBytes(field, in.getText())) {
      string(field, in.getText(), out);
    } else if (token == JsonToken.VALUE_NUMBER_FLOAT && in.isNaN()) {
      out.writeString(in.getText());
    } else if (token == JsonToken.VALUE_NUMBER_FLOAT) {
      out.writeNumber(in.getText());
    } else {
      out.copyCurrentStructure(in);
    }
  }

  /** Words for null, such as None, are base64 too. Where one fits its column, it is a value. */
  private static boolean isBytes(Field field, String text) {
    return field.kind == Kind.BINARY
        || (field.typeId == TypeID.FIXED
            && text.length() * 3 / 4 == field.width
            && BASE64.matcher(text).matches());
  }

  private void object(Field field, JsonParser in, TokenBuffer out) throws IOException {
    out.writeStartObject();
    for (String name = in.nextFieldName(); name != null; name = in.nextFieldName()) {
      int at = field.kind == Kind.MAP ? 1 : ColumnNames.indexOf(field, name);
      out.writeFieldName(field.kind == Kind.MAP || at < 0 ? name : field.children[at].name);
      in.nextToken();
      if (at < 0) {
        out.copyCurrentStructure(in);
      } else {
        value(field.children[at], in, out);
      }
    }
    out.writeEndObject();
  }

  private void string(Field field, String text, TokenBuffer out) throws IOException {
    if (Spelling.isNull(text)) {
      out.writeNull();
      return;
    }
    String value = standard.apply(field, text);
    if (Spelling.isNumber(field.type)
        && Numbers.read(value, ReadOptions.DecimalMark.POINT) != null) {
      out.writeNumber(value);
    } else if (field.kind == Kind.BOOLEAN && value.matches("(?i)true|false")) {
      out.writeBoolean(Boolean.parseBoolean(value));
    } else {
      out.writeString(value);
    }
  }
}
