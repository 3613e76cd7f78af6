package dev.firth.rowformat;

import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;

/** A value that does not fit its column. Whoever counts the rows turns it into a refusal. */
public final class BadValue extends RuntimeException {
  private static final long serialVersionUID = 1L;
  private static final int QUOTED_CHARS = 80;

  private final String column;
  private final String advice;
  private boolean unknownColumn;

  public BadValue(Field field, String problem) {
    this(field.path, problem);
  }

  public BadValue(String column, String problem) {
    this(column, problem, "A table with firth.bad-rows=rescue keeps such rows, and takes the rest");
  }

  private BadValue(String column, String problem, String advice) {
    super(problem, null, false, false);
    this.column = column;
    this.advice = advice;
  }

  /** The same, with a sentence for a write's sender on what would make the table take the value. */
  public BadValue advising(String sentence) {
    BadValue same = new BadValue(column, getMessage(), sentence);
    same.unknownColumn = unknownColumn;
    return same;
  }

  public String advice() {
    return advice;
  }

  /** Empty if the row as a whole is bad. */
  public String column() {
    return column;
  }

  @Override
  public String getMessage() {
    return String.valueOf(super.getMessage());
  }

  /** For a name that the struct has no field of. */
  public static BadValue unknownColumn(Field struct, String name) {
    BadValue bad =
        new BadValue(
            struct.pathOf(shorten(name)),
            "the table has no such column to write to",
            "A table with firth.unknown-fields=add or rescue takes such fields");
    bad.unknownColumn = true;
    return bad;
  }

  public boolean isUnknownColumn() {
    return unknownColumn;
  }

  public static BadValue doesNotFit(Field field, Object value) {
    return new BadValue(field, shorten(value.toString()) + " does not fit the type " + field.type);
  }

  /** The sender's text, cut to a length that suits a message. */
  public static String shorten(String text) {
    return text.length() <= QUOTED_CHARS ? text : text.substring(0, QUOTED_CHARS) + "...";
  }

  /** Rows are numbered from 1. */
  public FirthException inRow(long row) {
    return in("Row " + row);
  }

  public FirthException in(String place) {
    String where = column.isEmpty() ? place : place + ", column '" + column + "'";
    return new FirthException(ErrorCode.INVALID, where + ": " + getMessage());
  }
}
