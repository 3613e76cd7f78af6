package dev.firth.importer.text;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvRecord;
import dev.firth.importer.input.RowFeed;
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
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/** A CSV text: its syntax, its header, and what stands above that. */
final class CsvDialect implements Dialect {
  private static final int SAMPLE_RECORDS = 10_000;
  static final int PROBE_RECORDS = 20;

  private final TextHead head;
  private final ReadOptions options;
  private final CsvSyntax syntax;
  private final @Nullable CsvHeader header;

  /** How many cells the first row has, or 0 if there is none. */
  private final int width;

  /** Where the header or the last row skipped under it starts, or 0 if there is no header. */
  private final long lastHeaderLine;

  CsvDialect(TextHead head, ReadOptions options) {
    this.head = head;
    this.options = options;
    this.syntax = CsvSyntax.detect(head, options);
    List<CsvRecord> records =
        syntax.records(head.sample(), head.whole()).limit(PROBE_RECORDS).toList();
    this.header = options.noHeader() || records.isEmpty() ? null : CsvHeader.among(records);
    this.lastHeaderLine =
        header == null
            ? 0
            : HeaderRows.lastLine(
                header, syntax.allRecords(head.sample(), head.whole()), options.skipRows());
    this.width = sampledRows().findFirst().map(CsvRecord::getFieldCount).orElse(0);
    if (header != null && head.undecodableLine() <= header.line()) {
      throw new BadLine(head.undecodableLine(), BadLine.notIn(head.charset()));
    }
    if (header != null && syntax.mayLackQuoting()) {
      requireNoJoinedLinesAboveRows(new JoinedLines(syntax.delimiter(), header.width()));
    }
  }

  /** The header and the records that are left out never reach {@link CsvRows#encode}. */
  private void requireNoJoinedLinesAboveRows(JoinedLines joined) {
    Optional<CsvRecord> first =
        syntax
            .records(head.sample(), head.whole())
            .takeWhile(record -> record.getStartingLineNumber() <= lastHeaderLine)
            .filter(joined::couldBeRows)
            .findFirst();
    if (first.isPresent()) {
      throw new BadLine(first.get().getStartingLineNumber(), JoinedLines.REFUSAL);
    }
  }

  private Stream<CsvRecord> sampledRows() {
    return syntax
        .records(head.sample(), head.whole())
        .filter(record -> record.getStartingLineNumber() > lastHeaderLine)
        .limit(SAMPLE_RECORDS);
  }

  @Override
  public List<String> columnNames() {
    return header == null
        ? IntStream.range(0, width).mapToObj(CsvHeader::numbered).toList()
        : header.names();
  }

