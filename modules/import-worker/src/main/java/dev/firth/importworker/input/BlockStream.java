package dev.firth.importworker.input;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;

/** A stream whose bytes are made a block at a time. */
public abstract class BlockStream extends InputStream {
  private ByteBuffer block = ByteBuffer.allocate(0);

  /** The next bytes, of which there are none only at the end. It may fill the last block again. */
  protected abstract ByteBuffer next(ByteBuffer last) throws IOException;

  @Override
  public final int read() throws IOException {
    return fill() ? block.get() & 0xFF : -1;
  }

  @Override
  public final int read(byte[] target, int from, int length) throws IOException {
    if (length > 0 && !fill()) {
      return -1;
    }
    int count = Math.min(length, block.remaining());
    block.get(target, from, count);
    return count;
  }

  protected final int buffered() {
    return block.remaining();
  }

  private boolean fill() throws IOException {
    block = block.hasRemaining() ? block : next(block);
    return block.hasRemaining();
  }
}
