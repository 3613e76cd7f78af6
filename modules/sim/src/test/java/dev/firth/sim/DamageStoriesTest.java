package dev.firth.sim;

import static dev.firth.sim.Story.FOREVER;
import static dev.firth.sim.Story.at;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.cluster.NodeStatus;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Json;
import dev.firth.sim.check.Write;
import dev.firth.sim.faults.Step;
import dev.firth.sim.load.Stream;
import dev.firth.sim.world.Host;
import dev.firth.sim.world.SimStore;
import dev.firth.tables.head.Head;
import dev.firth.tables.head.Keys;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Predicate;

/** The store is not what the nodes know it to be, and is later put right. */
class DamageStoriesTest {
  private static final String HEAD = Keys.head(Story.TABLE);

  /** Longer than any takeover, and than a node may go without a commit before it gives way. */
  private static final long A_WHILE_MS = 20_000;

  @Stories
  void anHeirDoesNotTakeAMissingHeadForADrop(long seed) {
    Story story = new Story(seed, 1);
    Write write = dieWithAWriteInTheLog(story);
    restartAll(story);
    story.faults.hide(HEAD::equals, FOREVER);
    story.world.run(A_WHILE_MS);
    assertShown(story, HEAD, "is missing");
    endWith(story, write);
  }

  @Stories
  void anHeirDoesNotTakeAMissingBucketRecordForOneHandedOn(long seed) {
    Story story = new Story(seed, 1);
    Write write = dieWithAWriteInTheLog(story);
    story.faults.hide(bucketKey(story)::equals, FOREVER);
    story.world.run(A_WHILE_MS);
    assertShown(story, bucketKey(story), "is missing");
    endWith(story, write);
  }

  @Stories
  void aDeadNodeIsTakenOverOnceItsCorruptRecordIsRestored(long seed) {
    Story story = new Story(seed, 1);
    Write write = story.write(story.stream(0));
    String key = "nodes/" + story.owner(0).node().status().self().id();
    story.faults.hold(at(story.owner(0), Step.HEAD), FOREVER);
    story.faults.pause(story.owner(0), FOREVER);
    story.world.run(500);
    Runnable restore = change(story, key, "LIVE", "LIFE");
    story.world.run(A_WHILE_MS);
    assertThat(damage(story)).anyMatch(found -> found.object().equals(key));
    restore.run();
    story.until(write::visible);
    endWith(story, write);
  }

  @Stories
  void aLostHeadStopsOnlyItsTableAndDeposesNobody(long seed) {
    Story story = new Story(seed, 1);
    Stream other = story.another("other");
    settle(story, story.stream(0));
    List<String> incarnations = incarnations(story);
    Runnable restore = store(story).backUp(HEAD);
    store(story).lose(HEAD);
    Write first = story.send(story.stream(0));
    story.world.run(A_WHILE_MS);
    Write refused = assertStopped(story, HEAD, "is missing");
    assertServed(story, other);
    assertThat(incarnations(story)).isEqualTo(incarnations);
    restore.run();
    endWith(story, first, refused);
  }

  @Stories
  void nothingIsCommittedOrCollectedOnAHeadThatWentBack(long seed) {
    Story story = new Story(seed, 1, 600_000);
    Stream stream = story.stream(0);
    settle(story, stream);
    Runnable goBack = store(story).backUp(HEAD);
    settle(story, stream);
    Runnable restore = store(story).backUp(HEAD);
    goBack.run();
    byte[] old = store(story).peek(HEAD);
    Write first = story.send(stream);
    story.world.run(A_WHILE_MS);
    Write refused = assertStopped(story, HEAD, "has gone back");
    assertThat(store(story).peek(HEAD)).isEqualTo(old);
    restore.run();
    endWith(story, first, refused);
  }

  @Stories
  void aBucketWhoseRecordIsLostDoesNotStartAgainAtOffsetZero(long seed) {
    Story story = new Story(seed, 1);
    settle(story, story.stream(0));
    drainAll(story);
    Runnable restore = store(story).backUp(bucketKey(story));
    store(story).lose(bucketKey(story));
    startAll(story);
    Write refused = assertStopped(story, bucketKey(story), "is missing");
    assertThat(store(story).peek(bucketKey(story))).isNull();
    restore.run();
    endWith(story, refused);
  }

  @Stories
  void aChangedFileNameInAManifestListStopsItsTableBeforeItTakesAWrite(long seed) {
    Story story = new Story(seed, 1);
    Stream other = story.another("other");
    settle(story, story.stream(0));
    drainAll(story);
    String list = history(story).manifestList().substring(SimStore.ROOT.length());
    Runnable restore = change(story, list, ".manifest.avro", ".manifesu.avro");
    startAll(story);
    Write refused = assertStopped(story, list, "is corrupt");
    assertServed(story, other);
    restore.run();
    endWith(story, refused);
  }

