package dev.firth.ids;

import dev.firth.runtime.Futures;
import dev.firth.runtime.Loop;
import dev.firth.store.DamagedException;
import dev.firth.store.Storage;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Reads packs. A handoff opens hundreds of buckets within a moment, and their runs lie side by
 * side, so those reads go by large pages that are shared while in flight and briefly after.
 */
final class PackReader {
  private static final int PAGE_BYTES = 1 << 20;
  private static final long PAGE_LIFE_MS = 1_000;

  /** What was read ahead must outlast the last bundles of a move, even under a backlog. */
  private static final long READ_AHEAD_MS = 3_000;

  private record Page(String key, long number) {}

  private final Loop loop;
  private final Storage storage;
  private final long maxKeptBytes;
  private final Map<Page, CompletableFuture<byte[]>> pages = new LinkedHashMap<>();
  private final Map<Block, CompletableFuture<byte[]>> blocks = new LinkedHashMap<>();
  private long keptBytes;
  private long keepUntilMs = Long.MIN_VALUE;

  PackReader(Loop loop, Storage storage, long maxKeptBytes) {
    this.loop = loop;
    this.storage = storage;
    this.maxKeptBytes = maxKeptBytes;
  }

  /**
   * Keeps the present pages for longer, as the buckets that they are read for have yet to be
   * opened.
   */
  void keepPages() {
    keepUntilMs = loop.nowMs() + READ_AHEAD_MS;
  }

  /** Reads one block and nothing around it. */
  CompletableFuture<byte[]> block(SortedRun run, Block block) {
    CompletableFuture<byte[]> read = blocks.get(block);
    if (read == null) {
      String key = run.keyOf(block);
      Extent at = block.dataAt;
      read = range(key, at.position(), at.length()).thenApply(bytes -> at.verify(key, bytes));
      blocks.put(block, read);
      Futures.on(read, _ -> blocks.remove(block), _ -> blocks.remove(block));
    }
    return read;
  }

  CompletableFuture<byte[]> paged(String key, Extent at) {
    return paged(key, at.position(), at.length()).thenApply(bytes -> at.verify(key, bytes));
  }

  CompletableFuture<byte[]> paged(String key, long position, int length) {
    List<Page> wanted = new ArrayList<>();
    for (long n = position / PAGE_BYTES; n * PAGE_BYTES < position + length; n++) {
      wanted.add(new Page(key, n));
    }
    return Futures.map(wanted, this::page)
        .thenApply(
            read -> {
              byte[] bytes = new byte[length];
              int done = 0;
              for (byte[] page : read) {
                int from = (int) ((position + done) % PAGE_BYTES);
                int count = Math.min(length - done, PAGE_BYTES - from);
                if (from + count > page.length) {
                  throw Extent.corrupt(key, "end before byte " + (position + length));
                }
                System.arraycopy(page, from, bytes, done, count);
                done += count;
              }
              return bytes;
            });
  }

  private CompletableFuture<byte[]> page(Page page) {
    CompletableFuture<byte[]> read = pages.get(page);
    if (read == null) {
      read = range(page.key(), page.number() * PAGE_BYTES, PAGE_BYTES);
      pages.put(page, read);
      Futures.on(read, bytes -> keep(page, bytes.length), _ -> pages.remove(page));
    }
    return read;
  }

  private void keep(Page page, int bytes) {
    if (keptBytes + bytes > maxKeptBytes) {
      pages.remove(page);
      return;
    }
    keptBytes += bytes;
    loop.schedule(PAGE_LIFE_MS, () -> expire(page, bytes));
  }

  private void expire(Page page, int bytes) {
    if (loop.nowMs() < keepUntilMs) {
      loop.schedule(keepUntilMs - loop.nowMs(), () -> drop(page, bytes));
    } else {
      drop(page, bytes);
    }
  }

  private void drop(Page page, int bytes) {
    pages.remove(page);
    keptBytes -= bytes;
  }

  CompletableFuture<byte[]> range(String key, long position, int length) {
    return storage
        .getRange(key, position, length)
        .thenApply(blob -> blob.orElseThrow(() -> DamagedException.missing(key)).bytes());
  }
}
