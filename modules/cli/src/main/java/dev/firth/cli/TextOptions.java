package dev.firth.cli;

import dev.firth.importer.text.ReadOptions;
import java.nio.charset.Charset;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** What a user can say about files whose content leaves it open. */
final class TextOptions {
  @Option(
      names = "--encoding",
      paramLabel = "NAME",
      description = "Of text without a byte-order mark (UTF-8).")
  @Nullable Charset encoding;

  @Option(
      names = "--delimiter",
      paramLabel = "CHAR",
      description = "Between CSV cells; 'tab' for a tab (found from the file).")
  @Nullable String delimiter;

  @Option(
      names = "--quoting",
      paramLabel = "csv|none",
      description = "Whether quotes enclose cells, or are plain text (csv).")
  ReadOptions.@Nullable Quoting quoting;

  @Option(names = "--no-header", description = "CSV files have the table's columns, in order.")
  boolean noHeader;

  @Option(
      names = "--skip-rows",
      paramLabel = "N",
      description = "Rows under a CSV header that are not data, such as units (0).")
  int skipRows;

  @Option(names = "--keep-totals", description = "A last CSV line that looks like totals is a row.")
  boolean keepTotals;

  @Option(
      names = "--null-text",
      paramLabel = "TEXT",
      description = "A CSV cell that means null, in string columns too.")
  @Nullable String nullText;

  @Option(
      names = "--date-order",
      paramLabel = "dmy|mdy",
      description = "How to read 01/02/2024, if no date in the file settles it.")
  ReadOptions.@Nullable DateOrder dateOrder;

  @Option(
      names = "--decimal-mark",
      paramLabel = "point|comma",
      description = "How to read 1,234, if no number in the file settles it.")
  ReadOptions.@Nullable DecimalMark decimalMark;

  @Option(
      names = "--ignore-folder-columns",
      description = "Do without columns that are only in folder names, such as depot=north.")
  boolean ignoreFolderColumns;

  ReadOptions settings() {
    String between = "tab".equals(delimiter) || "\\t".equals(delimiter) ? "\t" : delimiter;
    if (between != null && between.length() != 1) {
      throw new IllegalArgumentException(
          "--delimiter must be one character, not '" + between + "'");
    }
    if (skipRows < 0 || (skipRows > 0 && noHeader)) {
      throw new IllegalArgumentException("--skip-rows is a number of rows under a header");
    }
    return new ReadOptions(
        encoding == null ? null : encoding.name(),
        between == null ? null : between.charAt(0),
        noHeader,
        skipRows,
        nullText,
        dateOrder,
        decimalMark,
        keepTotals,
        quoting,
        ignoreFolderColumns,
        false);
  }
}
