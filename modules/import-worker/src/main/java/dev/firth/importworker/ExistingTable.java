package dev.firth.importworker;

import com.fasterxml.jackson.databind.JsonNode;
import dev.firth.client.Catalog;
import dev.firth.client.FirthClient;
import dev.firth.importworker.schema.Member;
import dev.firth.importworker.schema.Partitioning;
import dev.firth.importworker.schema.TypeText;
import dev.firth.importworker.text.ReadOptions;
import dev.firth.rowformat.Field;
import dev.firth.rows.StreamLayout;
import dev.firth.rows.WriteRules;
import dev.firth.tables.ImportTables;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.TableName;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.PartitionSpecParser;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types;

/** The table that a job adds to, and whether the job may. */
record ExistingTable(String name, JsonNode metadata) {
  static ExistingTable load(FirthClient client, String name) {
    String path = Catalog.pathOf(TableName.parse(name)) + "?snapshots=refs";
    return new ExistingTable(name, client.api().get(path).path("metadata"));
  }

  static Optional<ExistingTable> find(FirthClient client, String name) {
    return Planner.unlessMissing(() -> load(client, name));
  }

  /** Empty if it is not set. */
  String property(String key) {
    return metadata.path("properties").path(key).asText();
  }

  Stream<Schema> schemas() {
    return metadata.path("schemas").valueStream().map(SchemaParser::fromJson);
  }

  Schema schema() {
    int current = metadata.path("current-schema-id").asInt();
    return schemas().filter(one -> one.schemaId() == current).findFirst().orElseThrow();
  }

  /** Its columns, which their former names find too. */
  Field row() {
    return Field.row(schema().columns(), PartitionSpec.unpartitioned(), schemas().toList());
  }

  EmptyFields emptyFields() {
    return listedFields().without(schema());
  }

  /** Also those that have got a column in another way than by a job. */
  EmptyFields listedFields() {
    return EmptyFields.parse(property(EmptyFields.PROPERTY), row());
  }

  /** Adds what readers must know of the table beyond its columns. */
  ReadOptions tell(ReadOptions options) {
    return listedFields()
        .tellListed(options, name, schema())
        .withFormerNames(row())
        .underNanosProperty(property(WriteRules.NANOS));
  }

  boolean takesStreams() {
    return metadata.path("properties").has(StreamLayout.KEY_PROPERTY)
        || property(WriteRules.BUCKETING).equals(WriteRules.BY_PRODUCER);
  }

  boolean addsColumns() {
    return property(WriteRules.UNKNOWN_FIELDS).equals("add");
  }

  /** Whether a job's files may give it more columns. */
  boolean mayGrow() {
    return addsColumns() || !emptyFields().after().isEmpty();
  }

  /**
   * A job that is run again from another path would double its table. Tables from before nodes
   * named their imports are told by having versions, but no streams to make them. This saves the
   * work of an import that its commit would refuse.
   */
  void requireNoEarlierImport() {
    JsonNode creator = metadata.path("properties").path(ImportTables.CREATED_BY_PROPERTY);
    if (creator.isTextual() || (!takesStreams() && !metadata.path("snapshots").isEmpty())) {
      throw new FirthException(
          ErrorCode.CONFLICT,
          "Table %s %s. To add these rows to those that it has, give --append, or --new-files for only the files that it has not had. To replace its rows, give --replace"
              .formatted(
                  name,
                  creator.isTextual()
                      ? "was made by import " + creator.asText()
                      : "has been loaded before"));
    }
  }

  /** A nightly command describes the table that its first run made, and must go on working. */
  void requireAsDescribed(Job job) {
    Schema schema = schema();
    if (job.schema() != null
        && !hasColumnsOf(SchemaParser.fromJson(Catalog.schemaOf(job.schema())), schema)) {
      throw differs("other columns than --schema gives");
    }
    if (!job.partitionBy().isEmpty()
        && !Partitioning.describe(Partitioning.parse(schema, job.partitionBy()))
            .equals(Partitioning.describe(spec(schema)))) {
      throw differs("other partitions than --partition-by gives");
    }
    job.properties()
        .forEach(
            (property, value) -> {
              if (!value.equals(metadata.path("properties").path(property).textValue())) {
                throw differs("another " + property + " than " + value);
              }
            });
  }

  /** Earlier nights may have added and widened columns. */
  private boolean hasColumnsOf(Schema described, Schema now) {
    return addsColumns()
        ? Member.of(described.asStruct()).stream()
            .allMatch(
                one ->
                    now.findType(one.path()) instanceof Type type
                        && (type.isNestedType()
                            ? type.typeId() == one.type().typeId()
                            : TypeUtil.isPromotionAllowed(one.type(), type.asPrimitiveType())))
        : columns(described).equals(columns(now));
  }

  private PartitionSpec spec(Schema schema) {
    JsonNode current =
        metadata
            .path("partition-specs")
            .valueStream()
            .filter(spec -> spec.path("spec-id").equals(metadata.path("default-spec-id")))
            .findFirst()
            .orElseThrow();
    return PartitionSpecParser.fromJson(schema, current);
  }

  private static String columns(Schema schema) {
    Set<String> added = Set.of(StreamLayout.BUCKET_COLUMN, StreamLayout.OFFSET_COLUMN);
    return TypeText.fields(
        Types.StructType.of(
            schema.columns().stream().filter(column -> !added.contains(column.name())).toList()));
  }

  private FirthException differs(String how) {
    return new FirthException(
        ErrorCode.CONFLICT,
        "Table %s exists, and has %s. Leave out the options that describe a new one, or change it with 'firth table alter'"
            .formatted(name, how));
  }
}
