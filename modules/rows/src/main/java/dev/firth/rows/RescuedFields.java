package dev.firth.rows;

import dev.firth.rowformat.BadValue;
import dev.firth.rowformat.Bytes;
import dev.firth.rowformat.Field;
import dev.firth.rowformat.JsonText;
import dev.firth.rowformat.Swelling;
import dev.firth.rowformat.UnknownFields;
import dev.firth.wire.Limits;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Gathers one row's unknown fields as a JSON object, whose names are paths like stops[2].eta. */
final class RescuedFields implements UnknownFields {
  private static final int MOST_FIELDS = 100_000;

  private record Found(String path, int from, int to) {}

  private final List<Found> fields = new ArrayList<>();
  private final Bytes values = new Bytes(256, Limits.WRITE_BYTES);
  private final Bytes object = new Bytes(256, Limits.WRITE_BYTES);
  private long pathChars;

  @Override
  public void found(Field struct, String name, Value value) {
    if (fields.size() == MOST_FIELDS) {
      throw new BadValue("", "it has more than " + MOST_FIELDS + " unknown fields");
    }
    int from = values.size();
    value.writeJson(values);
    fields.add(new Found(counted(struct.pathOf(name)), from, values.size()));
  }

  @Override
  public int mark() {
    return fields.size();
  }

  @Override
  public void wereIn(int mark, Field collection, String item) {
    // The item takes the place of ".element" or ".value".
    int itemEnd = collection.children[collection.children.length - 1].path.length();
    for (int i = mark; i < fields.size(); i++) {
      Found field = fields.get(i);
      String path = collection.path + "[" + item + "]" + field.path.substring(itemEnd);
      fields.set(i, new Found(counted(path), field.from, field.to));
    }
  }

  void clear() {
    fields.clear();
    values.truncate(0);
    pathChars = 0;
  }

  /** The object as a string value. Its fields are sorted, so their order in a retry is free. */
  Bytes encode() {
    fields.sort(Comparator.comparing(Found::path));
    object.truncate(0);
    String previous = null;
    for (Found field : fields) {
      // A reader of the object would keep only one of the values.
      if (field.path.equals(previous)) {
        throw new BadValue(BadValue.shorten(field.path), "it is given twice");
      }
      previous = field.path;
      object.putByte(object.size() == 0 ? '{' : ',');
      JsonText.quote(field.path, object);
      object.putByte(':');
      object.put(values, field.from, field.to - field.from);
    }
    object.putByte('}');
    Bytes value = new Bytes(Integer.BYTES + object.size());
    value.putVarint(object.size());
    value.put(object);
    return value;
  }

  /** A long name is repeated in the path of every field below it. */
  private String counted(String path) {
    pathChars += path.length();
    if (pathChars > Limits.WRITE_BYTES / 2) {
      throw new BadValue("", "the names of its unknown fields are too long");
    }
    Swelling.growingTo(pathChars);
    return path;
  }
}
