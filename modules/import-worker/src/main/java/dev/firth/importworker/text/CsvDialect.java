package dev.firth.importworker.text;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvRecord;
import dev.firth.importworker.input.RowFeed;
import dev.firth.importworker.schema.Widening;
import dev.firth.rowformat.BadValue;
import dev.firth.rowformat.Field;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.nio.charset.CharacterCodingException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/** A CSV text: its syntax, its header, and what stands above that. */
final class CsvDialect implements Dialect {
  static final int PROBE_RECORDS = 20;

  /** To judge the type of a column that is empty in the sample. */
  private static final int ENOUGH_VALUES = 10_000;

  private final TextHead head;
  private final ReadOptions options;
  private final FileColumns file;
  private final CsvSyntax syntax;
  private final @Nullable CsvHeader header;

  /** How many cells the first row has, or 0 if there is none. */
  private final int width;

  /** Where the header or the last row skipped starts, or 0 if there is neither. */
  private final long lastHeaderLine;

  CsvDialect(TextHead head, FileColumns file) {
    this.head = head;
    this.file = file;
    this.options = file.options();
    this.syntax = CsvSyntax.detect(head, options);
    List<CsvRecord> records =
        syntax.records(head.sample(), head.whole()).limit(PROBE_RECORDS).toList();
    if (options.noHeader() || records.isEmpty()) {
      this.header = null;
    } else if (options.skipLines() != null || options.header()) {
      this.header = new CsvHeader(List.of(), records.getFirst());
    } else {
      this.header = CsvHeader.among(records);
    }
    this.lastHeaderLine =
        records.isEmpty()
            ? 0
            : HeaderRows.lastLine(
                header == null ? head.skippedLines() : header.line(),
                syntax.allRecords(head.sample(), head.whole()),
                options.skipRows());
    this.width = sampledRows().findFirst().map(CsvRecord::getFieldCount).orElse(0);
    if (header != null && head.undecodableLine() <= header.line()) {
      throw new BadLine(head.undecodableLine(), BadLine.notIn(head.charset()));
    }
    records.stream()
        .filter(record -> record.getStartingLineNumber() <= lastHeaderLine && hasHole(record))
        .findFirst()
        .ifPresent(
            record -> {
              throw new BadLine(record.getStartingLineNumber(), BadLine.ZERO_BYTES);
            });
    if (syntax.mayLackQuoting()) {
      requireNoJoinedLinesAboveRows(
          new JoinedLines(syntax.delimiter(), header == null ? width : header.width()));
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
        .filter(record -> record.getStartingLineNumber() > lastHeaderLine);
  }

  private static boolean hasHole(CsvRecord record) {
    return record.getFields().stream()
        .anyMatch(
            cell -> cell.indexOf(0) >= 0 && CsvRows.hasHole(cell.toCharArray(), 0, cell.length()));
  }

  /** A row that is torn or damaged is refused when it is read, and says nothing about types. */
  private boolean isSound(CsvRecord row) {
    return row.getFieldCount() >= (header == null ? width : header.width()) && !hasHole(row);
  }

  private List<CsvRecord> soundRows() {
    return sampledRows().filter(this::isSound).toList();
  }

  @Override
  public Type rowType() {
    List<CsvRecord> rows = soundRows();
    CsvInference sample = new CsvInference(rows, options, syntax.delimiter());
    if (header != null) {
      // A comma within a single column's cells would be in quotes, and the other delimiters not.
      if (options.delimiter() == null
          && syntax.delimiter() != ','
          && header.couldBeOfOneColumn(rows)) {
        throw new BadLine(
            1,
            "this could be a title, or the name of the only column. Give --skip-lines %d for the first, or --delimiter , for the second"
                .formatted(header.line() - 1));
      }
      header.requireFitToInferFrom(rows, sample::roughType, options.header());
      HeaderRows.requireNone(header.names(), rows, sample::roughType, options.skipRows());
    }
    return struct(sample, _ -> true);
  }

  @Override
  public Type typesOf(Predicate<String> columns, Body body) throws IOException {
    List<String> names = names();
    int[] cells =
        IntStream.range(0, names.size()).filter(i -> columns.test(names.get(i))).toArray();
    if (cells.length == 0) {
      return Types.StructType.of();
    }
    int[] values = new int[names.size()];
    int unfilled = cells.length;
    List<CsvRecord> rows = new ArrayList<>();
    CsvInference found = new CsvInference(rows, options, syntax.delimiter());
    try (Reader content = new InputStreamReader(open(body), head.charset())) {
      Iterator<CsvRecord> records = syntax.reader().ofCsvRecord(content).iterator();
      while (unfilled > 0 && records.hasNext()) {
        CsvRecord row = records.next();
        boolean useful = false;
        if (row.getStartingLineNumber() > lastHeaderLine
            && isSound(row)
            && (header == null || !header.isRepeatedBy(row))) {
          for (int cell : cells) {
            if (values[cell] < ENOUGH_VALUES && found.hasValue(row, cell)) {
              useful = true;
              unfilled -= ++values[cell] == ENOUGH_VALUES ? 1 : 0;
            }
          }
        }
        if (useful) {
          rows.add(row);
        }
      }
    } catch (CsvParseException _) {
      // No row after a malformed one is loaded.
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
    return struct(found, columns);
  }

  /** A cell without a name is called by its number. */
  private List<String> names() {
    if (header == null) {
      Map<Integer, String> empty = CsvLayout.emptyCells(width, file);
      return IntStream.range(0, width)
          .mapToObj(i -> empty.getOrDefault(i, CsvHeader.numbered(i)))
          .toList();
    }
    List<String> given = header.names();
    return IntStream.range(0, given.size())
        .mapToObj(i -> given.get(i).isEmpty() ? CsvHeader.numbered(i) : given.get(i))
        .toList();
  }

  private boolean isNameless(int cell) {
    return header != null && header.names().get(cell).isEmpty();
  }

  private Type struct(CsvInference sample, Predicate<String> columns) {
    Predicate<String> taken = columns.and(name -> !file.skips(name));
    List<String> names = names();
    List<Type> rough =
        IntStream.range(0, names.size())
            .mapToObj(i -> taken.test(names.get(i)) ? sample.roughType(i) : Widening.NOTHING)
            .toList();
    Spelling spelling = spelling(rough, options.forInferredColumns());
    if (mayHaveLists(spelling)) {
      sample.requireNoLists(names, rough);
    }
    List<Types.NestedField> fields = new ArrayList<>();
    for (int i = 0; i < names.size(); i++) {
      Type type = rough.get(i);
      String name = names.get(i);
      if (taken.test(name) && !(isNameless(i) && type.equals(Widening.NOTHING))) {
        fields.add(
            Widening.field(
                name, Spelling.isNumber(type) ? sample.numberType(i, name, spelling) : type));
      }
    }
    return Types.StructType.of(fields);
  }

  /** Whether commas would be taken for decimal marks, though the user has not said so. */
  private boolean mayHaveLists(Spelling spelling) {
    return options.decimalMark() == null
        && head.sample().indexOf(syntax.delimiter() == ',' ? '"' : ',') >= 0
        && spelling.mark() == ReadOptions.DecimalMark.COMMA;
  }

  /** The first has the header too. */
  @Override
  public TextStart.Rows rows() {
    List<String> rows = new ArrayList<>();
    String names = header == null ? "" : String.join("\0", header.names()) + "\n";
    sampledRows()
        .forEach(
            row -> rows.add((rows.isEmpty() ? names : "") + String.join("\0", row.getFields())));
    boolean ended = head.sample().endsWith("\n") || head.sample().endsWith("\r");
    return new TextStart.Rows(rows, head.whole() && !ended);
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
    CsvLayout layout = layout(feed.row());
    CellText text = CellText.of(head.charset(), syntax.delimiter());
    long headerLine = body.isFirst() ? lastHeaderLine : 0;
    CsvRows cells = cells(feed.row(), layout, text);
    cells.setAsideInto(body.rejected());
    if (body.rejected() instanceof RejectedLines rejected && header instanceof CsvHeader own) {
      rejected.checkWith((row, line) -> own.requireNoOther(line, row, syntax.delimiter()));
    }
    // The parser of padded cells gives copies, whose places in the text are not known.
    if (feed.takesColumns()
        && cells.isFlat()
        && text instanceof CellText.Undecoded
        && !syntax.padded()) {
      CsvBatch batch = new CsvBatch(headerLine);
      readColumns(body, batch, new CsvColumns(feed, layout, cells, batch, options));
      return;
    }
    cells.skipThrough(headerLine);
    try (Reader content = text.reader(open(body))) {
      if (feed.mayRenew() || !body.canReopen()) {
        CsvReplay record = new CsvReplay();
        naming(body, record::line, () -> readLive(content, record, cells, layout, text, feed));
      } else {
        naming(body, cells::line, () -> readRows(content, cells, feed));
      }
    }
  }

  private InputStream open(Body body) throws IOException {
    if (options.quoting() == ReadOptions.Quoting.BACKSLASH) {
      return new BackslashEscapes(body.open(), syntax, null);
    } else if (options.quoting() != null || !head.isBytewise()) {
      return body.open();
    }
    BackslashEscapes.Judge judge =
        () -> {
          try (InputStream all = body.openWhole()) {
            return all == null
                ? BackslashEscapes.judge(head.sample(), syntax, false)
                : BackslashEscapes.judge(all, syntax, true);
          }
        };
    return new BackslashEscapes(body.open(), syntax, judge);
  }

  private CsvRows cells(Field row, CsvLayout layout, CellText text) {
    List<Type> types =
        Arrays.stream(layout.columns()).map(f -> f == null ? Widening.NOTHING : f.type).toList();
    Spelling spelling = spelling(types, options);
    if (options.inferred() && mayHaveLists(spelling)) {
      List<String> names =
          Arrays.stream(layout.columns()).map(f -> f == null ? "" : f.name).toList();
      new CsvInference(soundRows(), options, syntax.delimiter()).requireNoLists(names, types);
    }
    CsvRows cells = new CsvRows(row, layout, spelling, text, file, syntax);
    if (header != null) {
      cells.refuseRepeatsOf(header.record().getFields());
    }
    return cells;
  }

  private void readColumns(Body body, CsvBatch batch, CsvColumns columns) throws IOException {
    try (Reader content = batch.reader(open(body))) {
      for (CsvBatch _ : syntax.reader().build(batch, content)) {
        if (batch.isFull()) {
          columns.drain();
        }
      }
    } catch (CsvParseException e) {
      // An earlier record may be bad too.
      columns.drain();
      rejectIfLast(body, malformed(batch.line(), e));
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
    columns.drain();
  }

  private void readRows(Reader content, CsvRows cells, RowFeed feed) throws IOException {
    for (CsvRows record : syntax.reader().build(cells, content)) {
      record.addTo(feed);
    }
  }

  /** A row that may be totals waits for the next one, since a pipe's end cannot be foreseen. */
  private void readLive(
      Reader content,
      CsvReplay record,
      CsvRows first,
      CsvLayout layout,
      CellText text,
      RowFeed feed)
      throws IOException {
    CsvRows cells = first;
    CsvReplay held = null;
    for (CsvReplay _ : syntax.reader().build(record, content)) {
      if (!record.into(cells).takeAsRow()) {
        continue;
      }
      if (held != null) {
        cells = add(held, held.into(cells), layout, text, feed);
        record.into(cells);
      }
      held = !options.keepTotals() && Totals.mayBe(record.cells()) ? record.copy() : null;
      if (held == null) {
        cells = add(record, cells, layout, text, feed);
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
  private CsvRows add(CsvReplay record, CsvRows given, CsvLayout first, CellText text, RowFeed feed)
      throws IOException {
    CsvRows cells = given;
    do {
      try {
        feed.add(cells);
        break;
      } catch (BadValue bad) {
        if (!feed.renew()) {
          // An option would mend all such rows, and a node would store the cells that are left out.
          if (!feed.rescuesRows()
              || bad.isUnknownColumn()
              || Spelling.asksForOption(bad)
              || !options.skipColumns().isEmpty()) {
            throw new BadLine(record.line(), bad);
          }
          CsvMisfit misfit = new CsvMisfit(record, text, syntax.delimiter(), bad);
          misfit.requireHarmless(header == null ? width : header.width(), header);
          feed.addMisfit(misfit.line(feed.row(), cells));
          break;
        }
        Field row = feed.row();
        cells = cells(row, header == null ? first.byNameIn(row, file) : layout(row), text);
      }
    } while (record.into(cells).isRow());
    return cells;
  }

  private interface Reading {
    void run() throws IOException;
  }

  /** Gives the reading's failures their line. */
  private void naming(Body body, LongSupplier line, Reading reading) throws IOException {
    try {
      reading.run();
    } catch (BadValue bad) {
      throw new BadLine(line.getAsLong(), bad);
    } catch (CsvParseException e) {
      rejectIfLast(body, malformed(line.getAsLong(), e));
    } catch (UncheckedIOException e) {
      if (e.getCause() instanceof CharacterCodingException) {
        throw BadLine.undecodable(line.getAsLong(), head.charset());
      }
      throw e.getCause();
    }
  }

  /** Nothing shows where a malformed record ends, unless it is a torn last line. */
  private static void rejectIfLast(Body body, BadLine malformed) throws IOException {
    RejectedLines rejected = body.rejected();
    if (rejected == null || !body.isLast() || !rejected.isLast(malformed.line(), body)) {
      throw malformed;
    }
    rejected.add(malformed, malformed.line());
  }

  private BadLine malformed(long line, CsvParseException e) {
    // The parser wraps what its input throws. That is about the whole file, and not one bad row.
    if (e.getCause() instanceof BadLine ofInput) {
      throw new BadLine(line, ofInput.problem());
    }
    String problem = String.valueOf((e.getCause() == null ? e : e.getCause()).getMessage());
    String hint = syntax.mayLackQuoting() ? " (if quotes are plain text, give --quoting none)" : "";
    if (options.quoting() == null) {
      hint += " (if backslashes escape quotes, as Spark's do, give --quoting backslash)";
    }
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
    if (options.quoting() == null && syntax.quoting() != null) {
      notes.add(
          head.name()
              + ": it is CSV only if backslashes within quotes are escapes, as Spark's are, and is read so");
    }
    return notes;
  }

  @Override
  public void checkEnd(String tail) {
    if (!options.keepTotals()) {
      Totals.requireNoneAtEnd(head.name(), tail, syntax);
    }
  }

  private CsvLayout layout(Field row) {
    if (header == null && !options.noHeader() && !head.whole()) {
      throw new BadLine(1, "there is no header within the first megabyte");
    }
    return header == null
        ? CsvLayout.byPosition(row, width, file)
        : CsvLayout.of(row, header, file);
  }

  private Spelling spelling(List<Type> types, ReadOptions given) {
    Spelling.Sample sample =
        wanted ->
            sampledRows()
                .flatMap(
                    row ->
                        IntStream.range(0, Math.min(types.size(), row.getFieldCount()))
                            .filter(i -> wanted.test(types.get(i)))
                            .mapToObj(row::getField));
    return new Spelling(given, sample, syntax.delimiter());
  }
}
