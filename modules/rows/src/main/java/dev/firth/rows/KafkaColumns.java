package dev.firth.rows;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;

/** The optional columns that keep the parts of a Kafka record. */
public final class KafkaColumns {
  public static final String KEY = "_key";
  public static final String VALUE = "_value";
  public static final String TIMESTAMP = "_timestamp";

  /** A list, since names may repeat. It is null for a record without headers. */
  public static final String HEADERS = "_headers";

  /** True for a record whose value is null, and otherwise null. */
  public static final String TOMBSTONE = "_tombstone";

  public static final List<String> ALL = List.of(KEY, VALUE, TIMESTAMP, HEADERS, TOMBSTONE);

  private KafkaColumns() {}

  /** Their types by name. The IDs of nested fields are yet to be assigned. */
  public static Map<String, Type> types() {
    Map<String, Type> types = new LinkedHashMap<>();
    types.put(KEY, Types.BinaryType.get());
    types.put(VALUE, Types.BinaryType.get());
    types.put(TIMESTAMP, Types.TimestampType.withZone());
    types.put(
        HEADERS,
        Types.ListType.ofRequired(
            1,
            Types.StructType.of(
                NestedField.required(2, "key", Types.StringType.get()),
                NestedField.optional(3, "value", Types.BinaryType.get()))));
    types.put(TOMBSTONE, Types.BooleanType.get());
    return types;
  }

  /** Whether a table may declare the column as a string, which is encoded as a binary is. */
  public static boolean mayBeString(String name) {
    return name.equals(KEY) || name.equals(VALUE);
  }
}
