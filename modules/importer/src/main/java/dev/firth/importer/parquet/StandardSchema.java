package dev.firth.importer.parquet;

import static org.apache.parquet.format.FieldRepetitionType.REPEATED;

import dev.firth.importer.text.FileColumns;
import dev.firth.imports.footer.Misfit;
import dev.firth.rows.format.Field;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Type.TypeID;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.ListType;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.MapType;
import org.apache.parquet.format.SchemaElement;
import org.jspecify.annotations.Nullable;

/**
 * A file's schema as Iceberg specifies it: standard nesting and annotations, with the table's names
 * and field IDs. A field that matches none of the table's keeps its name, and gets no ID.
 */
final class StandardSchema {
  /**
   * A leaf, before and after.
   *
   * @param name the column's, for a message
   * @param type what {@code stored} holds
   * @param place the path and the greatest levels of its values
   */
  record Column(String name, SchemaElement source, Type type, SchemaElement stored, Place place) {}

  /** A position in the standard schema, and the greatest levels of the values there. */
  record Place(List<String> path, int repetition, int definition) {
    Place below(String name, boolean optional, boolean repeated) {
      return new Place(
          Stream.concat(path.stream(), Stream.of(name)).toList(),
          repetition + (repeated ? 1 : 0),
          definition + (optional || repeated ? 1 : 0));
    }
  }

  private final List<SchemaElement> elements = new ArrayList<>();
  private final List<Column> columns = new ArrayList<>();
  private final FileColumns matcher;

  /** Throws {@link Misfit} for a column that no table of this schema could hold. */
  StandardSchema(List<SchemaElement> file, Field row, FileColumns matcher) {
    this.matcher = matcher;
    SchemaTree.Group root = SchemaTree.of(file);
    elements.add(new SchemaElement(root.name()).setNum_children(root.children().size()));
    struct(root, row, new Place(List.of(), 0, 0));
  }

  /** In Parquet's depth-first form. */
  List<SchemaElement> elements() {
    return elements;
  }

  /** In the order of a row group's chunks. */
  List<Column> columns() {
    return columns;
  }

  private void struct(SchemaTree.Group group, @Nullable Field struct, Place place) {
    Set<String> names = new HashSet<>();
    for (SchemaTree child : group.children()) {
      int at = struct == null ? -1 : matcher.indexOf(struct, child.name());
      Field field = struct == null || at < 0 ? null : struct.children[at];
      String name = field == null ? child.name() : field.name;
      if (!names.add(name)) {
        throw new Misfit("it has two columns named '%s'", name);
      }
      add(child, name, field, place);
    }
  }

  private void add(SchemaTree node, String name, @Nullable Field field, Place parent) {
    SchemaElement element = node.named(name);
    if (field != null) {
      element.setField_id(field.id);
    }
    elements.add(element);
    Place place = parent.below(name, node.optional(), false);
    switch (node) {
      case SchemaTree.Leaf leaf -> leaf(leaf.element(), element, field, place);
      case SchemaTree.Group group -> {
        Field same = field != null && field.typeId == group.kind() ? field : null;
        if (group.kind() == TypeID.STRUCT) {
          element.setNum_children(group.children().size());
          struct(group, same, place);
        } else {
          entries(group, element, same, place);
        }
      }
    }
  }

  private void entries(
      SchemaTree.Group group, SchemaElement element, @Nullable Field field, Place place) {
    boolean list = group.kind() == TypeID.LIST;
    element
        .setNum_children(1)
        .setConverted_type(list ? ConvertedType.LIST : ConvertedType.MAP)
        .setLogicalType(list ? LogicalType.LIST(new ListType()) : LogicalType.MAP(new MapType()));
    String entry = list ? "list" : "key_value";
    List<String> names = list ? List.of("element") : List.of("key", "value");
    elements.add(
        new SchemaElement(entry).setRepetition_type(REPEATED).setNum_children(names.size()));
    for (int i = 0; i < names.size(); i++) {
      Field child = field == null ? null : field.children[i];
      add(group.children().get(i), names.get(i), child, place.below(entry, false, true));
    }
  }

  private void leaf(
      SchemaElement source, SchemaElement stored, @Nullable Field field, Place place) {
    Type type = LeafTypes.towards(source, field == null ? null : field.type);
    if (!Conversions.isNeedless(source, type)) {
      LeafTypes.store(stored, type);
    } else if (source.getType() == org.apache.parquet.format.Type.FIXED_LEN_BYTE_ARRAY) {
      stored.setType(source.getType()).setType_length(source.getType_length());
    } else {
      stored.setType(source.getType());
    }
    String name = field == null ? String.join(".", place.path()) : field.path;
    columns.add(new Column(name, source, type, LeafTypes.annotate(stored, type), place));
  }
}
