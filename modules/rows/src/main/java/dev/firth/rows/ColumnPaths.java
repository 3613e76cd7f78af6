package dev.firth.rows;

import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types.NestedField;
import org.jspecify.annotations.Nullable;

/**
 * The dotted names by which Iceberg finds a table's columns. It cannot tell a member {@code b} of
 * {@code a} from a column {@code a.b}, and an engine that ignores case fails on a table with two
 * names that differ only in that. The catalog and the writes that add columns both ask here.
 */
public final class ColumnPaths {
  /**
   * A field's two names, such as {@code stops.element.name} and {@code stops.name}. The brief one
   * leaves out each list's element and map's value that is a struct.
   */
  record Path(String full, String brief) {
    static final Path ROW = new Path("", "");

    Path child(String name) {
      return full.isEmpty()
          ? new Path(name, name)
          : new Path(full + "." + name, brief + "." + name);
    }

    /** What the names of the members begin with, if the child is such a struct. */
    Path withinItem(String name) {
      return new Path(child(name).full, brief);
    }
  }

  private record Named(int id, Path path, Path within) {}

  private final Set<String> fullNames = new HashSet<>();
  private final Map<String, String> byLowerCase = new HashMap<>();
  private final Map<Integer, Path> within = new HashMap<>();
  private final Set<String> reserved;

  /** No new field may have a reserved name. Those of the schema are taken as they are. */
  ColumnPaths(Schema schema, Set<String> reserved) {
    this.reserved = reserved;
    for (Named field : fieldsOf(schema.asStruct(), Path.ROW)) {
      take(field.path);
      within.put(field.id, field.within);
    }
  }

  /** Throws INVALID if a name that the schema brings clashes. Those that it had are let be. */
  public static void check(@Nullable Schema before, Schema after) {
    Set<Named> had = Set.copyOf(before == null ? List.of() : fieldsOf(before.asStruct(), Path.ROW));
    List<Named> fields = fieldsOf(after.asStruct(), Path.ROW);
    ColumnPaths paths = new ColumnPaths(new Schema(), Set.of());
    fields.stream().filter(had::contains).forEach(field -> paths.take(field.path));
    for (Named field : fields) {
      if (!had.contains(field) && paths.rivalOf(field.path) instanceof String rival) {
        throw new FirthException(
            ErrorCode.INVALID,
            "Engines that ignore case cannot tell the column '%s' from '%s'. Give it another name"
                .formatted(field.path.full, rival));
      }
      paths.take(field.path);
    }
  }

  /** What the names of a struct's members begin with. */
  Path within(int structId) {
    return within.getOrDefault(structId, Path.ROW);
  }

  /** Whether the names of a struct's new members and of all their parts clash with none. */
  boolean areFree(Path struct, Type members) {
    ColumnPaths own = new ColumnPaths(new Schema(), Set.of());
    for (Named field : fieldsOf(members, struct)) {
      if (rivalOf(field.path) != null || own.rivalOf(field.path) != null) {
        return false;
      }
      own.take(field.path);
    }
    return true;
  }

  /** Takes names that {@link #areFree}. */
  void claim(Path struct, Type members) {
    fieldsOf(members, struct).forEach(field -> take(field.path));
  }

  /** A brief name may equal another field's name exactly: Iceberg then does without it. */
  private @Nullable String rivalOf(Path path) {
    if (fullNames.contains(path.full)) {
      return path.full;
    }
    for (String name : List.of(path.full, path.brief)) {
      String taken = byLowerCase.getOrDefault(name.toLowerCase(Locale.ROOT), name);
      if (!taken.equals(name) || reserved.contains(name)) {
        return taken;
      }
    }
    return null;
  }

  private void take(Path path) {
    fullNames.add(path.full);
    byLowerCase.putIfAbsent(path.full.toLowerCase(Locale.ROOT), path.full);
    byLowerCase.putIfAbsent(path.brief.toLowerCase(Locale.ROOT), path.brief);
  }

  private static List<Named> fieldsOf(Type type, Path outer) {
    List<Named> all = new ArrayList<>();
    List<NestedField> fields = type.isNestedType() ? type.asNestedType().fields() : List.of();
    for (NestedField field : fields) {
      Path path = outer.child(field.name());
      boolean isItem = !type.isStructType() && field.equals(fields.getLast());
      Path inner = isItem && field.type().isStructType() ? outer.withinItem(field.name()) : path;
      all.add(new Named(field.fieldId(), path, inner));
      all.addAll(fieldsOf(field.type(), inner));
    }
    return all;
  }
}
