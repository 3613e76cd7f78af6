package dev.firth.sim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.cluster.FlowLimits;
import dev.firth.cluster.Member;
import dev.firth.cluster.directory.BucketRecord;
import dev.firth.cluster.directory.BucketRecords;
import dev.firth.cluster.membership.Rendezvous;
import dev.firth.cluster.placement.BucketLoad;
import dev.firth.cluster.placement.Displacement;
import dev.firth.cluster.placement.Placement;
import dev.firth.runtime.Json;
import dev.firth.sim.faults.Faults;
import dev.firth.sim.load.Admin;
import dev.firth.sim.load.Stream;
import dev.firth.sim.world.Host;
import dev.firth.sim.world.World;
import dev.firth.tables.StreamTable;
import dev.firth.wire.TableName;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Cells and their planner, on clusters that have more than one cell. */
final class CellsStoriesTest {
  private static final int BUCKETS = 32;

  private World world;
  private Rig rig;
  private boolean writing = true;

  /** Buckets are dealt by their load, so their numbers are even only if that is. */
  private boolean evenLoad;

  private int ids;

  @Stories
  void newTablesGetCellsOfTheirOwnAndADeadNodesBucketsAreDealtOutInItsCell(long seed) {
    start(seed, 18);
    evenLoad = true;
    StreamTable first = write("first", 128);
    StreamTable second = write("second", BUCKETS);
    Set<String> cell = owners(first);
    assertThat(cell).hasSize(9).doesNotContainAnyElementsOf(owners(second));
    world.run(6_000);

    String dead = ownerList(first).getFirst();
    rig.faults().crash(host(dead), Faults.UNTIL_HEALED);
    until(() -> !owners(first).contains(dead));

    cell.remove(dead);
    assertThat(owners(first)).isEqualTo(cell);
    List<String> after = ownerList(first);
    cell.forEach(node -> assertThat(Collections.frequency(after, node)).isBetween(15, 18));
    finish();
  }

  /** The planner moves nothing in a cell so soon after a handoff. */
  @Stories
  void theHeirOfAHotBucketPassesItsOwnOnDuringTheTakeover(long seed) {
    start(seed, 0);
    evenLoad = true;
    IntStream.range(0, 8).forEach(i -> rig.start("node-" + i).pretend(256, 0.5));
    world.run(5_000);
    StreamTable table = write("first", BUCKETS);
    int hot = 0;
    IntStream.range(0, 8).forEach(_ -> keepWriting(new Stream(rig.clients(), table, hot, true)));
    world.run(30_000);
    List<String> before = ownerList(table);
    rig.faults().crash(host(before.get(hot)), Faults.UNTIL_HEALED);

    until(() -> !ownerList(table).get(hot).equals(before.get(hot)));
    world.run(2_000);

    List<String> after = ownerList(table);
    String heir = after.get(hot);
    assertThat(before).contains(heir);
    assertThat(Collections.frequency(after, heir)).isEqualTo(1);
    finish();
  }

  /** The takeover of a damaged table is tried until that is repaired. */
  @Test
  void aNodeMakesWayOnceHoweverOftenATakeoverIsTried() {
    start(1, 4);
    evenLoad = true;
    StreamTable table = write("first", BUCKETS);
    world.run(10_000);
    Placement heir = rig.running().getFirst().node().placement();
    List<Member> mates = heir.cellMates();
    BucketLoad.Key key = new BucketLoad.Key(table.ref(), 0);
    Member taker = mates.getLast();
    long load = 5 * FlowLimits.SHARE_COST;
    Displacement notice =
        new Displacement(mates.getFirst(), taker, new BucketLoad(key, BUCKETS, load), Map.of());

    heir.announce(notice);
    world.run(20_000);
    List<String> afterFirst = ownerList(table);
    heir.announce(notice);
    world.run(5_000);

    assertThat(Collections.frequency(afterFirst, taker.name())).isBetween(2, BUCKETS / 4 - 1);
    assertThat(ownerList(table)).isEqualTo(afterFirst);
    finish();
  }

