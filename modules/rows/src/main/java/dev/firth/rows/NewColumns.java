package dev.firth.rows;

import dev.firth.rowformat.BadValue;
import dev.firth.rowformat.Field;
import dev.firth.rowformat.UnknownFields;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;
import org.jspecify.annotations.Nullable;

/**
 * Works out the columns that a table needs for one write's unknown fields. A row's fields count
 * only once the row has been found sound, since a torn or bad row may have any shape.
 */
final class NewColumns implements UnknownFields {
  private static final int MOST_DEPTH = 16;
  private static final Pattern NAME = Pattern.compile("(?!\\.$)\\P{C}{1,128}");

  /** A whole type, or else the fields of a struct, or a list's {@link #ELEMENT}. */
  private static final class Shape {
    final Map<String, Shape> parts = new LinkedHashMap<>();
    @Nullable InferredType type;

    /** How many of the steps it has parts for. */
    int depthOf(List<String> steps) {
      return !steps.isEmpty() && parts.get(steps.getFirst()) instanceof Shape part
          ? 1 + part.depthOf(steps.subList(1, steps.size()))
          : 0;
    }

    /** The part at these steps, which is made if need be. */
    Shape at(List<String> steps) {
      Shape shape = this;
      for (String step : steps) {
        shape = shape.parts.computeIfAbsent(step, _ -> new Shape());
      }
      return shape;
    }

    /** Whether it can have another part. A list has only one. */
    boolean takes(String step) {
      return type == null && !step.equals(ELEMENT) && !parts.containsKey(ELEMENT);
    }

    /** Whether it, and each of its parts, is only one of a whole type, a list and a struct. */
    boolean isOfOneKind() {
      return (type == null || parts.isEmpty())
          && (parts.size() == 1 || !parts.containsKey(ELEMENT))
          && parts.values().stream().allMatch(Shape::isOfOneKind);
    }
  }

  /** Where a value is: in which struct of the table, and by which steps from there. */
  private record Place(Field struct, List<String> steps) {}

  private final Map<Integer, Shape> byStruct = new HashMap<>();
  private final RowSchema table;
  private final String advice;
  private final WriteRules rules;
  private final int wholeRoom;
  private int room;
  private @Nullable ColumnPaths paths;

  /** The fields of rows that no columns would mend. They get only what other rows leave open. */
  private final Map<Place, InferredType> inOddRows = new LinkedHashMap<>();

  private final Map<Place, InferredType> inRow = new LinkedHashMap<>();
  private boolean hasMixedTypes;
  private int columnsInRow;
  private boolean isRowSound;
  private @Nullable BadValue lacking;

  NewColumns(RowSchema table) {
    this.table = table;
    rules = table.rules();
    wholeRoom = rules.maxColumns() - table.row().leaves;
    room = wholeRoom;
    advice =
        ("Adding it needs a token with the scope 'evolve', at most %d columns in all (%s), a type"
                + " that a column can have, at most %d levels, and a name"
                + " of up to 128 characters that is not reserved or a partition's, and whose path differs from the others by more than case")
            .formatted(rules.maxColumns(), WriteRules.MAX_COLUMNS, MOST_DEPTH);
  }

  @Override
  public void found(Field struct, String name, Value value) {
    value.describe(new Notes(struct, name, true));
  }

  @Override
  public void foundDefault(Field struct, String name, Value value) {
    try {
      value.describe(new Notes(struct, name, false));
    } catch (BadValue _) {
      // No column can have its type, and this row needs none.
    }
  }

  /** Notes the parts of one field of the current row. */
  private final class Notes implements Parts {
    private final Field struct;
    private final String name;
    private final boolean wasSent;

    Notes(Field struct, String name, boolean wasSent) {
      this.struct = struct;
      this.name = name;
      this.wasSent = wasSent;
    }

    @Override
    public void accept(List<String> path, Type type) {
      note(path, InferredType.of(type));
    }

    @Override
    public void acceptWhole(List<String> path, BigInteger number, boolean declared) {
      note(path, InferredType.ofWhole(number, declared));
    }

