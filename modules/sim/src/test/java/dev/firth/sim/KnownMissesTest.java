package dev.firth.sim;

import static dev.firth.sim.Story.FOREVER;

import dev.firth.cluster.membership.NodeRecord;
import dev.firth.sim.check.Write;
import dev.firth.sim.load.Stream;
import dev.firth.sim.load.WholeWrite;
import dev.firth.sim.world.Host;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Faults and loads that are known to break the 10 s or the 15 s. */
final class KnownMissesTest {
  private static final int SEEDS = 100;
  private static final long VISIBLE_MS = 10_000;
  private static final long ACKNOWLEDGED_MS = 15_000;

  @Test
  @ExpectedToFail(
      value = "A head has one key, and every version swaps it",
      withExceptions = KnownMiss.class)
  void rowsAreVisibleInTimeThoughTheirHeadLiesOnASlowStoreProcess() {
    KnownMiss.assertNoneIn(SEEDS, KnownMissesTest::missesWithASlowHead);
  }

  @Test
  @ExpectedToFail(
      value = "A takeover reads and swaps the node's record, and then the bucket's",
      withExceptions = KnownMiss.class)
  void aTakeoverKeepsALimitThoughItsRecordsLieOnASlowStoreProcess() {
    KnownMiss.assertNoneIn(SEEDS, KnownMissesTest::missesBothWithSlowRecords);
  }

  @Test
  @ExpectedToFail(
      value = "Heirs and new owners fail before they can answer",
      withExceptions = KnownMiss.class)
  void writesAreTakenInTimeThoughEveryNodeKeepsFailingAmidStoreErrors() {
    KnownMiss.assertNoneIn(SEEDS, KnownMissesTest::missesInAStorm);
  }

  @Test
  @ExpectedToFail(
      value = "Streams wait in line for a full buffer, where a posted write is turned away",
      withExceptions = KnownMiss.class)
  void aPostedWriteOfSeveralKeysIsTakenInTimeBesideABacklog() {
    KnownMiss.assertNoneIn(SEEDS, KnownMissesTest::missesBesideABacklog);
  }

  /** Buffers of 8 KB stay full. The write misses only if streams' later writes have passed it. */
  private static boolean missesBesideABacklog(long seed) {
    Story story = new Story(seed, 16, new Rig.Budgets(8 << 10, 1 << 20, 0));
    List<Stream> busy = IntStream.range(0, 96).mapToObj(n -> story.stream(n % 16)).toList();
    story.writeFor(busy, 3_000);

    List<Stream> keys = IntStream.range(0, 8).mapToObj(story::stream).toList();
    Write posted = WholeWrite.post(keys, "posted").getFirst();
    List<Write> later = IntStream.range(0, 8).mapToObj(story::stream).map(story::send).toList();
    story.writeFor(busy, ACKNOWLEDGED_MS);

    return !posted.acknowledged() && later.stream().allMatch(Write::acknowledged);
  }

  @Test
  @ExpectedToFail(
      value = "Each busy table needs its own puts for every version",
      withExceptions = KnownMiss.class)
  void aLimitIsKeptThoughTheStoreAllowsTooFewPuts() {
    KnownMiss.assertNoneIn(10, KnownMissesTest::missesBothOnAThrottledStore);
  }

  @Test
  @ExpectedToFail(
      value = "A bundle needs all its owners at once, and the next fails before a takeover ends",
      withExceptions = KnownMiss.class)
  void writesOfSeveralKeysAreTakenInTimeThoughOwnersArePausedInTurn() {
    KnownMiss.assertNoneIn(SEEDS, KnownMissesTest::missesWithOwnersPausedInTurn);
  }

  @Test
  @ExpectedToFail(
      value = "The stream waits behind old repeats, whose digests are read 64 at a time",
      withExceptions = KnownMiss.class)
  void aStreamsBacklogIsTakenInTimeAfterOneNodeLosesTheStore() {
    KnownMiss.assertNoneIn(3, KnownMissesTest::missesBehindOldRepeats);
  }

