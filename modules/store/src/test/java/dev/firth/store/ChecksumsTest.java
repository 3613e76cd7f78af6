package dev.firth.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.firth.runtime.Json;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class ChecksumsTest {
  record Sample(int format, long counter, List<String> files) {}

  private static final Sample SAMPLE = new Sample(1, 1234, List.of("a.avro", "b.avro"));

  @Test
  void noFlippedBitChangesWhatARecordSays() {
    byte[] stored = Checksums.add(Json.write(SAMPLE));
    assertThat(read(stored)).isEqualTo(SAMPLE);
    for (int bit = 0; bit < 8 * stored.length; bit++) {
      byte[] damaged = stored.clone();
      damaged[bit / 8] ^= (byte) (1 << bit % 8);
      try {
        assertThat(read(damaged)).as("with bit %d flipped", bit).isEqualTo(SAMPLE);
      } catch (DamagedException e) {
        assertThat(e.key()).isEqualTo("key");
      }
    }
  }

  @Test
  void aRecordThatIsCutShortIsDamaged() {
    byte[] cut = "{\"format\":1,\"counter\":12".getBytes(UTF_8);
    assertThatThrownBy(() -> read(cut)).hasMessageContaining("key is corrupt");
  }

  @Test
  void aRecordOfAnEarlierReleaseIsReadAndOtherObjectsAreLeftAlone() {
    assertThat(read(Json.write(SAMPLE))).isEqualTo(SAMPLE);
    byte[] other = "{binary}".getBytes(UTF_8);
    assertThat(Checksums.add(other)).isSameAs(other);
  }

  private static Sample read(byte[] bytes) {
    Checksums.verify("key", bytes);
    Optional<Blob> found = Optional.of(new Blob(bytes, "etag", bytes.length));
    return Stored.require("key", found, Sample.class).value();
  }
}
