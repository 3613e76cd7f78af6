package dev.firth.server.ingest;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.mapping.MappedField;
import org.apache.iceberg.mapping.MappedFields;
import org.apache.iceberg.mapping.NameMappingParser;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types.NestedField;
import org.jspecify.annotations.Nullable;

/** The dotted names in a table's name mapping, which has those of dropped and renamed columns. */
final class FormerNames {
  private static final List<String> TOP = List.of("");

  private final Set<String> taken = new HashSet<>();

  /** By field ID, its paths through all the names of it and its parents. Each ends in a dot. */
  private final Map<Integer, List<String>> paths = new HashMap<>();

  private final Set<Integer> clashing = new HashSet<>();

  private FormerNames() {}

  /** The wider schema, without the new columns that have one of those names. */
  static Schema without(Schema current, Schema wider, JsonNode metadata) {
    FormerNames names = new FormerNames();
    String mapping =
        metadata.path("properties").path(TableProperties.DEFAULT_NAME_MAPPING).asText("[]");
    names.take(NameMappingParser.fromJson(mapping).asMappedFields(), TOP);
    names.findClashes(current, wider.asStruct(), TOP);
    // Selecting a struct, list or map would bring all of its parts back.
    Set<Integer> kept = new HashSet<>(TypeUtil.indexById(wider.asStruct()).keySet());
    kept.removeIf(id -> names.clashing.contains(id) || wider.findType(id).isNestedType());
    return TypeUtil.select(wider, kept);
  }

  private void take(@Nullable MappedFields fields, List<String> outer) {
    for (MappedField field : fields == null ? List.<MappedField>of() : fields.fields()) {
      List<String> own = within(outer, field.names());
      taken.addAll(own);
      paths.put(field.id(), own);
      take(field.nestedMapping(), own);
    }
  }

  private void findClashes(Schema current, Type type, List<String> outer) {
    for (NestedField field :
        type.isNestedType() ? type.asNestedType().fields() : List.<NestedField>of()) {
      List<String> own = within(outer, List.of(field.name()));
      if (current.findField(field.fieldId()) != null) {
        findClashes(current, field.type(), paths.getOrDefault(field.fieldId(), own));
      } else if (Collections.disjoint(taken, own)) {
        taken.addAll(own);
        findClashes(current, field.type(), own);
      } else {
        clashing.addAll(TypeUtil.indexById(new Schema(field).asStruct()).keySet());
      }
    }
  }

  private static List<String> within(List<String> outer, Collection<String> names) {
    List<String> all = new ArrayList<>();
    outer.forEach(prefix -> names.forEach(name -> all.add(prefix + name + ".")));
    return all;
  }
}
