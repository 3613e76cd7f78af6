package dev.firth.client.schema;

import com.fasterxml.jackson.databind.JsonNode;
import dev.firth.wire.RowWriter;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Encodes a row or a nested struct, given as a map by column name or as a Java record. A record's
 * component {@code robotId} also fills the column {@code robot_id}.
 */
public final class StructEncoder implements Encoder {
  private static final Pattern HUMP = Pattern.compile("(?<=[a-z0-9])(?=[A-Z])");

  private static final ClassValue<List<Component>> COMPONENTS =
      new ClassValue<>() {
        @Override
        protected List<Component> computeValue(Class<?> type) {
          List<Component> components = new ArrayList<>();
          for (RecordComponent component : type.getRecordComponents()) {
            Method accessor = component.getAccessor();
            accessor.trySetAccessible();
            String snake = HUMP.matcher(component.getName()).replaceAll("_");
            components.add(
                new Component(component.getName(), snake.toLowerCase(Locale.ROOT), accessor));
          }
          return components;
        }
      };

  private record Component(String name, String snakeName, Method accessor) {}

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
    if (struct instanceof Map<?, ?> map) {
      map.forEach((name, value) -> put(String.valueOf(name), value, values));
    } else if (struct instanceof Snapshot.OfRecord copy) {
      putComponents(copy.type(), copy.values(), values);
    } else if (struct instanceof Record) {
      putComponents(struct.getClass(), componentsOf(struct), values);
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

  static List<@Nullable Object> componentsOf(Object record) {
    List<@Nullable Object> given = new ArrayList<>();
    COMPONENTS.get(record.getClass()).forEach(component -> given.add(read(component, record)));
    return given;
  }

  private void putComponents(
      Class<?> type, List<@Nullable Object> given, @Nullable Object[] values) {
    List<Component> components = COMPONENTS.get(type);
    for (int i = 0; i < components.size(); i++) {
      Component component = components.get(i);
      String name = places.containsKey(component.name) ? component.name : component.snakeName;
      put(name, given.get(i), values);
    }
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

  private static @Nullable Object read(Component component, Object record) {
    try {
      return component.accessor().invoke(record);
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException("Cannot read " + component.accessor(), e);
    }
  }
}
