package dev.firth.rows.arrow;

import static java.util.Objects.requireNonNull;

import dev.firth.rowformat.BadValue;
import dev.firth.rowformat.Bytes;
import dev.firth.rowformat.Field;
import dev.firth.rowformat.Kind;
import dev.firth.rowformat.RowBytes;
import dev.firth.rowformat.RowChecker;
import dev.firth.rowformat.SentRow;
import dev.firth.rowformat.UnknownFields;
import dev.firth.rows.arrow.Vector.Copier;
import dev.firth.rows.arrow.Vector.Layout;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.apache.arrow.flatbuf.FixedSizeList;
import org.apache.arrow.flatbuf.Type;
import org.jspecify.annotations.Nullable;

/**
 * Matches Arrow fields to columns by name, and binds the nested ones. The table's schema leads the
 * walk, so a message that loops back on itself cannot make it longer.
 */
final class Binder {
  /** Encodes the items of one list or map. */
  interface Items {
    void copy(Array items, int from, int count, Bytes out);
  }

  /** A struct's fields, bound. */
  static final class Struct implements Copier {
    final Vector[] children;

    private final Field[] fields;

    /** For each of the table's fields, the child that fills it, or -1. */
    private final int[] sources;

    /** The children that fill none. */
    private final int[] unknown;

    private Struct(Field[] fields, Vector[] children, int[] sources, int[] unknown) {
      this.fields = fields;
      this.children = children;
      this.sources = sources;
      this.unknown = unknown;
    }

    @Override
    public void copy(Array struct, int index, Bytes out) {
      // In locals, these are not loaded again after each value's call.
      int[] sources = this.sources;
      Vector[] children = this.children;
      Array[] arrays = struct.children();
      int bitmap = out.putZeros(RowBytes.bitmapBytes(sources.length));
      for (int child : unknown) {
        copy(children[child], arrays[child], index, out);
      }
      for (int i = 0; i < sources.length; i++) {
        if (sources[i] >= 0 && copy(children[sources[i]], arrays[sources[i]], index, out)) {
          out.setBit(bitmap, i);
        }
      }
    }

    void salvage(Array struct, int index, Bytes out, SentRow.Cells cells) {
      for (int i = 0; i < sources.length; i++) {
        int child = sources[i];
        if (child < 0) {
          continue;
        }
        Array array = struct.children()[child];
        if (children[child].copier() instanceof Struct members
            && children[child].isPresent(array, Objects.checkIndex(index, array.length()))
            && cells.enter(fields[i])) {
          members.salvage(array, index, out, cells);
        } else {
          cells.offer(fields[i], () -> copy(children[child], array, index, out));
        }
      }
    }

    /** Returns false for a null. */
    private static boolean copy(Vector child, Array array, int index, Bytes out) {
      boolean present = child.isPresent(array, Objects.checkIndex(index, array.length()));
      if (present) {
        child.copier().copy(array, index, out);
      }
      return present;
    }
  }

  private final List<Dictionary> dictionaries;
  private final JsonBinder asJson;
  private final BatchReader.Rules rules;
  private final Supplier<@Nullable UnknownFields> unknownFields;

  /**
   * Binds for one stream.
   *
   * @param dictionaries gets the dictionaries that it meets
   * @param unknownFields those of the write that is being read
   */
  Binder(
      List<Dictionary> dictionaries,
      JsonBinder asJson,
      BatchReader.Rules rules,
      Supplier<@Nullable UnknownFields> unknownFields) {
    this.dictionaries = dictionaries;
    this.asJson = asJson;
    this.rules = rules;
    this.unknownFields = unknownFields;
  }

