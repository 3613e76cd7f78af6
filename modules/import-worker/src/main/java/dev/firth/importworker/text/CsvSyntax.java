package dev.firth.importworker.text;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import dev.firth.importworker.text.ReadOptions.Quoting;
import java.io.StringReader;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How a CSV text separates its cells.
 *
 * @param padded whether a space follows each delimiter, and is no part of the next cell
 * @param quoting null if nothing settles it
 */
record CsvSyntax(char delimiter, boolean padded, @Nullable Quoting quoting) {
  /** The parser must have a quote. No decoded cell starts with the second half of a pair. */
  private static final char NO_QUOTE = Character.MAX_LOW_SURROGATE;

  private static final String DELIMITERS = ",;\t|";
  private static final int JUDGED_LINES = 100;
  private static final int SEARCHED_CHARS = 64 << 10;

  /** How many lines lie in records of the commonest number of cells, and that number. */
  private record Fit(CsvSyntax syntax, long lines, int width) {}

  private static final Comparator<Fit> BETTER =
      Comparator.comparingLong(Fit::lines).thenComparingInt(Fit::width);

  /**
   * The one delimiter that cuts the most lines into the same number of cells. Records would be no
   * measure, since a wrong delimiter makes one of each line within quotes.
   */
  static CsvSyntax detect(TextHead head, ReadOptions options) {
    if (options.quoting() == Quoting.BACKSLASH && !head.isBytewise()) {
      throw new BadLine(1, "--quoting backslash needs UTF-8, or an encoding of one byte");
    }
    String candidates = options.delimiter() == null ? DELIMITERS : options.delimiter().toString();
    int searched = Math.min(head.sample().length(), SEARCHED_CHARS);
    List<Fit> fits =
        candidates
            .chars()
            .filter(c -> c == candidates.charAt(0) || head.sample().indexOf(c, 0, searched) >= 0)
            .mapToObj(c -> fit((char) c, options.quoting(), head))
            .sorted(BETTER.reversed())
            .toList();
    Fit best = fits.getFirst();
    if (best.lines() > 0 && fits.size() > 1 && best.lines() == fits.get(1).lines()) {
      throw new BadLine(
          1,
          "cells could be separated by '%s' or by '%s'. Say which with --delimiter"
              .formatted(best.syntax().delimiter(), fits.get(1).syntax().delimiter()));
    }
    return best.syntax();
  }

  char quote() {
    return quoting == Quoting.NONE ? NO_QUOTE : '"';
  }

  /** Databases and shell tools put tabs or bars between cells, and no quotes around them. */
  boolean mayLackQuoting() {
    return quoting == null && delimiter != ',' && delimiter != ';';
  }

  CsvReader.CsvReaderBuilder reader() {
    return CsvReader.builder()
        .fieldSeparator(delimiter)
        .quoteCharacter(quote())
        .trimWhitespacesAroundQuotes(padded)
        .allowUnclosedQuote(false)
        .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
        .missingFieldStrategy(FieldMismatchStrategy.IGNORE);
  }

  /** A text's records that are not blank, read on demand, up to any malformed one. */
  Stream<CsvRecord> records(String text, boolean whole) {
    return allRecords(text, whole).filter(record -> filled(record) > 0);
  }

  /** As {@link #records}, with blank rows and empty lines. */
  Stream<CsvRecord> allRecords(String text, boolean whole) {
    Iterator<CsvRecord> reader =
        reader()
            .skipEmptyLines(false)
            .allowUnclosedQuote(true)
            .ofCsvRecord(new StringReader(standard(text)))
            .iterator();
    return Stream.generate(() -> next(reader, whole))
        .takeWhile(Optional::isPresent)
        .map(Optional::orElseThrow);
  }

  private String standard(String text) {
    return quoting == Quoting.BACKSLASH && text.contains("\\")
        ? BackslashEscapes.toStandard(text, this)
        : text;
  }

  /** Unless the text is whole, its last record is left out. */
  private static Optional<CsvRecord> next(Iterator<CsvRecord> reader, boolean whole) {
    try {
      return reader.hasNext()
          ? Optional.of(reader.next()).filter(_ -> whole || reader.hasNext())
          : Optional.empty();
    } catch (CsvParseException _) {
      return Optional.empty();
    }
  }

  /** Whether a text that may be cut short starts with well-formed records of this many cells. */
  boolean startsWithRecords(String text, int count, int width) {
    try {
      List<CsvRecord> first =
          reader().allowUnclosedQuote(true).ofCsvRecord(new StringReader(standard(text))).stream()
              .filter(record -> filled(record) > 0)
              .limit(count + 1L)
              .toList();
      return first.size() > 1
          && first.subList(0, first.size() - 1).stream()
              .allMatch(record -> record.getFieldCount() == width);
    } catch (CsvParseException _) {
      return false;
    }
  }

  static long filled(CsvRecord record) {
    long filled = 0;
    for (int i = 0; i < record.getFieldCount(); i++) {
      filled += record.getField(i).isBlank() ? 0 : 1;
    }
    return filled;
  }

  private static Fit fit(char delimiter, @Nullable Quoting given, TextHead head) {
    Quoting quoting =
        given == null
                && head.sample().contains("\\\"")
                && head.isBytewise()
                && BackslashEscapes.judge(
                        head.sample(), new CsvSyntax(delimiter, false, null), head.whole())
                    == Quoting.BACKSLASH
            ? Quoting.BACKSLASH
            : given;
    List<CsvRecord> loosely =
        new CsvSyntax(delimiter, true, quoting)
            .records(head.sample(), head.whole())
            .limit(JUDGED_LINES)
            .toList();
    CsvSyntax syntax = new CsvSyntax(delimiter, isPadded(delimiter, loosely, head), quoting);
    Map<Integer, Long> widths = new HashMap<>();
    long left = JUDGED_LINES;
    for (CsvRecord record : loosely) {
      long lines =
          String.join(",", record.getFields())
              .lines()
              .filter(one -> !one.isBlank())
              .limit(left)
              .count();
      widths.merge(record.getFieldCount(), lines, Long::sum);
      left -= lines;
    }
    return widths.entrySet().stream()
        .filter(width -> width.getKey() > 1)
        .map(width -> new Fit(syntax, width.getValue(), width.getKey()))
        .max(BETTER)
        .orElse(new Fit(syntax, 0, 1));
  }

  /** Judged from the first of the widest records, which is the header where there is one. */
  private static boolean isPadded(char delimiter, List<CsvRecord> records, TextHead head) {
    return records.stream()
        .max(Comparator.comparingInt(CsvRecord::getFieldCount))
        .flatMap(
            widest -> head.sample().lines().skip(widest.getStartingLineNumber() - 1).findFirst())
        .filter(line -> line.indexOf(delimiter) >= 0)
        .filter(line -> line.replace(delimiter + " ", "").indexOf(delimiter) < 0)
        .isPresent();
  }
}
