package dev.firth.tables.rules;

import dev.firth.parquet.GroupSize;
import dev.firth.tables.iceberg.DataKey;
import dev.firth.tables.iceberg.Definition;
import dev.firth.tables.manifest.Manifest;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types.NestedField;
import org.jspecify.annotations.Nullable;

/**
 * What a table's properties ask of compaction and retention.
 *
 * @param compactAt how many files that are worth merging make a compaction
 * @param enoughFiles so many are merged without waiting to fill a large file, if the result is not
 *     small. Only a table that sets {@code compactAt} itself has such a number.
 * @param smallBytes the size from which a file is never rewritten
 */
public record UpkeepRules(
    boolean compacts, int compactAt, int enoughFiles, long smallBytes, Optional<MaxAge> maxAge) {
  public static final String COMPACTION = "firth.compaction.enabled";
  public static final String COMPACTION_FILES = "firth.compaction.files";
  public static final String COMPACTION_SMALL_BYTES = "firth.compaction.small-bytes";
  public static final String RETENTION_COLUMN = "firth.retention.column";
  public static final String RETENTION_MS = "firth.retention.ms";

  public static final String LARGE_MANIFEST_FILES = "firth.large-manifest-files";

  private static final int USUAL_LARGE_MANIFEST_FILES = 1_024;
  private static final int USUAL_FILES = 48;
  private static final int MOST_FILES = 256;

  private static final long MOST_SMALL_BYTES = 64 << 20;

  /** Rows may go once their value in a date or timestamp column is this old. */
  public record MaxAge(NestedField column, long ms) {
    /** Rows may stay one such part of the age longer, where that saves much work. */
    public static final int WINDOWS = 8;

    public Limit limit() {
      return new Limit(column.fieldId(), ms);
    }

    /**
     * The time of a file's newest row, from its metrics. A row with a null has no age, so it makes
     * this {@link Long#MAX_VALUE}, and keeps its file.
     */
    public long newestMs(
        @Nullable Map<Integer, ByteBuffer> upperBounds, @Nullable Map<Integer, Long> nullCounts) {
      return nullCounts == null || nullCounts.getOrDefault(column.fieldId(), 1L) > 0
          ? Long.MAX_VALUE
          : boundMs(upperBounds);
    }

    /**
     * Retention has nothing to do with a file until its limit passes this time. Mostly that is the
     * time of the newest row. But the old rows are split off sooner if that one has not come yet,
     * or would keep another for well over twice the age.
     *
     * @param key empty if no node named the file
     */
    public long dueMs(long oldestMs, long newestMs, Optional<DataKey> key, long nowMs) {
      if (newestMs > nowMs) {
        return oldestMs;
      }
      long splitMs = splitMs(oldestMs, key.map(DataKey::wallMs).orElse(oldestMs));
      // A clock that is only a little fast is not worth a copy of each file.
      return newestMs > plus(splitMs, ms / WINDOWS) ? splitMs : newestMs;
    }

    /**
     * Once the limit passes this, a file's oldest row has twice the age. That counts only in a file
     * which is old itself, or one wrong clock would have every new file copied.
     */
    public long splitMs(long oldestMs, long writtenMs) {
      return Math.max(plus(oldestMs, ms), writtenMs);
    }

    private static long plus(long timeMs, long spanMs) {
      return timeMs > Long.MAX_VALUE - spanMs ? Long.MAX_VALUE : timeMs + spanMs;
    }

    /** The time of a bound in a file's metrics, or {@link Long#MAX_VALUE} if it has none. */
    public long boundMs(@Nullable Map<Integer, ByteBuffer> bounds) {
      ByteBuffer bound = bounds == null ? null : bounds.get(column.fieldId());
      return timeMs(bound == null ? null : Conversions.fromByteBuffer(column.type(), bound));
    }

    /** False only if a file's rows are all later than the start of 1970. */
    public boolean mayHaveZero(@Nullable Map<Integer, ByteBuffer> lowerBounds) {
      ByteBuffer bound = lowerBounds == null ? null : lowerBounds.get(column.fieldId());
      return bound == null
          || Conversions.<Number>fromByteBuffer(column.type(), bound).longValue() <= 0;
    }

    /** The end of a date, or a timestamp, from Iceberg's internal form. A null never grows old. */
    public static long timeMs(@Nullable Object value) {
      return switch (value) {
        case Integer day -> TimeUnit.DAYS.toMillis(day + 1L) - 1;
        case Long micros -> Math.floorDiv(micros, 1000);
        case null, default -> Long.MAX_VALUE;
      };
    }
  }

  /** A {@link MaxAge} as a commit carries it. */
  public record Limit(int columnId, long ms) {
    /** Whether a table still lets go of every row that is past this limit. */
    public boolean holdsIn(Definition table) {
      return maxAge(table.properties(), table.schema())
          .filter(age -> age.column().fieldId() == columnId && age.ms() <= ms)
          .isPresent();
    }
  }

  /** Throws INVALID for a property that makes no sense. */
  public static UpkeepRules of(Map<String, String> properties, Schema schema) {
    String enabled = properties.getOrDefault(COMPACTION, "true");
    if (!enabled.equals("true") && !enabled.equals("false")) {
      throw invalid("The property " + COMPACTION + " must be true or false, not '" + enabled + "'");
    }
    largeManifestFiles(properties);
    return new UpkeepRules(
        enabled.equals("true"),
        (int) Settings.number(properties, COMPACTION_FILES, USUAL_FILES, MOST_FILES),
        (int) Settings.number(properties, COMPACTION_FILES, Integer.MAX_VALUE, MOST_FILES),
        Settings.number(
            properties, COMPACTION_SMALL_BYTES, usualSmallBytes(schema), MOST_SMALL_BYTES),
        maxAge(properties, schema));
  }

  /**
   * A flush of this size already costs a query for one key under 3% of its bytes. A higher limit
   * gives fewer files, but has the busiest tables written twice: see
   * journal/decisions/cheaper-flushes-and-merges.md.
   */
  private static long usualSmallBytes(Schema schema) {
    return GroupSize.lastingBytes(schema.idToName().size());
  }

  /** From how many files a manifest is indexed, and shared between roots. */
  public static int largeManifestFiles(Map<String, String> properties) {
    return (int)
        Settings.number(
            properties, LARGE_MANIFEST_FILES, USUAL_LARGE_MANIFEST_FILES, Manifest.FULL_FILES);
  }

  public static Optional<MaxAge> maxAge(Map<String, String> properties, Schema schema) {
    String name = properties.get(RETENTION_COLUMN);
    if ((name != null) != properties.containsKey(RETENTION_MS)) {
      throw invalid(RETENTION_COLUMN + " and " + RETENTION_MS + " must be set together");
    }
    if (name == null) {
      return Optional.empty();
    }
    NestedField column = schema.asStruct().field(name);
    Type.TypeID type = column == null ? null : column.type().typeId();
    if (column == null || (type != Type.TypeID.TIMESTAMP && type != Type.TypeID.DATE)) {
      throw invalid(RETENTION_COLUMN + " must name a timestamp or date column, not '" + name + "'");
    }
    return Optional.of(
        new MaxAge(column, Settings.number(properties, RETENTION_MS, 0, Long.MAX_VALUE)));
  }

  /**
   * The property goes by name, so renames alone could make another column decide what is dropped.
   */
  static void requireSameColumn(TableMetadata before, TableMetadata after) {
    String name = after.properties().get(RETENTION_COLUMN);
    if (name != null
        && name.equals(before.properties().get(RETENTION_COLUMN))
        && before.schema().asStruct().field(name).fieldId()
            != after.schema().asStruct().field(name).fieldId()) {
      throw invalid(
          "Another column cannot take the name '%s' while %s names it. Change or remove the retention first"
              .formatted(name, RETENTION_COLUMN));
    }
  }

  private static FirthException invalid(String message) {
    return new FirthException(ErrorCode.INVALID, message);
  }
}
