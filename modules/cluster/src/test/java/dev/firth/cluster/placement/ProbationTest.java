package dev.firth.cluster.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.runtime.ManualLoop;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ProbationTest {
  private final ManualLoop loop = new ManualLoop(1);
  private final Probation probation = new Probation(loop);

  @Test
  void itDoublesUpToALimitAndIsForgottenAfterAGoodSpell() {
    assertThat(probation.lasts()).isFalse();
    assertThat(Stream.generate(this::serve).limit(6).toList())
        .containsExactly(30, 60, 120, 240, 480, 480);

    loop.advance(480_000);
    assertThat(serve()).isEqualTo(30);
  }

  @Test
  void givingWayAgainMeanwhileOnlyStartsItAfresh() {
    probation.begin();
    loop.advance(20_000);

    assertThat(serve()).isEqualTo(30);
  }

  private int serve() {
    probation.begin();
    int seconds = 0;
    for (; probation.lasts(); seconds++) {
      loop.advance(1_000);
    }
    return seconds;
  }
}
