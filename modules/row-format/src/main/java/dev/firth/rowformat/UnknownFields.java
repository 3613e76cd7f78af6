package dev.firth.rowformat;

import java.math.BigInteger;
import java.util.List;
import org.apache.iceberg.types.Type;

/** Takes the fields of a row that its table has no column for. Each method may throw BadValue. */
public interface UnknownFields {
  /** Stands for a list's element in a path. It is no name that a new column may have. */
  String ELEMENT = ".";

  /** A field's value, which is not null. At most one of the methods is called, and at once. */
  interface Value {
    void writeJson(Bytes out);

    /**
     * Gives the type of each part of the value with its path, or of the whole with an empty path.
     * It gives none if the value holds only nulls and empty collections.
     */
    void describe(Parts parts);
  }

  /** Takes the description of a value. */
  interface Parts {
    void accept(List<String> path, Type type);

    /** A whole number of JSON. Unless its sender has {@code declared} it so, it may be a double. */
    void acceptWhole(List<String> path, BigInteger number, boolean declared);
  }

  void found(Field struct, String name, Value value);

  /** As {@link #found}, for a field that was not sent and has a default. It makes no row bad. */
  default void foundDefault(Field struct, String name, Value value) {
    found(struct, name, value);
  }

  /** A position among the fields that have been found in this row. */
  int mark();

  /** Says that the fields found since the mark are in the item with this index or key. */
  void wereIn(int mark, Field collection, String item);
}
