package dev.firth.cluster.log;

import dev.firth.runtime.Gate;
import dev.firth.runtime.MemoryUse;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Bounds the bytes of segments that a node has in memory, over all the logs that it reads. */
public final class ReplayMemory {
  /** One read at a time would be slower than the log was written, and whole tables wait for it. */
  private static final long LEAST_READING_BYTES = 16L * DeadLog.FIRST_READ_BYTES;

  private record Cached(Map<Long, ?> cache, long slot, long bytes) {}

  private final Gate reading;
  private final long cacheLimit;
  private final ArrayDeque<Cached> cached = new ArrayDeque<>();
  private long cachedBytes;

  /** Takes its limits as parts of the node's memory for rows. */
  public ReplayMemory(long bufferBytes) {
    this.reading = new Gate(Math.max(bufferBytes / 4, LEAST_READING_BYTES));
    this.cacheLimit = MemoryUse.DEAD_LOGS.of(bufferBytes);
  }

  public long used() {
    return reading.used() + cachedBytes;
  }

  /** Empties every cache, as no log is being read. */
  public void clear() {
    evictTo(0);
  }

  /** Runs a read of so many bytes when there is room for them. */
  CompletableFuture<Void> read(long bytes, Supplier<CompletableFuture<Void>> read) {
    return reading.run(bytes, read);
  }

  /** Puts a value in a cache, where it stays until newer ones need its room. */
  <T> void cache(Map<Long, T> cache, long slot, T value, long bytes) {
    cache.put(slot, value);
    cached.addLast(new Cached(cache, slot, bytes));
    cachedBytes += bytes;
    evictTo(cacheLimit);
  }

  private void evictTo(long limit) {
    while (cachedBytes > limit) {
      Cached oldest = cached.removeFirst();
      oldest.cache().remove(oldest.slot());
      cachedBytes -= oldest.bytes();
    }
  }
}
