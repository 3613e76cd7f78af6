package dev.firth.ids;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.firth.runtime.Json;
import dev.firth.wire.FirthException;
import io.netty.buffer.Unpooled;
import java.util.List;
import org.junit.jupiter.api.Test;

class StoredWriteIdsTest {
  private static final long ROOMY = 256 << 20;

  @Test
  void aRefusedNumberIsStillNewAfterALaterOneWasAccepted() {
    Rig rig = new Rig(1, 1, ROOMY);
    rig.write(0, "robot:4");
    rig.write(0, "robot:6");
    rig.takeOver(rig.checkpoint());
    assertThat(List.of("robot:4", "robot:5", "robot:6", "robot:06", "robot", "robot:"))
        .filteredOn(id -> rig.write(0, id))
        .containsExactly("robot:5", "robot:06", "robot", "robot:");
  }

  @Test
  void detailsLastAMinute() {
    Rig rig = new Rig(1, 1, ROOMY);
    Sighting.Recent write = new Sighting.Recent(0, 7, 2, -5);
    rig.buckets.getFirst().add("a", write);
    for (int i = 0; i < 11; i++) {
      rig.checkpoint();
    }
    assertThat(rig.find(0, "a")).isEqualTo(write);
    for (int i = 0; i < 3; i++) {
      rig.checkpoint();
    }
    assertThat(rig.find(0, "a")).isEqualTo(Sighting.LONG_AGO);
  }

  @Test
  void anHeirReadsOnlyTheNewestDetailsOfABusyMinute() {
    int budget = 1_200_000;
    Rig rig = new Rig(1, 1, budget);
    List<IdSnapshot> snapshots = List.of();
    for (int n = 0; n < 50_000; n++) {
      rig.write(0, "robot:" + n);
      snapshots = n % 5_000 == 4_999 ? rig.checkpoint() : snapshots;
    }
    rig.takeOver(snapshots);

    assertThat(rig.find(0, "robot:49999")).isEqualTo(new Sighting.Recent(49_999, 1, 0, 0));
    assertThat(rig.find(0, "robot:10000")).isEqualTo(Sighting.LONG_AGO);
    assertThat(rig.ids.usedBytes()).isLessThan(budget);
  }

  @Test
  void anHeirThatExpectsRepeatsKnowsTheLatestAtOnceAndReadsOlderOnesLater() {
    Rig rig = new Rig(1, 1, ROOMY);
    rig.write(0, "old");
    rig.checkpoint();
    rig.write(0, "latest");
    rig.takeOver(rig.checkpoint());
    BucketIds heir = rig.buckets.getFirst();

    heir.expectRepeats();
    rig.loop.advance(1_000);

    assertThat(heir.find("latest")).isEqualTo(new Sighting.Recent(1, 1, 0, 0));
    assertThat(heir.find("old")).isInstanceOf(Sighting.Pending.class);
    assertThat(rig.recall(0, "old")).isEqualTo(new Sighting.Recent(0, 1, 0, 0));
  }

  @Test
  void detailsSurviveTwoHandoffsAndThenExpire() {
    Rig rig = new Rig(1, 1, ROOMY);
    Sighting.Recent first = new Sighting.Recent(0, 7, 2, -5);
    Sighting.Recent second = new Sighting.Recent(7, 1, 3, 9);
    rig.buckets.getFirst().add("a", first);
    rig.takeOver(rig.checkpoint());
    rig.buckets.getFirst().add("robot:1", second);
    List<IdSnapshot> snapshots = rig.checkpoint();

    rig.takeOver(snapshots);
    assertThat(rig.find(0, "a")).isEqualTo(first);
    assertThat(rig.find(0, "robot:1")).isEqualTo(second);

    rig.loop.advance(60_000);
    rig.takeOver(snapshots);
    assertThat(rig.find(0, "a")).isEqualTo(Sighting.LONG_AGO);
    assertThat(rig.checkpoint().getFirst().recent()).isEmpty();
  }

