package dev.firth.tables;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.firth.rows.StreamLayout;
import dev.firth.tables.iceberg.Definition;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.util.List;
import java.util.random.RandomGenerator;
import org.apache.iceberg.types.Types.NestedField;
import org.jspecify.annotations.Nullable;

/**
 * What a head says of the table of each key's latest row. That table has no head of its own, so it
 * is dropped, restored and collected with its source.
 *
 * @param column the field ID of the column that orders a key's rows
 * @param counter that of the head which this was made from. Only work on a later head replaces it.
 * @param sequence the number of that head's version
 * @param manifestList that version's, if the source had one
 * @param schemaId the source's at that time, or -1 while the first version is awaited
 * @param stem how the URIs of this version's objects start. Null if there is no version.
 * @param fileBytes the size of each data file
 * @param obstacle why no version could be made
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record LatestRows(
    int column,
    long counter,
    long sequence,
    @Nullable String manifestList,
    int schemaId,
    long madeMs,
    @Nullable String stem,
    List<Long> fileBytes,
    @Nullable String obstacle) {
  public static final String PROPERTY = "firth.latest-by";

  /** Follows the source's name. */
  public static final String SUFFIX = "__latest";

  /** A snapshot's ID has its source's version above so many random bits. */
  private static final int RANDOM_BITS = 20;

  /** No version yet, and none will be taken that was made from a head up to this counter. */
  public static LatestRows awaited(int column, long counter) {
    return new LatestRows(column, counter, -1, null, -1, 0, null, List.of(), null);
  }

  /** What a table keeps once it has this definition. Throws INVALID if that cannot work. */
  public static @Nullable LatestRows under(
      Definition table, @Nullable LatestRows kept, long counter) {
    String name = table.properties().get(PROPERTY);
    if (name == null) {
      return null;
    }
    NestedField by = table.schema().asStruct().field(name);
    if (by == null || !by.type().toString().matches("timestamp(tz)?|date|int|long|float|double")) {
      throw invalid("must name a timestamp, date, int, long, float or double column, not " + name);
    } else if (!table.properties().containsKey(StreamLayout.KEY_PROPERTY)) {
      throw invalid("needs a key, which " + StreamLayout.KEY_PROPERTY + " names");
    } else if (!table.collectsGarbage()) {
      throw invalid("replaces its files every few seconds, so gc.enabled cannot be false");
    }
    return kept != null && kept.column == by.fieldId() ? kept : awaited(by.fieldId(), counter);
  }

  /** A scan's report names only the snapshot, which by then may have been replaced. */
  public long newSnapshotId(RandomGenerator random) {
    return (sequence << RANDOM_BITS) | random.nextLong(1, 1 << RANDOM_BITS);
  }

  /** The source's version that this or an earlier snapshot was made from. */
  public long sequenceOf(long snapshotId) {
    return Math.clamp(snapshotId >> RANDOM_BITS, 0, Math.max(0, sequence));
  }

  public boolean follows(@Nullable LatestRows kept) {
    return kept != null && column == kept.column && counter > kept.counter;
  }

  public String fileUri(int number) {
    return stem + "-" + number + ".parquet";
  }

  public boolean reaches(String uri) {
    return stem != null && uri.startsWith(stem);
  }

  private static FirthException invalid(String problem) {
    return new FirthException(ErrorCode.INVALID, PROPERTY + " " + problem);
  }
}