  @Override
  public Type rowType() {
    List<CsvRecord> rows = sampledRows().toList();
    if (header != null) {
      // A comma within a single column's cells would be in quotes, and the other delimiters not.
      if (options.delimiter() == null
          && syntax.delimiter() != ','
          && header.couldBeOfOneColumn(rows)) {
        throw new BadLine(
            1,
            "this could be a title, or the name of the only column. Give --delimiter '%s' for the first, or --delimiter , for the second"
                .formatted(syntax.delimiter()));
      }
      header.requireFitToInferFrom(rows, column -> roughType(rows, column));
      HeaderRows.requireNone(header.names(), rows, this::roughType, options.skipRows());
    }
    List<String> names = columnNames();
    List<Type> rough = IntStream.range(0, names.size()).mapToObj(i -> roughType(rows, i)).toList();
    Spelling spelling = spelling(rough);
    List<Types.NestedField> fields = new ArrayList<>();
    for (int i = 0; i < names.size(); i++) {
      Type type = rough.get(i);
      String name = names.get(i).isEmpty() ? CsvHeader.numbered(i) : names.get(i);
      if (!names.get(i).isEmpty() || !type.equals(Widening.NOTHING)) {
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
    CellText text = CellText.of(head.charset(), syntax.delimiter());
    long headerLine = body.isFirst() ? lastHeaderLine : 0;
    CsvRows cells = cells(feed.row(), columns, text);
    // The parser of padded cells gives copies, whose places in the text are not known.
    if (feed.takesColumns()
        && cells.isFlat()
        && text instanceof CellText.Undecoded
        && !syntax.padded()) {
      CsvBatch batch = new CsvBatch(headerLine);
      readColumns(body, batch, new CsvColumns(feed, columns, cells, batch, options));
      return;
    }
    cells.skipThrough(headerLine);
    try (Reader content = text.reader(body.open())) {
      if (feed.mayRenew() || !body.canReopen()) {
        CsvReplay record = new CsvReplay();
        naming(record::line, () -> readLive(content, record, cells, text, feed));
      } else {
        naming(cells::line, () -> readRows(content, cells, feed));
      }
    }
  }

  private CsvRows cells(Field row, @Nullable Field[] columns, CellText text) {
    List<Type> types =
        Arrays.stream(columns).map(f -> f == null ? Widening.NOTHING : f.type).toList();
    CsvRows cells = new CsvRows(row, columns, spelling(types), text, options, syntax);
    if (header != null) {
      cells.refuseRepeatsOf(header.record().getFields());
    }
    return cells;
  }

  private void readColumns(Body body, CsvBatch batch, CsvColumns columns) throws IOException {
    try (Reader content = batch.reader(body.open())) {
      for (CsvBatch _ : syntax.reader().build(batch, content)) {
        if (batch.isFull()) {
          columns.drain();
        }
      }
    } catch (CsvParseException e) {
      // An earlier record may be bad too.
      columns.drain();
      throw malformed(batch.line(), e);
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
    columns.drain();
  }

  private void readRows(Reader content, CsvRows cells, RowFeed feed) throws IOException {
    for (CsvRows record : syntax.reader().build(cells, content)) {
      if (record.isRow()) {
        feed.add(record);
      }
    }
  }

  /** A row that may be totals waits for the next one, since a pipe's end cannot be foreseen. */
  private void readLive(
      Reader content, CsvReplay record, CsvRows first, CellText text, RowFeed feed)
      throws IOException {
    List<String> names = Arrays.stream(feed.row().children).map(field -> field.name).toList();
    CsvRows cells = first;
    CsvReplay held = null;
    for (CsvReplay _ : syntax.reader().build(record, content)) {
      if (!record.into(cells).isRow()) {
        continue;
      }
      if (held != null) {
        cells = add(held, held.into(cells), names, text, feed);
        record.into(cells);
      }
      held = !options.keepTotals() && Totals.mayBe(record.cells()) ? record.copy() : null;
      if (held == null) {
        cells = add(record, cells, names, text, feed);
      }
    }
    if (held != null) {
      throw Totals.refusal(head.name(), String.join("" + syntax.delimiter(), held.cells()));
    }
  }

  /**
   * Adds the record that the cells have been given. If it does not fit and the table has changed,
   * it is tried again. Returns the cells for the next one.
   */
  private CsvRows add(
      CsvReplay record, CsvRows given, List<String> names, CellText text, RowFeed feed)
      throws IOException {
    CsvRows cells = given;
    do {
      try {
        feed.add(cells);
        break;
      } catch (BadValue bad) {
        if (!feed.renew()) {
          throw new BadLine(record.line(), bad);
        }
        Field row = feed.row();
        cells = cells(row, header == null ? named(names, row) : columns(row), text);
      }
    } while (record.into(cells).isRow());
    return cells;
  }

  /** Without a header, cells keep the names that their places had when the reading began. */
  private static Field[] named(List<String> names, Field row) {
    List<Field> columns = new ArrayList<>();
    for (String name : names) {
      int at = row.indexOf(name);
      if (at < 0 || columns.contains(row.children[at])) {
        throw BadValue.unknownColumn(row, name);
      }
      columns.add(row.children[at]);
    }
    return columns.toArray(Field[]::new);
  }

  private interface Reading {
    void run() throws IOException;
  }

  /** Gives the reading's failures their line. */
  private void naming(LongSupplier line, Reading reading) throws IOException {
    try {
      reading.run();
    } catch (BadValue bad) {
      throw new BadLine(line.getAsLong(), bad);
    } catch (CsvParseException e) {
      throw malformed(line.getAsLong(), e);
    } catch (UncheckedIOException e) {
      if (e.getCause() instanceof CharacterCodingException) {
        throw BadLine.undecodable(line.getAsLong(), head.charset());
      }
      throw e.getCause();
    }
  }

  private BadLine malformed(long line, CsvParseException e) {
    String problem = String.valueOf((e.getCause() == null ? e : e.getCause()).getMessage());
    String hint = syntax.mayLackQuoting() ? " (if quotes are plain text, give --quoting none)" : "";
    return new BadLine(
        line, "malformed CSV: " + problem.replaceAll(" (in|at|\\().*line.*", "") + hint);
  }

  @Override
  public List<String> notes() {
    List<String> notes = new ArrayList<>();
    if (header != null && !header.titles().isEmpty()) {
      notes.add(
          "%s: skipped %d line(s) above the header, starting with '%s'"
              .formatted(
                  head.name(),
                  header.titles().size(),
                  BadValue.shorten(header.titles().getFirst().getField(0))));
    }
    return notes;
  }

  @Override
  public void checkEnd(String tail) {
    if (!options.keepTotals()) {
      Totals.requireNoneAtEnd(head.name(), tail, syntax);
    }
  }

  private @Nullable Field[] columns(Field row) {
    if (header == null && !options.noHeader() && !head.whole()) {
      throw new BadLine(1, "there is no header within the first megabyte");
    }
    return header == null ? row.children : header.columns(row);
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
    return new Spelling(options, sample, syntax.delimiter());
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
}
