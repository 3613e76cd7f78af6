package dev.firth.server.net;

import dev.firth.wire.Limits;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.util.UncheckedBooleanSupplier;
import io.netty.util.concurrent.FastThreadLocal;
import org.jspecify.annotations.Nullable;

/**
 * On threads that ask for it, lays the reads of all connections end to end in one large buffer. A
 * buffer for each read would put each small write on a page of its own, and the misses in the
 * processor's caches cost more than checking the write does.
 *
 * <p>A read keeps the whole buffer alive, so handlers must release it soon, whatever the sender
 * does, and never write to it. TLS's handler does both.
 */
public final class PackedReads implements RecvByteBufAllocator {
  private static final int LEAST_READ_BYTES = 64 << 10;

  /** The buffer's writer index is where the next read goes. */
  private static final FastThreadLocal<@Nullable ByteBuf> SLAB =
      new FastThreadLocal<>() {
        @Override
        protected void onRemoval(@Nullable ByteBuf slab) {
          if (slab != null) {
            slab.release();
          }
        }
      };

  private final RecvByteBufAllocator elsewhere;

  /** The given allocator says when to stop reading, and serves the threads that have not asked. */
  public PackedReads(RecvByteBufAllocator elsewhere) {
    this.elsewhere = elsewhere;
  }

  public static void useOnThisThread() {
    SLAB.set(Unpooled.EMPTY_BUFFER);
  }

  @Override
  public ExtendedHandle newHandle() {
    return new Reader((ExtendedHandle) elsewhere.newHandle());
  }

  private static final class Reader extends DelegatingHandle implements ExtendedHandle {
    Reader(ExtendedHandle delegate) {
      super(delegate);
    }

    @Override
    public ByteBuf allocate(ByteBufAllocator allocator) {
      ByteBuf slab = SLAB.getIfExists();
      if (slab == null) {
        return super.allocate(allocator);
      }
      if (slab.writableBytes() < LEAST_READ_BYTES) {
        ByteBuf full = slab;
        slab = BlockPool.SHARED.directBuffer(Limits.BLOCK_BYTES, Limits.BLOCK_BYTES);
        SLAB.set(slab);
        full.release();
      }
      return slab.slice(slab.writerIndex(), slab.writableBytes()).retain().clear();
    }

    @Override
    public void lastBytesRead(int bytes) {
      ByteBuf slab = SLAB.getIfExists();
      if (slab != null && bytes > 0) {
        slab.writerIndex(slab.writerIndex() + bytes);
      }
      super.lastBytesRead(bytes);
    }

    @Override
    public boolean continueReading(UncheckedBooleanSupplier maybeMore) {
      return ((ExtendedHandle) delegate()).continueReading(maybeMore);
    }
  }
}
