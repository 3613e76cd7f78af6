package dev.firth.client;

import com.fasterxml.jackson.databind.JsonNode;
import dev.firth.client.schema.SchemaText;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.TableName;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Creates, lists and drops tables, through the Iceberg REST catalog that every node serves. */
public final class Catalog {
  private static final String ROOT = "/iceberg/v1";
  private static final String NAMESPACES = ROOT + "/namespaces";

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
    createTable(name, schema, null, streamProperties(key, buckets));
  }

  /** The properties that make a table take streams. */
  public static Map<String, String> streamProperties(String key, int buckets) {
    return Map.of("firth.bucket-key", key, "firth.buckets", String.valueOf(buckets));
  }

  /** As the other, for any table. The partition spec, if there is one, is in Iceberg's JSON. */
  public void createTable(
      String name, String schema, @Nullable String partitionSpec, Map<String, String> properties) {
    Map<String, Object> request = new HashMap<>();
    request.put("schema", schemaOf(schema));
    request.put("properties", properties);
    if (partitionSpec != null) {
      request.put("partition-spec", Api.parse(partitionSpec));
    }
    TableName table = TableName.parse(name);
    List<String> levels = Arrays.asList(table.namespace().split("\\.", -1));
    for (int depth = 1; depth <= levels.size(); depth++) {
      createNamespace(levels.subList(0, depth));
    }
    request.put("name", table.name());
    api.call("POST", tablesPath(table.namespace()) + once(), request);
    tables.forget(table);
  }

  /** Drops a table and its rows. */
  public void dropTable(String name) {
    TableName table = TableName.parse(name);
    // A try that was given up may still arrive, when another table has the name.
    String uuid = api.get(pathOf(table) + "?only=uuid").at("/metadata/table-uuid").asText();
    api.call("DELETE", pathOf(table) + once() + "&purgeRequested=true&tableUuid=" + uuid, null);
    tables.forget(table);
  }

  /**
   * Renames a view, or a table that takes no streams, in one step.
   *
   * @param replace whether a table drops the table that has the new name, with its rows
   */
  public void rename(String from, String to, boolean replace) {
    TableName source = TableName.parse(from);
    TableName target = TableName.parse(to);
    Map<String, Object> request =
        Map.of("source", identifier(source), "destination", identifier(target));
    String once = "/rename" + once();
    try {
      api.call("POST", ROOT + "/tables" + once + "&replace=" + replace, request);
    } catch (FirthException e) {
      if (replace || e.code() != ErrorCode.NOT_FOUND || findView(from).isEmpty()) {
        throw e;
      }
      api.call("POST", ROOT + "/views" + once, request);
    }
    tables.forget(source);
    tables.forget(target);
  }

  /** A view's metadata, in Iceberg's JSON. */
  public Optional<JsonNode> findView(String name) {
    try {
      return Optional.of(api.get(viewPathOf(TableName.parse(name))).path("metadata"));
    } catch (FirthException e) {
      if (e.code() != ErrorCode.NOT_FOUND) {
        throw e;
      }
      return Optional.empty();
    }
  }

  /** A query by which a node knows a repeat, which its own first copy would otherwise refuse. */
  private static String once() {
    return "?commitId=" + UUID.randomUUID();
  }

  private static Map<String, Object> identifier(TableName table) {
    return Map.of("namespace", List.of(table.namespace().split("\\.", -1)), "name", table.name());
  }

  /** The view's path in the REST catalog. */
  public static String viewPathOf(TableName view) {
    return namespacePath(view.namespace()) + "/views/" + Api.segment(view.name());
  }

  /** The names of the tables that the token may see. */
  public List<String> listTables() {
    List<String> names = new ArrayList<>();
    api.get("/api/tables").path("tables").forEach(name -> names.add(name.asText()));
    return names;
  }

  /** A schema in Iceberg's JSON, from either form that {@link #createTable} takes. */
  public static JsonNode schemaOf(String text) {
    return text.stripLeading().startsWith("{") ? Api.parse(text) : SchemaText.parse(text);
  }

  /** The table's path in the REST catalog. */
  public static String pathOf(TableName table) {
    return tablesPath(table.namespace()) + "/" + Api.segment(table.name());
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
    String path = pathOf(TableName.parse(name));
    JsonNode metadata = api.get(path + "?snapshots=refs").path("metadata");
    for (JsonNode schema : metadata.path("schemas")) {
      if (schema.path("schema-id").equals(metadata.path("current-schema-id"))) {
        return schema.toString();
      }
    }
    throw new IllegalStateException("Table " + name + " has no current schema");
  }

  private static String tablesPath(String namespace) {
    return namespacePath(namespace) + "/tables";
  }

  /** The namespace's path in the REST catalog. */
  public static String namespacePath(String namespace) {
    return NAMESPACES + "/" + Api.segment(namespace.replace('.', (char) 0x1f));
  }
}
