package dev.firth.imports.pages;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.ObjLongConsumer;
import org.apache.parquet.bytes.ByteBufferInputStream;
import org.apache.parquet.bytes.BytesUtils;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.Dictionary;
import org.apache.parquet.column.Encoding;
import org.apache.parquet.column.page.DataPage;
import org.apache.parquet.column.page.DataPageV1;
import org.apache.parquet.column.page.DataPageV2;
import org.apache.parquet.column.page.DictionaryPage;
import org.apache.parquet.column.page.PageReader;
import org.apache.parquet.column.values.bitpacking.BytePacker;
import org.apache.parquet.column.values.bitpacking.Packer;
import org.apache.parquet.io.ParquetDecodingException;
import org.jspecify.annotations.Nullable;

/**
 * Counts how often the first pages of a chunk use each value of its dictionary. A gigabyte of such
 * pages holds billions of values, and decoding those one by one outlasts a client's patience. As a
 * reader, it gives the pages that follow them.
 */
final class DictionaryTally implements PageReader {
  private final PageReader pages;
  private final ColumnDescriptor column;
  private final @Nullable DictionaryPage dictionary;
  private final long[] uses;
  private long left;
  private long nulls;
  private @Nullable DataPage next;

  DictionaryTally(PageReader pages, ColumnDescriptor column) {
    this.pages = pages;
    this.column = column;
    dictionary = pages.readDictionaryPage();
    uses = new long[dictionary == null ? 0 : dictionary.getDictionarySize()];
    left = pages.getTotalValueCount();
  }

  /** Hands over each value that is used, with how often. Returns how many rows start there. */
  long count(ObjLongConsumer<@Nullable Object> action) throws IOException {
    long rows = 0;
    while (dictionary != null && left > 0) {
      DataPage page = pages.readPage();
      if (page instanceof DataPageV1 v1 && isOfRuns(v1)) {
        ByteBufferInputStream in = v1.getBytes().toInputStream();
        ByteBufferInputStream repetitions = levels(in, column.getMaxRepetitionLevel());
        rows += count(page, repetitions, levels(in, column.getMaxDefinitionLevel()), in);
      } else if (page instanceof DataPageV2 v2 && v2.getDataEncoding().usesDictionary()) {
        rows +=
            count(
                page,
                v2.getRepetitionLevels().toInputStream(),
                v2.getDefinitionLevels().toInputStream(),
                v2.getData().toInputStream());
      } else {
        next = page;
        break;
      }
    }
    if (dictionary != null) {
      Dictionary values = dictionary.getEncoding().initDictionary(column, dictionary);
      for (int id = 0; id < uses.length; id++) {
        if (uses[id] > 0) {
          action.accept(value(values, id), uses[id]);
        }
      }
    }
    if (nulls > 0) {
      action.accept(null, nulls);
    }
    return rows;
  }

  @Override
  public long getTotalValueCount() {
    return left;
  }

  @Override
  public @Nullable DictionaryPage readDictionaryPage() {
    return dictionary;
  }

  @Override
  public @Nullable DataPage readPage() {
    DataPage page = next == null ? pages.readPage() : next;
    next = null;
    return page;
  }

  private boolean isOfRuns(DataPageV1 page) {
    return page.getValueEncoding().usesDictionary()
        && (column.getMaxRepetitionLevel() == 0 || page.getRlEncoding() == Encoding.RLE)
        && (column.getMaxDefinitionLevel() == 0 || page.getDlEncoding() == Encoding.RLE);
  }

  private static ByteBufferInputStream levels(ByteBufferInputStream in, int greatest)
      throws IOException {
    return in.sliceStream(greatest == 0 ? 0 : BytesUtils.readIntLittleEndian(in));
  }

  private long count(
      DataPage page,
      ByteBufferInputStream repetitions,
      ByteBufferInputStream definitions,
      ByteBufferInputStream ids)
      throws IOException {
    int count = page.getValueCount();
    int definition = column.getMaxDefinitionLevel();
    long present = countLevels(definitions, definition, count)[definition];
    if (present > 0) {
      countRuns(ids, BytesUtils.readIntLittleEndianOnOneByte(ids), present, uses);
    }
    nulls += count - present;
    left -= count;
    return countLevels(repetitions, column.getMaxRepetitionLevel(), count)[0];
  }

  private static long[] countLevels(ByteBufferInputStream in, int greatest, int count)
      throws IOException {
    if (greatest == 0) {
      return new long[] {count};
    }
    long[] counts = new long[greatest + 1];
    countRuns(in, BytesUtils.getWidthFromMaxInt(greatest), count, counts);
    return counts;
  }

  /** Reads Parquet's hybrid of runs and packed bits. A number that has no counter is damage. */
  private static void countRuns(ByteBufferInputStream in, int bits, long count, long[] counts)
      throws IOException {
    BytePacker packer = Packer.LITTLE_ENDIAN.newBytePacker(bits);
    int[] group = new int[Byte.SIZE];
    for (long due = count; due > 0; ) {
      int header = BytesUtils.readUnsignedVarInt(in);
      boolean packed = (header & 1) == 1;
      int length = (int) Math.min(due, (long) (header >>> 1) * (packed ? Byte.SIZE : 1));
      if (length == 0) {
        throw new ParquetDecodingException("a page has an empty run");
      } else if (packed) {
        countPacked(in, packer, length, group, counts);
      } else {
        counts[BytesUtils.readIntLittleEndianPaddedOnBitWidth(in, bits)] += length;
      }
      due -= length;
    }
  }

  private static void countPacked(
      ByteBufferInputStream in, BytePacker packer, int length, int[] group, long[] counts)
      throws IOException {
    int bits = packer.getBitWidth();
    int groups = Math.ceilDiv(length, Byte.SIZE);
    int wanted = Math.multiplyExact(groups, bits);
    // Some writers leave out the padding of the last group.
    if (in.available() < Math.ceilDiv((long) length * bits, Byte.SIZE)) {
      throw new ParquetDecodingException("a page ends within a run");
    }
    byte[] bytes = new byte[wanted];
    in.readNBytes(bytes, 0, Math.min(wanted, in.available()));
    ByteBuffer packed = ByteBuffer.wrap(bytes);
    for (int g = 0; g < groups; g++) {
      packer.unpack8Values(packed, g * bits, group, 0);
      for (int i = Math.min(Byte.SIZE, length - g * Byte.SIZE) - 1; i >= 0; i--) {
        counts[group[i]]++;
      }
    }
  }

  private Object value(Dictionary values, int id) {
    return switch (column.getPrimitiveType().getPrimitiveTypeName()) {
      case BOOLEAN -> values.decodeToBoolean(id);
      case INT32 -> values.decodeToInt(id);
      case INT64 -> values.decodeToLong(id);
      case FLOAT -> values.decodeToFloat(id);
      case DOUBLE -> values.decodeToDouble(id);
      case INT96, BINARY, FIXED_LEN_BYTE_ARRAY -> values.decodeToBinary(id);
    };
  }
}
