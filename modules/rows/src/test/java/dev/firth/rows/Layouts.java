package dev.firth.rows;

import static org.apache.iceberg.types.Types.NestedField.optional;

import io.netty.buffer.UnpooledByteBufAllocator;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.data.Record;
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

  /** The same table with these properties, as names and values, and the columns that they need. */
  static RowSchema with(RowSchema strict, String... properties) {
    Map<String, String> map = new HashMap<>();
    for (int i = 0; i < properties.length; i += 2) {
      map.put(properties[i], properties[i + 1]);
    }
    WriteRules rules = WriteRules.of(map);
    List<NestedField> all = new ArrayList<>(strict.schema().columns());
    rules.rescueColumns().forEach((name, type) -> all.add(optional(900 + all.size(), name, type)));
    return RowSchema.of(
        new StreamLayout(Map.of(0, new Schema(all)), 0, strict.spec(), 1, 1).with(rules), 0);
  }

  /** The rows as Iceberg's own reader finds them in their Parquet file. */
  static List<Record> read(RowSchema schema, List<BucketRows> parts) {
    List<Record> records = new ArrayList<>();
    for (BucketRows part : parts) {
      for (EncodedFile file :
          ParquetEncoder.encodeUnlogged(
              schema, part.bytes(), part.rowCount(), UnpooledByteBufAllocator.DEFAULT)) {
        records.addAll(Reference.read(schema.schema(), file));
        file.bytes().release();
      }
    }
    return records;
  }

  /** The schema once it has the columns that a write needs. */
  static RowSchema widened(RowSchema schema, Conversion.Source write) {
    Conversion conversion = new Conversion(schema, "");
    try {
      var _ = conversion.read(write);
    } catch (BadRows _) {
      // Its rows are bad until the columns exist.
    }
    return conversion.hasNewColumns() ? conversion.withNewColumns(1000) : schema;
  }

  /** The one other column is {@code v}. */
  static RowSchema of(Type type) {
    return of(optional(2, "v", type));
  }
}
