package dev.firth.rows;

import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.util.List;

/** Refuses a write for the rows that do not fit its table. */
public final class BadRows extends FirthException {
  private static final long serialVersionUID = 1L;

  /**
   * One row that does not fit.
   *
   * @param row counted from 1
   * @param column empty if the row as a whole is bad
   */
  public record Row(int row, String column, String message) {}

  private final transient List<Row> rows;

  BadRows(String message, List<Row> rows) {
    super(ErrorCode.INVALID, message);
    this.rows = rows;
  }

  public List<Row> rows() {
    return rows;
  }
}
