package dev.firth.imports.pages;

import java.io.IOException;
import java.util.function.ObjLongConsumer;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.Dictionary;
import org.apache.parquet.column.Encoding;
import org.apache.parquet.column.page.DataPage;
import org.apache.parquet.column.page.DictionaryPage;
import org.apache.parquet.column.page.PageReader;
import org.jspecify.annotations.Nullable;

/**
 * Counts how often the first pages of a chunk use each value of its dictionary. A gigabyte of such
 * pages holds billions of values, and decoding those one by one outlasts a client's patience. It
 * can also pass over plain pages that are sound. As a reader, it gives the pages that follow.
 */
final class PageTally implements PageReader {
  private final PageReader pages;
  private final ColumnDescriptor column;
  private final @Nullable DictionaryPage dictionary;
  private final long[] uses;
  private long left;
  private long nulls;
  private @Nullable DataPage next;

  PageTally(PageReader pages, ColumnDescriptor column) {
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
      PageParts parts = PageParts.of(page, column);
      if (parts == null || !parts.encoding().usesDictionary()) {
        next = page;
        break;
      }
      int present = parts.countPresent();
      if (present > 0) {
        Runs.ofIndexes(parts.values(), present).countInto(uses);
      }
      nulls += parts.levels() - present;
      left -= parts.levels();
      rows += parts.countRows();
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

  /**
   * Follows {@link #count}, and stops at the first page that it cannot show to be sound. Returns
   * how many rows start in those before it.
   */
  long skipPlainPages(boolean text) {
    long rows = 0;
    while (left > 0) {
      DataPage page = readPage();
      long found = rowsIfSound(page, text);
      if (page == null || found < 0) {
        next = page;
        break;
      }
      left -= page.getValueCount();
      rows += found;
    }
    return rows;
  }

  private long rowsIfSound(@Nullable DataPage page, boolean text) {
    try {
      PageParts parts = PageParts.of(page, column);
      return parts != null
              && !PageParts.namesOddLevels(page)
              && parts.encoding() == Encoding.PLAIN
              && PlainPages.holds(column, parts.values(), parts.countPresent(), text)
          ? parts.countRows()
          : -1;
    } catch (RuntimeException _) {
      // Parquet's reader will say what is wrong with its levels.
      return -1;
    }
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
