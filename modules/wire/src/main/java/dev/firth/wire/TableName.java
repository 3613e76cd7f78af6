package dev.firth.wire;

/**
 * A table's name. The levels of a nested namespace are joined by dots; no level, and no table name,
 * holds one.
 */
public record TableName(String namespace, String name) {
  /** Parses {@code namespace.table}. */
  public static TableName parse(String text) {
    int dot = text.lastIndexOf('.');
    if (dot <= 0 || dot == text.length() - 1) {
      throw new FirthException(
          ErrorCode.INVALID, "A table is named as namespace.table, not as '" + text + "'");
    }
    return new TableName(text.substring(0, dot), text.substring(dot + 1));
  }

  @Override
  public String toString() {
    return namespace + "." + name;
  }
}
