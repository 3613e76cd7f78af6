package dev.firth.cli.table;

import com.fasterxml.jackson.databind.JsonNode;
import dev.firth.client.Api;
import dev.firth.client.Catalog;
import dev.firth.runtime.Json;
import dev.firth.wire.TableName;
import dev.firth.wire.Timeouts;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.LocationProviders;
import org.apache.iceberg.MetadataUpdate;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.UpdateRequirements;
import org.apache.iceberg.aws.s3.S3FileIO;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.LocationProvider;
import org.apache.iceberg.rest.requests.UpdateTableRequest;
import org.apache.iceberg.rest.requests.UpdateTableRequestParser;
import org.apache.iceberg.rest.responses.ConfigResponseParser;
import org.apache.iceberg.rest.responses.LoadTableResponse;
import org.apache.iceberg.rest.responses.LoadTableResponseParser;
import org.jspecify.annotations.Nullable;

/**
 * Lets Iceberg's library read and alter a table through Firth's client, and so with the same token,
 * certificates and failover as every other command.
 */
public final class CatalogTable implements TableOperations {
  /**
   * A doubling waits up to a handoff's time for the table's writers, and another for its buckets. A
   * node that stops answering is left sooner.
   */
  private static final Duration COMMIT_TIMEOUT = Duration.ofMillis(3 * Timeouts.HANDOFF_MS);

  private final Api api;
  private final String path;
  private final Map<String, String> storeOverrides;
  private TableMetadata current;
  private @Nullable FileIO io;

  private CatalogTable(Api api, TableName name, Map<String, String> storeOverrides) {
    this.api = api;
    path = Catalog.pathOf(name);
    LoadTableResponse loaded = LoadTableResponseParser.fromJson(api.get(path));
    current = loaded.tableMetadata();
    this.storeOverrides = storeOverrides;
  }

  /** The overrides are properties of {@link S3FileIO}, and replace those that the catalog gives. */
  public static BaseTable load(Api api, String name, Map<String, String> storeOverrides) {
    return new BaseTable(
        new CatalogTable(api, TableName.parse(name), storeOverrides), name, _ -> {});
  }

  @Override
  public TableMetadata current() {
    return current;
  }

  /** A command works on one version. The node checks that its changes still apply to the latest. */
  @Override
  public TableMetadata refresh() {
    return current;
  }

  @Override
  public void commit(TableMetadata base, TableMetadata changed) {
    List<MetadataUpdate> updates = changed.changes();
    String request =
        UpdateTableRequestParser.toJson(
            new UpdateTableRequest(UpdateRequirements.forUpdateTable(base, updates), updates));
    JsonNode body = Json.read(request.getBytes(StandardCharsets.UTF_8), JsonNode.class);
    // The call is repeated after a silence, and the ID keeps it from being made twice.
    String once = path + "?commitId=" + UUID.randomUUID();
    JsonNode answer = api.unattended().call("POST", once, body, COMMIT_TIMEOUT);
    current = LoadTableResponseParser.fromJson(answer).tableMetadata();
  }

  @Override
  public synchronized FileIO io() {
    if (io == null) {
      Map<String, String> properties =
          ConfigResponseParser.fromJson(api.get("/iceberg/v1/config")).merge(storeOverrides);
      io = new S3FileIO();
      io.initialize(properties);
    }
    return io;
  }

  @Override
  public String metadataFileLocation(String fileName) {
    return current.location() + "/metadata/" + fileName;
  }

  @Override
  public LocationProvider locationProvider() {
    return LocationProviders.locationsFor(current.location(), current.properties());
  }
}
