package dev.firth.imports;

import dev.firth.tables.ImportTables.Part;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;

/** The parts of a plan that have a record. */
record Progress(Tally tally, SortedMap<Integer, PartRecord> parts) {
  private static final int MISSING_NAMED = 20;

  Plan plan() {
    return tally.plan();
  }

  /** What a commit adds. Throws unless every part is here, with the rows that were expected. */
  List<Part> manifests() {
    List<Integer> missing = tally.missing();
    if (!missing.isEmpty()) {
      throw conflict(
          "%d of its %d parts are missing: %s"
              .formatted(
                  missing.size(),
                  plan().request().parts(),
                  missing.stream().limit(MISSING_NAMED).toList()));
    }
    Long expected = plan().request().expectedRows();
    long rows = tally.sum(Tally.Count::rows);
    if (expected != null && expected != rows) {
      throw conflict("its plan expects %d rows, and its parts have %d".formatted(expected, rows));
    }
    return won();
  }

  /** The manifests of the parts that have rows. */
  List<Part> won() {
    return parts.values().stream().map(PartRecord::manifest).filter(Objects::nonNull).toList();
  }

  private FirthException conflict(String reason) {
    return new FirthException(
        ErrorCode.CONFLICT, "Import " + plan().id() + " cannot commit: " + reason);
  }
}
