package dev.firth.rows.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.io.CharTypes;
import com.fasterxml.jackson.core.io.IOContext;
import com.fasterxml.jackson.core.json.UTF8StreamJsonParser;
import com.fasterxml.jackson.core.sym.ByteQuadsCanonicalizer;
import dev.firth.rowformat.Bytes;
import dev.firth.rowformat.Field;
import dev.firth.rowformat.JsonText;
import dev.firth.rowformat.Kind;
import dev.firth.rowformat.Values;
import dev.firth.wire.TypedJson;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import org.apache.iceberg.types.Type.TypeID;

/**
 * Jackson's parser of UTF-8, which can also encode the commonest values straight from their bytes.
 * Whatever is unusual or wrong is left to Jackson, so the rows and the refusals are the same.
 */
public final class Utf8JsonParser extends UTF8StreamJsonParser {
  private static final int BUFFER_BYTES = 64 << 10;
  private static final String ESCAPES = "\"\\/bfnrt";
  private static final String ESCAPED = "\"\\/\b\f\n\r\t";
  private static final int UNIT_CHARS = 6;
  private static final byte[] TRUE = "true".getBytes(UTF_8);
  private static final byte[] FALSE = "false".getBytes(UTF_8);
  private static final byte[] NULL = "null".getBytes(UTF_8);

  /** Takes every stream and array for UTF-8 without a byte-order mark. */
  public static final class Factory extends JsonFactory {
    private static final long serialVersionUID = 1L;

    public Factory(JsonFactory settings) {
      super(settings, null);
    }

    @Override
    protected JsonParser _createParser(InputStream in, IOContext context) {
      ByteQuadsCanonicalizer names = _byteSymbolCanonicalizer.makeChild(_factoryFeatures);
      return new Utf8JsonParser(context, _parserFeatures, in, names);
    }

    @Override
    protected JsonParser _createParser(byte[] text, int from, int length, IOContext context) {
      ByteQuadsCanonicalizer names = _byteSymbolCanonicalizer.makeChild(_factoryFeatures);
      return new Utf8JsonParser(context, _parserFeatures, names, text, from, from + length);
    }
  }

  private final Bytes unescaped = new Bytes(0);

  private Utf8JsonParser(
      IOContext context, int features, InputStream in, ByteQuadsCanonicalizer names) {
    super(context, features, in, null, names, new byte[BUFFER_BYTES], 0, 0, 0, false);
  }

  private Utf8JsonParser(
      IOContext context,
      int features,
      ByteQuadsCanonicalizer names,
      byte[] text,
      int from,
      int to) {
    super(context, features, null, null, names, text, from, to, 0, false);
  }

  /** Turns to another range of its array. It must be between two outermost values. */
  void turnTo(int from, int to) {
    _inputPtr = from;
    _inputEnd = to;
    _currInputProcessed = -from;
  }

  /**
   * Encodes the current object's next members, while they come as expected and their values are
   * plain. It makes no tokens, and stops between two members, where Jackson can go on.
   */
  void copyPlainMembers(StructBuilder struct, RowParser rows, Bytes out) {
    while (struct.expected() instanceof Field field) {
      int start = out.size();
      int at = _parsingContext.hasCurrentIndex() ? after(',', _inputPtr) : _inputPtr;
      at = after(':', afterName(field.jsonName.asQuotedUTF8(), at));
      int end = at < 0 || _inputEnd - at < 2 ? -1 : copyPlain(field, at, rows, out);
      if (end < 0) {
        return;
      }
      struct.addedExpected(start);
      _parsingContext.expectComma();
      _inputPtr = end;
    }
  }

  /** Passes a mark, and a space after it. Like its fellows, it gives -1 if something else comes. */
  private int after(char mark, int at) {
    if (at < 0 || _inputEnd - at < 2 || _inputBuffer[at] != mark) {
      return -1;
    }
    return _inputBuffer[at + 1] == ' ' ? at + 2 : at + 1;
  }

  private int afterName(byte[] name, int at) {
    byte[] text = _inputBuffer;
    int quote = at + 1 + name.length;
    if (at < 0 || quote >= _inputEnd || text[at] != '"' || text[quote] != '"') {
      return -1;
    }
    return Arrays.equals(name, 0, name.length, text, at + 1, quote) ? quote + 1 : -1;
  }

  private int copyPlain(Field field, int at, RowParser rows, Bytes out) {
    byte first = _inputBuffer[at];
    if (first == '"') {
      return field.kind == Kind.STRING
          ? copyString(at + 1, out)
          : field.kind == Kind.BINARY ? copyBase64(at + 1, out) : -1;
    } else if (first <= '9') {
      return copyNumber(field, at, rows, out);
    }
    byte[] word = first == 'n' ? NULL : first == 't' ? TRUE : FALSE;
    int end = at + word.length;
    if ((first != 'n' && field.kind != Kind.BOOLEAN)
        || !endsMember(end)
        || !Arrays.equals(word, 0, word.length, _inputBuffer, at, end)) {
      return -1;
    } else if (first != 'n') {
      out.putByte(first == 't' ? 1 : 0);
    }
    return end;
  }

