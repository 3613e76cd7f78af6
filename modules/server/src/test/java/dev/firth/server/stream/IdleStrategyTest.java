package dev.firth.server.stream;

import static dev.firth.cluster.Writes.SEGMENT_MS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.runtime.ManualLoop;
import org.junit.jupiter.api.Test;

class IdleStrategyTest {
  private final ManualLoop loop = new ManualLoop(1);
  private final IdleStrategy naps = new IdleStrategy(loop);

  @Test
  void everySegmentGetsATurnShortlyBeforeItClosesAndFewOthers() {
    for (long startMs = 0; startMs < SEGMENT_MS / 2; startMs++) {
      long closeMs = loop.nowMs() + SEGMENT_MS - startMs;
      naps.aimAt(closeMs);
      int turns = 0;
      while (loop.nowMs() + naps.lengthMs(false) < closeMs) {
        loop.advance(naps.lengthMs(false));
        turns++;
      }

      assertThat(turns).isBetween(1, 2);
      assertThat(closeMs - loop.nowMs()).isBetween(1L, 10L);
      assertThat(loop.nowMs() + naps.lengthMs(false)).isLessThan(closeMs + SEGMENT_MS);
    }
  }

  @Test
  void idleLogMeansShortNaps() {
    assertThat(naps.lengthMs(false)).isEqualTo(IdleStrategy.SHORT_MS);

    naps.aimAt(loop.nowMs());
    loop.advance(SEGMENT_MS);

    assertThat(naps.lengthMs(false)).isEqualTo(IdleStrategy.SHORT_MS);
  }

  @Test
  void napsAreShorterOnlyWhileGatewaysWrite() {
    naps.gatewayWrote();
    naps.aimAt(loop.nowMs() + SEGMENT_MS);
    assertThat(naps.lengthMs(false)).isEqualTo(IdleStrategy.BESIDE_GATEWAYS_MS);

    loop.advance(2_000);
    naps.aimAt(loop.nowMs() + SEGMENT_MS);

    assertThat(naps.lengthMs(false)).isGreaterThan(SEGMENT_MS / 2);
  }

  @Test
  void fastConnectionMeansShortNaps() {
    naps.aimAt(loop.nowMs() + SEGMENT_MS);

    assertThat(naps.lengthMs(true)).isEqualTo(IdleStrategy.SHORT_MS);
    assertThat(naps.lengthMs(false)).isGreaterThan(SEGMENT_MS / 2);
  }
}
