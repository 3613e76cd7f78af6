package dev.firth.rowformat;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.io.SerializedString;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;

/** A row, a column, or a part of a nested column, compiled for the loops that walk rows. */
public final class Field {
  /** Bounds recursion, and keeps Parquet's levels within a byte. */
  private static final int MAX_DEPTH = 50;

  /** The {@link #id} of a row. */
  public static final int ROW_ID = -1;

  public final int id;
  public final String name;

  /** The name, which keeps its escaped bytes once JSON has needed them. */
  public final SerializedString jsonName;

  /** The dotted name that messages use. Empty for a row. */
  public final String path;

  public final Type type;

  /** The type's ID, which costs an interface call to ask for. */
  public final Type.TypeID typeId;

  public final Kind kind;
  public final boolean required;

  /** The bytes of every value, or 0 if they vary. */
  public final int width;

  /** A struct's fields, a list's element, or a map's key and value. Never modified. */
  public final Field[] children;

  /** How many primitive fields this is made of. */
  public final int leaves;

  /** The size of those fields' paths together. A file repeats them for each row group. */
  public final long pathBytes;

  public final Range range;

  /** Whether every pattern of {@link #width} bytes is a valid value. */
  final boolean anyBytesFit;

  /** The bitmap of the children that are required. */
  final byte[] requiredBits;

  private final Map<String, Integer> childIndexes;

  private Field(
      NestedField field, String path, PartitionSpec spec, Collection<Schema> history, int depth) {
    this.id = field.fieldId();
    this.name = field.name();
    this.jsonName = new SerializedString(name);
    this.path = path;
    this.type = field.type();
    this.typeId = type.typeId();
    this.required = field.isRequired();
    this.kind = kindOf(type, path);
    this.width = widthOf(type, kind);
    this.range = Range.of(field, spec);
    this.anyBytesFit = width > 0 && range.isAllOf(kind);
    if (depth > MAX_DEPTH) {
      throw unsupported(path, "is nested more than " + MAX_DEPTH + " deep");
    }
    List<NestedField> nested = type.isNestedType() ? type.asNestedType().fields() : List.of();
    if ((kind == Kind.STRUCT && nested.isEmpty()) || (kind == Kind.FIXED && width < 1)) {
      throw unsupported(path, "has a type that holds nothing, which Parquet cannot store");
    }
    this.children = new Field[nested.size()];
    this.childIndexes = nested.isEmpty() ? Map.of() : HashMap.newHashMap(nested.size());
    this.requiredBits = new byte[RowBytes.bitmapBytes(children.length)];
    int below = 0;
    long bytesBelow = 0;
    for (int i = 0; i < children.length; i++) {
      NestedField child = nested.get(i);
      String childPath = depth == 0 ? child.name() : path + "." + child.name();
      children[i] = new Field(child, childPath, spec, history, depth + 1);
      childIndexes.put(child.name(), i);
      requiredBits[i >>> 3] |= (byte) (child.isRequired() ? 1 << (i & 7) : 0);
      below += children[i].leaves;
      bytesBelow += children[i].pathBytes;
    }
    this.pathBytes = children.length == 0 ? path.getBytes(UTF_8).length : bytesBelow;
    this.leaves = Math.max(1, below);
    if (kind == Kind.STRUCT) {
      addFormerNames(history, depth == 0);
    }
  }

  /** Lets a renamed child be found by a former name, if no sibling has ever had that name. */
  private void addFormerNames(Collection<Schema> history, boolean isRow) {
    Map<String, Set<Integer>> bearers = new HashMap<>();
    for (Schema schema : history) {
      Type struct = isRow ? schema.asStruct() : schema.findType(id);
      if (struct != null) {
        for (NestedField child : struct.asStructType().fields()) {
          bearers.computeIfAbsent(child.name(), _ -> new HashSet<>()).add(child.fieldId());
        }
      }
    }
    bearers.keySet().removeAll(childIndexes.keySet());
    bearers.forEach(
        (former, ids) -> {
          int index = ids.size() == 1 ? indexOf(ids.iterator().next()) : -1;
          if (index >= 0) {
            childIndexes.put(former, index);
          }
        });
  }

  /** A row of these columns, whose values the spec must be able to partition. */
  public static Field row(List<NestedField> columns, PartitionSpec spec) {
    return row(columns, spec, List.of());
  }

  /** As {@link #row(List, PartitionSpec)}, with the names that columns had in other schemas. */
  public static Field row(
      List<NestedField> columns, PartitionSpec spec, Collection<Schema> history) {
    return new Field(
        NestedField.required(ROW_ID, "table", Types.StructType.of(columns)), "", spec, history, 0);
  }

  /** The position of the child with this name, or -1. */
  public int indexOf(String childName) {
    return childIndexes.getOrDefault(childName, -1);
  }

  /** The names that find a child, former ones too. */
  public Set<String> childNames() {
    return Collections.unmodifiableSet(childIndexes.keySet());
  }

  /** Adds the former names that find each renamed field below this one, by its ID. */
  public void collectFormerNames(Map<Integer, Set<String>> into) {
    childIndexes.forEach(
        (childName, index) -> {
          if (!childName.equals(children[index].name)) {
            into.computeIfAbsent(children[index].id, _ -> new TreeSet<>()).add(childName);
          }
        });
    for (Field child : children) {
      child.collectFormerNames(into);
    }
  }

  /** The position of the child with this field ID, or -1. */
  public int indexOf(int fieldId) {
    for (int i = 0; i < children.length; i++) {
      if (children[i].id == fieldId) {
        return i;
      }
    }
    return -1;
  }

  /** How many primitive fields come before the child with this name, or -1 if there is none. */
  public int leavesBefore(String childName) {
    int index = indexOf(childName);
    int before = 0;
    for (int i = 0; i < index; i++) {
      before += children[i].leaves;
    }
    return index < 0 ? -1 : before;
  }

  /** The dotted name that a child of this name has, or would have. */
  public String pathOf(String childName) {
    return path.isEmpty() ? childName : path + "." + childName;
  }

  private static Kind kindOf(Type type, String path) {
    return switch (type.typeId()) {
      case BOOLEAN -> Kind.BOOLEAN;
      case INTEGER, DATE -> Kind.INT;
      case LONG, TIME, TIMESTAMP -> Kind.LONG;
      case FLOAT -> Kind.FLOAT;
      case DOUBLE -> Kind.DOUBLE;
      case DECIMAL -> Kind.DECIMAL;
      case UUID, FIXED -> Kind.FIXED;
      case STRING -> Kind.STRING;
      case BINARY -> Kind.BINARY;
      case STRUCT -> Kind.STRUCT;
      case LIST -> Kind.LIST;
      case MAP -> Kind.MAP;
      default -> throw unsupported(path, "is a " + type + ", which Iceberg format 2 lacks");
    };
  }

  private static int widthOf(Type type, Kind kind) {
    return switch (kind) {
      case BOOLEAN -> 1;
      case INT, FLOAT -> 4;
      case LONG, DOUBLE -> 8;
      case DECIMAL -> 16;
      case FIXED -> type instanceof Types.FixedType fixed ? fixed.length() : 16;
      case STRING, BINARY, STRUCT, LIST, MAP -> 0;
    };
  }

  private static FirthException unsupported(String path, String why) {
    return new FirthException(ErrorCode.INVALID, "Column '" + path + "' " + why);
  }
}