  Struct struct(Field struct, int count, IntFunction<org.apache.arrow.flatbuf.Field> fields) {
    List<Vector> children = new ArrayList<>();
    List<Integer> unknown = new ArrayList<>();
    int[] sources = new int[struct.children.length];
    Arrays.fill(sources, -1);
    for (int i = 0; i < count; i++) {
      ArrowField field = new ArrowField(fields.apply(i));
      int index = struct.indexOf(field.name());
      if (index < 0) {
        unknown.add(i);
        children.add(unknown(struct, field));
      } else if (sources[index] >= 0) {
        throw new BadValue(struct.children[index], "it is given twice");
      } else {
        sources[index] = i;
        children.add(known(struct.children[index], field));
      }
    }
    return new Struct(
        struct.children,
        children.toArray(Vector[]::new),
        sources,
        unknown.isEmpty() ? new int[0] : unknown.stream().mapToInt(i -> i).toArray());
  }

  private Vector known(Field column, ArrowField field) {
    try {
      return bind(column, field);
    } catch (BadValue bad) {
      return misfit(field, bad);
    }
  }

  private Vector unknown(Field struct, ArrowField field) {
    String name = field.name();
    if (!rules.takesUnknownFields()) {
      return misfit(field, BadValue.unknownColumn(struct, name));
    }
    JsonBinder.Bound bound = asJson.bind(field);
    return bound
        .vector()
        .with(
            (array, i, _) ->
                requireNonNull(unknownFields.get()).found(struct, name, bound.valueAt(array, i)));
  }

  /**
   * Where bad rows are kept, a field that fits no column spoils only the rows that have a value.
   */
  private Vector misfit(ArrowField field, BadValue why) {
    if (!rules.rescuesRows()) {
      throw why;
    }
    return asJson
        .bind(field)
        .vector()
        .with(
            (_, _, _) -> {
              throw why;
            });
  }

  private Vector bind(Field column, ArrowField field) {
    if (field.table().dictionary() == null) {
      return values(column, field);
    }
    // A dictionary's values are encoded before any row, so they have no row to keep fields in.
    Binder binder =
        new Binder(
            dictionaries,
            asJson,
            new BatchReader.Rules(rules.times(), false, rules.rescuesRows(), rules.keys()),
            () -> null);
    return Dictionary.bind(field, column.path, binder.values(column, field), dictionaries);
  }

  private Vector values(Field column, ArrowField field) {
    return switch (field.type()) {
      case Type.Null -> Vector.of(Layout.NULLS, (_, _, _) -> {});
      case Type.RunEndEncoded -> Runs.bind(field.child(0), runValues(column, field.child(1)));
      case Type.Struct_ -> {
        if (column.kind != Kind.STRUCT) {
          throw field.cannotFill(column);
        }
        Struct struct = struct(column, field.table().childrenLength(), field.table()::children);
        yield new Vector(Layout.NO_BUFFER, struct.children, struct, null);
      }
      case Type.List,
          Type.LargeList,
          Type.ListView,
          Type.LargeListView,
          Type.FixedSizeList,
          Type.Map ->
          collection(column, field);
      default -> Scalars.bind(column, field, rules.times());
    };
  }

  /** Runs of runs would let the message, and not the table, decide how deep the walk goes. */
  private Vector runValues(Field column, ArrowField values) {
    if (values.type() == Type.RunEndEncoded) {
      throw values.cannotFill(column);
    }
    return bind(column, values);
  }

  private Vector collection(Field column, ArrowField field) {
    ArrowField child = field.child(0);
    if (column.kind == Kind.LIST) {
      Field element = column.children[0];
      Vector elements = bind(element, child);
      return ranges(
          field,
          elements,
          (items, from, count, out) -> {
            out.putVarint(count);
            copyItems(column, element, elements, items, from, count, out, Integer::toString);
          });
    }
    // Polars has no map type, and sends a list of key and value structs, as a map is underneath.
    if (column.kind != Kind.MAP
        || child.type() != Type.Struct_
        || child.table().childrenLength() != 2) {
      throw field.cannotFill(column);
    }
    if (field.type() != Type.Map && !child.child(0).name().equals("key")) {
      throw new BadValue(column, "a list fills a map only if its structs are (key, value)");
    }
    Vector[] sides = {
      bind(column.children[0], child.child(0)), bind(column.children[1], child.child(1))
    };
    Vector entries = new Vector(Layout.NO_BUFFER, sides, (_, _, _) -> {}, null);
    return ranges(
        field,
        entries,
        (items, from, count, out) -> copyEntries(column, sides, items, from, count, out));
  }

