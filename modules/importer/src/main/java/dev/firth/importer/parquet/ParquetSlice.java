package dev.firth.importer.parquet;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.firth.importer.input.InputFile;
import dev.firth.importer.input.Inputs;
import dev.firth.importer.input.Range;
import dev.firth.imports.footer.FileCheck;
import dev.firth.imports.footer.Footers;
import dev.firth.imports.footer.Misfit;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.PartitionSpec;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Util;

/** The row groups of a Parquet file whose middles lie in a range. */
public final class ParquetSlice {
  /** A copy is one buffer and one request. */
  private static final long MAX_COPY_BYTES = (2L << 30) - (64 << 20);

  private static final byte[] MAGIC = Footers.MAGIC.getBytes(US_ASCII);

  private final Inputs inputs;
  private final Range range;
  private final FileMetaData footer;
  private final long start;
  private final long end;
  private final long rowsBefore;

  public ParquetSlice(Inputs inputs, Range range) throws IOException {
    this.inputs = inputs;
    this.range = range;
    this.footer = footer(inputs, range.file());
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
    // Field IDs are those of some other table, and Arrow's stored schema repeats them.
    footer.getSchema().forEach(SchemaElement::unsetField_id);
    footer.unsetKey_value_metadata();
  }

  /** Whether a file that starts with these bytes is Parquet. */
  public static boolean isParquet(byte[] start) {
    return Arrays.equals(start, MAGIC);
  }

  static FileMetaData footer(Inputs inputs, InputFile file) throws IOException {
    try {
      byte[] tail = tail(inputs, file, Footers.FIRST_READ_BYTES);
      int needed = Footers.tailBytes(tail, file.size());
      return Footers.parse(needed > tail.length ? tail(inputs, file, needed) : tail, file.size());
    } catch (Misfit e) {
      throw e.of(file.uri());
    }
  }

  InputFile file() {
    return range.file();
  }

  /** How many of the file's rows come before these. */
  long rowsBefore() {
    return rowsBefore;
  }

  public boolean isEmpty() {
    return footer.getNum_rows() == 0;
  }

  public long bytes() {
    return end - start;
  }

  /** Whether a node would take {@link #copy} as it is. If not, the rows must be decoded. */
  public boolean fits(PartitionSpec spec) {
    try {
      FileCheck.entry(range.file().uri(), bytes(), footer, spec, Map.of());
      return true;
    } catch (Misfit _) {
      return false;
    }
  }

  /** A file of these row groups, byte for byte, under a new footer. */
  public CopiedFile copy() throws IOException {
    if (bytes() > MAX_COPY_BYTES) {
      throw new Misfit("its row groups are too large to hold: %d bytes", bytes()).of(file().uri());
    }
    ByteArrayOutputStream moved = new ByteArrayOutputStream();
    Util.writeFileMetaData(movedFooter(), moved);
    moved.write(
        ByteBuffer.allocate(Integer.BYTES).order(LITTLE_ENDIAN).putInt(moved.size()).array());
    moved.write(MAGIC);
    return new CopiedFile(MAGIC, inputs, new Range(file(), start, end), moved.toByteArray());
  }

  /** Page indexes and Bloom filters lie outside the row groups, and are left behind. */
  private FileMetaData movedFooter() {
    long shift = MAGIC.length - start;
    FileMetaData moved = footer.deepCopy();
    for (RowGroup group : moved.getRow_groups()) {
      group.setFile_offset(start(group) + shift).unsetOrdinal();
      for (ColumnChunk chunk : group.getColumns()) {
        chunk.setFile_offset(0);
        chunk.unsetColumn_index_offset();
        chunk.unsetColumn_index_length();
        chunk.unsetOffset_index_offset();
        chunk.unsetOffset_index_length();
        ColumnMetaData column = chunk.getMeta_data();
        column.setData_page_offset(column.getData_page_offset() + shift);
        if (column.getDictionary_page_offset() > 0) {
          column.setDictionary_page_offset(column.getDictionary_page_offset() + shift);
        }
        column.unsetIndex_page_offset();
        column.unsetBloom_filter_offset();
        column.unsetBloom_filter_length();
      }
    }
    return moved;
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

  private static byte[] tail(Inputs inputs, InputFile file, int length) throws IOException {
    return inputs.read(file, Math.max(0, file.size() - length), length);
  }
}
