package dev.firth.ids;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.firth.wire.FirthException;
import dev.firth.wire.Frames;
import dev.firth.wire.Home;
import dev.firth.wire.ProducerIds;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ProducerIdsTest {
  private static final long WRAP = 1L << 31;

  @ParameterizedTest
  @ValueSource(longs = {2_000, 1 << 22})
  void theHighestNumberIsExactThroughMergesAndTakeovers(long budget) {
    Rig rig = new Rig(1, 1, budget);
    Random random = new Random(1);
    Map<String, Long> highest = new HashMap<>();
    for (int round = 0; round < 30; round++) {
      for (int i = 0; i < 300; i++) {
        // A few writers have enough numbers to fill several blocks.
        String writer = "w" + random.nextInt(random.nextBoolean() ? 3 : 500);
        long step = random.nextInt(50) == 0 ? 1L << 48 : random.nextInt(1, 10_000);
        rig.write(0, writer + ":" + highest.merge(writer, step, Long::sum));
      }
      for (int i = 0; i < 600; i += 1 + i / 10) {
        assertThat(rig.loop.await(rig.buckets.getFirst().highestNumber("w" + i + ":1")))
            .isEqualTo(highest.getOrDefault("w" + i, 0L));
      }
      List<IdSnapshot> snapshots = rig.checkpoint();
      if (round % 7 == 6) {
        rig.takeOver(snapshots);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {2_000, 1 << 22})
  void theLastDigestsAreFoundThroughMergesAndTakeovers(long budget) {
    Rig rig = new Rig(1, 1, budget);
    Random random = new Random(1);
    Map<String, List<Long>> numbers = new HashMap<>();
    Set<String> resumed = new HashSet<>();
    Map<String, Long> digests = new HashMap<>();
    for (int round = 0; round < 30; round++) {
      for (int i = 0; i < 300; i++) {
        String writer = " /kafka//" + random.nextInt(random.nextBoolean() ? 3 : 100) + "@0";
        List<Long> its = numbers.computeIfAbsent(writer, _ -> new ArrayList<>());
        its.addFirst((its.isEmpty() ? 0 : its.getFirst()) + random.nextInt(1, 4));
        String id = writer + ":" + its.getFirst();
        if (random.nextInt(20) == 0) {
          resumed.add(id);
          rig.write(0, ProducerIds.resumptionId(id), 1);
        }
        rig.write(0, id, its.getFirst());
        // A Kafka batch's offset is added to its digest.
        digests.put(id, its.getFirst() + digests.size() + resumed.size());
      }
      numbers.forEach(
          (writer, its) ->
              assertThat(rig.loop.await(rig.buckets.getFirst().lastDigests(writer + ":1")))
                  .map(Digest::value)
                  .isEqualTo(
                      lastOfEachConnection(writer, its, resumed).stream()
                          .map(digests::get)
                          .toList()));
      List<IdSnapshot> snapshots = rig.checkpoint();
      if (round % 7 == 6) {
        rig.loop.advance(3_600_000);
        rig.takeOver(snapshots);
      }
    }
  }

  private static List<String> lastOfEachConnection(
      String writer, List<Long> highestFirst, Set<String> resumed) {
    List<String> last = new ArrayList<>();
    int taken = 0;
    int earlier = 0;
    for (long number : highestFirst) {
      String id = writer + ":" + number;
      if (taken++ < ProducerIds.MOST_UNANSWERED) {
        last.add(id);
      }
      if (resumed.contains(id) && earlier++ < ProducerIds.EARLIER_CONNECTIONS) {
        taken = 0;
      }
    }
    return last;
  }

  @Test
  void aBatchOfTheLastEpochKeepsItsOffsetForGood() {
    Rig rig = new Rig(1, 1, 1 << 20);
    for (int i = 0; i < 100; i++) {
      rig.write(0, id(Short.MAX_VALUE, i, 1), -7L * i);
    }
    List<IdSnapshot> snapshots = rig.checkpoint();
    rig.loop.advance(3_600_000);
    rig.takeOver(snapshots);

    Sighting.Old first = (Sighting.Old) rig.recall(0, id(Short.MAX_VALUE, 42, 1));

    assertThat(first.digests().getFirst().offsetOfBatch(-7L * 42)).isEqualTo(42);
    assertThat(rig.loop.await(rig.buckets.getFirst().highestNumber(id(0, 0, 1))))
        .isEqualTo(number(Short.MAX_VALUE, 99, 1));
  }

  @Test
  void sequenceNumbersGoOnPastTheirWrap() {
    long before = number(3, Integer.MAX_VALUE - 9, 5);
    long across = number(3, Integer.MAX_VALUE - 4, 8);
    long after = number(3, 3, 10);

    for (long laps : List.of(0L, WRAP, 1000 * WRAP)) {
      assertThat(ProducerIds.unwrap(across, laps + before)).isEqualTo(laps + before + 8);
      assertThat(ProducerIds.unwrap(after, laps + across)).isEqualTo(laps + across + 10);
      assertThat(ProducerIds.unwrap(before, laps + across + 10)).isEqualTo(laps + before);
      assertThat(ProducerIds.unwrap(number(4, 0, 1), laps + across)).isEqualTo(number(4, 0, 1));
    }
  }

  @Test
  void theyAreAtHomeInTheirPartitionAndNoOtherWriterMayUseThem() {
    for (String id : List.of(id(0, 0, 1), ProducerIds.unsequenced("run", 5, 1))) {
      assertThat(Home.of(id, Home.KeyText.STRING, 16)).isEqualTo(5);
      assertThatThrownBy(() -> Frames.checkIdOfWrite(id)).isInstanceOf(FirthException.class);
      assertThat(ProducerIds.isProduced(id.trim())).isFalse();
    }
  }

  private static long number(int epoch, int baseSequence, int count) {
    return ProducerIds.number(id(epoch, baseSequence, count));
  }

  private static String id(int epoch, int baseSequence, int count) {
    return ProducerIds.sequenced("robot:1@2", 99, 5, (short) epoch, baseSequence, count);
  }
}
