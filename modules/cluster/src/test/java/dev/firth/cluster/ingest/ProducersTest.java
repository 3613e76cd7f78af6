package dev.firth.cluster.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.ids.Digest;
import dev.firth.ids.Sighting;
import java.util.List;
import org.junit.jupiter.api.Test;

class ProducersTest {
  @Test
  void aStoredHashMustMatchButABatchMayLackOne() {
    Sighting stored = new Sighting.Old(List.of(new Digest(0, 7)));

    assertThat(Producers.agrees(stored, 7)).isTrue();
    assertThat(Producers.agrees(stored, 8)).isFalse();
    assertThat(Producers.agrees(Sighting.NEVER, 8)).isTrue();
  }
}
