package dev.firth.kafka.produce;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.firth.rows.Decompressor;
import dev.firth.runtime.Crc;
import dev.firth.wire.FirthException;
import java.nio.ByteBuffer;
import java.util.Random;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BatchTest {
  private static final int LIMIT = 1 << 20;

  @ParameterizedTest
  @ValueSource(strings = {"gzip", "snappy", "lz4", "zstd"})
  void compressionChangesNeitherTheRecordsNorTheirDigest(String codec) {
    Records plain = read(encode("none", 100_000));
    Records expanded = read(encode(codec, 100_000));

    assertThat(expanded).hasSize(2);
    assertThat(expanded.digest())
        .isEqualTo(plain.digest())
        .isNotEqualTo(read(encode(codec, 100_001)).digest());
  }

  @ParameterizedTest
  @ValueSource(strings = {"gzip", "snappy", "lz4", "zstd"})
  void expandingStopsAtTheLimit(String codec) {
    assertThatThrownBy(() -> read(encode(codec, 8 * LIMIT)))
        .hasMessageContaining("expands to more than");
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "gzip", "snappy", "lz4", "zstd"})
  void aMalformedBatchWithARightChecksumIsRefusedCleanly(String codec) {
    Random random = new Random(1);
    int refusals = 0;
    for (int i = 0; i < 2_000; i++) {
      ByteBuffer batch = encode(codec, 5);
      batch.put(random.nextInt(21, batch.limit()), (byte) random.nextInt());
      batch.putInt(17, Crc.of(batch.slice(21, batch.limit() - 21)));
      try {
        read(batch).forEach(_ -> {});
      } catch (FirthException refusal) {
        assertThat(refusal.code().isMisfit()).isTrue();
        refusals++;
      }
    }
    assertThat(refusals).isGreaterThan(400);
  }

  @Test
  void aBatchThatFailsItsChecksumIsRefused() {
    ByteBuffer batch = encode("none", 100).put(100, (byte) 1);
    assertThatThrownBy(() -> read(batch)).hasMessageContaining("checksum");
  }

  private static ByteBuffer encode(String codec, int valueBytes) {
    Header[] headers = {new RecordHeader("name", new byte[2])};
    return MemoryRecords.withRecords(
            Compression.of(codec).build(),
            new SimpleRecord(1_000, new byte[3], new byte[valueBytes], headers),
            new SimpleRecord(2_000, new byte[1]))
        .buffer();
  }

  private static Records read(ByteBuffer bytes) {
    Batch batch = Batch.parse(bytes);
    if (!(batch.codec() instanceof Decompressor codec)) {
      return new Records(batch, batch.body());
    }
    byte[] body =
        codec.expand(batch.body(), LIMIT, size -> assertThat(size).isLessThanOrEqualTo(LIMIT + 1));
    return new Records(batch, ByteBuffer.wrap(body));
  }
}
