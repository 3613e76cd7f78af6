package dev.firth.importworker;

import dev.firth.importworker.input.BadRows;
import dev.firth.importworker.input.InputFile;
import dev.firth.importworker.input.Inputs;
import dev.firth.importworker.input.Range;
import dev.firth.importworker.input.RowFeed;
import dev.firth.importworker.parquet.ParquetRows;
import dev.firth.importworker.parquet.ParquetSlice;
import dev.firth.importworker.parquet.StandardFile;
import dev.firth.importworker.schema.NameSpellings;
import dev.firth.importworker.text.FileColumns;
import dev.firth.importworker.text.Lossless;
import dev.firth.importworker.text.ReadOptions;
import dev.firth.importworker.text.TextFile;
import dev.firth.rowformat.BadValue;
import dev.firth.rowformat.Field;
import dev.firth.rows.RowSchema;
import dev.firth.rows.TextRows;
import dev.firth.rows.text.RowParser;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.jspecify.annotations.Nullable;

/** Reads files of any format, which is told by their content and not by their names. */
record Readers(
    Inputs inputs,
    ReadOptions options,
    NameSpellings spellings,
    @Nullable BadRows badRows,
    Consumer<String> notes,
    RowParser.Screen screen) {
  private static final int SAMPLED_FILES = 16;

  private static final int TRIED_BYTES = 256 << 10;
  private static final List<String> NEVER_EMPTY = List.of(".parquet", ".gz");

  Readers(Inputs inputs, ReadOptions options, Consumer<String> notes) {
    this(inputs, options, NameSpellings.learning(), notes);
  }

  Readers(Inputs inputs, ReadOptions options, NameSpellings spellings, Consumer<String> notes) {
    this(inputs, options, spellings, null, notes, Lossless.screen(options, notes));
  }

  /** Readers whose bad rows go there, in place of ending the reading. */
  Readers settingAside(BadRows rows) {
    return new Readers(inputs, options, spellings, rows, notes, screen);
  }

  Readers with(ReadOptions other) {
    // Rows that are tried out twice must not count twice.
    BadRows afresh = badRows == null ? null : badRows.afresh();
    return new Readers(inputs, other, spellings, afresh, notes, Lossless.screen(other, notes));
  }

  /** Refuses a file whose links give a column other values than its own path does. */
  FileColumns columns(InputFile file) {
    FileColumns columns = new FileColumns(file.uri(), options, spellings);
    for (InputFile link : file.links()) {
      if (!columns.folders().containsAll(columns(link).folders())) {
        throw new FirthException(
            ErrorCode.INVALID,
            "%s and %s are one file, but their folders give it different values. Leave one out, or make it a copy"
                .formatted(file.uri(), link.uri()));
      }
    }
    return columns;
  }

  /** The range's row groups, or nothing if the file is text. */
  Optional<ParquetSlice> parquet(Range range) throws IOException {
    if (range.file().size() == 0 && NEVER_EMPTY.stream().anyMatch(range.file().uri()::endsWith)) {
      throw new FirthException(
          ErrorCode.INVALID,
          range.file().uri() + " has no bytes, so whatever wrote it did not finish");
    }
    return ParquetSlice.isParquet(inputs, range.file())
        ? Optional.of(new ParquetSlice(inputs, range, columns(range.file())))
        : Optional.empty();
  }

  void readText(Range range, RowFeed feed) throws IOException {
    FileColumns columns = columns(range.file());
    new TextFile(inputs, range.file(), columns)
        .read(range, screened(feed, columns), badRows, notes);
    columns.notes().forEach(notes);
  }

  void readParquet(ParquetSlice slice, RowFeed feed) throws IOException {
    ParquetRows.read(slice, screened(feed, slice.columns()), badRows);
  }

  private RowFeed screened(RowFeed feed, FileColumns columns) {
    feed.checkWith(columns);
    feed.screenWith(screen);
    return feed;
  }

  /** Decodes a whole file, a piece at a time. */
  void read(InputFile file, RowFeed feed) throws IOException {
    if (parquet(file.whole()).isEmpty()) {
      readText(file.whole(), feed);
      return;
    }
    for (Range piece : file.whole().cut(Parts.PIECE_BYTES)) {
      ParquetSlice slice = new ParquetSlice(inputs, piece, columns(file));
      if (!slice.isEmpty()) {
        slice.notes(feed.row()).forEach(notes);
        readParquet(slice, feed);
      }
    }
  }

  /**
   * Matches some files' columns and reads their first rows of text, so that most mistakes show
   * before anything is done.
   */
  void tryOut(List<InputFile> files, Schema schema) throws IOException {
    RowSchema rows = RowSchema.unkeyed(schema, PartitionSpec.unpartitioned());
    Field row = Field.row(schema.columns(), PartitionSpec.unpartitioned());
    FolderColumns.requireIn(row, files, this);
    for (InputFile file : sample(files)) {
      Optional<ParquetSlice> slice = parquet(file.whole());
      if (slice.isPresent()) {
        slice.filter(one -> !one.isEmpty()).ifPresent(one -> new StandardFile(one, row));
        continue;
      }
      try {
        readText(
            file.whole(),
            new RowFeed(
                rows,
                TRIED_BYTES,
                _ -> {
                  throw new CancellationException();
                }));
      } catch (CancellationException _) {
        // That many rows fit.
      }
    }
  }

  /** Whether a row of JSON is refused for a field that has no column. Other faults are left. */
  boolean findsUnknownField(Range range, Schema schema) throws IOException {
    InputFile file = range.file();
    try {
      if (!ParquetSlice.isParquet(inputs, file)
          && new TextFile(inputs, file, columns(file)).isJson()) {
        RowSchema rows = RowSchema.unkeyed(schema, PartitionSpec.unpartitioned());
        readText(range, new RowFeed(rows, TRIED_BYTES, TextRows::take));
      }
      return false;
    } catch (FirthException e) {
      return isForUnknownField(e);
    }
  }

  static boolean isForUnknownField(FirthException refusal) {
    return refusal.getCause() instanceof BadValue bad && bad.isUnknownColumn();
  }

  /** A note for each --skip-column that has matched nothing yet. Later rows may still have it. */
  List<String> unusedSkips() {
    return options.skipColumns().stream()
        .filter(name -> !spellings.hasSkipped(name))
        .map(
            "--skip-column '%s' matches no column in the first rows. Spell it as the inputs do"
                ::formatted)
        .toList();
  }

  /** Whether {@link Inference} guesses any type. Parquet declares its own. */
  boolean guessesTypes(List<InputFile> files) throws IOException {
    for (InputFile file : sample(files)) {
      if (!columns(file).folders().isEmpty() || parquet(file.whole()).isEmpty()) {
        return true;
      }
    }
    return false;
  }

  /** The Parquet files with rows in a sample of the files. */
  List<ParquetSlice> sampleOfParquet(List<InputFile> files) throws IOException {
    List<ParquetSlice> slices = new ArrayList<>();
    for (InputFile file : sample(files)) {
      parquet(file.whole()).filter(slice -> !slice.isEmpty()).ifPresent(slices::add);
    }
    return slices;
  }

  /** A few files from across the list. */
  static List<InputFile> sample(List<InputFile> files) {
    int count = Math.min(files.size(), SAMPLED_FILES);
    return IntStream.range(0, count)
        .mapToObj(i -> files.get((int) ((long) i * (files.size() - 1) / Math.max(1, count - 1))))
        .toList();
  }
}
