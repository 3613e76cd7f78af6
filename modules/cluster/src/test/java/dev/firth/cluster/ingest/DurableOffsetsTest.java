package dev.firth.cluster.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DurableOffsetsTest {
  private final DurableOffsets offsets = new DurableOffsets();

  @Test
  void entriesBecomeDurableWithTheirSegments() {
    offsets.add(4, 100, 3);
    offsets.add(4, 110, 3);
    offsets.add(6, 120, 3);

    assertThat(offsets.below(4)).isEqualTo(100);
    assertThat(offsets.below(5)).isEqualTo(120);
    assertThat(offsets.below(6)).isEqualTo(120);
    assertThat(offsets.below(7)).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void anEntryThatGetsItsOffsetLateIsDurableAlready() {
    offsets.add(4, 100, 9);
    offsets.add(9, 110, 9);

    assertThat(offsets.below(9)).isEqualTo(110);
  }
}
