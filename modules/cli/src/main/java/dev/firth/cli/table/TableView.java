package dev.firth.cli.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.firth.client.Catalog;
import dev.firth.client.FirthClient;
import dev.firth.runtime.Json;
import dev.firth.wire.TableName;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.MetadataUpdate;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.UpdateRequirements;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.rest.requests.CreateViewRequestParser;
import org.apache.iceberg.rest.requests.ImmutableCreateViewRequest;
import org.apache.iceberg.rest.requests.UpdateTableRequest;
import org.apache.iceberg.rest.requests.UpdateTableRequestParser;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.view.ImmutableSQLViewRepresentation;
import org.apache.iceberg.view.ImmutableViewVersion;
import org.apache.iceberg.view.ViewMetadata;
import org.apache.iceberg.view.ViewMetadataParser;
import org.apache.iceberg.view.ViewRepresentation;
import org.apache.iceberg.view.ViewVersion;
import org.jspecify.annotations.Nullable;

/**
 * A view of all the columns that one table has now, in the dialects of Spark and Trino.
 *
 * @param catalog the name under which the engines know this catalog
 * @param condition SQL that both engines understand
 */
public record TableView(String table, String catalog, @Nullable String condition) {
  /** Otherwise an engine could not replace the view with SQL of its own dialect alone. */
  private static final Map<String, String> PROPERTIES =
      Map.of("replace.drop-dialect.allowed", "true");

  /** Creates the view, or replaces it in one step. */
  public void saveAs(FirthClient client, String name) {
    TableName view = TableName.parse(name);
    Schema schema =
        new Schema(withOptionalMembers(SchemaParser.fromJson(client.catalog().schema(table))));
    ViewVersion version =
        ImmutableViewVersion.builder()
            .versionId(1)
            .timestampMillis(System.currentTimeMillis())
            .schemaId(schema.schemaId())
            .defaultCatalog(catalog)
            .defaultNamespace(Namespace.of(TableName.parse(table).namespace().split("\\.", -1)))
            .addRepresentations(sql("spark", "`", schema), sql("trino", "\"", schema))
            .build();
    Optional<ViewMetadata> found =
        client.catalog().findView(name).map(ViewMetadataParser::fromJson);
    String path =
        found.isPresent()
            ? Catalog.viewPathOf(view)
            : Catalog.namespacePath(view.namespace()) + "/views";
    String request =
        found
            .map(base -> replacement(base, version, schema))
            .orElseGet(() -> creation(view, version, schema));
    client
        .api()
        .call(
            "POST",
            path + "?commitId=" + UUID.randomUUID(),
            Json.read(request.getBytes(UTF_8), JsonNode.class));
  }

  private static String creation(TableName view, ViewVersion version, Schema schema) {
    return CreateViewRequestParser.toJson(
        ImmutableCreateViewRequest.builder()
            .name(view.name())
            .schema(schema)
            .viewVersion(version)
            .properties(PROPERTIES)
            .build());
  }

  private static String replacement(ViewMetadata base, ViewVersion version, Schema schema) {
    List<MetadataUpdate> changes =
        ViewMetadata.buildFrom(base)
            .setProperties(PROPERTIES)
            .setCurrentVersion(version, schema)
            .build()
            .changes();
    return UpdateTableRequestParser.toJson(
        new UpdateTableRequest(UpdateRequirements.forReplaceView(base, changes), changes));
  }

  /** The SQL of a view's current version, with a line for each dialect. */
  public static String describe(JsonNode view) {
    return view.path("versions")
        .valueStream()
        .filter(version -> version.path("version-id").equals(view.path("current-version-id")))
        .flatMap(version -> version.path("representations").valueStream())
        .map(sql -> sql.path("dialect").asText() + ": " + sql.path("sql").asText())
        .collect(Collectors.joining("\n"));
  }

  /** Naming the columns keeps the view valid when the table gets more. */
  private ViewRepresentation sql(String dialect, String quote, Schema schema) {
    TableName source = TableName.parse(table);
    // Trino takes a nested namespace for one schema, whose name has dots.
    Stream<String> levels =
        dialect.equals("trino")
            ? Stream.of(source.namespace())
            : Stream.of(source.namespace().split("\\.", -1));
    Stream<String> columns =
        schema.columns().stream()
            .map(
                column -> {
                  String name = quoted(Stream.of(column.name()), quote, "");
                  String value = byName(name, column.type(), dialect, quote, 0);
                  return value.equals(name) ? name : value + " AS " + name;
                });
    String text =
        "SELECT %s FROM %s%s"
            .formatted(
                columns.collect(Collectors.joining(", ")),
                quoted(Stream.concat(levels, Stream.of(source.name())), quote, "."),
                condition == null ? "" : " WHERE " + condition);
    return ImmutableSQLViewRepresentation.builder().dialect(dialect).sql(text).build();
  }

  /**
   * Both engines cast a struct to the view's type by position. So the SQL takes each member by its
   * name, or a table whose members are in another order would give them under each other's names.
   *
   * @param depth keeps the names of nested lambdas' arguments apart
   */
  private static String byName(String value, Type type, String dialect, String quote, int depth) {
    if (TypeUtil.find(type, Type::isStructType) == null) {
      return value;
    }
    String key = "k" + depth;
    String item = "v" + depth;
    return switch (type) {
      case Types.ListType list ->
          "transform(%s, %s -> %s)"
              .formatted(value, item, byName(item, list.elementType(), dialect, quote, depth + 1));
      case Types.MapType map ->
          "transform_values(transform_keys(%1$s, (%2$s, %3$s) -> %4$s), (%2$s, %3$s) -> %5$s)"
              .formatted(
                  value,
                  key,
                  item,
                  byName(key, map.keyType(), dialect, quote, depth + 1),
                  byName(item, map.valueType(), dialect, quote, depth + 1));
      default ->
          type.asStructType().fields().stream()
              .map(
                  member ->
                      byName(
                          "(%s).%s".formatted(value, quoted(Stream.of(member.name()), quote, "")),
                          member.type(),
                          dialect,
                          quote,
                          depth))
              .collect(
                  Collectors.joining(
                      ", ",
                      "IF(%s IS NULL, NULL, %s("
                          .formatted(value, dialect.equals("trino") ? "ROW" : "struct"),
                      "))"));
    };
  }

  /**
   * Spark cannot tell that what {@link #byName} builds is never null, and would refuse the cast.
   */
  private static List<Types.NestedField> withOptionalMembers(Schema schema) {
    return schema.columns().stream()
        .map(column -> column.type().isNestedType() ? optional(column) : column)
        .toList();
  }

  private static Types.NestedField optional(Types.NestedField field) {
    return Types.NestedField.optional(
        field.fieldId(), field.name(), optional(field.type()), field.doc());
  }

  private static Type optional(Type type) {
    return switch (type) {
      case Types.StructType struct ->
          Types.StructType.of(struct.fields().stream().map(TableView::optional).toList());
      case Types.ListType list ->
          Types.ListType.ofOptional(list.elementId(), optional(list.elementType()));
      case Types.MapType map ->
          Types.MapType.ofOptional(
              map.keyId(), map.valueId(), optional(map.keyType()), optional(map.valueType()));
      default -> type;
    };
  }

  private static String quoted(Stream<String> names, String quote, String separator) {
    return names
        .map(name -> quote + name.replace(quote, quote + quote) + quote)
        .collect(Collectors.joining(separator));
  }
}