  @Stories
  void neitherFailoverNorANewTableWaitsForAPlannerThatIsCutOff(long seed) {
    start(seed, 18);
    StreamTable table = write("first", BUCKETS);
    world.run(6_000);
    Host planner = planner();
    Set<String> cell = owners(table);
    Host victim = host(cell.stream().filter(n -> !n.equals(planner.name())).findFirst().get());

    rig.faults().pause(planner, Faults.UNTIL_HEALED);
    rig.faults().crash(victim, Faults.UNTIL_HEALED);
    StreamTable late = write("late", BUCKETS);
    world.run(10_000);

    assertThat(owners(table)).doesNotContain(victim.name(), planner.name());
    assertThat(owners(late)).hasSizeBetween(7, 9);
    finish();
  }

  @Test
  void theCellsOutliveADrainOfEveryNode() {
    start(1, 18);
    List<StreamTable> tables = IntStream.range(0, 4).mapToObj(n -> write("t" + n, 16)).toList();
    world.run(6_000);
    List<Set<String>> before = tables.stream().map(this::owners).toList();
    writing = false;
    world.run(8_000);

    List.copyOf(rig.running()).forEach(host -> rig.faults().drain(host, 20_000));
    world.run(40_000);
    writing = true;
    tables.forEach(this::startWriting);
    world.run(6_000);

    assertThat(tables.stream().map(this::owners).toList()).isEqualTo(before);
    finish();
  }

  @Stories
  void theCellsOutliveARestartInWhichNodesComeOneByOne(long seed) {
    start(seed, 20);
    List<StreamTable> tables = List.of(write("first", 16), write("second", 16));
    world.run(6_000);
    List<List<String>> before = planner().node().placement().cells();
    writing = false;
    world.run(8_000);

    long downMs = 20_000;
    for (Host host : List.copyOf(rig.running())) {
      // Three come first, and take writes for a while.
      downMs += downMs == 21_500 ? 12_000 : 500;
      rig.faults().drain(host, downMs);
    }
    world.run(23_000);
    writing = true;
    tables.forEach(this::startWriting);
    world.run(40_000);

    assertThat(planner().node().placement().cells()).hasSize(2).isEqualTo(before);
    finish();
  }

  @Stories
  void nodesThatAreStoppedTogetherGiveEachOtherNoBuckets(long seed) {
    start(seed, 8);
    StreamTable table = write("first", BUCKETS);
    world.run(6_000);
    List<Long> epochs = epochs(table);

    List<Host> stopped = rig.running().subList(0, 4);
    for (Host host : stopped) {
      host.stop();
      world.run(250);
    }
    until(() -> rig.running().size() == 4);

    List<Long> after = epochs(table);
    IntStream.range(0, BUCKETS)
        .forEach(n -> assertThat(after.get(n) - epochs.get(n)).isLessThanOrEqualTo(1));
    assertThat(owners(table)).isSubsetOf(rig.running().stream().map(Host::name).toList());
    stopped.forEach(host -> rig.start(host.name()));
    finish();
  }

  @Test
  void everyNodeSaysHowManyNodesTheLoadNeeds() {
    start(1, 10);
    write("first", BUCKETS);
    for (double busy : List.of(0.33, 0.69)) {
      rig.running().forEach(host -> host.pretend(256, busy));
      world.run(60_000);

      assertThat(rig.running())
          .allMatch(host -> host.node().placement().nodesNeeded() == Math.ceil(10 * busy / 0.6));
    }
    finish();
  }

  @Test
  void anUnreadablePlanIsMadeAfresh() {
    world = new World(1, null);
    rig = new Rig(world, new Rig.Budgets(64 << 20, 1 << 20, 3_600_000));
    rig.store().plant("plan", "{\"cells\": [{\"nodes\": null".getBytes(UTF_8));
    join(3);

    StreamTable table = write("first", BUCKETS);

    assertThat(owners(table)).hasSize(3);
    assertThat(new String(rig.store().peek("plan"), UTF_8)).contains("" + table.ref().uuid());
    finish();
  }

  @Test
  void aStoredPlanThatRepeatsANodeIsMended() {
    world = new World(1, null);
    rig = new Rig(world, new Rig.Budgets(64 << 20, 1 << 20, 3_600_000));
    List<Host> hosts = IntStream.range(0, 3).mapToObj(i -> rig.start("node-" + i)).toList();
    var cell = Map.of("nodes", Collections.nCopies(9, "node-0"), "tables", List.of());
    rig.store()
        .plant(
            "plan", Json.write(Map.of("format", 1, "cells", List.of(cell), "gathered", List.of())));
    until(() -> hosts.stream().allMatch(h -> h.started() && h.node().members().size() == 3));

    assertThat(owners(write("first", BUCKETS))).hasSize(3);
  }

