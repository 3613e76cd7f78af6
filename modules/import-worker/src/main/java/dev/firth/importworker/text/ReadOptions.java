package dev.firth.importworker.text;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.firth.rowformat.Field;
import dev.firth.runtime.Json;
import dev.firth.tables.ImportTables;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What the user says about files, where their content does not settle it. Null means "find out". An
 * import's options are part of its plan, so that all its workers read alike.
 *
 * @param encoding of files that have no byte-order mark; UTF-8 if null
 * @param noHeader whether CSV rows start at once, with the table's columns in order
 * @param header whether the first CSV line names the columns, even if it looks like data
 * @param skipRows how many CSV rows are not data, under the header if there is one
 * @param nullText a CSV cell that stands for null in every column, strings included
 * @param keepTotals whether a last CSV line that looks like totals is a row
 * @param quoting if null, as in CSV, unless a text could as well have none or is Spark's
 * @param ignoreFolderColumns whether to do without the columns that folders' names give
 * @param inferred whether the columns came from a sample of the files, and not from the user
 * @param inferredIds the field IDs of the columns of which that is so, if it is not of all
 * @param skipLines how many lines stand above a text's header or its first row
 * @param skipColumns the inputs' columns that are left out
 * @param ignoreCase whether the inputs may spell one column's name in several ways
 * @param nanos if null, a time that is finer than a microsecond is refused
 * @param emptyCells in rows without a header, the places of the table's fields that have no column
 *     yet. The place -1 stands for any that are not known.
 * @param formerNames of the table's fields, by their IDs
 */
public record ReadOptions(
    @Nullable String encoding,
    @Nullable Character delimiter,
    boolean noHeader,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean header,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) int skipRows,
    @Nullable String nullText,
    @Nullable DateOrder dateOrder,
    @Nullable DecimalMark decimalMark,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean keepTotals,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Quoting quoting,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean ignoreFolderColumns,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean inferred,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<Integer> inferredIds,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer skipLines,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<String> skipColumns,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean ignoreCase,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Nanos nanos,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        Map<Integer, String> emptyCells,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        Map<Integer, Set<String>> formerNames) {
  public static final ReadOptions NONE = Json.MAPPER.convertValue(Map.of(), ReadOptions.class);

  /** A copy with one option changed, which is named as in a plan's JSON. */
  public ReadOptions with(String option, @Nullable Object value) {
    ObjectNode json = Json.MAPPER.valueToTree(this);
    json.set(option, Json.MAPPER.valueToTree(value));
    return Json.MAPPER.convertValue(json, ReadOptions.class);
  }

  public ReadOptions forInferredColumns() {
    return with("inferred", true);
  }

  /** Follows a table's {@code firth.inferred-columns}. */
  public ReadOptions underInferredProperty(String value) {
    return with("inferred", Boolean.parseBoolean(value))
        .with("inferred_ids", ImportTables.fieldIds(value));
  }

  public ReadOptions withFormerNames(Field row) {
    Map<Integer, Set<String>> former = new TreeMap<>();
    row.collectFormerNames(former);
    return with("former_names", former);
  }

  boolean isInferred(Field column) {
    return inferred || (!inferredIds.isEmpty() && inferredIds.contains(column.id));
  }

  /** Follows a table's {@code firth.time.nanos}, unless the user has given {@code --nanos}. */
  public ReadOptions underNanosProperty(String value) {
    return nanos == null && value.equals("truncate") ? with("nanos", Nanos.TRUNCATE) : this;
  }

  /** Whether quotes enclose cells, or are characters like any other. */
  public enum Quoting {
    CSV,

    /** Within quotes, a backslash escapes a quote or a backslash. */
    BACKSLASH,
    NONE
  }

  /** Whether 01/02/2024 is in February or in January. */
  public enum DateOrder {
    DMY,
    MDY
  }

  /** Whether one and a half is 1.5 or 1,5. */
  public enum DecimalMark {
    POINT,
    COMMA
  }

  /** What becomes of times in nanoseconds, for which Iceberg's format 2 has no type. */
  public enum Nanos {
    /** They are cut to the microsecond at or before them. */
    TRUNCATE,

    /** Their columns are inferred as longs, which count nanoseconds since 1970. */
    LONG;

    public static final String ADVICE =
        "Give --nanos truncate to cut it, or --nanos long to keep a new table's times as numbers";
  }
}