  @Test
  void manyBucketsShareRequestsAndNewIdsNeedNone() {
    Rig rig = new Rig(1, 300, ROOMY);
    long number = 0;
    for (int round = 0; round < 100; round++) {
      for (int i = 0; i < 5_000; i++) {
        rig.write(i % 300, "robot-" + rig.loop.random().nextInt(500) + ":" + number++);
      }
      rig.checkpoint();
    }
    assertThat(rig.store.puts).isLessThan(170);
    List<IdSnapshot> snapshots = rig.checkpoint();
    assertThat(snapshots).allSatisfy(s -> assertThat(s.runs()).hasSizeLessThan(10));
    assertThat(Json.read(Json.write(snapshots.getFirst()), IdSnapshot.class))
        .isEqualTo(snapshots.getFirst());

    rig.store.reads = 0;
    long startMs = rig.loop.nowMs();
    rig.takeOver(snapshots);
    assertThat(rig.loop.nowMs() - startMs).as("two trips").isLessThanOrEqualTo(400);
    assertThat(rig.store.reads).isLessThan(25);

    rig.store.reads = 0;
    for (int i = 0; i < 5_000; i++) {
      assertThat(rig.write(i % 300, "robot-" + i % 700 + ":" + number++)).isTrue();
    }
    assertThat(rig.store.reads).isZero();
  }

  @Test
  void anAnswerIsKeptForAsLongAsItsWriteWaits() {
    Rig rig = new Rig(1, 1, ROOMY);
    rig.write(0, "old");
    List<IdSnapshot> snapshots = rig.checkpoint();
    rig.loop.advance(600_000);
    rig.takeOver(snapshots);
    BucketIds ids = rig.buckets.getFirst();
    Runnable forget = ids.keep("old");
    rig.recall(0, "old");

    rig.loop.advance(60_000);
    assertThat(ids.recall("old")).isInstanceOf(Sighting.Old.class);
    forget.run();
    rig.loop.advance(60_000);

    assertThat(ids.recall("old")).isInstanceOf(Sighting.Pending.class);
  }

  @Test
  void anIdThatIsAddedDuringItsLookupIsNotForgotten() {
    Rig rig = new Rig(1, 1, 0);
    rig.write(0, "w:0");
    rig.write(0, "w:9");
    rig.checkpoint();
    BucketIds ids = rig.buckets.getFirst();
    var _ = ids.keep("w:1");
    Sighting.Pending lookup = (Sighting.Pending) ids.find("w:1");

    ids.add("w:1", new Sighting.Recent(2, 1, 0, 0));
    rig.loop.await(lookup.ready());
    rig.checkpoint();

    assertThat(rig.find(0, "w:1")).isNotEqualTo(Sighting.NEVER);
  }

  @Test
  void anUnchangedBucketCostsNoRequest() {
    Rig rig = new Rig(1, 2, ROOMY);
    rig.write(0, "a");
    List<IdSnapshot> first = rig.checkpoint();
    assertThat(rig.checkpoint()).isEqualTo(first);
    assertThat(rig.store.puts).isOne();
  }

  @Test
  void memoryStaysInItsBudget() {
    long budget = 400_000;
    Rig rig = new Rig(1, 1, budget);
    for (int i = 0; i < 150_000; i++) {
      assertThat(rig.write(0, "id-" + i)).isTrue();
      if (i % 500 == 0) {
        rig.checkpoint();
        assertThat(rig.ids.usedBytes()).isLessThanOrEqualTo(budget);
      }
    }
    assertThat(rig.write(0, "id-0")).isFalse();
  }

  @Test
  void everyCorruptByteIsAnErrorAndNeverAnAnswer() {
    for (int at = 0, length = 1; at < length; at++) {
      // A new rig each time, since details are read only while they are recent.
      Rig rig = new Rig(1, 1, ROOMY);
      rig.write(0, "robot:1");
      rig.write(0, "free");
      List<IdSnapshot> snapshots = rig.checkpoint();
      String key = snapshots.getFirst().runs().getFirst().key();
      byte[] bad = rig.store.memory.get(key).join().orElseThrow().bytes().clone();
      length = bad.length;
      bad[at] ^= 4;
      rig.store.memory.put(key, Unpooled.wrappedBuffer(bad)).join();
      assertThatThrownBy(
              () -> {
                rig.takeOver(snapshots);
                rig.find(0, "robot:1");
                rig.loop.advance(60_000);
                rig.takeOver(snapshots);
                rig.recall(0, "robot:1");
                rig.recall(0, "free");
              })
          .isInstanceOf(FirthException.class)
          .hasMessageContaining(key);
    }
  }
}