  @Test
  void aCellStartsOnlySixteenTablesWide() {
    start(1, 3);

    List<StreamTable> tables = IntStream.range(0, 20).mapToObj(n -> write("t" + n, 16)).toList();

    assertThat(tables.subList(0, 16)).allMatch(table -> owners(table).size() == 3);
    assertThat(tables.subList(16, 20)).allMatch(table -> owners(table).size() == 1);
    assertThat(moved()).isZero();
    finish();
  }

  /** One node is 60 to 80% busy and the others 25 to 45%, which changes every second. */
  @Test
  void nothingMovesInTenCalmMinutes() {
    start(1, 0);
    // At this scale the table is too busy to be gathered.
    IntStream.range(0, 4).forEach(i -> rig.start("node-" + i).pretend(256, 0.5));
    world.run(5_000);
    StreamTable table = write("first", 16);
    for (int second = 0; second < 600; second++) {
      rig.running().forEach(host -> host.pretend(256, world.random().nextDouble(0.25, 0.45)));
      rig.running().getFirst().pretend(256, world.random().nextDouble(0.6, 0.8));
      world.run(1_000);
    }

    assertThat(owners(table)).hasSize(4);
    assertThat(moved()).isZero();
    finish();
  }

  private void start(long seed, int nodes) {
    world = new World(seed, null);
    rig = new Rig(world, new Rig.Budgets(64 << 20, 1 << 20, 3_600_000));
    join(nodes);
  }

  private void join(int nodes) {
    List<Host> hosts = IntStream.range(0, nodes).mapToObj(i -> rig.start("node-" + i)).toList();
    until(() -> hosts.stream().allMatch(h -> h.started() && h.node().members().size() == nodes));
    rig.ledger().deadlines().enforceAfter(0);
  }

  /** Makes a table, and keeps writing to each of its buckets. */
  private StreamTable write(String name, int buckets) {
    TableName full = Admin.name(name);
    Admin admin = new Admin(rig.clients());
    admin.createWithDefaultRetention(full, buckets);
    until(admin::idle);
    var found = rig.clients().api().once(at -> at.writes().table(full));
    until(found::isDone);
    if (found.isCompletedExceptionally()) {
      return write(name, buckets);
    }
    StreamTable table = found.join();
    startWriting(table);
    until(() -> IntStream.range(0, buckets).allMatch(bucket -> record(table, bucket) != null));
    return table;
  }

  private void startWriting(StreamTable table) {
    IntStream.range(0, table.layout().buckets())
        .forEach(bucket -> keepWriting(new Stream(rig.clients(), table, bucket, true)));
  }

  private void keepWriting(Stream stream) {
    if (writing) {
      stream.write("robot:" + ids++);
      world.after(evenLoad ? 1_000 : world.between(2_000, 4_000), () -> keepWriting(stream));
    }
  }

  private byte[] record(StreamTable table, int bucket) {
    return rig.store().peek(BucketRecords.key(table.ref(), bucket));
  }

  private List<String> ownerList(StreamTable table) {
    return IntStream.range(0, table.layout().buckets())
        .mapToObj(bucket -> Json.read(record(table, bucket), BucketRecord.class).owner().name())
        .toList();
  }

  private List<Long> epochs(StreamTable table) {
    return IntStream.range(0, table.layout().buckets())
        .mapToObj(bucket -> Json.read(record(table, bucket), BucketRecord.class).epoch())
        .toList();
  }

  private Set<String> owners(StreamTable table) {
    return new TreeSet<>(ownerList(table));
  }

  private Host planner() {
    return host(
        Rendezvous.choose("plan", rig.running().getFirst().node().status().members()).name());
  }

  private Host host(String name) {
    return rig.running().stream().filter(host -> host.name().equals(name)).findAny().orElseThrow();
  }

  private long moved() {
    return rig.running().stream()
        .mapToLong(host -> host.node().status().counters().get("buckets_moved"))
        .sum();
  }

  private void finish() {
    writing = false;
    rig.healAndSettle(0);
  }

  private void until(BooleanSupplier condition) {
    assertThat(world.runUntil(condition, 60_000)).as("it happens within a minute").isTrue();
  }
}
