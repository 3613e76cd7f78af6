package dev.firth.sim;

import static dev.firth.sim.Damages.A_WHILE_MS;
import static dev.firth.sim.Damages.HEAD;
import static dev.firth.sim.Damages.assertShown;
import static dev.firth.sim.Damages.bucketKey;
import static dev.firth.sim.Damages.damage;
import static dev.firth.sim.Damages.dieWithAWriteInTheLog;
import static dev.firth.sim.Damages.drainAll;
import static dev.firth.sim.Damages.endWith;
import static dev.firth.sim.Damages.restartAll;
import static dev.firth.sim.Damages.settle;
import static dev.firth.sim.Damages.startAll;
import static dev.firth.sim.Damages.store;
import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.cluster.Member;
import dev.firth.cluster.Records;
import dev.firth.cluster.directory.BucketRecord;
import dev.firth.ids.IdSnapshot;
import dev.firth.ids.Packs;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Json;
import dev.firth.sim.check.Write;
import dev.firth.sim.load.Admin;
import dev.firth.sim.world.Host;
import dev.firth.store.Marks;
import dev.firth.tables.Owners;
import java.util.List;
import java.util.function.Consumer;

/** An object goes back in a way that offsets alone do not show. */
class OldObjectStoriesTest {
  private static final long GRACE_MS = 6_000;

  @Stories
  void aHeadFromBeforeADoublingStopsItsTable(long seed) {
    assertOldHeadIsFound(seed, admin -> admin.doubleBuckets(Story.TABLE), "doubling");
  }

  @Stories
  void aHeadFromBeforeADropStopsItsTable(long seed) {
    assertOldHeadIsFound(seed, admin -> admin.dropAndCreate(Story.TABLE, 1), "drop");
  }

  @Stories
  void aRecordThatNamesALiveNodeWhichLacksTheBucketCostsNoWriteIds(long seed) {
    Story story = new Story(seed, 1, GRACE_MS);
    settle(story, story.stream(0));
    drainAll(story);
    startAll(story);
    story.until(() -> story.rig.running().stream().filter(Host::started).count() == 3);
    String key = bucketKey(story);
    List<String> packs =
        Json.read(store(story).peek(key), BucketRecord.class).ids().keys().toList();
    assertThat(packs).isNotEmpty();
    Member live = story.rig.running().getFirst().node().status().self();
    store(story)
        .tamper(
            key,
            Json.write(
                new BucketRecord(Records.FORMAT, 1, "old", live, false, IdSnapshot.EMPTY, 0)));
    story.rig.checks().replaced(key);
    story.world.run(A_WHILE_MS);
    assertThat(store(story).keysUnder(Packs.PREFIX)).containsAll(packs);
  }

  @Stories
  void anOwnerThatAnOldRosterLacksIsTakenOverThoughNobodyWrites(long seed) {
    Story story = new Story(seed, 1, Story.DAY_MS);
    Runnable goBack = store(story).backUp("roster");
    restartAll(story);
    story.world.run(A_WHILE_MS);
    Write write = dieWithAWriteInTheLog(story);
    story.rig.running().forEach(Host::crash);
    story.world.run(1_000);
    goBack.run();
    startAll(story);
    assertThat(story.world.runUntil(write::visible, 40_000)).isTrue();
    endWith(story, write);
  }

  /** With the short grace the collector meets the head first, and with the long one a lookup. */
  private static void assertOldHeadIsFound(long seed, Consumer<Admin> change, String what) {
    for (long graceMs : List.of(GRACE_MS, 600_000L)) {
      Story story = new Story(seed, 1, graceMs);
      settle(story, story.stream(0));
      story.stopReaders();
      byte[] old = store(story).peek(HEAD);
      Runnable goBack = store(story).backUp(HEAD);
      Admin admin = new Admin(story.rig.clients());
      change.accept(admin);
      story.until(admin::idle);
      drainAll(story);
      Runnable restore = store(story).backUp(HEAD);
      goBack.run();
      // Earlier releases left no marks, and then the bucket records must show it.
      store(story).lose(Marks.PREFIX);
      startAll(story);
      story.until(() -> story.rig.running().stream().filter(Host::started).count() == 3);
      if (graceMs > GRACE_MS) {
        Host host = story.rig.running().getFirst();
        var _ =
            Futures.enter(
                host.loop(),
                () -> ((Owners) host.node().membership()).locate(story.table.ref(), 0));
      }
      story.world.run(A_WHILE_MS);
      assertThat(store(story).peek(HEAD)).isEqualTo(old);
      if (graceMs > GRACE_MS) {
        assertShown(story, HEAD, "has gone back to before the " + what);
      }
      restore.run();
      story.until(() -> damage(story).isEmpty());
      story.end();
    }
  }
}
