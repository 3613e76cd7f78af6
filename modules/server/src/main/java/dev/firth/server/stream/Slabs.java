package dev.firth.server.stream;

import dev.firth.server.net.BlockPool;
import dev.firth.wire.Limits;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.function.Consumer;

/**
 * Lays the reads of one thread's connections end to end in large buffers. A buffer for each read
 * would put each small write on a page of its own, and the misses in the processor's caches cost
 * more than checking the write does.
 */
final class Slabs {
  private static final int LEAST_READ_BYTES = 64 << 10;

  private final Consumer<ByteBuf> releaser;
  private ByteBuf slab = Unpooled.EMPTY_BUFFER;

  /** The releaser takes over buffers that will be read into no more. */
  Slabs(Consumer<ByteBuf> releaser) {
    this.releaser = releaser;
  }

  /** A direct buffer with nothing to read, and room after its writer index. */
  ByteBuf withRoom() {
    if (slab.writableBytes() < LEAST_READ_BYTES) {
      ByteBuf full = slab;
      slab = BlockPool.SHARED.directBuffer(Limits.BLOCK_BYTES, Limits.BLOCK_BYTES);
      retire(full);
    }
    return slab.readerIndex(slab.writerIndex());
  }

  /** Takes over a buffer that has been read, and releases it once its bytes have been used. */
  void retire(ByteBuf buffer) {
    releaser.accept(buffer);
  }
}
