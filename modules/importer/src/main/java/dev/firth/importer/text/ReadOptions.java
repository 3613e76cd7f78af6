package dev.firth.importer.text;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * What the user says about files, where their content does not settle it. Null means "find out". An
 * import's options are part of its plan, so that all its workers read alike.
 *
 * @param encoding of files that have no byte-order mark; UTF-8 if null
 * @param noHeader whether CSV rows start at once, with the table's columns in order
 * @param skipRows how many rows under a CSV header are not data, such as a row of units
 * @param nullText a CSV cell that stands for null in every column, strings included
 * @param keepTotals whether a last CSV line that looks like totals is a row
 * @param quoting if null, as in CSV, unless a text could as well have none
 * @param ignoreFolderColumns whether to do without a column that only a folder's name has
 * @param inferred whether the columns came from a sample of the files, and not from the user
 */
public record ReadOptions(
    @Nullable String encoding,
    @Nullable Character delimiter,
    boolean noHeader,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) int skipRows,
    @Nullable String nullText,
    @Nullable DateOrder dateOrder,
    @Nullable DecimalMark decimalMark,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean keepTotals,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Quoting quoting,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean ignoreFolderColumns,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean inferred) {
  public static final ReadOptions NONE =
      new ReadOptions(null, null, false, 0, null, null, null, false, null, false, false);

  public ReadOptions forInferredColumns() {
    return new ReadOptions(
        encoding,
        delimiter,
        noHeader,
        skipRows,
        nullText,
        dateOrder,
        decimalMark,
        keepTotals,
        quoting,
        ignoreFolderColumns,
        true);
  }

  /** Whether quotes enclose cells, or are characters like any other. */
  public enum Quoting {
    CSV,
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
}
