package dev.firth.rows;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.ZstdOutputStream;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Random;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class CompressionTest {
  private static final int LIMIT = 100_000;

  @ParameterizedTest
  @EnumSource
  void anyMembersInARowExpandToTheirBytes(Compression compression) throws IOException {
    Random random = new Random(1);
    for (int round = 0; round < 200; round++) {
      var plain = new ByteArrayOutputStream();
      var packed = new ByteArrayOutputStream();
      for (int members = 1 + random.nextInt(3); members > 0; members--) {
        byte[] member = text(random, random.nextInt(1 << random.nextInt(15)));
        plain.write(member);
        packed.write(compress(compression, member));
      }
      assertThat(expand(compression, packed.toByteArray())).isEqualTo(plain.toByteArray());
    }
  }

  @ParameterizedTest
  @EnumSource
  void damageIsRefusedOrChangesNothing(Compression compression) throws IOException {
    Random random = new Random(2);
    byte[] half = compress(compression, text(random, 300));
    byte[] packed = ByteBuffer.allocate(2 * half.length).put(half).put(half).array();
    byte[] plain = expand(compression, packed);
    for (int round = 0; round < Mutations.ROUNDS; round++) {
      byte[] damaged = Mutations.of(packed, random);
      try {
        // A cut between two members leaves valid data.
        assertThat(expand(compression, damaged))
            .isEqualTo(damaged.length == half.length ? Arrays.copyOf(plain, 300) : plain);
      } catch (FirthException refusal) {
        assertThat(refusal.code()).isIn(ErrorCode.INVALID, ErrorCode.TOO_LARGE);
      }
    }
    for (int length = 1; length < packed.length; length++) {
      byte[] cut = Arrays.copyOf(packed, length);
      if (length != half.length) {
        assertThatThrownBy(() -> expand(compression, cut)).hasMessageContaining("damaged");
      }
    }
  }

  @ParameterizedTest
  @EnumSource
  void expansionStopsAtTheLimit(Compression compression) throws IOException {
    assertThat(expand(compression, compress(compression, new byte[LIMIT]))).hasSize(LIMIT);
    for (int size : new int[] {LIMIT + 1, 200 * LIMIT}) {
      byte[] packed = compress(compression, new byte[size]);
      assertThatThrownBy(() -> expand(compression, packed))
          .hasMessageContaining("more than 100000");
    }
  }

  private static byte[] expand(Compression compression, byte[] packed) {
    return compression.expand(
        ByteBuffer.wrap(packed), LIMIT, bytes -> assertThat(bytes).isLessThan(LIMIT + 2));
  }

  private static byte[] text(Random random, int length) {
    byte[] text = new byte[length];
    for (int i = 0; i < length; i++) {
      text[i] = (byte) ('a' + random.nextInt(8));
    }
    return text;
  }

  private static byte[] compress(Compression compression, byte[] plain) throws IOException {
    var bytes = new ByteArrayOutputStream();
    try (OutputStream out =
        compression == Compression.GZIP
            ? new GZIPOutputStream(bytes)
            : new ZstdOutputStream(bytes).setChecksum(true)) {
      out.write(plain);
    }
    return bytes.toByteArray();
  }
}
