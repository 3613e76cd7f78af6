package dev.firth.erasure;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.apache.iceberg.types.Types.NestedField.required;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.firth.runtime.Json;
import dev.firth.runtime.api.Access;
import dev.firth.runtime.api.ApiRequest;
import dev.firth.runtime.api.ApiResponse;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.LocationProviders;
import org.apache.iceberg.MetadataColumns;
import org.apache.iceberg.MetricsConfig;
import org.apache.iceberg.PartitionKey;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.UpdateRequirements;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.data.IcebergGenerics;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.data.parquet.GenericParquetWriter;
import org.apache.iceberg.deletes.EqualityDeleteWriter;
import org.apache.iceberg.deletes.PositionDelete;
import org.apache.iceberg.inmemory.InMemoryFileIO;
import org.apache.iceberg.inmemory.InMemoryInputFile;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.LocationProvider;
import org.apache.iceberg.parquet.Parquet;
import org.apache.iceberg.rest.requests.UpdateTableRequest;
import org.apache.iceberg.rest.requests.UpdateTableRequestParser;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/** An outside engine: Iceberg's own library, reading and committing through the node's catalog. */
final class Engine implements TableOperations {
  static final String TABLES = "v1/namespaces/fleet/tables";
  private static final Schema SCHEMA =
      new Schema(
          required(1, "robot", Types.IntegerType.get()),
          optional(2, "n", Types.IntegerType.get()),
          optional(3, "ts", Types.TimestampType.withZone()),
          optional(4, "note", Types.StringType.get()));

  /** Sent with each call. They tell the catalog which engine this is. */
  Map<String, String> headers = Map.of();

  /** Runs once, when a commit has been built and is about to be sent. */
  Runnable beforeCommit = () -> {};

  /** Whether its commits replace the table, and so require nothing of the main branch. */
  boolean replaces;

  /** Dates its snapshots, in place of the machine's clock. */
  @Nullable LongSupplier clock;

  /** The rights of its token. */
  Access access = Access.OPEN;

  private final OneNode node;
  private String name = "events";
  private TableMetadata current;

  /** Creates the table, with these properties and their values besides its bucket key. */
  Engine(OneNode node, String... properties) {
    this(node, streaming(properties));
  }

  Engine(OneNode node, Map<String, String> all) {
    this.node = node;
    JsonNode schema = Json.read(SchemaParser.toJson(SCHEMA).getBytes(UTF_8), JsonNode.class);
    call("POST", "v1/namespaces", Json.write(Map.of("namespace", List.of("fleet"))));
    call("POST", TABLES, Json.write(Map.of("name", "events", "schema", schema, "properties", all)));
  }

  private Engine(Engine catalog) {
    this.node = catalog.node;
  }

  /** An engine for another name in the namespace. */
  Engine on(String otherName) {
    Engine other = new Engine(this);
    other.name = otherName;
    return other;
  }

  /** Opens the table as Iceberg's Java library does if its catalog has a token. */
  Engine load() {
    Engine loaded = new Engine(this);
    loaded.headers = javaHeaders("own");
    JsonNode answer =
        loaded.call("GET", TABLES + "/events", Map.of("snapshots", "all"), new byte[0]);
    loaded.headers = javaHeaders(answer.required("config").required("token").asText());
    return loaded;
  }

  private static Map<String, String> javaHeaders(String token) {
    return Map.of("x-client-version", "Apache Iceberg 1.12", "authorization", "Bearer " + token);
  }

  private static Map<String, String> streaming(String... properties) {
    Map<String, String> all = new HashMap<>(Map.of("firth.bucket-key", "robot"));
    for (int i = 0; i < properties.length; i += 2) {
      all.put(properties[i], properties[i + 1]);
    }
    return all;
  }

  Table table() {
    refresh();
    return new BaseTable(this, "events");
  }

