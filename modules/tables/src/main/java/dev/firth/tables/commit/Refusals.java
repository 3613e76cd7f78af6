package dev.firth.tables.commit;

import dev.firth.tables.LatestRows;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.TableName;

/** Refusals that several parts of the catalog share. */
public final class Refusals {
  private Refusals() {}

  public static FirthException noSuchTable(TableName name) {
    String hint =
        name.name().endsWith(LatestRows.SUFFIX)
            ? ". A table's latest rows need %s on it, and can only be loaded from the catalog, with the scope 'read' on it"
                .formatted(LatestRows.PROPERTY)
            : "";
    return new FirthException(ErrorCode.NOT_FOUND, "Table does not exist: " + name + hint);
  }

  public static FirthException taken(TableName name, boolean reserved) {
    return new FirthException(
        ErrorCode.CONFLICT,
        "Table already exists: " + name + (reserved ? " (reserved by an open import)" : ""));
  }

  public static FirthException takenByView(TableName name) {
    return new FirthException(ErrorCode.CONFLICT, "View with same name already exists: " + name);
  }

  public static FirthException badName(String name) {
    return new FirthException(
        ErrorCode.INVALID,
        "'%s' cannot be a name: no part may be empty or hold a dot or a control character, and 255 characters are the most (any but ASCII letters, digits, _ and - count as 3 a byte)"
            .formatted(name));
  }

  static FirthException outOfTouch() {
    return new FirthException(ErrorCode.UNAVAILABLE, "The node cannot reach the store");
  }
}
