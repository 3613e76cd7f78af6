package dev.firth.server.net;

import static dev.firth.wire.Limits.LEAST_BLOCK_BYTES;
import static java.util.Comparator.comparingLong;

import dev.firth.wire.Limits;
import io.netty.buffer.AbstractByteBufAllocator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledDirectByteBuf;
import java.lang.management.BufferPoolMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Reuses direct buffers of a few fixed sizes, and leaves all others to Netty. A flush frees tens of
 * megabytes at once. Netty's allocators hand most of that back to the kernel, and a moment later
 * pay for fresh pages and for zeroing them.
 */
public final class BlockPool extends AbstractByteBufAllocator {
  /** Direct memory is limited to the heap's size. */
  public static final BlockPool SHARED =
      new BlockPool(Runtime.getRuntime().maxMemory(), directMemory()::getMemoryUsed);

  /** How often to {@link #shrink}: several times as long as from one flush to the next. */
  static final long SHRINK_MS = 15_000;

  private static final int LARGEST_BYTES = 8 << 20;
  private static final int SIZES_PER_DOUBLING = 4;

  /** One use of a block, with a reference count of its own. */
  private final class Loan extends UnpooledDirectByteBuf {
    private final ByteBuf block;

    Loan(ByteBuf block) {
      super(BlockPool.this, block.nioBuffer(0, block.capacity()), block.capacity());
      this.block = block;
    }

    @Override
    protected void deallocate() {
      super.deallocate();
      giveBack(block);
    }
  }

  private final long limitBytes;
  private final LongSupplier usedBytes;

  /** By size, the last used first. */
  private final Map<Integer, Deque<ByteBuf>> idle = new TreeMap<>();

  private long idleBytes;

  /** The least that has been idle since the last {@link #shrink}. */
  private long unneededBytes;

  /** The limit and the use are those of all the process's direct memory. */
  BlockPool(long limitBytes, LongSupplier usedBytes) {
    super(true);
    this.limitBytes = limitBytes;
    this.usedBytes = usedBytes;
  }

  /** A direct buffer of a fixed size, which is rounded up by less than a quarter to be reused. */
  public ByteBuf atLeast(int bytes) {
    int size = isPooled(bytes) ? roundUp(bytes) : bytes;
    return directBuffer(size, size);
  }

  private static boolean isPooled(int size) {
    return size >= LEAST_BLOCK_BYTES && size <= LARGEST_BYTES;
  }

  private static int roundUp(int size) {
    int step = Integer.highestOneBit(size) / SIZES_PER_DOUBLING;
    return Math.ceilDiv(size, step) * step;
  }

  @Override
  protected ByteBuf newDirectBuffer(int size, int maxSize) {
    if (size != maxSize || !isPooled(size) || size != roundUp(size)) {
      leaveRoom();
      return ByteBufAllocator.DEFAULT.directBuffer(size, maxSize);
    }
    ByteBuf block = take(size);
    return new Loan(block != null ? block : Unpooled.directBuffer(size, size)).clear();
  }

  @Override
  protected ByteBuf newHeapBuffer(int capacity, int maxCapacity) {
    return ByteBufAllocator.DEFAULT.heapBuffer(capacity, maxCapacity);
  }

  @Override
  public boolean isDirectBufferPooled() {
    return true;
  }

  /** Frees as much as has lain idle ever since the last call. */
  synchronized void shrink() {
    freeDownTo(idleBytes - unneededBytes);
    unneededBytes = idleBytes;
  }

  /** Whether the process has too little direct memory left to read or answer a large request. */
  synchronized boolean isExhausted() {
    return usedBytes.getAsLong() - idleBytes > limitBytes - Limits.WRITE_BYTES / 4;
  }

  synchronized long idleBytes() {
    return idleBytes;
  }

  private synchronized @Nullable ByteBuf take(int size) {
    ByteBuf block = blocksOf(size).pollFirst();
    idleBytes -= block == null ? 0 : size;
    unneededBytes = Math.min(unneededBytes, idleBytes);
    return block;
  }

  private synchronized void giveBack(ByteBuf block) {
    blocksOf(block.capacity()).addFirst(block);
    idleBytes += block.capacity();
    leaveRoom();
  }

  /** Once two thirds of the limit are in use, idle blocks may hold only an eighth of it. */
  private synchronized void leaveRoom() {
    if (idleBytes > limitBytes / 8) {
      long excessBytes = usedBytes.getAsLong() - limitBytes / 3 * 2;
      freeDownTo(Math.max(limitBytes / 8, idleBytes - excessBytes));
    }
  }

  private void freeDownTo(long bytes) {
    while (idleBytes > bytes) {
      ByteBuf oldest = blocksOf(sizeThatHoldsMost()).removeLast();
      idleBytes -= oldest.capacity();
      oldest.release();
    }
    unneededBytes = Math.min(unneededBytes, idleBytes);
  }

  /** So that a size which is no longer asked for cannot keep the others out. */
  private int sizeThatHoldsMost() {
    return Collections.max(
        idle.keySet(), comparingLong(size -> (long) size * blocksOf(size).size()));
  }

  static BufferPoolMXBean directMemory() {
    return ManagementFactory.getPlatformMXBeans(BufferPoolMXBean.class).stream()
        .filter(pool -> pool.getName().equals("direct"))
        .findAny()
        .orElseThrow();
  }

  private Deque<ByteBuf> blocksOf(int size) {
    return idle.computeIfAbsent(size, _ -> new ArrayDeque<>());
  }
}
