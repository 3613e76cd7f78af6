package dev.firth.imports.footer;

import dev.firth.rows.parquet.ParquetFile;
import java.util.Objects;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.KeyValue;

/**
 * Which statistics a worker can vouch for. It cannot know that its library writes false ones, so
 * only those pass that Firth, Arrow or parquet-java has computed.
 */
public final class FooterTrust {
  private FooterTrust() {}

  /** Marks a footer that Firth has made for another writer's pages, which keep that one's name. */
  public static KeyValue mark() {
    return new KeyValue("firth.statistics").setValue("pages");
  }

  static boolean covers(FileMetaData footer, ColumnMetaData chunk) {
    String writer = Objects.requireNonNullElse(footer.getCreated_by(), "");
    if (writer.equals(ParquetFile.CREATED_BY)
        || (footer.getKey_value_metadataSize() == 1
            && footer.getKey_value_metadata().contains(mark()))) {
      return true;
    }
    return (writer.startsWith("parquet-cpp-arrow ") || writer.startsWith("parquet-mr "))
        && !BoundsOrder.deniesNan(chunk);
  }
}
