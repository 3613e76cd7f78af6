package dev.firth.sim.world;

import dev.firth.runtime.BufferLease;
import dev.firth.wire.Share;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.buffer.UnpooledHeapByteBuf;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.Consumer;

/**
 * A copy of some bytes that a node is lent, as in a pooled buffer. It is overwritten once it has
 * been released, so a node that reads it too late logs rows that nobody wrote.
 */
public final class LentBytes extends UnpooledHeapByteBuf {
  LentBytes(ByteBuffer original) {
    super(UnpooledByteBufAllocator.DEFAULT, original.remaining(), original.remaining());
    writeBytes(original.duplicate());
  }

  /** Lends a share's rows for one call, and for as long as the borrower retains their lease. */
  public static ByteBuf lend(Share share, Consumer<Share> borrower) {
    LentBytes lent = new LentBytes(share.rows());
    borrower.accept(share.with(lent.nioBuffer()).leased(new BufferLease(lent)));
    lent.release();
    return lent;
  }

  @Override
  protected void freeArray(byte[] array) {
    Arrays.fill(array, (byte) 0x55);
  }
}
