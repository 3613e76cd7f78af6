package dev.firth.server.net;

import static dev.firth.wire.Limits.BLOCK_BYTES;
import static dev.firth.wire.Limits.LEAST_BLOCK_BYTES;
import static java.util.Comparator.comparingInt;

import io.netty.buffer.AbstractByteBufAllocator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledDirectByteBuf;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Reuses direct buffers of a few fixed sizes, and leaves all others to Netty. A flush frees tens of
 * megabytes at once. Netty's allocators hand most of that back to the kernel, and a moment later
 * pay for fresh pages and for zeroing them.
 */
public final class BlockPool extends AbstractByteBufAllocator {
  /** Direct memory is limited to the heap's size, and idle blocks may hold an eighth of it. */
  public static final BlockPool SHARED =
      new BlockPool(Math.min(Runtime.getRuntime().maxMemory() / 8, 256 << 20));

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

  private final long mostIdleBytes;

  /** By size, the last used first. */
  private final Map<Integer, Deque<ByteBuf>> idle = new TreeMap<>();

  private long idleBytes;

  BlockPool(long mostIdleBytes) {
    super(true);
    this.mostIdleBytes = mostIdleBytes;
  }

  @Override
  protected ByteBuf newDirectBuffer(int size, int maxSize) {
    if (size != maxSize
        || size < LEAST_BLOCK_BYTES
        || size > BLOCK_BYTES
        || Integer.bitCount(size) != 1) {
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

  synchronized long idleBytes() {
    return idleBytes;
  }

  private synchronized @Nullable ByteBuf take(int size) {
    ByteBuf block = blocksOf(size).pollFirst();
    idleBytes -= block == null ? 0 : size;
    return block;
  }

  private synchronized void giveBack(ByteBuf block) {
    blocksOf(block.capacity()).addFirst(block);
    idleBytes += block.capacity();
    while (idleBytes > mostIdleBytes) {
      ByteBuf oldest = blocksOf(sizeThatHoldsMost()).removeLast();
      idleBytes -= oldest.capacity();
      oldest.release();
    }
  }

  /** So that a size which is no longer asked for cannot keep the others out. */
  private int sizeThatHoldsMost() {
    return Collections.max(idle.keySet(), comparingInt(size -> size * blocksOf(size).size()));
  }

  private Deque<ByteBuf> blocksOf(int size) {
    return idle.computeIfAbsent(size, _ -> new ArrayDeque<>());
  }
}
