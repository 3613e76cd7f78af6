package dev.firth.runtime;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.CompositeByteBuf;
import java.util.List;

/**
 * A large body for the store, with the {@link Crc} that was taken while its bytes were in the
 * processor's cache. That saves a pass over memory, and lets the store refuse bytes that have
 * changed since.
 */
public final class SummedBody extends CompositeByteBuf {
  private int crc;
  private int summedBytes;

  public SummedBody(ByteBufAllocator allocator) {
    super(allocator, true, Integer.MAX_VALUE);
  }

  /** The CRC of any buffer's readable bytes. */
  public static int crcOf(ByteBuf body) {
    return body instanceof SummedBody summed && summed.isWhole()
        ? summed.crc
        : Crc.of(body.nioBuffers());
  }

  /** Takes over a piece, which has just been written. */
  public void add(ByteBuf piece) {
    add(List.of(piece), Crc.of(piece.nioBuffers()));
  }

  /** Takes over pieces that together have this CRC. */
  public void add(List<ByteBuf> pieces, int theirCrc) {
    int start = writerIndex();
    pieces.forEach(piece -> addComponent(true, piece));
    crc = Crc.join(crc, theirCrc, writerIndex() - start);
    summedBytes += writerIndex() - start;
  }

  private boolean isWhole() {
    return writerIndex() == summedBytes && readerIndex() == 0;
  }
}
