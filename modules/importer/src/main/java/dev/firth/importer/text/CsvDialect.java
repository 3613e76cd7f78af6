package dev.firth.importer.text;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvRecord;
import dev.firth.importer.input.RowFeed;
import dev.firth.importer.schema.ColumnNames;
import dev.firth.importer.schema.Widening;
import dev.firth.rows.format.BadValue;
import dev.firth.rows.format.Field;
import java.io.IOException;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.nio.charset.CharacterCodingException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/** A CSV text: its syntax, its header, and what stands above that. */
final class CsvDialect implements Dialect {
  private static final int SAMPLE_RECORDS = 10_000;
  private static final int PROBE_RECORDS = 20;

  private final TextHead head;
  private final ReadOptions options;
  private final CsvSyntax syntax;
  private final List<CsvRecord> titles;
  private final @Nullable CsvRecord header;

  /** How many cells the first row has, or 0 if there is none. */
  private final int width;

  CsvDialect(TextHead head, ReadOptions options) {
    this.head = head;
    this.options = options;
    this.syntax = CsvSyntax.detect(head, options);
    List<CsvRecord> records =
        syntax.records(head.sample(), head.whole()).limit(PROBE_RECORDS + 1).toList();
    int at = options.noHeader() || records.isEmpty() ? -1 : headerIndex(records);
    this.titles = records.subList(0, Math.max(0, at));
    this.header = at < 0 ? null : records.get(at);
    this.width = at + 1 < records.size() ? records.get(at + 1).getFieldCount() : 0;
  }

  private Stream<CsvRecord> sampledRows() {
    return syntax
        .records(head.sample(), head.whole())
        .limit(SAMPLE_RECORDS)
        .skip(header == null ? 0 : titles.size() + 1);
  }

  /** A title fills a cell or two. The header is the first record to fill most of what rows do. */
  private static int headerIndex(List<CsvRecord> records) {
    List<CsvRecord> first = records.subList(0, Math.min(records.size(), PROBE_RECORDS));
    long[] filled =
        first.stream().mapToLong(CsvSyntax::filled).filter(n -> n > 1).sorted().toArray();
    long usual = filled.length == 0 ? 1 : filled[filled.length / 2];
    return IntStream.range(0, first.size())
        .filter(i -> 2 * CsvSyntax.filled(first.get(i)) > usual)
        .findFirst()
        .orElse(0);
  }

  @Override
  public Type rowType() {
    List<String> names = header == null ? numbered() : names(header);
    long odd = names.stream().filter(name -> !name.isEmpty() && looksLikeData(name)).count();
    // Taking a row for the header loses it, and anything above it too.
    if (header != null && odd > 0 && (2 * odd >= names.size() || !titles.isEmpty())) {
      throw new BadLine(
          header.getStartingLineNumber(),
          "this looks like data, not like column names. Give --no-header or a --schema");
    }
    List<CsvRecord> rows = sampledRows().toList();
    List<Type> rough = IntStream.range(0, names.size()).mapToObj(i -> roughType(rows, i)).toList();
    Spelling spelling = spelling(rough);
    List<Types.NestedField> fields = new ArrayList<>();
    for (int i = 0; i < names.size(); i++) {
      Type type = rough.get(i);
      String name = names.get(i);
      if (!name.isEmpty()) {
        fields.add(
            Widening.field(
                name, Spelling.isNumber(type) ? numberType(rows, i, name, spelling) : type));
      }
    }
    return Types.StructType.of(fields);
  }

  @Override
  public boolean splitsAtLines() {
    return true;
  }

  @Override
  public boolean startsRecord(String text) {
    return syntax.startsWithRecords(text, PROBE_RECORDS, width);
  }