  List<Record> rows() {
    try (CloseableIterable<Record> scan = IcebergGenerics.read(table()).build()) {
      List<Record> rows = new ArrayList<>();
      scan.forEach(rows::add);
      return rows;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Every row's {@code n}, in order. */
  List<Integer> numbers() {
    return rows().stream().map(row -> ((Number) row.getField("n")).intValue()).sorted().toList();
  }

  List<DataFile> files() {
    List<DataFile> files = new ArrayList<>();
    table().newScan().planFiles().forEach(task -> files.add(task.file()));
    return files;
  }

  void change(UnaryOperator<TableMetadata.Builder> change) {
    TableMetadata base = refresh();
    commit(base, change.apply(TableMetadata.buildFrom(base)).build());
  }

  /** Deletes a row with a delete file. */
  void deleteOnRead(int n) {
    Table table = table();
    Schema matched = table.schema().select("n");
    try {
      EqualityDeleteWriter<Record> writer =
          Parquet.writeDeletes(io().newOutputFile(table.location() + "/data/not-" + n + ".parquet"))
              .createWriterFunc(GenericParquetWriter::create)
              .withSpec(table.spec())
              .rowSchema(matched)
              .equalityFieldIds(matched.findField("n").fieldId())
              .buildEqualityWriter();
      try (writer) {
        writer.write(GenericRecord.create(matched).copy("n", n));
      }
      table.newRowDelta().addDeletes(writer.toDeleteFile()).commit();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Deletes a row with a delete file that names its position. */
  void deletePosition(DataFile file, long position) throws IOException {
    table().newRowDelta().addDeletes(uploadDelete(file, position)).commit();
  }

  DeleteFile uploadDelete(DataFile file, long position) throws IOException {
    Table table = table();
    var writer =
        Parquet.writeDeletes(io().newOutputFile(file.location() + "-at-" + position + ".parquet"))
            .withSpec(table.spec())
            .withPartition(file.partition())
            .metricsConfig(MetricsConfig.forPositionDelete())
            .set(TableProperties.DELETE_PARQUET_COMPRESSION, "uncompressed")
            .<Record>buildPositionWriter();
    try (writer) {
      writer.write(PositionDelete.<Record>create().set(file.location(), position));
    }
    return writer.toDeleteFile();
  }

  /** Writes a file of many row groups, in which row n is robot n % 3's, and does not commit it. */
  DataFile upload(String name, int rows) throws IOException {
    Record row = GenericRecord.create(table().schema());
    return upload(
        name, IntStream.range(0, rows).mapToObj(n -> row.copy("robot", n % 3, "n", n)).toList());
  }

  DataFile upload(String name, List<Record> rows) throws IOException {
    Table table = table();
    var writer =
        Parquet.writeData(io().newOutputFile(table.location() + "/data/" + name + ".parquet"))
            .schema(table.schema())
            .withSpec(table.spec())
            .set(TableProperties.PARQUET_ROW_GROUP_SIZE_BYTES, "1000")
            .createWriterFunc(GenericParquetWriter::create)
            .<Record>build();
    try (writer) {
      rows.forEach(writer::write);
    }
    return writer.toDataFile();
  }

  /** Writes a file of one partition, in a table that is partitioned by its notes. */
  DataFile uploadPartition(String note, int... numbers) throws IOException {
    Table table = table();
    Record row = GenericRecord.create(table.schema()).copy("robot", 0, "note", note);
    PartitionKey partition = new PartitionKey(table.spec(), table.schema());
    partition.partition(row);
    String uri =
        locationProvider().newDataLocation(table.spec(), partition, numbers[0] + ".parquet");
    var writer =
        Parquet.writeData(io().newOutputFile(uri))
            .forTable(table)
            .withPartition(partition)
            .createWriterFunc(GenericParquetWriter::create)
            .<Record>build();
    try (writer) {
      Arrays.stream(numbers).forEach(n -> writer.write(row.copy("n", n)));
    }
    return writer.toDataFile();
  }

  /** Sends the part of Iceberg's scan report that the catalog reads. */
  void reportScanOf(int fieldId, Access access) {
    report(Map.of("projected-field-ids", List.of(1, fieldId)), access);
  }

  /** Reports an application's query of the current version. */
  void reportQuery(String application, int... fieldIds) {
    reportQueryOf(table().currentSnapshot().snapshotId(), application, fieldIds);
  }

  void reportQueryOf(long snapshotId, String application, int... fieldIds) {
    report(
        Map.of(
            "snapshot-id",
            snapshotId,
            "projected-field-ids",
            fieldIds,
            "metadata",
            Map.of("app-id", application)),
        Access.OPEN);
  }

  /** Reports the scan by which Spark learns whether a delete matches whole files. */
  void reportFileMatch(String application) {
    Table table = table();
    report(
        Map.of(
            "snapshot-id", table.currentSnapshot().snapshotId(),
            "schema-id", table.schema().schemaId(),
            "projected-field-ids", table.schema().idToName().keySet(),
            "metadata", Map.of("app-id", application)),
        Access.OPEN);
  }

  /** Opens the table and scans it, as Trino does for any statement. Only a write refreshes it. */
  void beginInTrino(boolean writes, boolean scansFirst) {
    Map<String, String> before = headers;
    headers = javaHeaders("own");
    JsonNode table = call("GET", TABLES + "/events", Map.of("snapshots", "all"), new byte[0]);
    Map<String, Object> scan =
        Map.of(
            "snapshot-id", table.at("/metadata/current-snapshot-id"),
            "projected-field-ids", List.of(1, 2),
            "metadata", Map.of("engine-name", "trino"));
    if (writes && !scansFirst) {
      refresh();
    }
    report(scan, Access.OPEN);
    if (writes && scansFirst) {
      refresh();
    }
    headers = before;
  }

  /** Reports the scan of a copy-on-write statement. */
  void reportCopy(String application) {
    IntStream columns = table().schema().columns().stream().mapToInt(Types.NestedField::fieldId);
    reportQuery(
        application,
        IntStream.concat(columns, IntStream.of(MetadataColumns.FILE_PATH.fieldId())).toArray());
  }

  private void report(Map<String, Object> report, Access access) {
    byte[] body = Json.write(report);
    List<String> path = List.of((TABLES + "/" + name + "/metrics").split("/"));
    ApiRequest request = new ApiRequest("POST", path, Map.of(), headers, body, access);
    assertThat(node.loop.await(node.tables.catalog().handle(request)).status()).isEqualTo(204);
  }

  @Override
  public TableMetadata current() {
    return current;
  }

  @Override
  public TableMetadata refresh() {
    JsonNode loaded = call("GET", TABLES + "/" + name, new byte[0]);
    current =
        TableMetadataParser.fromJson(
            loaded.get("metadata-location").asText(), loaded.get("metadata"));
    return current;
  }

  @Override
  public void commit(TableMetadata base, TableMetadata next) {
    var request =
        new UpdateTableRequest(
            replaces
                ? UpdateRequirements.forReplaceTable(base, next.changes())
                : UpdateRequirements.forUpdateTable(base, next.changes()),
            next.changes());
    Runnable once = beforeCommit;
    beforeCommit = () -> {};
    once.run();
    String json = UpdateTableRequestParser.toJson(request);
    if (clock != null) {
      json = json.replaceAll("(\"timestamp-ms\":)\\d+", "$1" + clock.getAsLong());
    }
    if (headers.containsKey("user-agent")) {
      // It plays another library, which does not put the Java one's name in its summaries.
      json = json.replace("iceberg-version", "library");
    }
    call("POST", TABLES + "/" + name, json.getBytes(UTF_8));
    refresh();
  }

  @Override
  public String metadataFileLocation(String name) {
    return current.location() + "/metadata/" + name;
  }

  @Override
  public LocationProvider locationProvider() {
    return LocationProviders.locationsFor(current.location(), Map.of());
  }

  @Override
  public FileIO io() {
    return new InMemoryFileIO() {
      @Override
      public void addFile(String uri, byte[] bytes) {
        node.store.put(node.storage.key(uri).orElseThrow(), Unpooled.wrappedBuffer(bytes)).join();
      }

      @Override
      public InputFile newInputFile(String uri) {
        String key = node.storage.key(uri).orElseThrow();
        return new InMemoryInputFile(uri, node.store.get(key).join().orElseThrow().bytes());
      }
    };
  }

  JsonNode call(String method, String path, byte[] body) {
    return call(method, path, Map.of(), body);
  }

  private JsonNode call(String method, String path, Map<String, String> query, byte[] body) {
    ApiRequest request =
        new ApiRequest(method, List.of(path.split("/")), query, headers, body, access);
    ApiResponse response = node.loop.await(node.tables.catalog().handle(request));
    if (response.status() == 204) {
      return Json.MAPPER.nullNode();
    } else if (response.status() != 200) {
      throw new IllegalStateException(new String(response.body(), UTF_8));
    }
    return Json.read(response.body(), JsonNode.class);
  }
}
