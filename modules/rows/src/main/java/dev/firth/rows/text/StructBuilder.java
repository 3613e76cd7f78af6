package dev.firth.rows.text;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import dev.firth.rowformat.BadValue;
import dev.firth.rowformat.Bytes;
import dev.firth.rowformat.Field;
import dev.firth.rowformat.RowBytes;
import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Encodes structs of one type whose fields arrive by name, in any order. */
public final class StructBuilder {
  private final Field struct;
  private final Bytes out;
  private final RowParser.@Nullable UnknownHandler unknown;
  private final boolean typed;

  /** At 0 the field that last came first, and at n + 1 the one that last followed field n. */
  private final int[] followers;

  private final int[] starts;
  private final int[] ends;

  /** The number of the last struct in which each field was named, to catch a second mention. */
  private final long[] namedIn;

  private long number;
  private int bitmap;
  private int lastNamed;
  private boolean inOrder;

  StructBuilder(
      Field struct, Bytes out, RowParser.@Nullable UnknownHandler unknown, boolean typed) {
    this.typed = typed;
    this.unknown = unknown;
    this.struct = struct;
    this.out = out;
    this.followers = new int[struct.children.length + 1];
    Arrays.setAll(followers, place -> place % struct.children.length);
    this.starts = new int[struct.children.length];
    this.ends = new int[struct.children.length];
    this.namedIn = new long[struct.children.length];
  }

  void begin() {
    number++;
    bitmap = out.putZeros(RowBytes.bitmapBytes(starts.length));
    lastNamed = -1;
    inOrder = true;
  }

  /** Starts a field. It is null unless the caller adds its value and then calls {@link #filled}. */
  public Field field(String name) {
    int index = struct.indexOf(name);
    if (index < 0) {
      throw BadValue.unknownColumn(struct, name);
    }
    return field(index);
  }

  /** The field that is likely to come next, unless it has come already. */
  @Nullable Field expected() {
    int index = followers[lastNamed + 1];
    return namedIn[index] == number ? null : struct.children[index];
  }

  /** Notes that the caller has added the {@link #expected} field's value, or nothing for a null. */
  void addedExpected(int start) {
    field(followers[lastNamed + 1]);
    starts[lastNamed] = start;
    if (out.size() > start) {
      filled();
    }
  }

  /** Starts the field that the parser names next. Null at the end. */
  @Nullable Field next(JsonParser json) throws IOException {
    int expected = followers[lastNamed + 1];
    if (json.nextFieldName(struct.children[expected].jsonName)) {
      return field(expected);
    }
    for (; json.hasToken(JsonToken.FIELD_NAME); json.nextToken()) {
      String name = json.currentName();
      name = typed ? TypedValues.fieldName(name, struct.childNames()) : name;
      if (typed && TypedValues.isLabelled(name)) {
        throw new BadValue(struct, "a field's name must be text");
      } else if (unknown == null || struct.indexOf(name) >= 0) {
        return field(name);
      }
      unknown.take(struct, name, json);
    }
    return null;
  }

  private Field field(int index) {
    if (namedIn[index] == number) {
      throw new BadValue(struct.children[index], "it is given twice");
    }
    namedIn[index] = number;
    inOrder &= index > lastNamed;
    followers[lastNamed + 1] = index;
    lastNamed = index;
    starts[index] = out.size();
    ends[index] = out.size();
    return struct.children[index];
  }

  public void filled() {
    ends[lastNamed] = out.size();
    out.setBit(bitmap, lastNamed);
  }

  public void end() {
    if (inOrder) {
      return;
    }
    int first = bitmap + RowBytes.bitmapBytes(starts.length);
    byte[] unordered = Arrays.copyOfRange(out.array(), first, out.size());
    out.truncate(first);
    for (int i = 0; i < starts.length; i++) {
      if (namedIn[i] == number) {
        out.put(unordered, starts[i] - first, ends[i] - starts[i]);
      }
    }
  }
}