    private void note(List<String> path, InferredType type) {
      if (wasSent && lacking == null) {
        lacking = BadValue.unknownColumn(struct, name).advising(advice);
      }
      if (room >= 0 && columnsInRow <= wholeRoom && path.size() < MOST_DEPTH) {
        Place place = new Place(struct, Stream.concat(Stream.of(name), path.stream()).toList());
        InferredType earlier = inRow.get(place);
        columnsInRow += earlier != null ? 0 : columnsOf(type.under(rules));
        hasMixedTypes |= earlier != null && !earlier.agreesWith(type);
        inRow.merge(place, type, InferredType::and);
      }
    }
  }

  @Override
  public int mark() {
    return 0;
  }

  @Override
  public void wereIn(int mark, Field collection, String item) {}

  void beginRow() {
    endRow();
    lacking = null;
  }

  /** Whether the row has fields that might become columns. */
  boolean areInRow() {
    return !inRow.isEmpty();
  }

  /** Says whether the row is sound but for those. The last word before the next row counts. */
  void judgeRow(boolean sound) {
    isRowSound = sound;
  }

  /** A row is bad until its columns exist. It is read to its end first, to find them all. */
  @Nullable BadValue lackingInRow() {
    return lacking;
  }

  /** A row that passes the limit by itself gets no columns, and leaves the room to the others. */
  private void endRow() {
    if (isRowSound && columnsInRow <= wholeRoom) {
      boolean hasUnusable =
          inRow.entrySet().removeIf(part -> !isUsable(part.getKey(), part.getValue()));
      if (!hasUnusable && !contradictsItself()) {
        inRow.forEach(this::add);
      } else if (inOddRows.size() <= wholeRoom) {
        inRow.forEach((place, type) -> inOddRows.merge(place, type, InferredType::and));
      }
    }
    inRow.clear();
    hasMixedTypes = false;
    columnsInRow = 0;
    isRowSound = false;
  }

  private boolean contradictsItself() {
    Map<Integer, Shape> own = new HashMap<>();
    inRow.forEach(
        (place, type) ->
            own.computeIfAbsent(place.struct.id, _ -> new Shape()).at(place.steps).type = type);
    return hasMixedTypes || !own.values().stream().allMatch(Shape::isOfOneKind);
  }

  /** Whether there are any, and all are within the limit. One stray write must not use that up. */
  boolean canBeAdded() {
    endRow();
    inOddRows.forEach(this::add);
    inOddRows.clear();
    return room >= 0 && byStruct.values().stream().anyMatch(shape -> !shape.parts.isEmpty());
  }

  /** The schema with the new columns, whose IDs follow the given one. */
  Schema addTo(Schema schema, int lastColumnId) {
    AtomicInteger ids = new AtomicInteger(lastColumnId);
    return new Schema(
        schema.schemaId(),
        widen(Field.ROW_ID, schema.asStruct(), ids).asStructType().fields(),
        schema.identifierFieldIds());
  }

  private void add(Place place, InferredType inferred) {
    List<String> steps = place.steps;
    Shape shape = byStruct.computeIfAbsent(place.struct.id, _ -> new Shape());
    int known = shape.depthOf(steps);
    Shape last = shape.at(steps.subList(0, known));
    Type type = inferred.under(rules);
    if (known == steps.size()) {
      last.type = last.type == null ? null : last.type.and(inferred);
    } else if (last.takes(steps.get(known)) && isUsable(place, known, type)) {
      paths().claim(pathBefore(place, known), membersFrom(place, known, type));
      shape.at(steps).type = inferred;
      room -= columnsOf(type);
    }
  }

  /** Whether the place has a column by now, or names and a type that allow one. */
  private boolean isUsable(Place place, InferredType inferred) {
    int known = byStruct.get(place.struct.id) instanceof Shape all ? all.depthOf(place.steps) : 0;
    return known == place.steps.size() || isUsable(place, known, inferred.under(rules));
  }