  @Stories
  void aChangedDigitInAMetadataFileStopsItsTable(long seed) {
    Story story = new Story(seed, 1);
    settle(story, story.stream(0));
    drainAll(story);
    String file = history(story).checkpoint();
    Runnable restore = change(story, file, "\"last-updated-ms\":1", "\"last-updated-ms\":2");
    startAll(story);
    Write refused = assertStopped(story, file, "is corrupt");
    restore.run();
    endWith(story, refused);
  }

  @Stories
  void aBucketWhoseWriteIdsAreMissingTakesNoWrites(long seed) {
    Story story = new Story(seed, 1);
    Stream other = story.another("other");
    settle(story, story.stream(0));
    drainAll(story);

    List<String> packs = store(story).keysUnder("ids/");
    story.faults.hide(packs::contains, FOREVER);
    startAll(story);
    Write refused = story.send(story.stream(0));
    story.world.run(A_WHILE_MS);
    assertThat(refused.acknowledged()).isFalse();
    assertThat(damage(story)).anyMatch(d -> packs.contains(d.object()) && isOurs().test(d));

    assertServed(story, other);
    endWith(story, refused);
  }

  @Stories
  void damagedRowsInALogStopOnlyTheirTable(long seed) {
    flipInASegment(seed, 0);
  }

  @Stories
  void aDamagedIndexInALogStopsOnlyTheTablesInItsSegment(long seed) {
    flipInASegment(seed, -1);
  }

  @Stories
  void aMissingSegmentStopsOnlyTheTablesThatHadRowsInIt(long seed) {
    Story story = new Story(seed, 1);
    Stream other = besideOnOneNode(story);
    story.write(other);
    story.write(story.stream(0));
    Host owner = story.owner(0);
    story.faults.hold(at(owner, Step.HEAD), FOREVER);
    Write write = story.write(story.stream(0));
    Write spared = story.write(other);
    // A heartbeat now says that the log reaches past both.
    story.world.run(1_000);
    story.faults.crash(owner, FOREVER);
    String segment = lastSegmentWith(story, write);
    story.faults.hide(segment::equals, FOREVER);
    startAll(story);
    Write refused = assertStopped(story, segment, "is missing");
    assertThat(spared.visible()).isTrue();
    assertServed(story, other);
    endWith(story, write, refused);
  }

  @Stories
  void aMissingManifestThatOneNodeFindsStopsItsTableOnAll(long seed) {
    Story story = new Story(seed, 1, 600_000);
    Stream stream = story.stream(0);
    settle(story, stream);
    String manifest =
        store(story).keysUnder("tables/").stream()
            .filter(key -> key.endsWith(Keys.MANIFEST))
            .findAny()
            .orElseThrow();
    story.faults.hide(manifest::equals, FOREVER);
    for (int i = 0; i < 60 && damage(story).isEmpty(); i++) {
      story.send(stream);
      story.world.run(2_000);
    }
    story.world.run(5_000);
    for (Host host : story.rig.running()) {
      assertThat(host.node().status().damage()).anyMatch(isOurs());
    }
    Write refused = assertStopped(story, manifest, "is missing");
    endWith(story, refused);
  }

  @Stories
  void nodesStayOutOfAStoreThatCameBackWithAnOldDisk(long seed) {
    Story story = new Story(seed, 1, 600_000);
    settle(story, story.stream(0));
    Runnable oldDisk = store(story).backUp("");
    settle(story, story.stream(0));
    stayOut(
        story,
        () -> {
          store(story).lose("");
          oldDisk.run();
        },
        "has gone back");
  }

  @Stories
  void nodesStayOutOfAStoreThatCameBackEmpty(long seed) {
    Story story = new Story(seed, 1);
    settle(story, story.stream(0));
    stayOut(story, () -> store(story).lose(""), "is missing");
  }

  /** A write is on its way throughout, and the store's first answers are to its old puts. */
  private static void stayOut(Story story, Runnable swapDisks, String problem) {
    story.faults.cutFromStore(_ -> true, false, 3_000);
    Write early = story.send(story.stream(0).via(story.owner(0).name()).patient());
    story.world.run(2_000);
    Runnable rightDisk = store(story).backUp("");
    swapDisks.run();
    story.world.run(1_000);
    Write late = story.send(story.stream(0));
    story.world.run(A_WHILE_MS);
    assertThat(early.acknowledged() || late.acknowledged()).isFalse();
    for (Host host : story.rig.running()) {
      NodeStatus status = host.node().status();
      assertThat(status.ready()).isFalse();
      assertThat(status.damage())
          .anyMatch(
              d ->
                  d.object().equals("nodes/" + status.self().id())
                      && d.problem().startsWith(problem));
    }
    rightDisk.run();
    story.world.run(10_000);
    endWith(story, early, late);
  }

