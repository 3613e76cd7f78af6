package dev.firth.rows;

import static org.apache.iceberg.types.Types.NestedField.optional;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;

/** Tables of one bucket, with a string column {@code key} before the given ones. */
final class Layouts {
  private Layouts() {}

  static RowSchema of(NestedField... columns) {
    return of(spec -> spec, columns);
  }

  static RowSchema of(UnaryOperator<PartitionSpec.Builder> partitions, NestedField... columns) {
    List<NestedField> all = new ArrayList<>(List.of(columns));
    all.addFirst(optional(1, "key", Types.StringType.get()));
    Schema schema = new Schema(all);
    PartitionSpec spec = partitions.apply(PartitionSpec.builderFor(schema)).build();
    return RowSchema.of(new StreamLayout(Map.of(0, schema), 0, spec, 1, 1), 0);
  }

  /** The one other column is {@code v}. */
  static RowSchema of(Type type) {
    return of(optional(2, "v", type));
  }
}
