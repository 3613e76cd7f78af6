package dev.firth.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class FollowerSeedsTest {
  private static final int THREADS = Math.min(8, Runtime.getRuntime().availableProcessors());

  /** The seeds below 0 have writes of several keys. */
  @Test
  void followersGetEachRowOnceAndInOrderUnderEveryFault() {
    Seeds seeds = Seeds.run(Seeds::withFollowers, -40, 60, THREADS, Duration.ofDays(1), 1);

    assertThat(seeds.failures()).as("bin/simulate --followers --trace --seed=N").isEmpty();
    assertThat(seeds.reached().keySet())
        .contains(
            "a logged bundle is aborted",
            "a bucket changes hands with a tail",
            "a follower goes on in a new bucket",
            "a follower hears of a drop",
            "a follower's offset expires",
            "a schema change succeeds");
  }

  @Test
  void aSeedReplaysExactly() {
    assertThat(Simulation.runWithFollowers(-1, null))
        .isEqualTo(Simulation.runWithFollowers(-1, null));
  }
}
