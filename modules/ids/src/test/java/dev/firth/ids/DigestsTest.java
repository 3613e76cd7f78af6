package dev.firth.ids;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.firth.runtime.Crc;
import dev.firth.runtime.Json;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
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
        rig.write(0, "robot-" + robot + ":" + n, hash(robot, n));
      }
      snapshots = n % 10 == 9 ? rig.checkpoint() : snapshots;
    }
    List<IdSnapshot.Digests> runs = snapshots.getFirst().digests();
    assertThat(runs).hasSizeLessThan(16);
    assertThat(runs.stream().mapToLong(IdSnapshot.Digests::bytes).sum()).isLessThan(14 * 200_000);

    rig.loop.advance(61_000);
    rig.takeOver(snapshots);
    rig.store.reads = 0;
    for (int n = 0; n < 2_000; n++) {
      assertThat(rig.recall(0, "robot-7:" + n)).isEqualTo(old(hash(7, n)));
    }
    assertThat(rig.store.reads).isLessThan(40);
    assertThat(rig.ids.usedBytes()).isLessThan(50_000);
  }

  @Test
  void freeFormIdsKeepTheirDigestsInMemoryWhenTheirDetailsDoNotFit() {
    long budget = 2 << 20;
    Rig rig = new Rig(1, 1, budget);
    int writes = 40_000;
    for (int n = 0; n < writes; n++) {
      rig.write(0, "order-" + n, hash(0, n));
      if (n % 2_000 == 1_999) {
        rig.checkpoint();
      }
    }
    rig.store.reads = 0;

    for (int n = 0; n < writes / 2; n++) {
      assertThat(rig.buckets.getFirst().recall("order-" + n)).isEqualTo(old(hash(0, n)));
    }

    assertThat(rig.store.reads).isZero();
    assertThat(rig.ids.usedBytes()).isLessThanOrEqualTo(budget);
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
        rig.buckets.get(half).add("both:" + n, new Sighting.Recent(n, 1, 0, 1 + half));
      }
      rig.checkpoint();
    }

    for (int half = 0; half < 2; half++) {
      assertThat(rig.recall(half, "parent:1")).isEqualTo(old(5));
      assertThat(rig.recall(half, "both:1")).isEqualTo(old(1 + half));
    }
  }

  @Test
  void valuesThatEndInTheirOwnCrcHaveDifferentDigests() {
    ByteBuffer one = frame("first reading");
    ByteBuffer other = frame("other reading");
    assertThat(Crc.of(one)).isEqualTo(Crc.of(other));
    assertThat(new Digest(0, Digest.of(one)).matches(other)).isFalse();
  }

  @Test
  void everyKindOfBufferHasTheStandardHash() {
    ByteBuffer heap = ByteBuffer.wrap("..abc".getBytes(UTF_8));
    ByteBuffer direct = ByteBuffer.allocateDirect(5).put(heap.duplicate());
    for (ByteBuffer rows : List.of(heap, heap.asReadOnlyBuffer(), direct)) {
      assertThat(Digest.of(rows.position(2))).isEqualTo(0x44BC2CF5AD770999L);
      assertThat(Digest.of(rows.slice())).isEqualTo(0x44BC2CF5AD770999L);
    }
  }

  @Test
  void digestsSurviveJson() {
    var recent = new Sighting.Recent(1, 0, 2, Digest.of(frame("rows")), 3, -4, 8);
    assertThat(Json.read(Json.write(recent), Sighting.Recent.class)).isEqualTo(recent);
    assertThat(Json.read(Json.write(recent.digests()), Digest[].class))
        .containsExactlyElementsOf(recent.digests());
  }

  @Test
  void aClaimIsStoredThoughNoOffsetMovesAndMayBeAddedAgain() {
    Rig rig = new Rig(1, 1, ROOMY);
    Sighting.Recent claim = new Sighting.Recent(0, 0, 0, hash(1, 1));
    for (int owner = 0; owner < 2; owner++) {
      rig.buckets.getFirst().add("claim:1", claim);
      rig.buckets.getFirst().add("claim:1", claim);
      List<IdSnapshot> snapshots = rig.checkpoint();
      assertThat(snapshots.getFirst().through()).isZero();
      rig.takeOver(snapshots);
      assertThat(rig.recall(0, "claim:1")).isEqualTo(claim);
    }
    rig.loop.advance(61_000);
    rig.takeOver(rig.checkpoint());
    assertThat(rig.recall(0, "claim:1")).isEqualTo(old(hash(1, 1)));
  }

  private static ByteBuffer frame(String reading) {
    byte[] bytes = reading.getBytes(UTF_8);
    ByteBuffer frame = ByteBuffer.allocate(bytes.length + 4).order(ByteOrder.LITTLE_ENDIAN);
    return frame.put(bytes).putInt(Crc.of(ByteBuffer.wrap(bytes))).flip();
  }

  private static long hash(int robot, int n) {
    return (robot * 2_000L + n + 1) * 0x9E3779B97F4A7C15L;
  }

  private static Sighting old(long hash) {
    return new Sighting.Old(List.of(new Digest(0, hash)));
  }
}
