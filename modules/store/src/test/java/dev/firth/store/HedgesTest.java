package dev.firth.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.runtime.ManualLoop;
import org.junit.jupiter.api.Test;

class HedgesTest {
  private static final long LARGE = 30 << 20;
  private static final long SMALL = 1_000;

  private final Hedges hedges = new Hedges(new ManualLoop(1), 8);

  @Test
  void onlyALargeRequestOnTimeShowsThatTheLinkHasRoomForLargeCopies() {
    hedges.succeeded(10_000, LARGE);
    assertThat(hedges.tryAcquire(SMALL)).isFalse();

    hedges.succeeded(100, SMALL);
    assertThat(hedges.tryAcquire(SMALL)).isTrue();
    assertThat(hedges.tryAcquire(LARGE)).isFalse();

    hedges.succeeded(300, LARGE);
    assertThat(hedges.tryAcquire(LARGE)).isTrue();
  }
}