  /** Judges the steps from {@code first} on, and the type's parts. */
  private boolean isUsable(Place place, int first, Type type) {
    String step = place.steps.get(first);
    return (first > 0
            || (isFree(step, place.struct.childNames()) && !rules.reserves(place.struct, step)))
        && place.steps.stream()
            .skip(first)
            .allMatch(name -> name.equals(ELEMENT) || isFree(name, Set.of()))
        && canBeColumn(type)
        && paths().areFree(pathBefore(place, first), membersFrom(place, first, type));
  }

  private ColumnPaths paths() {
    if (paths == null) {
      paths = new ColumnPaths(table.schema(), table.partitionNames());
    }
    return paths;
  }

  /** What the path of the member at step {@code first} begins with. */
  private ColumnPaths.Path pathBefore(Place place, int first) {
    List<String> steps = place.steps;
    ColumnPaths.Path outer = paths().within(place.struct.id);
    for (int i = 0; i < first; i++) {
      if (!steps.get(i).equals(ELEMENT)) {
        outer = outer.child(steps.get(i));
      } else {
        boolean isList = steps.get(i + 1).equals(ELEMENT);
        outer = isList ? outer.child("element") : outer.withinItem("element");
      }
    }
    return outer;
  }

  /** A struct or list of the member at step {@code first} alone. */
  private static Type membersFrom(Place place, int first, Type type) {
    Type members = type;
    for (String step : place.steps.subList(first, place.steps.size()).reversed()) {
      members =
          step.equals(ELEMENT)
              ? Types.ListType.ofOptional(0, members)
              : Types.StructType.of(NestedField.optional(0, step, members));
    }
    return members;
  }

  private static int columnsOf(Type type) {
    return type.isNestedType() ? StreamLayout.leaves(type.asNestedType().fields()) : 1;
  }

  /** A name that differs only in case from a column's former one is a misspelling too. */
  private static boolean isFree(String name, Set<String> taken) {
    return NAME.matcher(name).matches() && taken.stream().noneMatch(name::equalsIgnoreCase);
  }

  private static boolean canBeColumn(Type type) {
    if (type.isPrimitiveType()) {
      return type.typeId() != Type.TypeID.UNKNOWN;
    }
    List<NestedField> fields = type.asNestedType().fields();
    return !fields.isEmpty()
        && fields.stream()
            .allMatch(field -> isFree(field.name(), Set.of()) && canBeColumn(field.type()));
  }

  private Type widen(int id, Type type, AtomicInteger ids) {
    if (type instanceof Types.ListType list) {
      Type element = widen(list.elementId(), list.elementType(), ids);
      return list.isElementOptional()
          ? Types.ListType.ofOptional(list.elementId(), element)
          : Types.ListType.ofRequired(list.elementId(), element);
    } else if (type instanceof Types.MapType map) {
      Type value = widen(map.valueId(), map.valueType(), ids);
      return map.isValueOptional()
          ? Types.MapType.ofOptional(map.keyId(), map.valueId(), map.keyType(), value)
          : Types.MapType.ofRequired(map.keyId(), map.valueId(), map.keyType(), value);
    } else if (type.isPrimitiveType()) {
      return type;
    }
    List<NestedField> fields = new ArrayList<>();
    for (NestedField field : type.asStructType().fields()) {
      fields.add(NestedField.from(field).ofType(widen(field.fieldId(), field.type(), ids)).build());
    }
    if (byStruct.get(id) instanceof Shape added) {
      fields.addAll(
          TypeUtil.assignFreshIds(typeOf(added), ids::incrementAndGet).asStructType().fields());
    }
    return Types.StructType.of(fields);
  }

  private Type typeOf(Shape shape) {
    if (shape.type != null) {
      return shape.type.under(rules);
    } else if (shape.parts.get(ELEMENT) instanceof Shape element) {
      return Types.ListType.ofOptional(0, typeOf(element));
    }
    return Types.StructType.of(
        shape.parts.entrySet().stream()
            .map(part -> NestedField.optional(0, part.getKey(), typeOf(part.getValue())))
            .toList());
  }
}
