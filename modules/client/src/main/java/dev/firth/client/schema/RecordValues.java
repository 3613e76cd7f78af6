package dev.firth.client.schema;

import dev.firth.wire.TypedJson;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A record's components by name. Unlike another map's key, {@code robotId} also fills the column
 * {@code robot_id}.
 */
final class RecordValues extends LinkedHashMap<@Nullable Object, @Nullable Object> {
  private static final long serialVersionUID = 1L;
  private static final Map<String, String> SNAKE_NAMES = new ConcurrentHashMap<>();

  private static final ClassValue<List<Method>> ACCESSORS =
      new ClassValue<>() {
        @Override
        protected List<Method> computeValue(Class<?> type) {
          List<Method> accessors =
              Arrays.stream(type.getRecordComponents()).map(RecordComponent::getAccessor).toList();
          accessors.forEach(Method::trySetAccessible);
          return accessors;
        }
      };

  static RecordValues of(Record record) {
    RecordValues values = new RecordValues();
    for (Method accessor : ACCESSORS.get(record.getClass())) {
      try {
        values.put(accessor.getName(), accessor.invoke(record));
      } catch (ReflectiveOperationException e) {
        throw new IllegalArgumentException("Cannot read " + accessor, e);
      }
    }
    return values;
  }

  static String inSnakeCase(String component) {
    return SNAKE_NAMES.computeIfAbsent(component, TypedJson::inSnakeCase);
  }
}
