package dev.firth.server.net;

import static dev.firth.wire.Limits.BLOCK_BYTES;
import static dev.firth.wire.Limits.LEAST_BLOCK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import java.util.List;
import org.junit.jupiter.api.Test;

class BlockPoolTest {
  private static final long LIMIT_BYTES = 8L * BLOCK_BYTES;

  private long usedBytes;
  private final BlockPool pool = new BlockPool(LIMIT_BYTES, () -> usedBytes);

  @Test
  void blockIsLentAgainOnlyOnceItsLastSliceIsReleased() {
    ByteBuf first = block().writeLong(7);
    ByteBuf slice = first.retainedSlice();
    first.release();

    block().writeLong(8);
    assertThat(slice.getLong(0)).isEqualTo(7);

    slice.release();
    ByteBuf again = block();
    assertThat(again.writableBytes()).isEqualTo(BLOCK_BYTES);
    assertThat(again.getLong(0)).isEqualTo(7);
  }

  @Test
  void writesOfAboutOneSizeShareABlock() {
    for (int bytes = 40_000; bytes < BLOCK_BYTES * 6; bytes += bytes / 7) {
      ByteBuf first = pool.atLeast(bytes).writeLong(bytes);
      int capacity = first.capacity();
      assertThat(capacity).isBetween(bytes, bytes + bytes / 4);
      first.release();

      assertThat(pool.atLeast(capacity - 1).getLong(0)).isEqualTo(bytes);
    }
  }

  @Test
  void blocksAreKeptUntilTheyHaveGoneUnusedFromOneShrinkToTheNext() {
    List.of(block(), block(), block()).forEach(ByteBuf::release);
    pool.shrink();
    assertThat(pool.idleBytes()).isEqualTo(3 * BLOCK_BYTES);

    List.of(block(), block()).forEach(ByteBuf::release);
    pool.shrink();
    assertThat(pool.idleBytes()).isEqualTo(2 * BLOCK_BYTES);

    pool.shrink();
    assertThat(pool.idleBytes()).isZero();
  }

  @Test
  void idleBlocksGiveWayToOtherBuffersWhenMemoryIsShort() {
    List.of(block(), block(), block()).forEach(ByteBuf::release);
    usedBytes = LIMIT_BYTES;

    pool.directBuffer(2 * BLOCK_BYTES).release();

    assertThat(pool.idleBytes()).isEqualTo(BLOCK_BYTES);
  }

  @Test
  void whenMemoryIsShortIdleBlocksStayWithinAnEighthAndMakeRoomForAnotherSize() {
    usedBytes = LIMIT_BYTES;
    List.of(block(), block(), block()).forEach(ByteBuf::release);
    assertThat(pool.idleBytes()).isEqualTo(BLOCK_BYTES);

    pool.directBuffer(LEAST_BLOCK_BYTES, LEAST_BLOCK_BYTES).release();
    assertThat(pool.idleBytes()).isEqualTo(LEAST_BLOCK_BYTES);
  }

  @Test
  void buffersThatMayGrowAreNotBlocks() {
    pool.directBuffer(BLOCK_BYTES).writeZero(2 * BLOCK_BYTES).release();

    assertThat(pool.idleBytes()).isZero();
  }

  /** The pool would never give way if Netty took its memory where the JVM does not count it. */
  @Test
  void theJvmCountsNettysDirectBuffers() {
    ByteBuf large = pool.directBuffer(256 << 20);

    assertThat(BlockPool.directMemory().getMemoryUsed()).isGreaterThanOrEqualTo(256 << 20);
    large.release();
  }

  private ByteBuf block() {
    return pool.directBuffer(BLOCK_BYTES, BLOCK_BYTES);
  }
}