  @Override
  public void read(Body body, RowFeed feed) throws IOException {
    Field[] columns = columns(feed.row());
    List<Type> types =
        Arrays.stream(columns).map(f -> f == null ? Widening.NOTHING : f.type).toList();
    CellText text = CellText.of(head.charset(), syntax.delimiter());
    CsvRows cells =
        new CsvRows(
            feed.row(), columns, spelling(types), text, options.nullText(), syntax.padded());
    long headerLine = header != null && body.isFirst() ? header.getStartingLineNumber() : 0;
    try (Reader content = text.reader(body.open())) {
      for (CsvRows record : syntax.reader().build(cells, content)) {
        if (record.line() > headerLine && !record.isBlank()) {
          feed.add(record);
        }
      }
    } catch (BadValue bad) {
      throw new BadLine(cells.line(), bad);
    } catch (CsvParseException e) {
      String problem = String.valueOf((e.getCause() == null ? e : e.getCause()).getMessage());
      throw new BadLine(
          cells.line(), "malformed CSV: " + problem.replaceAll(" (in|at|\\().*line.*", ""));
    } catch (UncheckedIOException e) {
      if (e.getCause() instanceof CharacterCodingException) {
        throw BadLine.undecodable(cells.line(), head.charset());
      }
      throw e.getCause();
    }
  }

  @Override
  public Optional<String> note() {
    return titles.stream()
        .findFirst()
        .map(
            first ->
                "%s: skipped %d line(s) above the header, starting with '%s'"
                    .formatted(head.name(), titles.size(), BadValue.shorten(first.getField(0))));
  }

  /** The table's column for each cell of a record; null for a cell that has no name. */
  private @Nullable Field[] columns(Field row) {
    if (header == null) {
      if (!options.noHeader() && !head.whole()) {
        throw new BadLine(1, "there is no header within the first megabyte");
      }
      return row.children;
    }
    List<String> names = names(header);
    Field[] columns = new Field[names.size()];
    for (int i = 0; i < columns.length; i++) {
      int at = ColumnNames.indexOf(row, names.get(i));
      if (at < 0 && !names.get(i).isEmpty()) {
        throw new BadLine(
            header.getStartingLineNumber(), BadValue.unknownColumn(row, names.get(i)));
      } else if (at >= 0 && Arrays.asList(columns).contains(row.children[at])) {
        throw twice(header, names.get(i));
      }
      columns[i] = at < 0 ? null : row.children[at];
    }
    return columns;
  }

  private Spelling spelling(List<Type> types) {
    Spelling.Sample sample =
        wanted ->
            sampledRows()
                .flatMap(
                    row ->
                        IntStream.range(0, Math.min(types.size(), row.getFieldCount()))
                            .filter(i -> wanted.test(types.get(i)))
                            .mapToObj(row::getField));
    return new Spelling(options, sample, syntax.delimiter() == ';');
  }

  private Type roughType(List<CsvRecord> rows, int column) {
    Type type = Widening.NOTHING;
    for (CsvRecord row : rows) {
      if (!type.equals(Types.StringType.get()) && hasValue(row, column)) {
        type = Widening.merge(type, CellTypes.of(row.getField(column)), "", true);
      }
    }
    return type;
  }

  private Type numberType(List<CsvRecord> rows, int column, String name, Spelling spelling) {
    Type type = Widening.NOTHING;
    for (CsvRecord row : rows) {
      if (hasValue(row, column)) {
        try {
          String number = spelling.standard(Types.DoubleType.get(), name, row.getField(column));
          type = Widening.merge(type, CellTypes.ofNumber(number), name, true);
        } catch (BadValue bad) {
          throw new BadLine(row.getStartingLineNumber(), bad);
        }
      }
    }
    return type;
  }

  private boolean hasValue(CsvRecord row, int column) {
    return column < row.getFieldCount()
        && !Spelling.isNull(row.getField(column))
        && !row.getField(column).equals(options.nullText());
  }

  private static boolean looksLikeData(String name) {
    return !CellTypes.of(name).equals(Types.StringType.get());
  }

  private List<String> numbered() {
    return IntStream.rangeClosed(1, width).mapToObj(i -> "column_" + i).toList();
  }

  private static List<String> names(CsvRecord header) {
    List<String> names = header.getFields().stream().map(String::strip).toList();
    for (int i = 0; i < names.size(); i++) {
      if (!names.get(i).isEmpty() && names.indexOf(names.get(i)) < i) {
        throw twice(header, names.get(i));
      }
    }
    return names;
  }

  private static BadLine twice(CsvRecord header, String name) {
    return new BadLine(header.getStartingLineNumber(), new BadValue(name, "it is named twice"));
  }
}
