package dev.firth.sim.cost;

import io.netty.buffer.AbstractByteBufAllocator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A node's allocator. It shows how much Parquet a job has written, whatever the job returns. */
final class FileMeter extends AbstractByteBufAllocator {
  private static final int MAGIC = 0x50415231;
  private static final int TRAILER_BYTES = 8;

  /** About what the headers and dictionaries of a small file's pages take. */
  private static final int PAGE_HEADER_BYTES = 150;

  /** The files that a job wrote, and the bytes of their rows. */
  record Output(int files, long rowBytes) {}

  private final ByteBufAllocator allocator;
  private @Nullable List<ByteBuf> made;

  FileMeter(ByteBufAllocator allocator) {
    this.allocator = allocator;
  }

  /**
   * What a Parquet file that ends in this buffer takes whatever its rows, or 0 if none ends here.
   * Rows stand for many, and those bytes do not.
   */
  static int fixedBytes(ByteBuf end) {
    int at = end.writerIndex();
    return end.readableBytes() >= TRAILER_BYTES && end.getInt(at - Integer.BYTES) == MAGIC
        ? end.getIntLE(at - TRAILER_BYTES) + PAGE_HEADER_BYTES
        : 0;
  }

  Output measure(Runnable job) {
    List<ByteBuf> buffers = new ArrayList<>();
    made = buffers;
    job.run();
    made = null;
    int files = 0;
    long bytes = 0;
    for (ByteBuf buffer : buffers) {
      if (buffer.refCnt() > 0) {
        int fixed = fixedBytes(buffer);
        files += fixed > 0 ? 1 : 0;
        bytes += buffer.readableBytes() - fixed;
      }
    }
    return new Output(files, Math.max(0, bytes));
  }

  @Override
  protected ByteBuf newHeapBuffer(int initialCapacity, int maxCapacity) {
    ByteBuf buffer = allocator.heapBuffer(initialCapacity, maxCapacity);
    if (made != null) {
      made.add(buffer);
    }
    return buffer;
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
