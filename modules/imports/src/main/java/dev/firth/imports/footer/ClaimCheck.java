package dev.firth.imports.footer;

import dev.firth.imports.pages.ChunkReader;
import dev.firth.imports.pages.Pages;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.Arrays;

/** Checks a claim against its chunk a few pages at a time, so that a chunk may have any size. */
public final class ClaimCheck {
  private static final int WINDOW_BYTES = 16 << 20;
  private static final int MAX_PAGE_BYTES = 128 << 20;

  private final PartitionClaim claim;
  private final long end;
  private long offset;
  private long valuesLeft;
  private int window = WINDOW_BYTES;
  private byte[] dictionary = {};

  public ClaimCheck(PartitionClaim claim) {
    this.claim = claim;
    this.offset = Footers.start(claim.chunk());
    this.end = offset + claim.chunk().getTotal_compressed_size();
    this.valuesLeft = claim.rows();
  }

  public boolean isDone() {
    return valuesLeft == 0;
  }

  /** Where in the file the next read starts. */
  public long offset() {
    return offset;
  }

  public int length() {
    return (int) Math.min(window, end - offset);
  }

  /** Takes what was read. Throws {@link Misfit} if the claim is false, or cannot be checked. */
  public void accept(byte[] read) {
    String column = claim.decoder().name();
    ByteBuf bytes = Unpooled.wrappedBuffer(dictionary, read);
    boolean last = offset + length() == end;
    Pages pages = last ? Pages.at(bytes, 0, valuesLeft, column) : Pages.leading(bytes, valuesLeft);
    if (pages.values() == 0) {
      if (window >= MAX_PAGE_BYTES - dictionary.length) {
        throw new Misfit(
            "column '%s' must be read to check its partition, and has a page that is corrupt or over %d bytes",
            column, MAX_PAGE_BYTES);
      }
      window = Math.min(2 * window, MAX_PAGE_BYTES - dictionary.length);
      return;
    }
    claim.check(new ChunkReader(bytes, claim.chunk(), pages, MAX_PAGE_BYTES));
    offset += pages.length() - dictionary.length;
    valuesLeft -= pages.values();
    if (valuesLeft < 0 || (valuesLeft > 0 && offset == end)) {
      throw new Misfit("column '%s' is corrupt: it does not have %d rows", column, claim.rows());
    }
    if (dictionary.length == 0 && !isDone()) {
      dictionary = Arrays.copyOf(read, pages.dictionaryBytes());
    }
  }
}
