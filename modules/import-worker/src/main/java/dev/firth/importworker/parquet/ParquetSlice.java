package dev.firth.importworker.parquet;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.firth.importworker.input.InputFile;
import dev.firth.importworker.input.Inputs;
import dev.firth.importworker.input.Range;
import dev.firth.importworker.text.FileColumns;
import dev.firth.parquet.footer.Footers;
import dev.firth.parquet.footer.Misfit;
import dev.firth.parquet.footer.StoredArrowSchema;
import dev.firth.parquet.values.PandasIndex;
import dev.firth.parquet.values.Projection;
import dev.firth.rowformat.Field;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;

/** The row groups of a Parquet file whose middles lie in a range. */
public final class ParquetSlice {
  /** Early versions of Parquet's Java writer left a dictionary's header out of a chunk's length. */
  private static final int UNCOUNTED_BYTES = 100;

  private static final byte[] MAGIC = Footers.MAGIC.getBytes(US_ASCII);
  private static final byte[] ENCRYPTED_MAGIC = Footers.ENCRYPTED_MAGIC.getBytes(US_ASCII);

  private final Inputs inputs;
  private final Range range;
  private final FileColumns columns;
  private final FileMetaData footer;
  private final long start;
  private final long end;
  private final long rowsBefore;

  public ParquetSlice(Inputs inputs, Range range, FileColumns columns) throws IOException {
    this.columns = columns;
    this.inputs = inputs;
    this.range = range;
    this.footer = readFooter(inputs, range.file(), columns);
    List<RowGroup> groups = footer.getRow_groups().stream().filter(g -> holds(range, g)).toList();
    this.start = groups.stream().mapToLong(ParquetSlice::start).min().orElse(0);
    this.end = groups.stream().mapToLong(ParquetSlice::end).max().orElse(0);
    this.rowsBefore =
        footer.getRow_groups().stream()
            .takeWhile(group -> !holds(range, group))
            .mapToLong(RowGroup::getNum_rows)
            .sum();
    footer.setRow_groups(groups);
    footer.setNum_rows(groups.stream().mapToLong(RowGroup::getNum_rows).sum());
  }

  /** A CSV header may well start as an encrypted file does, but such a file also ends that way. */
  public static boolean isParquet(Inputs inputs, InputFile file) throws IOException {
    byte[] start = inputs.read(file, 0, MAGIC.length);
    return Arrays.equals(start, MAGIC)
        || (Arrays.equals(start, ENCRYPTED_MAGIC)
            && Arrays.equals(inputs.tail(file, MAGIC.length), ENCRYPTED_MAGIC));
  }

  /** Tables know files by these bytes, so their length must not change. */
  public static byte[] tailWithFooter(Inputs inputs, InputFile file) throws IOException {
    byte[] tail = inputs.tail(file, Footers.FIRST_READ_BYTES);
    int needed = Footers.tailBytes(tail, file.size());
    return needed > tail.length ? inputs.tail(file, needed) : tail;
  }

  static FileMetaData readFooter(Inputs inputs, InputFile file, FileColumns columns)
      throws IOException {
    try {
      FileMetaData footer = Footers.parse(tailWithFooter(inputs, file), file.size());
      rangeIndexes(footer, columns).forEach(index -> index.requireNotOf(footer.getNum_rows()));
      return footer;
    } catch (Misfit e) {
      throw e.of(file.uri());
    }
  }

  public List<PandasIndex> rangeIndexes() {
    return rangeIndexes(footer, columns);
  }

  private static List<PandasIndex> rangeIndexes(FileMetaData footer, FileColumns columns) {
    return PandasIndex.onlyIn(footer).stream().filter(one -> !columns.skips(one.name())).toList();
  }

  public FileColumns columns() {
    return columns;
  }

  public long rows() {
    return footer.getNum_rows();
  }

  public InputFile file() {
    return range.file();
  }

  /** How many of the file's rows come before these. */
  long rowsBefore() {
    return rowsBefore;
  }

  /** For each column that has them, the units that only Arrow's schema gives its numbers. */
  public Map<String, String> units() {
    Map<String, String> units = new TreeMap<>(StoredArrowSchema.units(footer));
    units.keySet().removeIf(columns::skips);
    return units;
  }

  /** The columns whose types it shows, which Arrow's type for nothing but nulls does not. */
  public List<String> typedColumns() {
    List<SchemaElement> leaves =
        footer.getSchema().stream().filter(SchemaElement::isSetType).toList();
    List<ColumnChunk> chunks = footer.getRow_groups().getFirst().getColumns();
    Map<String, Boolean> typed = new TreeMap<>();
    for (int i = 0; i < Math.min(leaves.size(), chunks.size()); i++) {
      LogicalType type = leaves.get(i).getLogicalType();
      typed.merge(
          chunks.get(i).getMeta_data().getPath_in_schema().getFirst(),
          type == null || !type.isSetUNKNOWN(),
          Boolean::logicalAnd);
    }
    typed.values().removeIf(shown -> !shown);
    return List.copyOf(typed.keySet());
  }

  public boolean isEmpty() {
    return footer.getNum_rows() == 0;
  }

  public long bytes() {
    return end - start;
  }

  /** What the user should be told is left out of a table with these columns. */
  public List<String> notes(Field row) {
    return rowsBefore == 0 && footer.getSchema().stream().anyMatch(e -> isRowNumbers(e, row))
        ? List.of(file().uri() + ": left out pandas' unnamed index, which numbers the rows")
        : List.of();
  }

  /** The file's footer, with only these row groups, and without the columns that are left out. */
  FileMetaData footerFor(Field row) {
    return Projection.without(
        footer, e -> columns.skips(e.getName()) || isRowNumbers(e, row) || isEmpty(e, row));
  }

  /** Whether it has Arrow's type for nothing but nulls, and no column in the table. */
  private boolean isEmpty(SchemaElement column, Field row) {
    return column.isSetLogicalType()
        && column.getLogicalType().isSetUNKNOWN()
        && columns.indexOf(row, column.getName()) < 0;
  }

  private boolean isRowNumbers(SchemaElement column, Field row) {
    return PandasIndex.numbersRows(column, footer) && row.indexOf(column.getName()) < 0;
  }

  /** Reads the row groups into memory, for a new file to be made of them. */
  CopiedFile read() throws IOException {
    if (bytes() > CopiedFile.MAX_BYTES) {
      throw new Misfit("its row groups are too large to hold: %d bytes", bytes()).of(file().uri());
    }
    long last = Math.min(end + UNCOUNTED_BYTES, file().size());
    return new CopiedFile(inputs, new Range(file(), start, last));
  }

  /** Where a chunk starts in what {@link #read} gives. */
  int offsetOf(ColumnMetaData chunk) {
    return Math.toIntExact(Footers.start(chunk) - start);
  }

  private static boolean holds(Range range, RowGroup group) {
    if (group.getNum_rows() == 0) {
      return false;
    }
    long middle = (start(group) + end(group)) / 2;
    return range.start() <= middle && middle < range.end();
  }

  private static long start(RowGroup group) {
    return group.getColumns().stream()
        .mapToLong(chunk -> Footers.start(chunk.getMeta_data()))
        .min()
        .orElse(0);
  }

  private static long end(RowGroup group) {
    return group.getColumns().stream()
        .map(ColumnChunk::getMeta_data)
        .mapToLong(column -> Footers.start(column) + column.getTotal_compressed_size())
        .max()
        .orElse(0);
  }
}
