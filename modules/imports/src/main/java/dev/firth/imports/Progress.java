package dev.firth.imports;

import dev.firth.tables.ImportTables.Part;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/**
 * The parts of a plan that have a record.
 *
 * @param wonMs when the store got each of those records
 */
record Progress(Plan plan, SortedMap<Integer, PartRecord> parts, List<Long> wonMs) {
  private static final int MISSING_NAMED = 20;

  List<Integer> missing() {
    return IntStream.range(0, plan.request().parts())
        .filter(part -> !parts.containsKey(part))
        .boxed()
        .toList();
  }

  List<Integer> withBadRows() {
    return parts.entrySet().stream()
        .filter(part -> part.getValue().badRows() > 0)
        .map(Map.Entry::getKey)
        .toList();
  }

  long sum(ToLongFunction<PartRecord> figure) {
    return parts.values().stream().mapToLong(figure).sum();
  }

  /** What a commit adds. Throws unless every part is here, with the rows that were expected. */
  List<Part> manifests() {
    List<Integer> missing = missing();
    if (!missing.isEmpty()) {
      throw conflict(
          "%d of its %d parts are missing: %s"
              .formatted(
                  missing.size(),
                  plan.request().parts(),
                  missing.stream().limit(MISSING_NAMED).toList()));
    }
    Long expected = plan.request().expectedRows();
    long rows = sum(PartRecord::rows);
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
        ErrorCode.CONFLICT, "Import " + plan.id() + " cannot commit: " + reason);
  }
}
