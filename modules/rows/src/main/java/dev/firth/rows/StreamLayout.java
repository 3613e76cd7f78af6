package dev.firth.rows;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Types.NestedField;

/**
 * What a streaming table's rows look like: its schemas, partition spec, bucket key and bucket
 * count. Immutable, and safe for any thread.
 *
 * @param schemas every schema that the table has had, by ID, with {@code _bucket} and {@code
 *     _offset}
 */
public record StreamLayout(
    Map<Integer, Schema> schemas, int schemaId, PartitionSpec spec, int keyFieldId, int buckets) {
  public static final String KEY_PROPERTY = "firth.bucket-key";
  public static final String BUCKETS_PROPERTY = "firth.buckets";
  public static final String BUCKET_COLUMN = "_bucket";
  public static final String OFFSET_COLUMN = "_offset";

  /** Whether a top-level column is one of the two that Firth fills in. */
  public static boolean isPosition(NestedField column) {
    return column.name().equals(BUCKET_COLUMN) || column.name().equals(OFFSET_COLUMN);
  }

  /** This layout, for files that are partitioned by another of the table's specs. */
  public StreamLayout in(PartitionSpec other) {
    return new StreamLayout(schemas, schemaId, other, keyFieldId, buckets);
  }

  public StreamLayout withBuckets(int count) {
    return new StreamLayout(schemas, schemaId, spec, keyFieldId, count);
  }

  /** How many Parquet columns the current schema has, apart from the two that Firth fills in. */
  public int columns() {
    return columns(schema());
  }

  static int columns(Schema schema) {
    return leaves(RowSchema.writtenColumns(schema));
  }

  private static int leaves(List<NestedField> fields) {
    int leaves = 0;
    for (NestedField field : fields) {
      leaves += field.type().isNestedType() ? leaves(field.type().asNestedType().fields()) : 1;
    }
    return leaves;
  }

  /** The current schema. */
  public Schema schema() {
    return requireNonNull(schemas.get(schemaId));
  }
}
