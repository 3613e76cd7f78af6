package dev.firth.client.schema;

import com.fasterxml.jackson.databind.JsonNode;
import dev.firth.wire.RowWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Encodes a row or a nested struct, given as a map by column name or as a Java record. A record's
 * component {@code robotId} also fills the column {@code robot_id}.
 */
public final class StructEncoder implements Encoder {
  private record Field(String name, boolean required, Encoder encoder) {}

  private final List<Field> fields = new ArrayList<>();
  private final Map<String, Integer> places = new HashMap<>();

  /** Takes the fields in Iceberg's JSON, to which a node adds their {@code former-names}. */
  public StructEncoder(Iterable<JsonNode> fields) {
    for (JsonNode field : fields) {
      String name = field.path("name").asText();
      int place = this.fields.size();
      places.put(name, place);
      field.path("former-names").forEach(former -> places.put(former.asText(), place));
      this.fields.add(
          new Field(name, field.path("required").asBoolean(), Encoder.of(field.path("type"))));
    }
  }

  @Override
  public void write(Object value, RowWriter out) {
    writeFields(valuesOf(value), out);
  }

  /** The struct's values, in the order of its fields. */
  public @Nullable Object[] valuesOf(Object struct) {
    @Nullable Object[] values = new Object[fields.size()];
    Object given =
        struct instanceof Record record && !(struct instanceof Map)
            ? RecordValues.of(record)
            : struct;
    if (given instanceof RecordValues components) {
      components.forEach((name, value) -> put(columnOf(String.valueOf(name)), value, values));
    } else if (given instanceof Map<?, ?> map) {
      map.forEach((name, value) -> put(String.valueOf(name), value, values));
    } else {
      throw Misfit.wrongType("a Map or a record", struct);
    }
    return values;
  }

  public void writeFields(@Nullable Object[] values, RowWriter out) {
    int bitmap = out.putBitmap(values.length);
    for (int i = 0; i < values.length; i++) {
      if (values[i] != null || fields.get(i).required()) {
        writeField(i, values[i], out);
        out.setPresent(bitmap, i);
      }
    }
  }

  /** Writes one field's value alone, and refuses a null. */
  public void writeField(int place, @Nullable Object value, RowWriter out) {
    Field field = fields.get(place);
    try {
      if (value == null) {
        throw new Misfit("a value is required");
      }
      field.encoder().write(value, out);
    } catch (Misfit e) {
      throw e.within(field.name());
    }
  }

  private String columnOf(String component) {
    return places.containsKey(component) ? component : RecordValues.inSnakeCase(component);
  }

  private void put(String name, @Nullable Object value, @Nullable Object[] values) {
    Integer place = places.get(name);
    if (place == null) {
      throw new Misfit("there is no such column").within(name);
    } else if (value != null && values[place] != null) {
      throw new Misfit("it is given twice").within(fields.get(place).name());
    } else if (value != null) {
      values[place] = value;
    }
  }
}