  private int copyNumber(Field field, int from, RowParser rows, Bytes out) {
    byte[] text = _inputBuffer;
    int first = text[from] == '-' ? from + 1 : from;
    int point = -1;
    long digits = 0;
    int at = first;
    for (int end = _inputEnd; at < end; at++) {
      char digit = (char) (text[at] - '0');
      if (digit <= 9) {
        digits = 10 * digits + digit;
      } else if (text[at] == '.' && point < 0) {
        point = at;
      } else {
        break;
      }
    }
    int whole = (point < 0 ? at : point) - first;
    int places = point < 0 ? 0 : at - point - 1;
    boolean isJson = whole > 0 && (whole == 1 || text[first] != '0') && point != at - 1;
    if (!isJson || whole + places > PlainValues.SAFE_DIGITS || !endsMember(at)) {
      return -1;
    } else if (Values.isFloating(field)) {
      return PlainValues.quotient(field, first > from, digits, places, out) ? at : -1;
    } else if (point < 0 && field.typeId == TypeID.TIMESTAMP) {
      rows.epochTime(field, first > from ? -digits : digits);
    } else if (point < 0 && (field.typeId == TypeID.LONG || field.typeId == TypeID.INTEGER)) {
      Values.putInteger(field, first > from ? -digits : digits, out);
    } else {
      return -1;
    }
    return at;
  }

  private boolean endsMember(int at) {
    return at < _inputEnd && (_inputBuffer[at] == ',' || _inputBuffer[at] == '}');
  }

  /**
   * Appends the current string as a value, after which its text cannot be asked for. Whether it is
   * UTF-8 is for the row checker to say.
   *
   * @return false, having changed nothing, if the string must be read in the usual way
   */
  boolean copyString(Bytes out) {
    return _tokenIncomplete && finishAt(copyString(_inputPtr, out));
  }

  private boolean finishAt(int end) {
    _tokenIncomplete = end < 0;
    _inputPtr = Math.max(_inputPtr, end);
    return end >= 0;
  }

  private int copyString(int start, Bytes out) {
    unescaped.truncate(0);
    int from = start;
    int to = JsonText.endOfRun(_inputBuffer, from, _inputEnd);
    while (to >= 0 && _inputBuffer[to] == '\\') {
      unescaped.put(_inputBuffer, from, to - from);
      from = to;
      do {
        from = unescape(from);
      } while (from >= 0 && from < _inputEnd && _inputBuffer[from] == '\\');
      to = from < 0 ? -1 : JsonText.endOfRun(_inputBuffer, from, _inputEnd);
    }
    if (to < 0 || _inputBuffer[to] != '"') {
      return -1;
    }
    out.putVarint(unescaped.size() + to - from);
    out.put(unescaped, 0, unescaped.size());
    out.put(_inputBuffer, from, to - from);
    return to + 1;
  }

  /** As {@link #copyString}, unless the string may begin with a label of {@link TypedJson}. */
  boolean copyUnlabelled(Bytes out) {
    if (_inputEnd - _inputPtr < UNIT_CHARS) {
      return false;
    }
    int first = _inputBuffer[_inputPtr] == '\\' ? unit(_inputPtr) : _inputBuffer[_inputPtr];
    return first != TypedJson.MARK.charAt(0) && copyString(out);
  }

  /** As {@link #copyString}, for the base64 of a binary value. */
  boolean copyBase64(Bytes out) {
    return _tokenIncomplete && finishAt(copyBase64(_inputPtr, out));
  }

  private int copyBase64(int from, Bytes out) {
    int to = JsonText.endOfBase64(_inputBuffer, from, _inputEnd);
    if (to < 0 || _inputBuffer[to] != '"') {
      return -1;
    }
    ByteBuffer bytes;
    try {
      bytes = Base64.getDecoder().decode(ByteBuffer.wrap(_inputBuffer, from, to - from));
    } catch (IllegalArgumentException _) {
      return -1;
    }
    out.putVarint(bytes.remaining());
    out.put(bytes.array(), 0, bytes.remaining());
    return to + 1;
  }

  /** Appends what the escape at this index stands for, and returns its end, or -1. */
  private int unescape(int at) {
    if (_inputEnd - at < 2) {
      return -1;
    } else if (_inputBuffer[at + 1] != 'u') {
      int kind = ESCAPES.indexOf(_inputBuffer[at + 1]);
      if (kind < 0) {
        return -1;
      }
      unescaped.putByte(ESCAPED.charAt(kind));
      return at + 2;
    }
    int unit = _inputEnd - at < UNIT_CHARS ? -1 : unit(at);
    if (unit < 0) {
      return -1;
    } else if (Character.isSurrogate((char) unit)) {
      return unescapePair((char) unit, at + UNIT_CHARS);
    }
    int start = unescaped.extend(3);
    unescaped.truncate(PlainValues.putUtf8((char) unit, unescaped.array(), start));
    return at + UNIT_CHARS;
  }

  private int unescapePair(char high, int at) {
    int low =
        _inputEnd - at >= UNIT_CHARS && _inputBuffer[at] == '\\' && _inputBuffer[at + 1] == 'u'
            ? unit(at)
            : -1;
    if (low < 0 || !Character.isSurrogatePair(high, (char) low)) {
      return -1;
    }
    unescaped.put(new String(new char[] {high, (char) low}).getBytes(UTF_8));
    return at + UNIT_CHARS;
  }

  /** The value of an escape's four digits, which is negative if any is not hexadecimal. */
  private int unit(int at) {
    byte[] buffer = _inputBuffer;
    return CharTypes.charToHex(buffer[at + 2]) << 12
        | CharTypes.charToHex(buffer[at + 3]) << 8
        | CharTypes.charToHex(buffer[at + 4]) << 4
        | CharTypes.charToHex(buffer[at + 5]);
  }
}
