package dev.firth.imports.footer;

import dev.firth.imports.pages.ChunkReader;
import dev.firth.imports.pages.Pages;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;

/**
 * Checks the claims of one file against its pages, a window at a time. So a chunk may have any
 * size, and small ones share a read.
 */
public final class PageCheck {
  private static final int WINDOW_BYTES = 8 << 20;
  private static final int MAX_PAGE_BYTES = 512 << 20;

  /** A decoder makes an object of each value in a dictionary. */
  private static final int DICTIONARY_VALUE_BYTES = 64;

  private final Queue<ChunkClaim> left;
  private final int maxPageBytes;
  private final long maxDecodingBytes;
  private long offset;
  private long values;
  private long rows;
  private int window = WINDOW_BYTES;
  private byte[] dictionary = {};

  /** Refuses pages that a heap of this size has no room to decode. */
  public PageCheck(List<ChunkClaim> claims, long heapBytes) {
    maxPageBytes = Math.clamp(heapBytes / 16, WINDOW_BYTES, MAX_PAGE_BYTES);
    maxDecodingBytes = heapBytes / 4;
    left =
        new ArrayDeque<>(
            claims.stream().sorted(Comparator.comparingLong(ChunkClaim::start)).toList());
    beginChunk();
  }

  public boolean isDone() {
    return left.isEmpty();
  }

  /** Where in the file the next read starts. */
  public long offset() {
    return offset;
  }

  /** The rest of a chunk, and those after it that fit in the window. */
  public int length() {
    long end = left.element().end();
    for (ChunkClaim next : left) {
      if (next.end() > offset + window) {
        break;
      }
      end = Math.max(end, next.end());
    }
    return (int) Math.min(window, end - offset);
  }

  /** Takes what was read. Throws {@link Misfit} if a claim is false, or cannot be checked. */
  public void accept(byte[] read) {
    long from = offset;
    long to = from + read.length;
    do {
      ChunkClaim claim = left.element();
      int length = (int) (Math.min(to, claim.end()) - offset);
      if (!accept(claim, Unpooled.wrappedBuffer(read, (int) (offset - from), length))) {
        return;
      }
      left.remove();
      beginChunk();
    } while (!isDone() && offset >= from && left.element().end() <= to);
  }

  /** Returns whether the chunk has ended. */
  private boolean accept(ChunkClaim claim, ByteBuf read) {
    String column = claim.decoder().name();
    long valuesLeft = claim.chunk().getNum_values() - values;
    boolean last = offset + read.readableBytes() == claim.end();
    ByteBuf bytes = Unpooled.wrappedBuffer(Unpooled.wrappedBuffer(dictionary), read);
    Pages pages = last ? Pages.at(bytes, 0, valuesLeft, column) : Pages.leading(bytes, valuesLeft);
    if (pages.values() == 0) {
      if (last || window >= maxPageBytes - dictionary.length) {
        throw new Misfit(
            "column '%s' must be read, and has a page that is corrupt or over %d bytes",
            column, maxPageBytes);
      }
      window = Math.min(2 * window, maxPageBytes - dictionary.length);
      return false;
    }
    long entries = pages.dictionaryValues();
    long keyBytes =
        claim.decoder().keys().stream().mapToLong(k -> k.bytesFor(values + pages.values())).sum();
    if (keyBytes > maxDecodingBytes / 2) {
      throw new Misfit(
          "column '%s' has more nested keys than this node has room to compare. Write smaller row groups",
          column);
    }
    if (pages.bytesToDecode() + entries * DICTIONARY_VALUE_BYTES > maxDecodingBytes) {
      throw new Misfit(
          "column '%s' has pages or a dictionary that this node has no room to decode. Write smaller ones",
          column);
    }
    rows += claim.check(new ChunkReader(bytes, claim.chunk(), pages, maxPageBytes));
    offset += pages.length() - dictionary.length;
    values += pages.values();
    if (pages.values() < valuesLeft) {
      dictionary = ByteBufUtil.getBytes(bytes, 0, pages.dictionaryBytes());
      return false;
    } else if (pages.values() > valuesLeft || rows != claim.rows()) {
      throw new Misfit("column '%s' is corrupt: it does not have %d rows", column, claim.rows());
    }
    claim.decoder().endChunk();
    return true;
  }

  private void beginChunk() {
    values = 0;
    rows = 0;
    window = WINDOW_BYTES;
    dictionary = new byte[0];
    if (!isDone()) {
      offset = left.element().start();
    }
  }
}
