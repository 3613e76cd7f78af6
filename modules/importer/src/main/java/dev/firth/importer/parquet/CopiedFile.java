package dev.firth.importer.parquet;

import dev.firth.importer.input.Inputs;
import dev.firth.importer.input.Range;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * A range of an input in memory, between a head and a tail. Its blocks are used again, because
 * having the kernel map and clear fresh memory costs more than the copy itself.
 */
public final class CopiedFile implements AutoCloseable {
  private static final int BLOCK_BYTES = 16 << 20;

  /** It never holds more than was once in use at the same time. */
  private static final Queue<ByteBuffer> SPARE = new ConcurrentLinkedQueue<>();

  private final List<ByteBuffer> blocks = new ArrayList<>();
  private final ByteBuf bytes;

  CopiedFile(byte[] head, Inputs inputs, Range range, byte[] tail) throws IOException {
    List<ByteBuffer> parts = new ArrayList<>(List.of(ByteBuffer.wrap(head)));
    for (long at = range.start(); at < range.end(); at += BLOCK_BYTES) {
      ByteBuffer block = block((int) Math.min(BLOCK_BYTES, range.end() - at));
      inputs.read(range.file(), at, block);
      parts.add(block.flip());
    }
    parts.add(ByteBuffer.wrap(tail));
    bytes = Unpooled.wrappedBuffer(parts.toArray(ByteBuffer[]::new));
  }

  public ByteBuf bytes() {
    return bytes;
  }

  /** A request that was given up on may still be sending the blocks. Those are not used again. */
  @Override
  public void close() {
    if (bytes.release()) {
      SPARE.addAll(blocks);
    }
  }

  private ByteBuffer block(int length) {
    if (length < BLOCK_BYTES / 2) {
      return ByteBuffer.allocate(length);
    }
    ByteBuffer spare = SPARE.poll();
    blocks.add(spare == null ? ByteBuffer.allocateDirect(BLOCK_BYTES) : spare);
    return blocks.getLast().clear().limit(length);
  }
}
