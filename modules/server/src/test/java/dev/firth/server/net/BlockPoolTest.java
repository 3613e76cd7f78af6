package dev.firth.server.net;

import static dev.firth.wire.Limits.BLOCK_BYTES;
import static dev.firth.wire.Limits.LEAST_BLOCK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import java.util.List;
import org.junit.jupiter.api.Test;

class BlockPoolTest {
  private final BlockPool pool = new BlockPool(BLOCK_BYTES);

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
  void idleBlocksStayWithinTheLimitAndMakeRoomForAnotherSize() {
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

  private ByteBuf block() {
    return pool.directBuffer(BLOCK_BYTES, BLOCK_BYTES);
  }
}
