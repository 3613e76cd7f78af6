package dev.firth.tables.rules;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.mapping.MappedField;
import org.apache.iceberg.mapping.MappedFields;
import org.apache.iceberg.mapping.MappingUtil;
import org.apache.iceberg.mapping.NameMapping;
import org.apache.iceberg.mapping.NameMappingParser;

/** Keeps a table's name mapping whole, so that files without field IDs can be imported and read. */
final class NameMappings {
  private NameMappings() {}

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
