package dev.firth.importer.parquet;

import com.github.luben.zstd.Zstd;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.column.Encoding;
import org.apache.parquet.column.page.DictionaryPage;
import org.apache.parquet.column.page.PageWriter;
import org.apache.parquet.column.statistics.SizeStatistics;
import org.apache.parquet.column.statistics.Statistics;
import org.apache.parquet.column.statistics.geospatial.GeospatialStatistics;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DictionaryPageHeader;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.Util;
import org.apache.parquet.schema.PrimitiveType;

/** Gathers the pages that Parquet's column writer makes of one chunk, in zstd. */
final class ChunkWriter implements PageWriter {
  static final CompressionCodec CODEC = CompressionCodec.ZSTD;

  private static final int FASTEST = 1;

  /** Longer bounds would swell the footer. Parquet's own file writer has the same limit. */
  private static final int MAX_BOUNDS_BYTES = 4096;

  private final List<ByteBuffer> bytes = new ArrayList<>();
  private final Set<org.apache.parquet.format.Encoding> encodings =
      EnumSet.noneOf(org.apache.parquet.format.Encoding.class);
  private final Statistics<?> statistics;
  private long plainBytes;
  private long dictionaryBytes;

  ChunkWriter(PrimitiveType type) {
    statistics = Statistics.createStats(type);
  }

  List<ByteBuffer> bytes() {
    return bytes;
  }

  long dictionaryBytes() {
    return dictionaryBytes;
  }

  /** Puts what the pages have turned out to be into their chunk's metadata. */
  void describe(ColumnMetaData chunk) {
    var found = new org.apache.parquet.format.Statistics().setNull_count(statistics.getNumNulls());
    if (statistics.hasNonNullValue() && statistics.isSmallerThan(MAX_BOUNDS_BYTES)) {
      found.setMin_value(statistics.getMinBytes()).setMax_value(statistics.getMaxBytes());
      found.setIs_min_value_exact(true).setIs_max_value_exact(true);
    }
    chunk
        .setEncodings(List.copyOf(encodings))
        .setTotal_uncompressed_size(plainBytes)
        .setStatistics(found);
  }

  @Override
  public void writeDictionaryPage(DictionaryPage page) throws IOException {
    PageHeader header =
        new PageHeader()
            .setType(PageType.DICTIONARY_PAGE)
            .setDictionary_page_header(
                new DictionaryPageHeader(page.getDictionarySize(), used(page.getEncoding())));
    bytes.addFirst(page(header, page.getBytes()));
    dictionaryBytes = bytes.getFirst().remaining();
  }

  @Override
  public void writePage(
      BytesInput content,
      int values,
      int rows,
      Statistics<?> bounds,
      SizeStatistics sizes,
      GeospatialStatistics area,
      Encoding repetitions,
      Encoding definitions,
      Encoding encoding)
      throws IOException {
    writePage(content, values, rows, bounds, repetitions, definitions, encoding);
  }

  @Override
  public void writePage(
      BytesInput content,
      int values,
      int rows,
      Statistics<?> bounds,
      Encoding repetitions,
      Encoding definitions,
      Encoding encoding)
      throws IOException {
    statistics.mergeStatistics(bounds);
    PageHeader header =
        new PageHeader()
            .setType(PageType.DATA_PAGE)
            .setData_page_header(
                new DataPageHeader(values, used(encoding), used(definitions), used(repetitions)));
    bytes.add(page(header, content));
  }

  @Override
  @Deprecated
  public void writePage(
      BytesInput content,
      int values,
      Statistics<?> bounds,
      Encoding repetitions,
      Encoding definitions,
      Encoding encoding) {
    throw new UnsupportedOperationException("Parquet's writer gives each page's rows");
  }

  @Override
  public void writePageV2(
      int rows,
      int nulls,
      int values,
      BytesInput repetitions,
      BytesInput definitions,
      Encoding encoding,
      BytesInput content,
      Statistics<?> bounds) {
    throw new UnsupportedOperationException("Only pages of version 1 are written");
  }

  @Override
  public long getMemSize() {
    return plainBytes;
  }

  @Override
  public long allocatedSize() {
    return plainBytes;
  }

  @Override
  public String memUsageString(String prefix) {
    return prefix + plainBytes;
  }

  private ByteBuffer page(PageHeader header, BytesInput content) throws IOException {
    ByteArrayOutputStream plain = new ByteArrayOutputStream(Math.toIntExact(content.size()));
    content.writeAllTo(plain);
    byte[] packed = Zstd.compress(plain.toByteArray(), FASTEST);
    ByteArrayOutputStream page = new ByteArrayOutputStream();
    Util.writePageHeader(
        header.setUncompressed_page_size(plain.size()).setCompressed_page_size(packed.length),
        page);
    plainBytes += page.size() + plain.size();
    page.write(packed);
    return ByteBuffer.wrap(page.toByteArray());
  }

  /** Parquet's writer calls levels that take no bits BIT_PACKED, which some readers refuse. */
  private org.apache.parquet.format.Encoding used(Encoding encoding) {
    String name = encoding.name().replace("BIT_PACKED", "RLE");
    var stored = org.apache.parquet.format.Encoding.valueOf(name);
    encodings.add(stored);
    return stored;
  }
}
