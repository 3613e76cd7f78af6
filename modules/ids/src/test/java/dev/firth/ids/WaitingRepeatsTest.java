package dev.firth.ids;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** With no memory to spare, a checkpoint evicts the details of all that it stores. */
class WaitingRepeatsTest {
  private static final Sighting.Recent WRITE = new Sighting.Recent(0, 7, 2, -5);

  private final Rig rig = new Rig(1, 1, 0);
  private final BucketIds ids = rig.buckets.getFirst();

  @Test
  void aRepeatKeepsTheDetailsThatItFoundOnArrival() {
    ids.add("a", WRITE);
    assertKnownUntil(ids.keep("a"));
  }

  @Test
  void aRepeatKeepsTheDetailsOfTheTryThatItWaitedBehind() {
    Runnable first = ids.keep("a");
    Runnable repeat = ids.keep("a");
    ids.add("a", WRITE);
    first.run();
    assertKnownUntil(repeat);
  }

  private void assertKnownUntil(Runnable answered) {
    rig.checkpoint();
    rig.loop.advance(60_000);
    assertThat(ids.recall("a")).isEqualTo(WRITE);

    answered.run();
    rig.loop.advance(60_000);
    assertThat(ids.recall("a")).isInstanceOf(Sighting.Pending.class);
  }
}