  /** One node has both tables, and the byte is counted from where the segment's rows start. */
  private static void flipInASegment(long seed, int at) {
    Story story = new Story(seed, 1);
    Stream other = besideOnOneNode(story);
    Write spared = story.write(other);
    Write write = dieWithAWriteInTheLog(story);
    String segment = lastSegmentWith(story, write);
    Runnable restore = store(story).backUp(segment);
    byte[] bytes = store(story).peek(segment).clone();
    int headerBytes = 24;
    int indexBytes = ByteBuffer.wrap(bytes).getInt(16);
    bytes[headerBytes + indexBytes + at] ^= 1;
    store(story).tamper(segment, bytes);
    startAll(story);
    Write refused = assertStopped(story, segment, "is corrupt");
    assertThat(spared.visible()).isTrue();
    assertServed(story, other);
    restore.run();
    endWith(story, write, refused);
  }

  private static Stream besideOnOneNode(Story story) {
    story.rig.running().stream().skip(1).forEach(Host::drain);
    story.until(() -> story.rig.running().size() == 1);
    story.world.run(3_000);
    return story.another("other");
  }

  private static Write dieWithAWriteInTheLog(Story story) {
    Write write = story.write(story.stream(0));
    Host owner = story.owner(0);
    story.faults.hold(at(owner, Step.HEAD), FOREVER);
    story.faults.crash(owner, FOREVER);
    return write;
  }

  /** Leaves no process that has seen anything. */
  private static void restartAll(Story story) {
    story.rig.running().forEach(host -> story.faults.crash(host, 0));
  }

  private static void drainAll(Story story) {
    story.rig.running().forEach(Host::drain);
    story.until(() -> story.rig.running().isEmpty());
    story.world.run(1_000);
  }

  private static void startAll(Story story) {
    List.of("node-0", "node-1", "node-2").forEach(story.rig::start);
  }

  /** Commits one more write, and lets what follows from that die down. */
  private static void settle(Story story, Stream stream) {
    story.until(story.write(stream)::visible);
    // A node that has never seen a version cannot know that it is gone.
    for (Host host : story.rig.running()) {
      host.loop()
          .execute(() -> Futures.logFailure(host.node().writes().reload(Story.TABLE), "A load"));
    }
    story.world.run(6_000);
  }

  private static Write assertStopped(Story story, String key, String problem) {
    Write write = story.send(story.stream(0));
    story.world.run(A_WHILE_MS);
    assertThat(write.acknowledged()).isFalse();
    assertShown(story, key, problem);
    return write;
  }

  private static void assertShown(Story story, String key, String problem) {
    assertThat(damage(story))
        .anyMatch(isOurs().and(d -> d.object().equals(key) && d.problem().startsWith(problem)));
  }

  private static void assertServed(Story story, Stream stream) {
    Write write = story.send(stream);
    assertThat(story.world.runUntil(write::visible, 10_000)).as("another table goes on").isTrue();
  }

  private static void endWith(Story story, Write... writes) {
    story.faults.heal();
    story.until(() -> List.of(writes).stream().allMatch(Write::visible));
    story.until(() -> damage(story).isEmpty());
    story.end();
  }

  private static Runnable change(Story story, String key, String from, String to) {
    Runnable restore = store(story).backUp(key);
    String text = new String(store(story).peek(key), ISO_8859_1);
    assertThat(text).contains(from);
    store(story).tamper(key, text.replace(from, to).getBytes(ISO_8859_1));
    return restore;
  }

  private static String lastSegmentWith(Story story, Write write) {
    return store(story).keysUnder("logs/").stream()
        .filter(key -> new String(store(story).peek(key), ISO_8859_1).contains(write.id()))
        .toList()
        .getLast();
  }

  private static Predicate<NodeStatus.Damage> isOurs() {
    return damage -> Story.TABLE.toString().equals(damage.table());
  }

  private static List<NodeStatus.Damage> damage(Story story) {
    return story.rig.running().stream().flatMap(h -> h.node().status().damage().stream()).toList();
  }

  private static List<String> incarnations(Story story) {
    return story.rig.running().stream().map(host -> host.node().status().self().id()).toList();
  }

  private static Head.History history(Story story) {
    return Json.read(store(story).peek(HEAD), Head.class).table().history();
  }

  private static String bucketKey(Story story) {
    return "buckets/" + story.table.ref().uuid() + "/0";
  }

  private static SimStore store(Story story) {
    return story.rig.store();
  }
}
