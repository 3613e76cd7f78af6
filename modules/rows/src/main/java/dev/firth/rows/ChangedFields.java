package dev.firth.rows;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toSet;

import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types.NestedField;

/**
 * The fields of an earlier schema whose values a client might not give them now: those that were
 * dropped or widened since, or share a name that has come or gone. Rows with values only in other
 * fields need not be converted again. Safe for any thread.
 */
public final class ChangedFields {
  private static final int ROW = -1;

  /** A Java record's {@code topSpeed} fills that or {@code top_speed}, so the two are one name. */
  private record Name(int parentId, String folded) {}

  private record Bearer(int parentId, String text, int fieldId) {
    Name name() {
      return new Name(parentId, text.replace("_", "").toLowerCase(Locale.ROOT));
    }
  }

  private final Set<Integer> changed = new HashSet<>();
  private final Set<String> unchangedColumns;
  private final ValueSearch search;
  private final boolean hasNewMap;

  public ChangedFields(StreamLayout layout, int earlierId) {
    Schema earlier = requireNonNull(layout.schemas().get(earlierId));
    Set<Bearer> then = bearersIn(earlier).collect(toSet());
    Set<Bearer> now = bearersIn(layout.schema()).collect(toSet());
    Map<Name, Set<Integer>> ever =
        layout.schemas().values().stream()
            .flatMap(ChangedFields::bearersIn)
            .collect(groupingBy(Bearer::name, mapping(Bearer::fieldId, toSet())));
    // A change that was undone still takes former names away, and makes a lower ID current again.
    Stream<Bearer> since =
        layout.schemas().values().stream()
            .filter(one -> one.schemaId() >= earlierId || one.schemaId() == layout.schemaId())
            .flatMap(ChangedFields::bearersIn);
    since
        .filter(bearer -> !then.contains(bearer) || !now.contains(bearer))
        .map(bearer -> requireNonNull(ever.get(bearer.name())))
        .filter(ids -> ids.size() > 1)
        .forEach(changed::addAll);
    for (Bearer bearer : then) {
      Type was = earlier.findType(bearer.fieldId());
      Type is = layout.schema().findType(bearer.fieldId());
      if (is == null || (was.isPrimitiveType() ? !was.equals(is) : was.typeId() != is.typeId())) {
        changed.add(bearer.fieldId());
      }
    }
    unchangedColumns =
        earlier.columns().stream()
            .filter(column -> within(ROW, column).map(Bearer::fieldId).noneMatch(changed::contains))
            .map(NestedField::name)
            .collect(toSet());
    hasNewMap =
        now.stream()
            .filter(bearer -> !then.contains(bearer))
            .flatMap(bearer -> within(ROW, layout.schema().findField(bearer.fieldId())))
            .anyMatch(bearer -> layout.schema().findType(bearer.fieldId()).isMapType());
    search = new ValueSearch(layout.row(earlierId), changed);
  }

  /** Whether none is in this top-level column, as the earlier schema names it. */
  public boolean areOutside(String column) {
    return unchangedColumns.contains(column);
  }

  /**
   * Whether a client would spell any row's typed JSON as it did then. A schema tells it only which
   * lists of pairs are maps, so other new columns change nothing.
   */
  public boolean keepTypedJson() {
    return changed.isEmpty() && !hasNewMap;
  }

  /** Whether none has a value in these checked rows of the earlier schema. */
  public boolean areNullIn(ByteBuffer rows, int rowCount) {
    return search.firstIn(rows, rowCount) == null;
  }

  private static Stream<Bearer> bearersIn(Schema schema) {
    return schema.columns().stream().flatMap(column -> within(ROW, column));
  }

  private static Stream<Bearer> within(int parentId, NestedField field) {
    List<NestedField> members =
        field.type().isNestedType() ? field.type().asNestedType().fields() : List.of();
    return Stream.concat(
        Stream.of(new Bearer(parentId, field.name(), field.fieldId())),
        members.stream().flatMap(member -> within(field.fieldId(), member)));
  }
}
