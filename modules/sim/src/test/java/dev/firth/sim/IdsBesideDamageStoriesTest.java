package dev.firth.sim;

import static dev.firth.sim.Damages.A_WHILE_MS;
import static dev.firth.sim.Damages.HEAD;
import static dev.firth.sim.Damages.bucketKey;
import static dev.firth.sim.Damages.change;
import static dev.firth.sim.Damages.drainAll;
import static dev.firth.sim.Damages.endWith;
import static dev.firth.sim.Damages.settle;
import static dev.firth.sim.Damages.startAll;
import static dev.firth.sim.Damages.store;
import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.cluster.directory.BucketRecord;
import dev.firth.ids.Packs;
import dev.firth.runtime.Json;
import dev.firth.sim.load.Stream;
import dev.firth.store.Marks;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The collection of packs of write IDs, while one table's head is corrupt. */
class IdsBesideDamageStoriesTest {
  private static final long GRACE_MS = 6_000;

  @Test
  void otherTablesPacksAreCollected() {
    assertOtherPacksGo(_ -> {});
  }

  @Test
  void otherTablesPacksAreCollectedAfterARestart() {
    assertOtherPacksGo(
        story -> {
          drainAll(story);
          startAll(story);
        });
  }

  @Test
  @ExpectedToFail(
      value = "A record with a dead owner may yet be replaced by one that names any pack",
      withExceptions = AssertionError.class)
  void otherTablesPacksAreCollectedAfterACrash() {
    assertOtherPacksGo(Damages::restartAll);
  }

  private static void assertOtherPacksGo(Consumer<Story> afterDamage) {
    Story story = new Story(0, 1, GRACE_MS);
    Stream other = story.another("other");
    settle(story, story.stream(0));
    Runnable repair = corruptHead(story);
    afterDamage.accept(story);
    story.writeFor(other, A_WHILE_MS);
    List<String> packs = store(story).keysUnder(Packs.PREFIX);

    story.writeFor(other, 4 * A_WHILE_MS);

    assertThat(packs).anyMatch(pack -> store(story).peek(pack) == null);
    repair.run();
    endWith(story);
  }

  @Test
  void theRemainsOfRetiredNodesAreStillSweptUp() {
    Story story = new Story(0, 1, GRACE_MS);
    settle(story, story.stream(0));
    String retired = story.incarnation(0);
    drainAll(story);
    startAll(story);
    story.world.run(A_WHILE_MS);
    Runnable repair = corruptHead(story);
    // Only a pass that has something to collect reads the heads.
    store(story).plant(Packs.PREFIX + retired + "/999.0", new byte[1]);
    story.world.run(GRACE_MS);
    String late = "holdings/" + retired + "/late-at-0";

    store(story).plant(late, new byte[1]);
    story.world.run(A_WHILE_MS);

    assertThat(store(story).peek(late)).isNull();
    repair.run();
    endWith(story);
  }

  @Stories
  void itsPacksStayThoughItsRecordIsLostToo(long seed) {
    assertPacksStay(seed, (story, _) -> store(story).lose(bucketKey(story)));
  }

  @Stories
  void itsPacksStayThoughItsRecordHasGoneBackToo(long seed) {
    assertPacksStay(
        seed,
        (story, goBack) -> {
          goBack.run();
          story.rig.checks().replaced(bucketKey(story));
        });
  }

  @Stories
  void itsPacksStayThoughItsRecordHasGoneBackToItsLastOwner(long seed) {
    Story story = new Story(seed, 1, GRACE_MS);
    Damages.besideOnOneNode(story);
    story.write(story.stream(0));
    Runnable goBack = store(story).backUp(bucketKey(story));
    drainAll(story);
    List<String> packs = packsOf(story, bucketKey(story));

    corruptHead(story);
    goBack.run();
    story.rig.checks().replaced(bucketKey(story));
    startAll(story);
    story.world.run(A_WHILE_MS);

    assertThat(store(story).keysUnder(Packs.PREFIX)).containsAll(packs);
  }

  @ParameterizedTest
  @ValueSource(strings = {"gone back", "lost"})
  void noPackGoesIfOnlyAMarkShowsThatARecordIs(String harm) {
    Story story = new Story(0, 1, GRACE_MS);
    Stream other = story.another("other");
    settle(story, story.stream(0));
    corruptHead(story);
    String mark = Marks.PREFIX + bucketKey(story) + (harm.equals("lost") ? "99" : "");
    store(story).plant(mark, Json.write(Map.of("counter", 1_000)));
    story.writeFor(other, A_WHILE_MS);
    List<String> packs = store(story).keysUnder(Packs.PREFIX);

    story.writeFor(other, 4 * A_WHILE_MS);

    assertThat(store(story).keysUnder(Packs.PREFIX)).containsAll(packs);
  }

  private static void assertPacksStay(long seed, BiConsumer<Story, Runnable> harm) {
    Story story = new Story(seed, 1, GRACE_MS);
    settle(story, story.stream(0));
    drainAll(story);
    String key = bucketKey(story);
    Runnable goBack = store(story).backUp(key);
    startAll(story);
    story.world.run(A_WHILE_MS);
    settle(story, story.stream(0));
    drainAll(story);
    List<String> packs = packsOf(story, key);

    corruptHead(story);
    harm.accept(story, goBack);
    startAll(story);
    story.world.run(A_WHILE_MS);

    assertThat(store(story).keysUnder(Packs.PREFIX)).containsAll(packs);
  }

  private static List<String> packsOf(Story story, String key) {
    List<String> packs =
        Json.read(store(story).peek(key), BucketRecord.class).ids().keys().toList();
    assertThat(packs).isNotEmpty();
    return packs;
  }

  private static Runnable corruptHead(Story story) {
    return change(story, HEAD, "\"counter\":", "\"counter\":1");
  }
}
