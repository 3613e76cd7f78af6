package dev.firth.rows.parquet;

import dev.firth.rows.format.Bytes;
import dev.firth.rows.format.Field;
import dev.firth.rows.format.Kind;
import dev.firth.rows.format.RowBytes;
import java.util.Arrays;
import java.util.List;

/** Puts the columns of a row group together again as rows. It undoes {@link Shredder}. */
final class Assembler {
  /** A column, and how far its levels and values have been used. */
  private static final class Input {
    final DecodedColumn column;
    final byte[] defs;
    int level;
    int at;

    Input(DecodedColumn column) {
      this.column = column;
      this.defs = column.defs.array();
    }
  }

  /**
   * A field of the rows.
   *
   * @param inputs the columns under it, of which any tells whether it is present
   * @param def the definition level at which it is
   * @param rep the repetition level of a collection's later items
   */
  private record Node(
      Field field, Input first, Input[] inputs, Node[] children, int def, int rep) {}

  private final Node row;

  /** The columns are those of the row's leaves, in order. */
  Assembler(Field row, List<DecodedColumn> columns) {
    this.row = plan(row, columns.stream().map(Input::new).toArray(Input[]::new), 0, 0);
  }

  /** Writes the next row in the row format. */
  void writeRow(Bytes out) {
    struct(row, out);
  }

  void skipRows(int rows) {
    for (Input input : row.inputs) {
      int end = input.column.endOfRows(input.level, rows);
      input.at = input.column.endOfValues(input.at, input.level, end);
      input.level = end;
    }
  }

  void requireAllUsed() {
    for (Input input : row.inputs) {
      input.column.requireEnd(input.level, input.at);
    }
  }

  private static void struct(Node struct, Bytes out) {
    int bitmap = out.putZeros(RowBytes.bitmapBytes(struct.children.length));
    for (int i = 0; i < struct.children.length; i++) {
      if (value(struct.children[i], out)) {
        out.setBit(bitmap, i);
      }
    }
  }

  /** Tells whether it was present. */
  private static boolean value(Node node, Bytes out) {
    Input first = node.first;
    if (first.defs[first.level] < node.def) {
      skipLevel(node);
      return false;
    }
    switch (node.field.kind) {
      case STRUCT -> struct(node, out);
      case LIST, MAP -> collection(node, out);
      default -> primitive(node.field, first, out);
    }
    return true;
  }

  private static void collection(Node collection, Bytes out) {
    int count = countItems(collection);
    out.putVarint(count);
    if (count == 0) {
      skipLevel(collection);
    }
    for (Node item : collection.children) {
      int bitmap = out.putZeros(item.field.required ? 0 : RowBytes.bitmapBytes(count));
      for (int i = 0; i < count; i++) {
        if (value(item, out) && !item.field.required) {
          out.setBit(bitmap, i);
        }
      }
    }
  }

  private static int countItems(Node collection) {
    Input first = collection.first;
    if (first.defs[first.level] == collection.def) {
      return 0;
    }
    Bytes reps = first.column.reps;
    int count = 1;
    for (int i = first.level + 1; i < reps.size() && reps.array()[i] >= collection.rep; i++) {
      count += reps.array()[i] == collection.rep ? 1 : 0;
    }
    return count;
  }

  private static void primitive(Field field, Input input, Bytes out) {
    Bytes values = input.column.values;
    input.level++;
    if (field.kind == Kind.DECIMAL) {
      decimal(input, out);
    } else if (field.width > 0) {
      out.put(values, input.at, field.width);
      input.at += field.width;
    } else {
      int length = values.getInt(input.at);
      out.putVarint(length);
      out.put(values, input.at + Integer.BYTES, input.column.within(length, values.size()));
      input.at += Integer.BYTES + length;
    }
  }

  private static void decimal(Input input, Bytes out) {
    Leaf leaf = input.column.leaf;
    byte[] values = input.column.values.array();
    boolean bigEndian = leaf.physical() == Leaf.Physical.FIXED_LEN_BYTE_ARRAY;
    byte highest = 0;
    for (int i = 0; i < leaf.width(); i++) {
      highest = values[input.at + (bigEndian ? leaf.width() - 1 - i : i)];
      out.putByte(highest);
    }
    out.fill(highest < 0 ? -1 : 0, leaf.field().width - leaf.width());
    input.at += leaf.width();
  }

  /** A null or an empty collection takes one level of each column under it. */
  private static void skipLevel(Node node) {
    for (Input input : node.inputs) {
      input.level++;
    }
  }

  private static Node plan(Field field, Input[] inputs, int rep, int above) {
    int def = field.required ? above : above + 1;
    int repeated = field.kind == Kind.STRUCT ? 0 : 1;
    Node[] children = new Node[field.children.length];
    int first = 0;
    for (int i = 0; i < children.length; i++) {
      Field child = field.children[i];
      Input[] own = Arrays.copyOfRange(inputs, first, first + child.leaves);
      children[i] = plan(child, own, rep + repeated, def + repeated);
      first += child.leaves;
    }
    return new Node(field, inputs[0], inputs, children, def, rep + repeated);
  }
}
