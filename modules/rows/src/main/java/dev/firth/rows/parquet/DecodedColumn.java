package dev.firth.rows.parquet;

import dev.firth.rows.format.Bytes;
import dev.firth.rows.format.RowBytes;
import dev.firth.rows.parquet.Leaf.Physical;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.Util;

/**
 * One column of several files, end to end, as a byte for each level and plain values. It reads only
 * the encodings that {@link Chunk} writes.
 */
final class DecodedColumn {
  /** Well above what a merge should need. A file that claims more is refused, not believed. */
  private static final int MAX_BYTES = 128 << 20;

  private static final int MAX_LEVELS = 48 << 20;

  final Leaf leaf;
  final Bytes values;
  final Bytes defs;
  final Bytes reps;

  private final Workspace workspace;
  private final Bytes dictionary = new Bytes(0);
  private int[] entryStarts = {};

  /** The index is the column's place among the files' leaves. */
  DecodedColumn(Leaf leaf, int index, List<StoredFile> files, Workspace workspace) {
    List<ColumnMetaData> chunks = new ArrayList<>();
    List<byte[]> holders = new ArrayList<>();
    long levels = 0;
    long valueBytes = 0;
    for (StoredFile file : files) {
      for (var group : file.footer.getRow_groups()) {
        ColumnMetaData chunk = group.getColumns().get(index).getMeta_data();
        chunks.add(chunk);
        holders.add(file.bytes);
        levels += chunk.getNum_values();
        long present = chunk.getNum_values() - chunk.getStatistics().getNull_count();
        valueBytes +=
            leaf.width() > 0 ? present * leaf.width() : chunk.getTotal_uncompressed_size();
      }
    }
    this.leaf = leaf;
    this.workspace = workspace;
    this.values = new Bytes(within(valueBytes, MAX_BYTES), MAX_BYTES);
    this.defs = new Bytes(within(levels, MAX_LEVELS), (int) levels);
    this.reps = new Bytes(leaf.maxRep() > 0 ? (int) levels : 0, (int) levels);
    for (int i = 0; i < chunks.size(); i++) {
      readChunk(holders.get(i), chunks.get(i));
    }
    if (defs.size() != levels) {
      throw new IllegalArgumentException(
          "The pages of " + leaf.path() + " do not match the footer");
    }
  }

  /** The end of the value that starts at the given index. */
  int endOfValue(int at) {
    return at + (leaf.width() > 0 ? leaf.width() : Integer.BYTES + values.getInt(at));
  }

  private void readChunk(byte[] file, ColumnMetaData chunk) {
    long start =
        chunk.isSetDictionary_page_offset()
            ? chunk.getDictionary_page_offset()
            : chunk.getData_page_offset();
    int end = Math.toIntExact(start + chunk.getTotal_compressed_size());
    int at = (int) start;
    while (at < end) {
      ArrayInput in = new ArrayInput(file, at, end - at);
      PageHeader header = header(in);
      at = end - in.available();
      int stored = within(header.getCompressed_page_size(), end - at);
      ByteBuffer page =
          chunk.getCodec() == CompressionCodec.ZSTD
              ? workspace.decompress(
                  file, at, stored, within(header.getUncompressed_page_size(), MAX_BYTES))
              : RowBytes.littleEndian(ByteBuffer.wrap(file, at, stored));
      if (header.isSetDictionary_page_header()) {
        readDictionary(page, header.getDictionary_page_header().getNum_values());
      } else {
        var data = header.getData_page_header();
        readPage(page, data.getNum_values(), data.getEncoding() != Encoding.PLAIN);
      }
      at += stored;
    }
  }

  private void readDictionary(ByteBuffer page, int entries) {
    dictionary.truncate(0);
    dictionary.put(page, page.position(), page.remaining());
    entryStarts = new int[within(entries, dictionary.size()) + 1];
    for (int i = 0; i < entries; i++) {
      int at = entryStarts[i];
      entryStarts[i + 1] =
          at + (leaf.width() > 0 ? leaf.width() : Integer.BYTES + dictionary.getInt(at));
    }
  }

  private void readPage(ByteBuffer page, int levels, boolean indexed) {
    if (leaf.maxRep() > 0) {
      Levels.read(page, leaf.maxRep(), levels, reps);
    }
    if (leaf.maxDef() > 0) {
      Levels.read(page, leaf.maxDef(), levels, defs);
    } else {
      defs.putZeros(levels);
    }
    int present = Levels.countHighest(defs, defs.size() - levels, defs.size(), leaf.maxDef());
    if (indexed) {
      int[] indexes = workspace.ints(present + Hybrid.GROUP);
      Hybrid.read(page, page.get(), present, indexes);
      for (int i = 0; i < present; i++) {
        int from = entryStarts[indexes[i]];
        values.put(dictionary, from, entryStarts[indexes[i] + 1] - from);
      }
    } else if (leaf.physical() == Physical.BOOLEAN) {
      for (int i = 0; i < present; i++) {
        values.putByte((page.get(page.position() + i / 8) >> (i % 8)) & 1);
      }
    } else {
      values.put(page, page.position(), page.remaining());
    }
  }

  private int within(long size, int most) {
    if (size < 0 || size > most) {
      throw new IllegalArgumentException("Column " + leaf.path() + " claims a size of " + size);
    }
    return (int) size;
  }

  private static PageHeader header(ArrayInput in) {
    try {
      return Util.readPageHeader(in);
    } catch (IOException malformed) {
      throw new UncheckedIOException(malformed);
    }
  }
}
