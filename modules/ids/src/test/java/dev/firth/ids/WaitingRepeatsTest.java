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

  @Test
  void aRepeatKeepsTheDigestThatItFoundInMemory() {
    Rig cramped = new Rig(1, 1, 120_000);
    for (int batch = 0; batch < 8; batch++) {
      for (int n = 250 * batch; n < 250 * (batch + 1); n++) {
        cramped.write(0, n + "-free", n);
      }
      cramped.checkpoint();
    }
    BucketIds bucket = cramped.buckets.getFirst();
    var _ = bucket.keep("7-free");
    cramped.find(0, "7-free");
    Sighting found = bucket.recall("7-free");

    cramped.loop.advance(180_000);
    cramped.write(0, "another");
    cramped.checkpoint();

    assertThat(bucket.recall("7-free")).isInstanceOf(Sighting.Old.class).isEqualTo(found);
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
