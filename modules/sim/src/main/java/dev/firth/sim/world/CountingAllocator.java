package dev.firth.sim.world;

import io.netty.buffer.AbstractByteBufAllocator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.UnpooledHeapByteBuf;
import java.util.Arrays;

/** Counts live bytes, to find leaks, and spoils released ones, to find reads that come too late. */
final class CountingAllocator extends AbstractByteBufAllocator {
  private long liveBytes;

  long liveBytes() {
    return liveBytes;
  }

  @Override
  protected ByteBuf newHeapBuffer(int initialCapacity, int maxCapacity) {
    return new UnpooledHeapByteBuf(this, initialCapacity, maxCapacity) {
      @Override
      protected byte[] allocateArray(int length) {
        liveBytes += length;
        return new byte[length];
      }

      @Override
      protected void freeArray(byte[] array) {
        liveBytes -= array.length;
        Arrays.fill(array, (byte) 0xDD);
      }
    };
  }

  @Override
  protected ByteBuf newDirectBuffer(int initialCapacity, int maxCapacity) {
    return newHeapBuffer(initialCapacity, maxCapacity);
  }

  @Override
  public boolean isDirectBufferPooled() {
    return false;
  }
}
