package dev.firth.rows.arrow;

import dev.firth.rows.arrow.Vector.Copier;
import dev.firth.rows.arrow.Vector.Layout;
import dev.firth.rows.format.BadValue;
import dev.firth.rows.format.Bytes;
import dev.firth.rows.format.Field;
import dev.firth.rows.format.Kind;
import dev.firth.rows.format.RowBytes;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import org.apache.arrow.flatbuf.DictionaryEncoding;
import org.apache.arrow.flatbuf.FixedSizeList;
import org.apache.arrow.flatbuf.Int;
import org.apache.arrow.flatbuf.Type;

/**
 * Matches Arrow fields to columns by name, and binds the nested ones. The table's schema leads the
 * walk, so a message that loops back on itself cannot make it longer.
 */
final class Binder {
  /** Encodes the items of one list or map. */
  private interface Items {
    void copy(Array items, int from, int count, Bytes out);
  }

  private final List<Dictionary> dictionaries;

  /** Adds the dictionaries that it meets to the list. */
  Binder(List<Dictionary> dictionaries) {
    this.dictionaries = dictionaries;
  }

  Vector struct(Field struct, int count, IntFunction<org.apache.arrow.flatbuf.Field> fields) {
    Vector[] children = new Vector[Math.clamp(count, 0, struct.children.length)];
    int[] sources = new int[struct.children.length];
    Arrays.fill(sources, -1);
    for (int i = 0; i < count; i++) {
      ArrowField field = new ArrowField(fields.apply(i));
      int index = struct.indexOf(field.name());
      if (index < 0) {
        throw BadValue.unknownColumn(struct, field.name());
      } else if (sources[index] >= 0) {
        throw new BadValue(struct.children[index], "it is given twice");
      }
      sources[index] = i;
      children[i] = bind(struct.children[index], field);
    }
    Copier copier = (array, index, out) -> copyStruct(children, sources, array, index, out);
    return new Vector(Layout.NO_BUFFER, children, copier, null);
  }

  private static void copyStruct(
      Vector[] children, int[] sources, Array struct, int index, Bytes out) {
    int bitmap = out.putZeros(RowBytes.bitmapBytes(sources.length));
    for (int i = 0; i < sources.length; i++) {
      if (sources[i] >= 0) {
        Vector child = children[sources[i]];
        Array array = struct.children()[sources[i]];
        if (child.isPresent(array, Objects.checkIndex(index, array.length()))) {
          out.setBit(bitmap, i);
          child.copier().copy(array, index, out);
        }
      }
    }
  }

  private Vector bind(Field column, ArrowField field) {
    Vector values = values(column, field);
    DictionaryEncoding encoding = field.table().dictionary();
    if (encoding == null) {
      return values;
    }
    Int index = encoding.indexType();
    int bytes = index == null ? Integer.BYTES : Scalars.integerBytes(index.bitWidth());
    Dictionary dictionary =
        new Dictionary(encoding.id(), column, values, bytes, index == null || index.isSigned());
    dictionaries.add(dictionary);
    return new Vector(Layout.ONE_BUFFER, new Vector[0], dictionary::copy, dictionary::isPresent);
  }

  private Vector values(Field column, ArrowField field) {
    return switch (field.type()) {
      case Type.Null -> Vector.of(Layout.NULLS, (_, _, _) -> {});
      case Type.RunEndEncoded -> Runs.bind(field.child(0), runValues(column, field.child(1)));
      case Type.Struct_ -> {
        if (column.kind != Kind.STRUCT) {
          throw field.cannotFill(column);
        }
        yield struct(column, field.table().childrenLength(), field.table()::children);
      }
      case Type.List,
          Type.LargeList,
          Type.ListView,
          Type.LargeListView,
          Type.FixedSizeList,
          Type.Map ->
          collection(column, field);
      default -> Scalars.bind(column, field);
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
          (items, from, count, out) -> copyItems(element, elements, items, from, count, out));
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

  private static Vector ranges(ArrowField field, Vector child, Items items) {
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
    out.putVarint(count);
    items.copy(child, from, count, out);
  }

  private static void copyEntries(
      Field map, Vector[] sides, Array entries, int from, int count, Bytes out) {
    for (int i = from; i < from + count; i++) {
      if (!entries.isValid(i)) {
        throw new BadValue(map, "an entry is null");
      }
    }
    for (int side = 0; side < sides.length; side++) {
      Array array = entries.children()[side];
      Objects.checkFromIndexSize(from, count, array.length());
      copyItems(map.children[side], sides[side], array, from, count, out);
    }
  }

  private static void copyItems(
      Field item, Vector vector, Array array, int from, int count, Bytes out) {
    int bitmap = out.putZeros(item.required ? 0 : RowBytes.bitmapBytes(count));
    for (int i = 0; i < count; i++) {
      if (vector.isPresent(array, from + i)) {
        if (!item.required) {
          out.setBit(bitmap, i);
        }
        vector.copier().copy(array, from + i, out);
      } else if (item.required) {
        throw new BadValue(item, "a value is required");
      }
    }
  }
}
