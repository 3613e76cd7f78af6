package dev.firth.tables.rules;

import dev.firth.tables.Definition;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.mapping.MappedField;
import org.apache.iceberg.mapping.MappedFields;
import org.apache.iceberg.mapping.MappingUtil;
import org.apache.iceberg.mapping.NameMapping;
import org.apache.iceberg.mapping.NameMappingParser;
import org.apache.iceberg.types.TypeUtil;
import org.jspecify.annotations.Nullable;

/** Keeps a table's name mapping whole, so that files without field IDs can be imported and read. */
public final class NameMappings {
  /** Where a column is: its name, within the field that has this ID, or at the top. */
  private record Place(@Nullable Integer parent, String name) {}

  private NameMappings() {}

  /**
   * Refuses a schema that gives a column a name that another has had. A name maps to one column, so
   * files without field IDs would show the old column's values in the new one.
   */
  public static void refuseReuse(Definition before, Schema after) {
    Map<Place, Integer> moved = places(after);
    moved.entrySet().removeAll(places(before.schema()).entrySet());
    if (moved.isEmpty()) {
      return;
    }
    for (Schema earlier : before.schemas().values()) {
      Map<Place, Integer> had = places(earlier);
      moved.forEach(
          (place, id) -> {
            if (!had.getOrDefault(place, id).equals(id)) {
              throw new FirthException(
                  ErrorCode.INVALID,
                  ("Another column has had the name '%s'. Imported files without field IDs would"
                          + " show its values under that name, so choose another")
                      .formatted(after.findColumnName(id)));
            }
          });
    }
  }

  /** Maps each column by its name, and by its earlier names unless a sibling has taken them. */
  static TableMetadata update(TableMetadata table) {
    MappedFields current = MappingUtil.create(table.schema()).asMappedFields();
    String earlier = table.properties().get(TableProperties.DEFAULT_NAME_MAPPING);
    NameMapping mapping =
        NameMapping.of(
            earlier == null ? current : merge(current, NameMappingParser.fromJson(earlier)));
    return TableMetadata.buildFrom(table)
        .setProperties(
            Map.of(TableProperties.DEFAULT_NAME_MAPPING, NameMappingParser.toJson(mapping)))
        .build();
  }

  private static Map<Place, Integer> places(Schema schema) {
    Map<Integer, Integer> parents = TypeUtil.indexParents(schema.asStruct());
    Map<Place, Integer> places = new HashMap<>();
    TypeUtil.indexById(schema.asStruct())
        .forEach((id, field) -> places.put(new Place(parents.get(id), field.name()), id));
    return places;
  }

  private static MappedFields merge(MappedFields current, NameMapping earlier) {
    List<MappedField> merged = new ArrayList<>();
    for (MappedField field : current.fields()) {
      Set<String> names = new LinkedHashSet<>(field.names());
      MappedField was = earlier.find(field.id());
      if (was != null) {
        was.names().stream().filter(name -> current.id(name) == null).forEach(names::add);
      }
      MappedFields nested = field.nestedMapping();
      merged.add(MappedField.of(field.id(), names, nested == null ? null : merge(nested, earlier)));
    }
    return MappedFields.of(merged);
  }
}