  /** One of two nodes is cut off, and each of 1,024 streams sends three old writes again. */
  private static boolean missesBehindOldRepeats(long seed) {
    Story story = new Story(seed, 1_024, new Rig.Budgets(64 << 20, /* for IDs */ 20_000, 0));
    story.rig.running().getLast().drain();
    story.world.run(5_000);
    story.rig.store().setLatency(150, 200);
    List<Stream> streams = IntStream.range(0, 1_024).mapToObj(story::stream).toList();
    List<Runnable> repeats = new ArrayList<>();
    for (String id : List.of("a", "b", "c")) {
      for (Stream stream : streams) {
        Write write = stream.write(id, 1);
        repeats.add(() -> stream.repeatInLine(write));
      }
      story.world.run(4_000);
    }
    story.world.run(10_000);

    Host owner = story.owner(0);
    story.faults.cutFromStore(request -> request.from() == owner, false, FOREVER);
    repeats.forEach(Runnable::run);
    List<Write> writes = streams.stream().map(story::send).toList();
    story.world.run(ACKNOWLEDGED_MS);

    return !writes.stream().allMatch(Write::acknowledged);
  }

  /** Six of eight nodes are paused, 2.5 s apart. */
  private static boolean missesWithOwnersPausedInTurn(long seed) {
    Story story = new Story(seed, 32);
    IntStream.range(3, 8).forEach(n -> story.until(story.rig.start("node-" + n)::started));
    story.rig.store().setLatency(150, 200);
    List<Stream> streams = IntStream.range(0, 32).mapToObj(n -> story.stream(n).pinging()).toList();
    story.writeFor(streams, 6_000);
    story.world.run(2_000);
    List<Host> hosts = story.rig.running();
    IntStream.range(0, 6)
        .forEach(
            n -> story.world.after(2_500L * n, () -> story.faults.pause(hosts.get(n), FOREVER)));

    Write write = WholeWrite.send(streams, "whole").getFirst();
    long sentMs = story.world.nowMs();
    story.until(write::acknowledged);
    return story.world.nowMs() - sentMs > ACKNOWLEDGED_MS;
  }

  /** For 40 s, forty busy tables share 47 puts a second. */
  private static boolean missesBothOnAThrottledStore(long seed) {
    Story story = new Story(seed, 1);
    TimedWriters writers =
        new TimedWriters(
            story, IntStream.range(0, 40).mapToObj(n -> story.another("t" + n)).toList());
    story.world.run(4_000);
    story.faults.throttlePuts(47, 40_000);
    story.world.run(40_000);
    writers.stop();
    return writers.longestLagMs > VISIBLE_MS && writers.longestWaitMs > ACKNOWLEDGED_MS;
  }

  private static boolean missesWithASlowHead(long seed) {
    Story story = new Story(seed, 1);
    TimedWriters writers = new TimedWriters(story, 1);
    story.world.run(4_000);
    runWithSlowKeys(story, Set.of(Damages.HEAD));
    return writers.stop().longestLagMs > VISIBLE_MS;
  }

  private static boolean missesBothWithSlowRecords(long seed) {
    Story story = new Story(seed, 1);
    TimedWriters writers = new TimedWriters(story, 1);
    story.world.run(4_000);
    Set<String> records = Set.of(NodeRecord.key(story.incarnation(0)), Damages.bucketKey(story));
    story.faults.crash(story.owner(0), FOREVER);
    runWithSlowKeys(story, records);
    writers.stop();
    return writers.longestLagMs > VISIBLE_MS && writers.longestWaitMs > ACKNOWLEDGED_MS;
  }

  private static void runWithSlowKeys(Story story, Set<String> keys) {
    story.faults.delay(request -> keys.contains(request.key()), 4_000, 5_000, 30_000);
    story.world.run(30_000);
  }

  /** Each second, one of five nodes is killed or paused for 3 s. */
  private static boolean missesInAStorm(long seed) {
    Story story = new Story(seed, 16);
    List.of("node-3", "node-4").forEach(story.rig::start);
    story.world.run(4_000);
    TimedWriters writers = new TimedWriters(story, 4);
    story.world.run(4_000);
    story.faults.noise(0.2, 3_000, 30_000);
    for (int second = 0; second < 30; second++) {
      Host host = story.world.pick(story.rig.running());
      if (story.world.chance(0.5)) {
        story.faults.crash(host, 3_000);
      } else {
        story.faults.pause(host, 3_000);
      }
      story.world.run(1_000);
    }
    return writers.stop().longestWaitMs > ACKNOWLEDGED_MS;
  }
}
