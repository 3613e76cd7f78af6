package dev.firth.rows.arrow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Random;
import org.apache.commons.compress.compressors.lz4.FramedLZ4CompressorOutputStream;
import org.apache.commons.compress.compressors.lz4.FramedLZ4CompressorOutputStream.BlockSize;
import org.apache.commons.compress.compressors.lz4.FramedLZ4CompressorOutputStream.Parameters;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Frames from the library that Arrow for Java compresses with. */
class Lz4FrameTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7})
  void readsFramesWithAnyOptions(int options) throws IOException {
    byte[] raw = mixed(new Random(options), 140_000);
    byte[] out = new byte[raw.length];

    assertThat(Lz4Frame.decode(pack(raw, options), out)).isEqualTo(raw.length);
    assertThat(out).isEqualTo(raw);
  }

  @Test
  void noticesAChangedByteByEitherChecksum() throws IOException {
    byte[] raw = new byte[1000];
    new Random(1).nextBytes(raw);
    for (int checksum : new int[] {1, 2}) {
      byte[] packed = pack(raw, checksum);
      packed[500] ^= 1;

      assertThatThrownBy(() -> Lz4Frame.decode(packed, new byte[raw.length]))
          .hasMessageContaining("checksum");
    }
  }

  /** Noise, with repeats near and far in all but the first block. */
  private static byte[] mixed(Random random, int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    for (int at = 1 << 16; at < length - 1000; at += random.nextInt(300)) {
      int distance = 1 + random.nextInt(random.nextBoolean() ? 9 : 60_000);
      for (int end = at + random.nextInt(600); at < end; at++) {
        bytes[at] = bytes[at - distance];
      }
    }
    return bytes;
  }

  private static byte[] pack(byte[] raw, int options) throws IOException {
    ByteArrayOutputStream packed = new ByteArrayOutputStream();
    Parameters parameters =
        new Parameters(BlockSize.K64, (options & 1) != 0, (options & 2) != 0, (options & 4) != 0);
    try (OutputStream out = new FramedLZ4CompressorOutputStream(packed, parameters)) {
      out.write(raw);
    }
    return packed.toByteArray();
  }
}
