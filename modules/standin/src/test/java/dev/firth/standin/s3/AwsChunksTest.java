package dev.firth.standin.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.firth.standin.bucket.S3Error;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class AwsChunksTest {
  private static final String BODY = "3\r\nabc\r\n2\r\n\r\n\r\n0\r\nX-Sum: 12==\r\n\r\n";

  @Test
  void decodesWhereverTheNetworkSplitsIt() {
    for (int cut = 0; cut <= BODY.length(); cut++) {
      AwsChunks chunks = new AwsChunks(null);
      StringBuilder data = new StringBuilder();
      for (String piece : List.of(BODY.substring(0, cut), BODY.substring(cut))) {
        chunks.decode(UTF_8.encode(piece), bytes -> data.append(UTF_8.decode(bytes)));
      }
      assertThat(chunks.finish()).isEqualTo(Map.of("x-sum", "12=="));
      assertThat(data).hasToString("abc\r\n");
    }
  }

  @Test
  void refusesAChunkWhoseSignatureIsWrong() {
    AwsChunks chunks = new AwsChunks(new Signature("a", new byte[32], "time", "scope"));
    ByteBuffer chunk = UTF_8.encode("1;chunk-signature=" + "0".repeat(64) + "\r\nx\r\n");
    assertThatThrownBy(() -> chunks.decode(chunk, _ -> {})).hasMessageContaining("signature");
  }

  @Test
  void damagedInputIsDecodedOrRefusedAndNothingElse() {
    SplittableRandom random = new SplittableRandom(1);
    int refused = 0;
    for (int round = 0; round < 20_000; round++) {
      byte[] bytes = Arrays.copyOf(BODY.getBytes(UTF_8), 1 + random.nextInt(BODY.length() + 5));
      bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
      AwsChunks chunks = new AwsChunks(null);
      try {
        chunks.decode(ByteBuffer.wrap(bytes), _ -> {});
        chunks.finish();
      } catch (S3Error e) {
        assertThat(e.status()).isEqualTo(400);
        refused++;
      }
    }
    assertThat(refused).isBetween(1, 19_999);
  }
}
