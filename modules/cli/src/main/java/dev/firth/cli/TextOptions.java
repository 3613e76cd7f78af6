package dev.firth.cli;

import dev.firth.importworker.text.ReadOptions;
import java.nio.charset.Charset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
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
      paramLabel = "csv|backslash|none",
      description =
          "Quotes enclose cells, also with backslash escapes, or are plain text (csv; backslash for Spark's files).")
  ReadOptions.@Nullable Quoting quoting;

  @Option(names = "--no-header", description = "CSV files have the table's columns, in order.")
  boolean noHeader;

  @Option(
      names = "--header",
      description = "A CSV file's first line names its columns, even by numbers.")
  boolean header;

  @Option(
      names = "--skip-rows",
      paramLabel = "N",
      description =
          "CSV rows that are not data, such as units: under the header, or with --no-header the first (0).")
  int skipRows;

  @Option(
      names = "--skip-lines",
      paramLabel = "N",
      description = "Lines of text above the header or the first row (titles and # comments).")
  @Nullable Integer skipLines;

  @Option(
      names = "--skip-column",
      paramLabel = "NAME",
      description = "Leaves out a column of the inputs. May be repeated.")
  List<String> skipColumns = new ArrayList<>();

  @Option(
      names = "--ignore-case",
      description = "The inputs spell one column in several ways, such as speed and Speed.")
  boolean ignoreCase;

  @Option(
      names = "--nanos",
      paramLabel = "truncate|long",
      description =
          "Cuts times to microseconds, or keeps nanoseconds since 1970 in a long (refuses them).")
  ReadOptions.@Nullable Nanos nanos;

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
      description = "How to read 1,234 or 3,10, if no number in the file settles it.")
  ReadOptions.@Nullable DecimalMark decimalMark;

  @Option(
      names = "--ignore-folder-columns",
      description = "Takes no columns from folder names such as depot=north.")
  boolean ignoreFolderColumns;

  ReadOptions settings() {
    String between = "tab".equals(delimiter) || "\\t".equals(delimiter) ? "\t" : delimiter;
    if (between != null && between.length() != 1) {
      throw new IllegalArgumentException(
          "--delimiter must be one character, not '" + between + "'");
    }
    if (header && noHeader) {
      throw new IllegalArgumentException("Give only one of --header and --no-header");
    }
    if (skipRows < 0 || (skipLines != null && skipLines < 0)) {
      throw new IllegalArgumentException("--skip-rows and --skip-lines cannot be negative");
    }
    return new ReadOptions(
        encoding == null ? null : encoding.name(),
        between == null ? null : between.charAt(0),
        noHeader,
        header,
        skipRows,
        nullText,
        dateOrder,
        decimalMark,
        keepTotals,
        quoting,
        ignoreFolderColumns,
        false,
        List.of(),
        skipLines,
        List.copyOf(skipColumns),
        ignoreCase,
        nanos,
        Map.of(),
        Map.of());
  }
}
