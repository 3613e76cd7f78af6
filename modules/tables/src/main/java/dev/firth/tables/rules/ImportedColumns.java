package dev.firth.tables.rules;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toSet;

import com.fasterxml.jackson.databind.JsonNode;
import dev.firth.runtime.Json;
import dev.firth.tables.iceberg.Definition;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.iceberg.MetadataUpdate;
import org.apache.iceberg.Schema;
import org.apache.iceberg.UpdateRequirement;
import org.apache.iceberg.rest.requests.UpdateTableRequest;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types.NestedField;

/**
 * The one change of a table that a token for imports may make: to add optional columns for the
 * fields that earlier imports left out for want of values, and to note that.
 */
public final class ImportedColumns {
  public static final String EMPTY_FIELDS_PROPERTY = "firth.empty-fields";
  public static final String INFERRED_PROPERTY = "firth.inferred-columns";

  private final Definition table;
  private final Set<String> awaited;

  ImportedColumns(Definition table) {
    this.table = table;
    awaited = pathsIn(table.properties().getOrDefault(EMPTY_FIELDS_PROPERTY, ""));
  }

  /** The commit's requirements must tie it to this schema, since it is made later. */
  boolean areAllOf(UpdateTableRequest commit) {
    List<UpdateRequirement> required = commit.requirements();
    var uuids = all(required, UpdateRequirement.AssertTableUUID.class).map(one -> one.uuid());
    List<Integer> schemaIds =
        all(required, UpdateRequirement.AssertCurrentSchemaID.class)
            .map(one -> one.schemaId())
            .toList();
    int lastId =
        all(required, UpdateRequirement.AssertLastAssignedFieldId.class)
            .map(one -> one.lastAssignedFieldId())
            .findFirst()
            .orElse(Integer.MAX_VALUE);
    if (schemaIds.stream().anyMatch(id -> id != table.schemaId())) {
      throw new FirthException(ErrorCode.CONFLICT, "The table's schema has changed");
    }
    return !schemaIds.isEmpty()
        && uuids.anyMatch(table.ref().uuid().toString()::equals)
        && commit.updates().stream().allMatch(update -> allows(update, lastId));
  }

  private boolean allows(MetadataUpdate update, int lastId) {
    return switch (update) {
      case MetadataUpdate.AddSchema add -> onlyAddsAwaited(add.schema(), lastId);
      case MetadataUpdate.SetCurrentSchema set -> set.schemaId() == -1;
      case MetadataUpdate.SetProperties set ->
          set.updated().entrySet().stream().allMatch(this::allows);
      case MetadataUpdate.RemoveProperties remove ->
          remove.removed().equals(Set.of(EMPTY_FIELDS_PROPERTY));
      default -> false;
    };
  }

  private boolean allows(Map.Entry<String, String> property) {
    return switch (property.getKey()) {
      case INFERRED_PROPERTY ->
          property.getValue().startsWith(table.properties().getOrDefault(INFERRED_PROPERTY, ""))
              && !Boolean.parseBoolean(table.properties().get(INFERRED_PROPERTY));
      case EMPTY_FIELDS_PROPERTY -> pathsIn(property.getValue()).stream().allMatch(this::isAwaited);
      default -> false;
    };
  }

  private boolean onlyAddsAwaited(Schema next, int lastId) {
    Schema now = table.schema();
    Map<Integer, Integer> parents = TypeUtil.indexParents(next.asStruct());
    List<NestedField> added =
        TypeUtil.indexById(next.asStruct()).values().stream()
            .filter(field -> now.findField(field.fieldId()) == null)
            .toList();
    Set<Integer> ids = added.stream().map(NestedField::fieldId).collect(toSet());
    return TypeUtil.selectNot(next, ids).asStruct().equals(now.asStruct())
        && next.identifierFieldIds().equals(now.identifierFieldIds())
        && ids.stream().allMatch(id -> id > lastId)
        && added.stream()
            .filter(field -> !ids.contains(parents.get(field.fieldId())))
            .allMatch(
                field -> field.isOptional() && isAwaited(next.findColumnName(field.fieldId())));
  }

  /** A field within an awaited one is awaited too. */
  private boolean isAwaited(String path) {
    String folded = fold(path);
    return awaited.stream().anyMatch(one -> (folded + ".").startsWith(one + "."));
  }

  private static Set<String> pathsIn(String property) {
    return Json.readRequest((property.isBlank() ? "{}" : property).getBytes(UTF_8), JsonNode.class)
        .propertyStream()
        .map(entry -> fold(entry.getKey()))
        .collect(toSet());
  }

  /** Files may spell a name in another case, and with spaces for underscores. */
  private static String fold(String path) {
    return path.strip().replace(' ', '_').toLowerCase(Locale.ROOT);
  }

  private static <T> Stream<T> all(List<?> items, Class<T> kind) {
    return items.stream().filter(kind::isInstance).map(kind::cast);
  }
}
