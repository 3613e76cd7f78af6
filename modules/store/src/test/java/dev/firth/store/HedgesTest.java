package dev.firth.store;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HedgesTest {
  private static final long LARGE = 30 << 20;
  private static final long SMALL = 1_000;

  private final Hedges hedges = new Hedges(3);

  @Test
  void aLullOnAFullLinkLetsNoLargeCopyGo() {
    assertThat(hedges.trySpend(LARGE)).isTrue();
    for (int i = 0; i < 100; i++) {
      hedges.succeeded(4_000, LARGE);
    }
    hedges.succeeded(300, LARGE);

    assertThat(hedges.trySpend(LARGE)).isFalse();
  }

  @Test
  void copiesAreATenthOfWhatEndsOnTime() {
    int copies = 0;
    for (int i = 0; i < 1_000; i++) {
      hedges.succeeded(100, i % 2 == 0 ? LARGE : SMALL);
      copies += hedges.trySpend(LARGE) ? 1 : 0;
    }

    assertThat(copies).isBetween(50, 53);
  }

  @Test
  void aLongCalmSavesUpOnlyAFewCopies() {
    for (int i = 0; i < 1_000; i++) {
      hedges.succeeded(100, LARGE);
    }
    int copies = 0;
    while (hedges.trySpend(SMALL)) {
      copies++;
    }

    assertThat(copies).isEqualTo(3);
  }
}
