package dev.firth.importworker.text;

import dev.firth.importworker.input.RowFeed;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.function.Predicate;
import org.apache.iceberg.types.Type;
import org.jspecify.annotations.Nullable;

/** The form of one text, as judged from its head. Its methods throw {@link BadLine}. */
interface Dialect {
  /** A run of whole records, without any byte-order mark. */
  interface Body {
    InputStream open() throws IOException;

    /** All of the text that the run is part of, or null if that cannot be read again. */
    default @Nullable InputStream openWhole() throws IOException {
      return null;
    }

    /** Whether the run begins where the text does. */
    boolean isFirst();

    boolean canReopen();

    /** Where bad rows go, or null if the first ends the reading. */
    default @Nullable RejectedLines rejected() {
      return null;
    }

    /** Whether the run ends where the text does. */
    default boolean isLast() {
      return true;
    }
  }

  static Dialect of(TextHead head, FileColumns file) {
    head.requireNoJsonUnderComments();
    return head.isJson() ? new JsonDialect(head, file) : new CsvDialect(head, file);
  }

  /** The struct that the head's rows suggest. */
  Type rowType() throws IOException;

  /**
   * As {@link #rowType} for some columns only, from wherever in the body they have values. A
   * malformed row ends the search, and is refused when it is loaded.
   */
  Type typesOf(Predicate<String> columns, Body body) throws IOException;

  /** The head's rows, each as a text that tells it from other rows. */
  TextStart.Rows rows() throws IOException;

  /** Whether line ends are likely to be ends of records. */
  boolean splitsAtLines();

  /** Whether some text from the middle of the file looks as if it starts with a record. */
  boolean startsRecord(String text);

  /** Fails if the body ends within a record. Lines are counted from the body's start. */
  void read(Body body, RowFeed feed) throws IOException;

  /** What the user should be told was left out. */
  List<String> notes();

  /** Refuses a text whose last line may not be meant as a row. */
  default void checkEnd(String tail) {}
}
