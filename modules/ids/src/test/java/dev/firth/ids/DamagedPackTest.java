package dev.firth.ids;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.firth.store.Damage;
import io.netty.buffer.Unpooled;
import java.util.List;
import org.junit.jupiter.api.Test;

class DamagedPackTest {
  private final Rig rig = new Rig(1, 1, 1 << 20);

  @Test
  void damagedDigestsStopTheirTableUntilTheyAreRestored() {
    IdSnapshot.Run digests = storeAnOldWrite();
    byte[] sound = rig.store.memory.get(digests.key()).join().orElseThrow().bytes();
    byte[] flipped = sound.clone();
    flipped[(int) digests.position() - 1] ^= 1;
    rig.store.memory.put(digests.key(), Unpooled.wrappedBuffer(flipped)).join();

    failToRecall();
    rig.loop.advance(10_000);
    assertStoppedBy(digests.key());

    rig.store.memory.put(digests.key(), Unpooled.wrappedBuffer(sound)).join();
    rig.loop.advance(3_000);
    assertThat(rig.storage.damage().findings()).isEmpty();
  }

  @Test
  void aNodeThatHasBeenReplacedMissesItsPacksInSilence() {
    rig.store.memory.delete(List.of(storeAnOldWrite().key())).join();
    rig.live = false;

    failToRecall();
    for (int step = 0; step < 30; step++, rig.loop.advance(100)) {
      assertThat(rig.storage.damage().findings()).isEmpty();
    }
  }

  @Test
  void aPackThatAMergeMissesStopsItsTable() {
    String pack = storeAnOldWrite().key();
    rig.store.memory.delete(List.of(pack)).join();

    for (int n = 2; n < 8; n++) {
      rig.write(0, "robot:" + n);
      rig.checkpoint();
    }
    assertStoppedBy(pack);
  }

  private IdSnapshot.Run storeAnOldWrite() {
    rig.write(0, "robot:1", 5);
    List<IdSnapshot> snapshots = rig.checkpoint();
    rig.loop.advance(61_000);
    rig.takeOver(snapshots);
    rig.loop.advance(2_000);
    return snapshots.getFirst().digests().getFirst().directory();
  }

  private void failToRecall() {
    Throwable error = catchThrowable(() -> rig.recall(0, "robot:1"));
    assertThat(error).hasMessageContaining("The store is damaged");
    rig.buckets.getFirst().lookupFailed("robot:1", error);
  }

  private void assertStoppedBy(String key) {
    assertThat(rig.storage.damage().stops(Rig.TABLE.name())).isTrue();
    assertThat(rig.storage.damage().findings())
        .extracting(Damage.Finding::key)
        .containsExactly(key);
  }
}
