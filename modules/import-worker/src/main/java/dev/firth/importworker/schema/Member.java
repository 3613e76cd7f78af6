package dev.firth.importworker.schema;

import java.util.List;
import java.util.stream.Stream;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types.NestedField;

/**
 * A column, or a field at any depth within one.
 *
 * @param path as Iceberg spells it, such as {@code pose.x} or {@code tags.element}
 */
public record Member(String column, String path, NestedField field) {
  /** All those of a row, each before the ones within it, except within an empty one. */
  public static List<Member> of(Type row) {
    return fields(row).flatMap(top -> new Member(top.name(), top.name(), top).andInner()).toList();
  }

  public Type type() {
    return field.type();
  }

  /** Whether no value has been seen in it. */
  public boolean isEmpty() {
    return Widening.filled(type()).equals(Widening.NOTHING);
  }

  /** The members of structs at any depth within it, even if it is empty. */
  public Stream<Member> structMembers() {
    return inner()
        .flatMap(
            one ->
                type().isStructType()
                    ? Stream.concat(Stream.of(one), one.structMembers())
                    : one.structMembers());
  }

  private Stream<Member> andInner() {
    return isEmpty()
        ? Stream.of(this)
        : Stream.concat(Stream.of(this), inner().flatMap(Member::andInner));
  }

  private Stream<Member> inner() {
    return fields(type()).map(one -> new Member(column, path + "." + one.name(), one));
  }

  private static Stream<NestedField> fields(Type type) {
    return type.isNestedType() ? type.asNestedType().fields().stream() : Stream.empty();
  }
}
