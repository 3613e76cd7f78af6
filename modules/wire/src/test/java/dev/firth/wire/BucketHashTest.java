package dev.firth.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;

class BucketHashTest {
  @Test
  void matchesTheValuesInIcebergsSpecification() {
    assertThat(BucketHash.ofLong(34)).isEqualTo(2017239379);
    assertThat(BucketHash.ofDecimal(BigInteger.valueOf(1420))).isEqualTo(-500754589);
    assertThat(BucketHash.ofString("iceberg")).isEqualTo(1210000089);
    assertThat(BucketHash.ofBytes(HexFormat.of().parseHex("f79c3e09677c4bbda4793f349cb785e7")))
        .isEqualTo(1488055340);
    assertThat(BucketHash.ofBytes(new byte[] {0, 1, 2, 3})).isEqualTo(-188683207);
  }

  @Test
  void ignoresWhereTheBytesLieAndTheOrderOfTheirBuffer() {
    ByteBuffer padded = ByteBuffer.wrap(RowWriter.utf8("..iceberg."));

    assertThat(BucketHash.ofBytes(padded.order(ByteOrder.LITTLE_ENDIAN), 2, 7))
        .isEqualTo(BucketHash.ofString("iceberg"));
  }
}
