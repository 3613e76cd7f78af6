package dev.firth.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.Random;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

class SummedBodyTest {
  private final Random random = new Random(1);
  private final SummedBody body = new SummedBody(ByteBufAllocator.DEFAULT);

  @Test
  void piecesOfAnySizeAddUpToTheCrcOfTheWhole() {
    for (int length : new int[] {0, 1, 255, 256, 257, 0, 65_535, 65_536, 70_001, (1 << 24) + 3}) {
      add(length);
      assertThat(SummedBody.crcOf(body)).isEqualTo(plainCrc());
    }
  }

  @Test
  void aBodyThatWasCutOrAddedToIsSummedAgain() {
    add(100);
    body.skipBytes(1);
    assertThat(SummedBody.crcOf(body)).isEqualTo(plainCrc());

    body.readerIndex(0).addComponent(true, Unpooled.wrappedBuffer(new byte[] {1}));
    add(100);
    assertThat(SummedBody.crcOf(body)).isEqualTo(plainCrc());
  }

  @Test
  void aByteThatChangesLaterNoLongerMatches() {
    add(100);
    body.setByte(5, ~body.getByte(5));

    assertThat(SummedBody.crcOf(body)).isNotEqualTo(plainCrc());
  }

  private void add(int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    body.add(Unpooled.wrappedBuffer(bytes));
  }

  private int plainCrc() {
    CRC32C crc = new CRC32C();
    crc.update(ByteBufUtil.getBytes(body));
    return (int) crc.getValue();
  }
}
