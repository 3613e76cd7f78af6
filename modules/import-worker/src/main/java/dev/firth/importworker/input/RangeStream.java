package dev.firth.importworker.input;

import java.io.IOException;
import java.nio.ByteBuffer;

/** Reads a range in blocks that start small, since many readers want only the first lines. */
final class RangeStream extends BlockStream {
  private static final int FIRST_BLOCK_BYTES = 256 << 10;

  private final Inputs.Source source;
  private final Range range;
  private final int maxBlockBytes;

  private long next;

  RangeStream(Inputs.Source source, Range range, int maxBlockBytes) {
    this.source = source;
    this.range = range;
    this.maxBlockBytes = maxBlockBytes;
    this.next = range.start();
  }

  @Override
  public int available() {
    return Math.clamp(range.end() - next + buffered(), 0, Integer.MAX_VALUE);
  }

  @Override
  public void close() throws IOException {
    source.close();
  }

  @Override
  protected ByteBuffer next(ByteBuffer last) throws IOException {
    int wanted = Math.min(Math.max(8 * last.capacity(), FIRST_BLOCK_BYTES), maxBlockBytes);
    int length = (int) Math.min(wanted, range.end() - next);
    if (length <= 0) {
      return last;
    }
    ByteBuffer block =
        length > last.capacity() ? ByteBuffer.allocate(length) : last.clear().limit(length);
    source.fill(next, block);
    next += length;
    return block.flip();
  }
}
