package dev.firth.ids;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * A node holds all that a bucket has been doubled into. Its IDs' filters take a third of the
 * memory.
 */
class InheritedIdsTest {
  private static final int STORED = 100_000;
  private static final int NEW = 1_000;

  @Test
  void newIdsSeldomReadTheStoreBeforeADoubling() {
    assertThat(readsForNewIds(1)).isLessThan(NEW / 10);
  }

  @Test
  @ExpectedToFail(
      value = "Each half holds its own copy of every inherited filter",
      withExceptions = AssertionError.class)
  void newIdsSeldomReadTheStoreAfterFiveDoublings() {
    assertThat(readsForNewIds(32)).as("reads for %d new IDs", NEW).isLessThan(NEW / 10);
  }

  private static int readsForNewIds(int buckets) {
    Rig rig = new Rig(1, buckets, 9L * STORED);
    for (int n = 0; n < STORED; n++) {
      rig.buckets.getFirst().add(n + "-old", new Sighting.Recent(n, 1, 0, 0));
      if (n % 5_000 == 4_999) {
        rig.checkpoint();
      }
    }
    IdSnapshot inherited = rig.checkpoint().getFirst();
    for (int count = 1; count < buckets; count *= 2) {
      inherited = inherited.forHalves(count);
    }
    List<IdSnapshot> all = Collections.nCopies(buckets, inherited);
    rig.takeOver(all);
    rig.loop.advance(60_000);

    int before = rig.store.reads;
    for (int n = 0; n < NEW; n++) {
      rig.find(n % buckets, n + "-new");
    }
    return rig.store.reads - before;
  }
}
