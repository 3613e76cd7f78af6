package dev.firth.importworker.text;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.util.TokenBuffer;
import dev.firth.rowformat.Field;
import dev.firth.rowformat.Kind;
import dev.firth.rows.text.TextValues;
import java.io.IOException;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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

  private final FileColumns file;

  /** The folders' values, by which of their columns a row has itself. */
  private final Map<BitSet, Collection<FileColumns.Constant>> constants = new HashMap<>();

  private final List<FileColumns.Folder> folders;
  private final BitSet fromFolders = new BitSet();

  /** Whether fields that have neither a column nor a value are kept, for a node to judge. */
  private final boolean keepsEmpty;

  JsonRespeller(FileColumns file, boolean keepsEmpty, BiFunction<Field, String, String> standard) {
    this.keepsEmpty = keepsEmpty;
    this.file = file;
    this.folders = file.folders();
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
    boolean isRow = field.id == Field.ROW_ID;
    BitSet given = new BitSet();
    for (String name = in.nextFieldName(); name != null; name = in.nextFieldName()) {
      if (isRow && file.skips(name)) {
        in.nextToken();
        in.skipChildren();
        continue;
      }
      int at = field.kind == Kind.MAP ? 1 : file.indexOf(field, name);
      if (isRow && at >= 0) {
        given.set(at);
      }
      in.nextToken();
      if (at >= 0) {
        out.writeFieldName(field.kind == Kind.MAP ? name : field.children[at].name);
        value(field.children[at], in, out);
        continue;
      }
      TokenBuffer unknown = new TokenBuffer(null, false);
      unknown.copyCurrentStructure(in);
      if (keepsEmpty || hasValue(unknown.asParser())) {
        out.writeFieldName(name);
        out.append(unknown);
      } else {
        file.leaveOutEmpty(field.pathOf(name));
      }
    }
    if (isRow && !folders.isEmpty()) {
      addConstants(field, given, out);
    }
    out.writeEndObject();
  }

  private static boolean hasValue(JsonParser in) throws IOException {
    for (JsonToken token = in.nextToken(); token != null; token = in.nextToken()) {
      if (token.isScalarValue()
          && token != JsonToken.VALUE_NULL
          && !Spelling.isNull(in.getText())) {
        return true;
      }
    }
    return false;
  }

  /** A file's table does not change while it is read, and a pipe has no folders. */
  private void addConstants(Field row, BitSet given, TokenBuffer out) throws IOException {
    if (fromFolders.isEmpty()) {
      file.folders(row).forEach(folder -> fromFolders.set(file.columnOf(row, folder)));
    }
    given.and(fromFolders);
    for (FileColumns.Constant constant :
        constants.computeIfAbsent(given, _ -> file.constants(row, given::get).values())) {
      Field field = constant.field();
      out.writeFieldName(field.name);
      if (field.kind == Kind.BOOLEAN) {
        out.writeBoolean(constant.encoded().array()[0] != 0);
      } else if (Spelling.isNumber(field.type) && !TextValues.isNotFinite(constant.text())) {
        out.writeNumber(constant.text());
      } else {
        out.writeString(constant.text());
      }
    }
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
