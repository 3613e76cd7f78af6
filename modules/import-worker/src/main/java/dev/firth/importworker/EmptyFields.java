package dev.firth.importworker;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.firth.importworker.schema.ColumnNames;
import dev.firth.importworker.schema.Member;
import dev.firth.importworker.schema.Widening;
import dev.firth.importworker.text.ReadOptions;
import dev.firth.rowformat.Field;
import dev.firth.rows.StreamLayout;
import dev.firth.runtime.Json;
import dev.firth.tables.ImportTables;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Table;
import org.apache.iceberg.UpdateSchema;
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
public record EmptyFields(Map<String, @Nullable String> after) {
  static final String PROPERTY = ImportTables.EMPTY_FIELDS_PROPERTY;

  static EmptyFields parse(String property) {
    Map<String, @Nullable String> after = new LinkedHashMap<>();
    Json.read((property.isBlank() ? "{}" : property).getBytes(UTF_8), JsonNode.class)
        .forEachEntry((path, before) -> after.put(path, before.textValue()));
    return new EmptyFields(after);
  }

  /** All that a table's property lists, with a column or not, under the columns' present names. */
  static EmptyFields parse(String property, Field row) {
    UnaryOperator<String> now =
        name -> {
          int at = ColumnNames.indexOf(row, name);
          return at < 0 || name.isEmpty() ? name : row.children[at].name;
        };
    Map<String, @Nullable String> after = new LinkedHashMap<>();
    parse(property)
        .after
        .forEach(
            (path, before) ->
                after.put(
                    before == null ? path : now.apply(path),
                    before == null ? null : now.apply(before)));
    return new EmptyFields(after);
  }

  /** Puts the columns that a change of a table adds for its empty fields in their places. */
  public static void keepPlaces(Table table, UpdateSchema change, List<String> dropped) {
    Schema schema = table.schema();
    Field row =
        Field.row(
            schema.columns(), PartitionSpec.unpartitioned(), List.copyOf(table.schemas().values()));
    List<String> columns = new ArrayList<>(columnsOf(schema));
    columns.removeAll(dropped);
    change.apply().columns().stream()
        .filter(column -> schema.findField(column.fieldId()) == null)
        .forEach(column -> columns.add(column.name()));
    parse(table.properties().getOrDefault(PROPERTY, ""), row)
        .without(schema)
        .keepPlaces(change, schema, columns);
  }

  /** A field gets its column where its rows have it, for files without a header. */
  void keepPlaces(UpdateSchema change, Schema earlier, List<String> columns) {
    String before = null;
    for (String field : among(columnsOf(earlier))) {
      int at = ColumnNames.indexOf(columns, field);
      if (at >= 0 && has(field)) {
        var _ =
            before == null
                ? change.moveFirst(columns.get(at))
                : change.moveAfter(columns.get(at), before);
      }
      before = at < 0 ? before : columns.get(at);
    }
  }

  /** A field whose column is not in its place, as when a write or an engine has added it last. */
  Optional<String> misplaced(Schema table) {
    List<String> columns = columnsOf(table);
    List<String> order = among(columns.stream().filter(name -> !after.containsKey(name)).toList());
    order.retainAll(columns);
    List<String> actual = columns.stream().filter(order::contains).toList();
    return order.stream()
        .filter(name -> after.containsKey(name) && order.indexOf(name) != actual.indexOf(name))
        .findFirst();
  }

  /** What a table is to remember beside the new ones: all of these, while one is misplaced. */
  EmptyFields keptWith(EmptyFields others, Schema table) {
    Map<String, @Nullable String> kept = new LinkedHashMap<>();
    misplaced(table).ifPresent(_ -> kept.putAll(after));
    kept.putAll(others.after);
    return new EmptyFields(kept);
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
      if (one.isEmpty()) {
        one.structMembers().forEach(inner -> all.after.putIfAbsent(inner.path(), null));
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

  /** As {@link #tell}, for all that a table lists. It refuses an order that is in doubt. */
  ReadOptions tellListed(ReadOptions options, String tableName, Schema table) {
    if (options.noHeader() && misplaced(table).orElse(null) instanceof String column) {
      throw new FirthException(
          ErrorCode.CONFLICT,
          "Column '%s' is not where the earlier files of table %s had that field, so the cells of files without a header could be in either order. Give the files a header, or move the column there with an engine. If the cells are in the table's order, run 'firth table alter' with --unset %s"
              .formatted(column, tableName, PROPERTY));
    }
    return without(table).tell(options, table);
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
