package dev.firth.rows;

import static java.util.Objects.requireNonNull;

import dev.firth.rowformat.Field;
import dev.firth.wire.Basis;
import dev.firth.wire.Home;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Types.NestedField;

/**
 * What a streaming table's rows look like: its schemas, partition spec, bucket key and bucket
 * count. Immutable, and safe for any thread.
 *
 * @param schemas every schema that the table has had, by ID, with {@code _bucket} and {@code
 *     _offset}
 * @param keyFieldId that of the bucket key, or {@link #NO_KEY}
 * @param specs likewise for partition specs
 * @param revision rises with each change of the schemas or the specs, of which are current, or of
 *     the rules
 */
public record StreamLayout(
    Map<Integer, Schema> schemas,
    int schemaId,
    PartitionSpec spec,
    int keyFieldId,
    int buckets,
    Map<Integer, PartitionSpec> specs,
    int revision,
    WriteRules rules) {
  public static final String KEY_PROPERTY = "firth.bucket-key";
  public static final String BUCKETS_PROPERTY = "firth.buckets";
  public static final String REVISION_PROPERTY = "firth.revision";
  public static final String BUCKET_COLUMN = "_bucket";
  public static final String OFFSET_COLUMN = "_offset";

  /**
   * A table that takes Kafka's producers may have no key. Other writers' rows then all go to bucket
   * 0, as if they had one key.
   */
  public static final int NO_KEY = 0;

  /** What a field takes apart from its text: in its schema, in Iceberg's indexes, and compiled. */
  private static final long FIELD_BYTES = 300;

  /** The layout of a table with strict rules. */
  public StreamLayout(
      Map<Integer, Schema> schemas,
      int schemaId,
      PartitionSpec spec,
      int keyFieldId,
      int buckets,
      Map<Integer, PartitionSpec> specs,
      int revision) {
    this(schemas, schemaId, spec, keyFieldId, buckets, specs, revision, WriteRules.STRICT);
  }

  /** The layout of a table that has had one spec, and a revision for each schema. */
  public StreamLayout(
      Map<Integer, Schema> schemas, int schemaId, PartitionSpec spec, int keyFieldId, int buckets) {
    this(schemas, schemaId, spec, keyFieldId, buckets, Map.of(spec.specId(), spec), schemas.size());
  }

  /** Whether a table with these properties takes streams. */
  public static boolean takesStreams(Map<String, String> properties) {
    return properties.containsKey(KEY_PROPERTY)
        || WriteRules.BY_PRODUCER.equals(properties.get(WriteRules.BUCKETING));
  }

  public boolean hasKey() {
    return keyFieldId != NO_KEY;
  }

  /** The column that files are sorted by: the key, or else {@code _bucket}. */
  public int sortFieldId() {
    return hasKey() ? keyFieldId : schema().findField(BUCKET_COLUMN).fieldId();
  }

  /** Whether a top-level column is one of the two that Firth fills in. */
  public static boolean isPosition(NestedField column) {
    return column.name().equals(BUCKET_COLUMN) || column.name().equals(OFFSET_COLUMN);
  }

  /**
   * The first schema, from this one on, that a flushed file can have. Those from before the table
   * took streams lack the two columns that Firth fills in.
   */
  Schema firstStreaming(int fromSchemaId) {
    return schemas.values().stream()
        .filter(it -> it.schemaId() >= fromSchemaId && it.asStruct().field(OFFSET_COLUMN) != null)
        .min(Comparator.comparingInt(Schema::schemaId))
        .orElseGet(this::schema);
  }

  /** This layout, for files that are partitioned by another of the table's specs. */
  public StreamLayout in(PartitionSpec other) {
    return new StreamLayout(schemas, schemaId, other, keyFieldId, buckets, specs, revision, rules);
  }

  /** As {@link #in(PartitionSpec)}. {@link Basis#NO_SPEC} stands for the current spec. */
  public StreamLayout in(int specId) {
    return specId == Basis.NO_SPEC || specId == spec.specId()
        ? this
        : in(requireNonNull(specs.get(specId), "the share's spec"));
  }

  public StreamLayout withBuckets(int count) {
    return new StreamLayout(schemas, schemaId, spec, keyFieldId, count, specs, revision, rules);
  }

  public StreamLayout with(WriteRules other) {
    return new StreamLayout(schemas, schemaId, spec, keyFieldId, buckets, specs, revision, other);
  }

  /** This layout without the schemas after one, and so without the names that those brought. */
  public StreamLayout upTo(int lastSchemaId) {
    Map<Integer, Schema> kept = new TreeMap<>(schemas).headMap(lastSchemaId, true);
    return new StreamLayout(kept, lastSchemaId, spec, keyFieldId, buckets, specs, revision, rules);
  }

  /** How many Parquet columns the current schema has, apart from the two that Firth fills in. */
  public int columns() {
    return columns(schema());
  }

  public static int columns(Schema schema) {
    return leaves(RowSchema.writtenColumns(schema));
  }

  static int leaves(List<NestedField> fields) {
    int leaves = 0;
    for (NestedField field : fields) {
      leaves += field.type().isNestedType() ? leaves(field.type().asNestedType().fields()) : 1;
    }
    return leaves;
  }

  /** The top-level columns that have had a name in any of a table's schemas, each once. */
  public static List<NestedField> everNamed(String name, Collection<Schema> schemas) {
    Map<Integer, NestedField> byId = new TreeMap<>();
    for (Schema schema : schemas) {
      if (schema.asStruct().field(name) instanceof NestedField column) {
        byId.put(column.fieldId(), column);
      }
    }
    return List.copyOf(byId.values());
  }

  /** About what these schemas take in memory while they are in use. */
  public static long memoryBytes(Collection<Schema> schemas) {
    long bytes = 0;
    for (Schema schema : schemas) {
      for (Map.Entry<Integer, String> field : schema.idToName().entrySet()) {
        String doc = schema.findField(field.getKey()).doc();
        bytes += FIELD_BYTES + 2L * (field.getValue().length() + (doc == null ? 0 : doc.length()));
      }
    }
    return bytes;
  }

  /** How the bucket key is spelled in a write ID. */
  public Home.KeyText keyText() {
    return hasKey()
        ? Home.KeyText.ofType(schema().findType(keyFieldId).toString())
        : Home.KeyText.STRING;
  }

  /** A row of one of the schemas, compiled for reading it in the row format. */
  public Field row(int ofSchemaId) {
    Schema schema = requireNonNull(schemas.get(ofSchemaId), "the rows' schema");
    return Field.row(RowSchema.writtenColumns(schema), PartitionSpec.unpartitioned());
  }

  /** The current schema. */
  public Schema schema() {
    return requireNonNull(schemas.get(schemaId));
  }
}
