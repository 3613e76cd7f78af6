package dev.firth.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RowOrderTest {
  @Test
  void joinsSomeSharesInTheOrderWrittenWhateverTheSizeOfTheirRows() {
    Random random = new Random(1);
    int[] buckets = {0, 5, 1023};
    Map<Integer, ByteArrayOutputStream> shares = new HashMap<>();
    ByteArrayOutputStream expected = new ByteArrayOutputStream();
    RowOrder order = new RowOrder();
    for (int i = 0; i < 300; i++) {
      int bucket = buckets[random.nextInt(buckets.length)];
      byte[] row = new byte[i % 50 == 0 ? 5 << 20 : 1 + random.nextInt(9)];
      random.nextBytes(row);
      order.add(bucket, row.length);
      if (bucket != 5) {
        shares.computeIfAbsent(bucket, b -> new ByteArrayOutputStream()).writeBytes(row);
        expected.writeBytes(row);
      }
    }

    Map<Integer, ByteBuffer> rows = new HashMap<>();
    shares.forEach((bucket, bytes) -> rows.put(bucket, ByteBuffer.wrap(bytes.toByteArray())));
    assertThat(order.join(rows)).isEqualTo(ByteBuffer.wrap(expected.toByteArray()));
  }
}