  static Vector ranges(ArrowField field, Vector child, Items items) {
    boolean large = field.type() == Type.LargeList || field.type() == Type.LargeListView;
    return switch (field.type()) {
      case Type.FixedSizeList -> {
        int size = field.details(new FixedSizeList()).listSize();
        yield Vector.of(
            Layout.NO_BUFFER,
            child,
            (array, i, out) -> copyRange(items, array, Math.multiplyExact(i, size), size, out));
      }
      case Type.ListView, Type.LargeListView ->
          Vector.of(
              Layout.TWO_BUFFERS,
              child,
              (array, i, out) ->
                  copyRange(
                      items, array, array.offset(0, i, large), array.offset(1, i, large), out));
      default ->
          Vector.of(
              Layout.ONE_BUFFER,
              child,
              (array, i, out) -> {
                int from = array.offset(0, i, large);
                copyRange(items, array, from, array.offset(0, i + 1, large) - from, out);
              });
    };
  }

  private static void copyRange(Items items, Array parent, int from, int count, Bytes out) {
    Array child = parent.children()[0];
    Objects.checkFromIndexSize(from, count, child.length());
    items.copy(child, from, count, out);
  }

  private void copyEntries(
      Field map, Vector[] sides, Array entries, int from, int count, Bytes out) {
    out.putVarint(count);
    for (int i = from; i < from + count; i++) {
      if (!entries.isValid(i)) {
        throw new BadValue(map, "an entry is null");
      }
    }
    int firstKey = out.size();
    for (int side = 0; side < sides.length; side++) {
      Field item = map.children[side];
      Array array = entries.children()[side];
      Objects.checkFromIndexSize(from, count, array.length());
      IntFunction<String> names;
      if (side == 1) {
        names = new KeyTexts(map.children[0], out, firstKey);
      } else {
        names =
            _ -> {
              throw new BadValue(item, "a map's key has a field that the table lacks");
            };
      }
      copyItems(map, item, sides[side], array, from, count, out, names);
    }
  }

  /** Spells a map's encoded keys, which must be asked for in order. */
  private final class KeyTexts implements IntFunction<String> {
    private final Field key;
    private final Bytes rows;
    private int at;
    private int index;

    KeyTexts(Field key, Bytes rows, int firstKey) {
      this.key = key;
      this.rows = rows;
      at = firstKey;
    }

    @Override
    public String apply(int wanted) {
      for (; index < wanted; index++) {
        at = RowBytes.skip(key, rows.view(), at);
      }
      // Only a key within its type's range can be spelled.
      var _ = new RowChecker(key, rows.view()).value(key, at);
      return rules.keys().of(key, rows.view(), at);
    }
  }

  /** {@code names} gives what stands for an item in the paths of its rescued fields. */
  private void copyItems(
      Field collection,
      Field item,
      Vector vector,
      Array array,
      int from,
      int count,
      Bytes out,
      IntFunction<String> names) {
    UnknownFields unknown = unknownFields.get();
    int bitmap = out.putZeros(item.required ? 0 : RowBytes.bitmapBytes(count));
    for (int i = 0; i < count; i++) {
      if (vector.isPresent(array, from + i)) {
        if (!item.required) {
          out.setBit(bitmap, i);
        }
        int mark = unknown == null ? 0 : unknown.mark();
        vector.copier().copy(array, from + i, out);
        if (unknown != null && unknown.mark() > mark) {
          unknown.wereIn(mark, collection, names.apply(i));
        }
      } else if (item.required) {
        throw new BadValue(item, "a value is required");
      }
    }
  }
}
