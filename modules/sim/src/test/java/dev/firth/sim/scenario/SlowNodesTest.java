package dev.firth.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.runtime.Timing;
import dev.firth.sim.cost.Hardware;
import dev.firth.sim.cost.StoreServers.Size;
import dev.firth.sim.world.World;
import dev.firth.wire.Timeouts;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Machines that lack CPU or bandwidth, though they go on working. Each test ends at the first seed
 * that misses a limit.
 */
@Tag("slow")
class SlowNodesTest {
  private static final int SEEDS = 20;
  private static final Hardware SOUND = Hardware.small(1);
  private static final List<Hardware> THIN_LINKS = Collections.nCopies(4, SOUND.withLink(16));

  /** The log and the flushes fill a little over half of each link. */
  @Test
  @ExpectedToFail(
      value = "A merge that has begun does not yield to the log",
      withExceptions = AssertionError.class)
  void mergesLeaveTheLogItsShareOfAThinLink() {
    Predicate<Figures> merged = run -> run.spread().megabytes().containsKey("get data");

    assertNoSeed(
        seed ->
            merged
                .and(SlowNodesTest::lateRows)
                .test(run(seed, THIN_LINKS, robots(18), trial -> trial.run(40_000))));
  }

  @Test
  @ExpectedToFail(
      value =
          "A node takes more than its link can flush in time, and then sends copies of late puts",
      withExceptions = AssertionError.class)
  void rowsAreVisibleInTimeThoughABurstFillsEveryLink() {
    assertNoSeed(seed -> lateRows(run(seed, THIN_LINKS, robots(12), surge(4, 10_000))));
  }

  @Test
  @ExpectedToFail(
      value = "A node gives way only once its log is long overdue, however late its flushes are",
      withExceptions = AssertionError.class)
  void aNodeWithAThinLinkDelaysRowsNoMoreThanItsAbsence() {
    assertNoWorseThanAbsent(
        SOUND.withLink(10),
        Collections.nCopies(3, SOUND),
        Workload.mixed(3, 32, 1, 12),
        surge(6, 20_000),
        SlowNodesTest::lateRows);
  }

  @Test
  void aNodeWithAThinLinkHoldsGatewaysUpNoMoreThanItsAbsence() {
    List<Workload.Table> tables = Workload.skewed(new Workload.Table("t", 16, 2, 16_000, 1), 4, 0);
    List<Workload.Relay> relays =
        tables.stream()
            .map(table -> new Workload.Relay(table.name(), 3, 1_680_000, 8_000))
            .toList();
    assertNoWorseThanAbsent(
        SOUND.withLink(14),
        Collections.nCopies(3, SOUND),
        new Workload(1_024, 2, tables, false, relays),
        surge(8, 30_000),
        SlowNodesTest::longWaits);
  }

  /** After the surge, the others are about half full. */
  @Test
  void aNodeThatLacksCpuHoldsWritesUpNoMoreThanItsAbsence() {
    assertNoWorseThanAbsent(
        new Hardware(0.12, 1, 300, true, true),
        Collections.nCopies(5, new Hardware(1, 1, 300, true, true)),
        robots(12),
        surge(10, 30_000),
        SlowNodesTest::longWaits);
  }

  @Test
  @ExpectedToFail(
      value = "A slow node is noticed only once the takeover is over, and the two backlogs add up",
      withExceptions = AssertionError.class)
  void writesAreAnsweredInTimeThoughANodeStarvesJustAfterAKill() {
    assertNoSeed(seed -> longWaits(run(seed, SlowNodes.slowHeir())));
  }

  private static void assertNoWorseThanAbsent(
      Hardware slow,
      List<Hardware> others,
      Workload load,
      Consumer<Trial> script,
      Predicate<Figures> misses) {
    List<Hardware> all = Stream.concat(Stream.of(slow), others.stream()).toList();
    assertNoSeed(
        seed ->
            misses.test(run(seed, all, load, script))
                && !misses.test(run(seed, others, load, script)));
  }

  private static void assertNoSeed(LongPredicate misses) {
    assertThat(LongStream.range(0, SEEDS).filter(misses).findFirst())
        .as("a seed that misses the limit")
        .isEmpty();
  }

  private static Figures run(
      long seed, List<Hardware> machines, Workload load, Consumer<Trial> script) {
    Iterator<Hardware> next = machines.iterator();
    Plan.Site site =
        new Plan.Site(
            machines.size(),
            _ -> next.next(),
            4,
            Size.spread(8).likeS3(),
            load.relays().isEmpty() ? 32 : 16,
            15_000);
    return run(seed, new Plan(site, load, Limits.PROMISES, script));
  }

  /** A broken check, such as that of lost rows, must not pass for the expected failure. */
  private static Figures run(long seed, Plan plan) {
    try {
      return new Trial(new World(seed, null), plan, null).run();
    } catch (AssertionError broken) {
      throw new IllegalStateException(broken);
    }
  }

  private static boolean lateRows(Figures run) {
    return run.visibleMs() > Timing.VISIBLE_MS;
  }

  private static boolean longWaits(Figures run) {
    return run.waitMs() > Timeouts.HANDOFF_MS;
  }

  private static Consumer<Trial> surge(double times, long ms) {
    return trial -> trial.flood(_ -> true, times, ms);
  }

  private static Workload robots(double mbPerS) {
    return new Workload(
        1_024, 2, Workload.skewed(new Workload.Table("t", 32, mbPerS, 16_000, 1), 2, 0), false);
  }
}
