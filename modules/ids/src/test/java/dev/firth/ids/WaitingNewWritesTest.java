package dev.firth.ids;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A bucket has more IDs than memory, and a stream's new writes wait behind each other. */
class WaitingNewWritesTest {
  private static final int STORED = 400_000;

  private final Rig rig = new Rig(1, 1, 800_000);
  private final BucketIds ids = rig.buckets.getFirst();

  @Test
  void freeFormIdsAreLookedUpOnlyOnArrival() {
    assertNoneReadsInItsTurn(n -> n + "-free");
  }

  @Test
  void anIdThatWasNewOnArrivalIsKnownOnceAnotherTryHasAddedIt() {
    fill(n -> n + "-free");
    rig.recall(0, "late");
    Runnable release = ids.keep("late");

    ids.add("late", new Sighting.Recent(STORED, 1, 0, 0));
    rig.checkpoint();

    assertThat(rig.find(0, "late")).isNotEqualTo(Sighting.NEVER);
    release.run();
  }

  private void assertNoneReadsInItsTurn(IntFunction<String> id) {
    fill(id);
    List<String> waiting = IntStream.range(STORED, STORED + 2_000).mapToObj(id).toList();
    List<Runnable> releases = new ArrayList<>();
    for (String each : waiting) {
      ids.recall(each);
      releases.add(ids.keep(each));
      rig.loop.advance(20);
    }
    rig.loop.advance(10_000);

    assertThat(waiting.stream().filter(each -> !ids.recall(each).equals(Sighting.NEVER))).isEmpty();
    releases.forEach(Runnable::run);
  }

  private void fill(IntFunction<String> id) {
    for (int n = 0; n < STORED; n++) {
      ids.add(id.apply(n), new Sighting.Recent(n, 1, 0, 0));
      if (n % 10_000 == 9_999) {
        rig.checkpoint();
      }
    }
  }
}
