package dev.firth.client;

import com.fasterxml.jackson.databind.JsonNode;
import dev.firth.client.schema.SchemaText;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.TableName;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/** Creates, lists and drops tables, through the Iceberg REST catalog that every node serves. */
public final class Catalog {
  private static final String NAMESPACES = "/iceberg/v1/namespaces";

  private final Api api;
  private final TableCache tables;

  Catalog(Api api, TableCache tables) {
    this.api = api;
    this.tables = tables;
  }

  /**
   * Creates a table that takes streams, and its namespace if need be. Fails with {@link
   * ErrorCode#CONFLICT} if the name is taken.
   *
   * @param schema columns such as {@code "robot_id string not null, tags list<string>"}, or an
   *     Iceberg schema in JSON
   * @param key the column whose value decides a row's bucket
   */
  public void createTable(String name, String schema, String key, int buckets) {
    TableName table = TableName.parse(name);
    List<String> levels = Arrays.asList(table.namespace().split("\\.", -1));
    for (int depth = 1; depth <= levels.size(); depth++) {
      createNamespace(levels.subList(0, depth));
    }
    api.call(
        "POST",
        tablesPath(table.namespace()),
        Map.of(
            "name",
            table.name(),
            "schema",
            schema.stripLeading().startsWith("{") ? Api.parse(schema) : SchemaText.parse(schema),
            "properties",
            Map.of("firth.bucket-key", key, "firth.buckets", String.valueOf(buckets))));
    tables.forget(table);
  }

  /** Drops a table and its rows. */
  public void dropTable(String name) {
    TableName table = TableName.parse(name);
    String path = tablesPath(table.namespace()) + "/" + Api.segment(table.name());
    api.call("DELETE", path + "?purgeRequested=true", null);
    tables.forget(table);
  }

  /** The full names of the tables in a namespace. */
  public List<String> listTables(String namespace) {
    List<String> names = new ArrayList<>();
    for (JsonNode table : api.get(tablesPath(namespace)).path("identifiers")) {
      names.add(namespace + "." + table.path("name").asText());
    }
    return names;
  }

  private void createNamespace(List<String> levels) {
    try {
      api.call("POST", NAMESPACES, Map.of("namespace", levels));
    } catch (FirthException e) {
      // A token for one table may not make namespaces. Creating the table tells if that matters.
      if (e.code() != ErrorCode.CONFLICT && e.code() != ErrorCode.FORBIDDEN) {
        throw e;
      }
    }
  }

  /** A table's current schema, in Iceberg's JSON. */
  public String schema(String name) {
    TableName table = TableName.parse(name);
    String path = tablesPath(table.namespace()) + "/" + Api.segment(table.name());
    JsonNode metadata = api.get(path + "?snapshots=refs").path("metadata");
    for (JsonNode schema : metadata.path("schemas")) {
      if (schema.path("schema-id").equals(metadata.path("current-schema-id"))) {
        return schema.toString();
      }
    }
    throw new IllegalStateException("Table " + name + " has no current schema");
  }

  private static String tablesPath(String namespace) {
    return NAMESPACES + "/" + Api.segment(namespace.replace('.', (char) 0x1f)) + "/tables";
  }
}
