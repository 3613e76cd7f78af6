package dev.firth.client.schema;

import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;

/** A value that does not fit its type. It gathers the column's path on its way up. */
public final class Misfit extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final ErrorCode code;
  private String path = "";

  Misfit(String problem) {
    this(ErrorCode.INVALID, problem);
  }

  Misfit(ErrorCode code, String problem) {
    super(problem, null, false, false);
    this.code = code;
  }

  static Misfit wrongType(String expected, Object value) {
    return new Misfit("expected " + expected + ", not a " + value.getClass().getTypeName());
  }

  Misfit within(String step) {
    path = path.isEmpty() || path.startsWith("[") ? step + path : step + "." + path;
    return this;
  }

  /** The failure to show, where {@code place} is something like "Row 3". */
  public FirthException at(String place) {
    String column = path.isEmpty() ? "" : ", column '" + path + "'";
    return new FirthException(code, place + column + ": " + getMessage());
  }
}
