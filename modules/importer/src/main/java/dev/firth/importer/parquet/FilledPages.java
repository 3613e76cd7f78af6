package dev.firth.importer.parquet;

import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.page.DataPage;
import org.apache.parquet.column.page.DictionaryPage;
import org.apache.parquet.column.page.PageReadStore;
import org.apache.parquet.column.page.PageReader;
import org.jspecify.annotations.Nullable;

/** Leaves out pages with no values, which pyarrow writes and Parquet's record reader fails on. */
record FilledPages(PageReadStore all) implements PageReadStore {
  @Override
  public long getRowCount() {
    return all.getRowCount();
  }

  @Override
  public PageReader getPageReader(ColumnDescriptor column) {
    PageReader pages = all.getPageReader(column);
    return new PageReader() {
      @Override
      public @Nullable DictionaryPage readDictionaryPage() {
        return pages.readDictionaryPage();
      }

      @Override
      public long getTotalValueCount() {
        return pages.getTotalValueCount();
      }

      @Override
      public @Nullable DataPage readPage() {
        DataPage page = pages.readPage();
        while (page != null && page.getValueCount() == 0) {
          page = pages.readPage();
        }
        return page;
      }
    };
  }
}
