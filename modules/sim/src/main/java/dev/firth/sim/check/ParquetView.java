package dev.firth.sim.check;

import static java.util.Objects.requireNonNull;

import com.github.luben.zstd.Zstd;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import org.apache.parquet.bytes.ByteBufferInputStream;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.Dictionary;
import org.apache.parquet.column.Encoding;
import org.apache.parquet.column.ValuesType;
import org.apache.parquet.column.page.DictionaryPage;
import org.apache.parquet.column.values.ValuesReader;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.Util;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.parquet.schema.Types;
import org.jspecify.annotations.Nullable;

/** Reads a flat file's integer columns with Apache Parquet's decoders, and without Hadoop. */
final class ParquetView {
  private final byte[] file;
  private final FileMetaData footer;

  ParquetView(byte[] file) throws IOException {
    this.file = file;
    int length = ByteBuffer.wrap(file).order(ByteOrder.LITTLE_ENDIAN).getInt(file.length - 8);
    footer =
        Util.readFileMetaData(new ByteArrayInputStream(file, file.length - 8 - length, length));
  }

  /** The column's values; all null if the file lacks it. */
  List<@Nullable Long> column(String name) throws IOException {
    List<@Nullable Long> values = new ArrayList<>();
    for (RowGroup group : footer.row_groups) {
      for (ColumnChunk chunk : group.columns) {
        if (chunk.meta_data.path_in_schema.getFirst().equals(name)) {
          read(chunk.meta_data, describe(name, chunk.meta_data), values);
        }
      }
    }
    while (values.size() < footer.num_rows) {
      values.add(null);
    }
    return values;
  }

  private ColumnDescriptor describe(String name, ColumnMetaData chunk) {
    // A later column may have a nested field of the same name.
    boolean optional =
        footer.schema.stream()
            .filter(e -> e.name.equals(name))
            .limit(1)
            .anyMatch(e -> e.repetition_type == FieldRepetitionType.OPTIONAL);
    var type = Types.optional(PrimitiveTypeName.valueOf(chunk.type.name())).named(name);
    return new ColumnDescriptor(new String[] {name}, type, 0, optional ? 1 : 0);
  }

  private void read(ColumnMetaData chunk, ColumnDescriptor column, List<@Nullable Long> values)
      throws IOException {
    long start =
        chunk.isSetDictionary_page_offset() ? chunk.dictionary_page_offset : chunk.data_page_offset;
    var in = new ByteArrayInputStream(file, (int) start, (int) chunk.total_compressed_size);
    Dictionary dictionary = null;
    while (in.available() > 0) {
      PageHeader header = Util.readPageHeader(in);
      byte[] page = in.readNBytes(header.compressed_page_size);
      if (chunk.codec == CompressionCodec.ZSTD) {
        page = Zstd.decompress(page, header.uncompressed_page_size);
      }
      if (header.isSetDictionary_page_header()) {
        int size = header.dictionary_page_header.num_values;
        dictionary =
            Encoding.PLAIN.initDictionary(
                column, new DictionaryPage(BytesInput.from(page), size, Encoding.PLAIN));
      } else {
        decode(header, page, column, dictionary, values);
      }
    }
  }

  private static void decode(
      PageHeader header,
      byte[] page,
      ColumnDescriptor column,
      @Nullable Dictionary dictionary,
      List<@Nullable Long> values)
      throws IOException {
    int count = header.data_page_header.num_values;
    Encoding encoding = Encoding.valueOf(header.data_page_header.encoding.name());
    ValuesReader levels = Encoding.RLE.getValuesReader(column, ValuesType.DEFINITION_LEVEL);
    ValuesReader reader =
        encoding.usesDictionary()
            ? encoding.getDictionaryBasedValuesReader(
                column, ValuesType.VALUES, requireNonNull(dictionary))
            : encoding.getValuesReader(column, ValuesType.VALUES);
    ByteBufferInputStream in = ByteBufferInputStream.wrap(ByteBuffer.wrap(page));
    levels.initFromPage(count, in);
    reader.initFromPage(count, in);
    boolean wide = column.getPrimitiveType().getPrimitiveTypeName() == PrimitiveTypeName.INT64;
    for (int i = 0; i < count; i++) {
      boolean present = levels.readInteger() == column.getMaxDefinitionLevel();
      values.add(present ? Long.valueOf(wide ? reader.readLong() : reader.readInteger()) : null);
    }
  }
}
