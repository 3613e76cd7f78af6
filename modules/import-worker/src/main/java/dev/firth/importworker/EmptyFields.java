package dev.firth.importworker;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.firth.importworker.schema.ColumnNames;
import dev.firth.importworker.schema.Member;
import dev.firth.importworker.schema.Widening;
import dev.firth.importworker.text.ReadOptions;
import dev.firth.rows.StreamLayout;
import dev.firth.runtime.Json;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types.NestedField;
import org.jspecify.annotations.Nullable;

/**
 * The fields that a table's inputs have had, but never with a value. They have no columns, since
 * Iceberg cannot change a type, and a drop would lose what others write meanwhile. A property
 * remembers them, so that the first job with values may add them.
 *
 * @param after for each field's path, the field before it in a row: "" for a row's first, and null
 *     for one within a column
 */
record EmptyFields(Map<String, @Nullable String> after) {
  static final String PROPERTY = "firth.empty-fields";

  static EmptyFields parse(String property) {
    Map<String, @Nullable String> after = new LinkedHashMap<>();
    Json.read((property.isBlank() ? "{}" : property).getBytes(UTF_8), JsonNode.class)
        .forEachEntry((path, before) -> after.put(path, before.textValue()));
    return new EmptyFields(after);
  }

  String property() {
    return after.isEmpty() ? "" : Json.MAPPER.valueToTree(after).toString();
  }

  boolean has(String path) {
    return after.keySet().stream().anyMatch(one -> ColumnNames.match(one, path));
  }

  /** Those that still have no column. */
  EmptyFields without(Schema table) {
    Map<String, @Nullable String> left = new LinkedHashMap<>(after);
    List<String> paths = Member.of(table.asStruct()).stream().map(Member::path).toList();
    left.keySet().removeIf(path -> ColumnNames.indexOf(paths, path) >= 0);
    return new EmptyFields(left);
  }

  /** These and the empty fields of a row, whose new fields follow the given columns. */
  EmptyFields and(Type row, List<String> columns) {
    EmptyFields all = new EmptyFields(new LinkedHashMap<>(after));
    List<String> order = new ArrayList<>(among(columns));
    Widening.names(row).stream()
        .filter(name -> !has(name) && !order.contains(name))
        .forEach(order::add);
    for (Member one : Member.of(row)) {
      if (one.isEmpty() && !has(one.path())) {
        int at = order.indexOf(one.path());
        all.after.put(one.path(), at < 0 ? null : at == 0 ? "" : order.get(at - 1));
      }
    }
    return all;
  }

  /** A row's names in order: the columns, and the fields whose places are known. */
  List<String> among(List<String> columns) {
    List<String> order = new ArrayList<>(columns);
    after.forEach(
        (name, before) -> {
          if (before != null && (before.isEmpty() || order.contains(before))) {
            order.add(order.indexOf(before) + 1, name);
          }
        });
    return order;
  }

  /** Tells readers of files without a header which cells these fields take. */
  ReadOptions tell(ReadOptions options, Schema table) {
    List<String> order = among(columnsOf(table));
    Map<Integer, String> cells = new TreeMap<>();
    after.forEach(
        (name, before) -> {
          if (before != null) {
            cells.put(order.indexOf(name), name);
          }
        });
    return options.noHeader() ? options.with("empty_cells", cells) : options;
  }

  static List<String> columnsOf(Schema table) {
    return table.columns().stream()
        .filter(column -> !StreamLayout.isPosition(column))
        .map(NestedField::name)
        .toList();
  }
}
