package dev.firth.ids;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.firth.runtime.Json;
import java.util.List;
import org.junit.jupiter.api.Test;

class DigestsTest {
  private static final long ROOMY = 256 << 20;

  @Test
  void oldDigestsTakeFewBytesFewReadsAndNoMemory() {
    Rig rig = new Rig(1, 1, ROOMY);
    List<IdSnapshot> snapshots = List.of();
    for (int n = 0; n < 2_000; n++) {
      for (int robot = 0; robot < 100; robot++) {
        rig.write(0, "robot-" + robot + ":" + n, crc(robot, n));
      }
      snapshots = n % 10 == 9 ? rig.checkpoint() : snapshots;
    }
    List<IdSnapshot.Digests> runs = snapshots.getFirst().digests();
    assertThat(runs).hasSizeLessThan(16);
    assertThat(runs.stream().mapToLong(IdSnapshot.Digests::bytes).sum()).isLessThan(9 * 200_000);

    rig.loop.advance(61_000);
    rig.takeOver(snapshots);
    rig.store.reads = 0;
    for (int n = 0; n < 2_000; n++) {
      assertThat(rig.recall(0, "robot-7:" + n)).isEqualTo(old(crc(7, n)));
    }
    assertThat(rig.store.reads).isLessThan(40);
    assertThat(rig.ids.usedBytes()).isLessThan(50_000);
  }

  @Test
  void anIdThatWasStoredWithoutADigestHasNone() {
    Rig rig = new Rig(1, 1, ROOMY);
    rig.write(0, "robot:1", 5);
    ObjectNode stored = Json.read(Json.write(rig.checkpoint().getFirst()), ObjectNode.class);
    stored.remove(List.of("digests", "recent"));
    rig.takeOver(List.of(Json.read(stored.toString().getBytes(UTF_8), IdSnapshot.class)));
    rig.write(0, "robot:2", 6);
    for (int i = 0; i < 14; i++) {
      rig.checkpoint();
    }

    assertThat(rig.recall(0, "robot:1")).isEqualTo(new Sighting.Old(List.of()));
    assertThat(rig.recall(0, "robot:2")).isEqualTo(old(6));
  }

  @Test
  void bothHalvesOfABucketCanGoOnFromItsDigests() {
    Rig rig = new Rig(1, 2, ROOMY);
    rig.write(0, "parent:1", 5);
    IdSnapshot parent = rig.checkpoint().getFirst();
    rig.takeOver(List.of(parent, parent));
    for (int n = 1; n < 30; n++) {
      for (int half = 0; half < 2; half++) {
        rig.buckets.get(half).add("both:" + n, new Sighting.Recent(n, 1, 0, half));
      }
      rig.checkpoint();
    }

    for (int half = 0; half < 2; half++) {
      assertThat(rig.recall(half, "parent:1")).isEqualTo(old(5));
      assertThat(rig.recall(half, "both:1")).isEqualTo(old(half));
    }
  }

  private static int crc(int robot, int n) {
    return (robot * 2_000 + n) * 0x9E3779B9;
  }

  private static Sighting old(int crc) {
    return new Sighting.Old(List.of(new Digest(0, crc)));
  }
}
