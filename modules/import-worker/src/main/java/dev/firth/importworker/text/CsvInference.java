package dev.firth.importworker.text;

import de.siegmar.fastcsv.reader.CsvRecord;
import dev.firth.importworker.schema.Widening;
import dev.firth.importworker.text.ReadOptions.DecimalMark;
import dev.firth.rowformat.BadValue;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;

/** Finds the types of a CSV text's columns from a sample of its rows. */
final class CsvInference {
  private final List<CsvRecord> rows;
  private final ReadOptions options;
  private final char delimiter;
  private final Map<Integer, Type> roughTypes = new HashMap<>();

  CsvInference(List<CsvRecord> rows, ReadOptions options, char delimiter) {
    this.rows = rows;
    this.options = options;
    this.delimiter = delimiter;
  }

  /** Every number is a double until the file's decimal mark is known. */
  Type roughType(int column) {
    return roughTypes.computeIfAbsent(column, _ -> roughType(rows, column));
  }

  Type roughType(List<CsvRecord> some, int column) {
    Type type = Widening.NOTHING;
    Iterator<String> cells = values(some, column).iterator();
    while (cells.hasNext() && !type.equals(Types.StringType.get())) {
      String cell = cells.next();
      boolean list = options.decimalMark() == DecimalMark.POINT && isOnlyAList(cell);
      type = Widening.merge(type, list ? Types.StringType.get() : CellTypes.of(cell), "", true);
    }
    return type;
  }

  private static boolean isOnlyAList(String cell) {
    return cell.indexOf(',') >= 0
        && Numbers.read(cell.strip(), DecimalMark.POINT) == null
        && Numbers.read(cell.strip(), DecimalMark.COMMA) != null;
  }

  Type numberType(int column, String name, Spelling spelling) {
    Type type = Widening.NOTHING;
    List<CsvRecord> tooLong = new ArrayList<>();
    for (CsvRecord row : rows) {
      if (hasValue(row, column)) {
        try {
          Type wider =
              Widening.merge(type, numberType(row.getField(column), name, spelling), name, true);
          if (wider.equals(Types.StringType.get())) {
            tooLong.add(row);
          } else {
            type = wider;
          }
        } catch (BadValue bad) {
          throw new BadLine(row.getStartingLineNumber(), bad);
        }
      }
    }
    // Where such numbers are the rule, they are codes or exact decimals, which text keeps.
    if (type.equals(Widening.NOTHING)
        || tooLong.size() > Math.max(1, values(rows, column).count() / 3)) {
      return Types.StringType.get();
    } else if (!tooLong.isEmpty()) {
      throw new BadLine(
          tooLong.getFirst().getStartingLineNumber(),
          new BadValue(
              name,
              "no long or double holds both '%s' and the other numbers exactly. Choose a double, a decimal or a string with --schema, or by adding the column"
                  .formatted(BadValue.shorten(tooLong.getFirst().getField(column)))));
    }
    if (options.decimalMark() == null
        && spelling.mark() != DecimalMark.COMMA
        && Spelling.isNumber(type)
        && ThousandsCommas.doubtful(values(rows, column).toList()).orElse(null)
            instanceof String cell) {
      throw new BadLine(
          lineOf(cell, column),
          new BadValue(
              name,
              "'%s' could be a number or a list. Give --decimal-mark point for a number, or a --schema to keep it as text"
                  .formatted(BadValue.shorten(cell))));
    }
    return type;
  }

  private static Type numberType(String cell, String name, Spelling spelling) {
    if (CellTypes.isPlainNumber(cell)) {
      if (cell.indexOf('.') < 0) {
        return Types.LongType.get();
      } else if (spelling.mark() == DecimalMark.POINT) {
        return Types.DoubleType.get();
      }
    }
    return CellTypes.ofNumber(spelling.standard(Types.DoubleType.get(), name, cell));
  }

  /** Refuses a column that is to be of numbers, though its cells could be lists. */
  void requireNoLists(List<String> names, List<Type> types) {
    List<Integer> numbers =
        IntStream.range(0, types.size())
            .filter(i -> Spelling.isNumber(types.get(i)))
            .boxed()
            .toList();
    boolean hasDecimalCommas =
        delimiter == ';'
            || numbers.stream()
                .flatMap(i -> values(rows, i))
                .anyMatch(DecimalCommas::isUnmistakable);
    for (int column : numbers) {
      Optional<String> cell =
          DecimalCommas.doubtful(values(rows, column).toList(), hasDecimalCommas);
      if (cell.isPresent()) {
        throw new BadLine(
            lineOf(cell.get(), column),
            new BadValue(
                names.get(column),
                ("'%s' could be a number or a list. Give --decimal-mark comma for a number,"
                        + " or --decimal-mark point to keep it as text in a new table")
                    .formatted(BadValue.shorten(cell.get()))));
      }
    }
  }

  private long lineOf(String cell, int column) {
    return rows.stream()
        .filter(row -> hasValue(row, column) && row.getField(column).strip().equals(cell))
        .findFirst()
        .orElseThrow()
        .getStartingLineNumber();
  }

  private Stream<String> values(List<CsvRecord> some, int column) {
    return some.stream().filter(row -> hasValue(row, column)).map(row -> row.getField(column));
  }

  boolean hasValue(CsvRecord row, int column) {
    return column < row.getFieldCount()
        && !Spelling.isNull(row.getField(column))
        && !row.getField(column).equals(options.nullText());
  }
}
