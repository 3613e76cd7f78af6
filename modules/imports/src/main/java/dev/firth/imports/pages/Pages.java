package dev.firth.imports.pages;

import dev.firth.imports.footer.Misfit;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.Util;

/**
 * The pages of a column chunk, found from their headers and not decoded. Where the footer and the
 * pages disagree about a chunk's length or its dictionary, as with some old writers, these are
 * right.
 */
public record Pages(List<Page> all) {
  /** Its header lies from {@code start} to {@code body}, and its content from there on. */
  public record Page(PageHeader header, int start, int body) {
    int end() {
      return body + header.getCompressed_page_size();
    }

    int values() {
      if (header.isSetData_page_header()) {
        return header.getData_page_header().getNum_values();
      }
      return header.isSetData_page_header_v2()
          ? header.getData_page_header_v2().getNum_values()
          : 0;
    }
  }

  /**
   * Throws {@link Misfit} unless whole pages with so many values, and the right checksums, follow.
   */
  public static Pages at(ByteBuf bytes, int start, long values, String column) {
    List<Page> pages = new ArrayList<>();
    ByteBuf rest = bytes.duplicate().readerIndex(start);
    long found = 0;
    do {
      int at = rest.readerIndex();
      PageHeader header = header(rest, column);
      int length = header.getCompressed_page_size();
      if (length < 0 || length > rest.readableBytes()) {
        throw new Misfit("column '%s' is corrupt: a page ends outside its row group", column);
      }
      Page page = new Page(header, at, rest.readerIndex());
      if (header.isSetCrc() && header.getCrc() != checksum(bytes.nioBuffers(page.body(), length))) {
        throw new Misfit("column '%s' is corrupt: a page does not match its checksum", column);
      }
      rest.skipBytes(length);
      pages.add(page);
      found += page.values();
    } while (found < values);
    if (found != values) {
      throw new Misfit(
          "column '%s' is corrupt: it has %d values, and the footer says %d",
          column, found, values);
    }
    return new Pages(pages);
  }

  public int start() {
    return all.getFirst().start();
  }

  public int length() {
    return all.getLast().end() - start();
  }

  /** The length of the dictionary's page with its header, or 0 if there is none. */
  public int dictionaryBytes() {
    Page first = all.getFirst();
    return first.header().isSetDictionary_page_header() ? first.end() - first.start() : 0;
  }

  private static PageHeader header(ByteBuf rest, String column) {
    try {
      return Util.readPageHeader(new ByteBufInputStream(rest));
    } catch (IOException | RuntimeException _) {
      throw new Misfit(
          "column '%s' has a page that is corrupt, or in an encoding that Firth does not know",
          column);
    }
  }

  private static int checksum(ByteBuffer[] content) {
    CRC32 crc = new CRC32();
    for (ByteBuffer part : content) {
      crc.update(part);
    }
    return (int) crc.getValue();
  }
}
