package dev.firth.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.runtime.ManualLoop;
import org.junit.jupiter.api.Test;

class HedgesTest {
  private static final long LARGE = 30 << 20;
  private static final long SMALL = 1_000;

  private final ManualLoop loop = new ManualLoop(1);
  private final Hedges hedges = new Hedges(loop, 8);

  @Test
  void aLullOnAFullLinkLetsNoLargeCopyGo() {
    hedges.succeeded(4_000, LARGE);
    hedges.succeeded(4_000, LARGE);
    hedges.succeeded(300, LARGE);
    assertThat(hedges.tryAcquire(LARGE)).isFalse();
    assertThat(hedges.tryAcquire(SMALL)).isTrue();

    loop.advance(3_000);
    assertThat(hedges.tryAcquire(LARGE)).isTrue();
  }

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
