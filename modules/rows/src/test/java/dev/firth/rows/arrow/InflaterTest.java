package dev.firth.rows.arrow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.Zstd;
import java.util.Arrays;
import org.apache.arrow.flatbuf.CompressionType;
import org.junit.jupiter.api.Test;

class InflaterTest {
  private final byte[] raw = new byte[1000];
  private final byte[] frame = Zstd.compress(raw);

  @Test
  void aBuffersLengthMayCountItsPadding() {
    try (Inflater inflater = new Inflater()) {
      for (int padding = 0; padding < 64; padding++) {
        byte[] padded = Arrays.copyOf(frame, frame.length + padding);
        assertThat(inflater.inflate(CompressionType.ZSTD, padded, raw.length)).isEqualTo(raw);
      }
    }
  }

  @Test
  void aFrameThatIsCutOrOfAnotherLengthIsRefused() {
    try (Inflater inflater = new Inflater()) {
      byte[] cut = Arrays.copyOf(frame, frame.length - 1);
      assertThatThrownBy(() -> inflater.inflate(CompressionType.ZSTD, cut, raw.length))
          .hasMessageContaining("Malformed");
      for (int length : new int[] {0, raw.length - 1, raw.length + 1}) {
        assertThatThrownBy(() -> inflater.inflate(CompressionType.ZSTD, frame, length))
            .hasMessageContaining("Malformed");
      }
    }
  }
}
