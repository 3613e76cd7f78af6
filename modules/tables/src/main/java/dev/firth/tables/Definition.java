package dev.firth.tables;

import static java.util.Objects.requireNonNull;

import dev.firth.tables.head.Keys;
import dev.firth.wire.TableName;
import dev.firth.wire.TableRef;
import java.util.Map;
import java.util.UUID;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.util.PropertyUtil;

/**
 * The part of a table's metadata that commits of data leave alone. Immutable, and safe for any
 * thread.
 */
public record Definition(
    TableRef ref,
    Map<Integer, Schema> schemas,
    int schemaId,
    Map<Integer, PartitionSpec> specs,
    int specId,
    Map<String, String> properties) {

  public static Definition of(TableName name, TableMetadata table) {
    return new Definition(
        new TableRef(UUID.fromString(table.uuid()), name),
        table.schemasById(),
        table.currentSchemaId(),
        table.specsById(),
        table.defaultSpecId(),
        table.properties());
  }

  public Schema schema() {
    return requireNonNull(schemas.get(schemaId));
  }

  public PartitionSpec spec() {
    return spec(specId);
  }

  public PartitionSpec spec(int id) {
    return requireNonNull(specs.get(id));
  }

  /** The fields of all the table's schemas, nested ones too. */
  public int columns() {
    return schemas.values().stream().mapToInt(schema -> schema.idToName().size()).sum();
  }

  /** Whether the table's files may be deleted. */
  public boolean collectsGarbage() {
    return PropertyUtil.propertyAsBoolean(properties, TableProperties.GC_ENABLED, true);
  }

  /** The key prefix of the table's files. Only files under it are ever collected. */
  public String prefix() {
    return Keys.table(ref.uuid());
  }

  /** The key prefix of the files that nodes flush and compact. */
  public String dataPrefix() {
    return prefix() + "rows/";
  }
}
