package dev.firth.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.sim.world.World;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Twelve nodes are started and stopped again, beside twelve that are 70% full. */
@Tag("slow")
class ResizingTest {
  @ParameterizedTest
  @ValueSource(longs = {0, 1})
  void theNewNodesTakeLoadAndGiveItBackAndNoWriteWaitsOverThreeSeconds(long seed) {
    Plan plan = Resizing.growAndShrink();

    Figures run = new Trial(new World(seed, null), plan, null).run();

    assertThat(plan.limits().brokenBy(run)).as("%s", run).isEmpty();
    assertThat(run.waitMs()).isLessThanOrEqualTo(3_000);
    assertThat(run.spread().moved()).isPositive();
    assertThat(run.spread().owners()).isEqualTo(12);
  }

  @Test
  void noWriteWaitsOverThreeSecondsInOtherSeeds() {
    assertThat(LongStream.range(10, 29).filter(seed -> waitMs(seed) > 3_000).findFirst()).isEmpty();
  }

  private static long waitMs(long seed) {
    return new Trial(new World(seed, null), Resizing.growAndShrink(), null).run().waitMs();
  }
}
