package dev.firth.importworker;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.firth.client.Catalog;
import dev.firth.client.FirthClient;
import dev.firth.runtime.Json;
import dev.firth.tables.ImportTables;
import dev.firth.wire.TableName;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.MetadataUpdate;
import org.apache.iceberg.Schema;
import org.apache.iceberg.StaticTableOperations;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.UpdateRequirement;
import org.apache.iceberg.UpdateRequirements;
import org.apache.iceberg.UpdateSchema;
import org.apache.iceberg.rest.requests.UpdateTableRequest;
import org.apache.iceberg.rest.requests.UpdateTableRequestParser;

/** The changes that a job makes to its table's columns before it plans, in one commit. */
final class TableChange {
  private final FirthClient client;
  private final ExistingTable table;
  private final TableMetadata base;
  private TableMetadata changed;

  TableChange(FirthClient client, ExistingTable table) {
    this.client = client;
    this.table = table;
    this.base = TableMetadataParser.fromJson(table.metadata());
    this.changed = base;
  }

  TableMetadata metadata() {
    return base;
  }

  /** With the changes so far. */
  Schema schema() {
    return changed.schema();
  }

  void update(Consumer<UpdateSchema> change) {
    UpdateSchema update =
        new BaseTable(new StaticTableOperations(changed, null, null), table.name()).updateSchema();
    change.accept(update);
    changed = changed.updateSchema(update.apply());
  }

  /** Notes that the new columns' types are guesses, so that later values are not bent to fit. */
  void noteNewColumnsAsInferred() {
    String before = base.property(ImportTables.INFERRED_PROPERTY, "");
    if (!Boolean.parseBoolean(before) && changed.lastColumnId() > base.lastColumnId()) {
      Stream<Integer> added =
          IntStream.rangeClosed(base.lastColumnId() + 1, changed.lastColumnId()).boxed();
      set(
          ImportTables.INFERRED_PROPERTY,
          Stream.concat(ImportTables.fieldIds(before).stream(), added)
              .map(String::valueOf)
              .collect(Collectors.joining(",")));
    }
  }

  /** An empty value removes the property. */
  void set(String property, String value) {
    TableMetadata.Builder next = TableMetadata.buildFrom(changed);
    changed =
        (value.isEmpty()
                ? next.removeProperties(Set.of(property))
                : next.setProperties(Map.of(property, value)))
            .build();
  }

  void commit() {
    List<MetadataUpdate> updates = changed.changes();
    List<UpdateRequirement> required = UpdateRequirements.forUpdateTable(base, updates);
    String request = UpdateTableRequestParser.toJson(new UpdateTableRequest(required, updates));
    // The call is repeated after a silence, and the ID keeps it from being made twice.
    String path = Catalog.pathOf(TableName.parse(table.name())) + "?commitId=" + UUID.randomUUID();
    client.api().call("POST", path, Json.read(request.getBytes(UTF_8), JsonNode.class));
  }
}
