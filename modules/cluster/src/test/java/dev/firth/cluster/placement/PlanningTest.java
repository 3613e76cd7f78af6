package dev.firth.cluster.placement;

import static java.util.Comparator.comparingInt;
import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.wire.TableRef;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** {@link Cells} and {@link Packing} together, round after round. */
class PlanningTest {
  static LongStream seeds() {
    return LongStream.range(0, 10);
  }

  @Test
  void anAvoidedNodeStaysEmptyUntilTheOthersNeedIt() {
    Model model = new Model(0, 8);
    TableRef table = model.table(64, 3);
    model.kill("n0");
    model.speeds.put("n0", 1.0);
    model.avoided.add("n0");

    model.settle();
    assertThat(model.keysOn("n0")).isEmpty();

    model.scale(table, 1.8);
    model.settle();
    assertThat(model.keysOn("n0")).isNotEmpty();
  }

  @Test
  void theFirstCellsHaveEightToSixteenNodesInAClusterOfAnySize() {
    for (int nodes = 1; nodes <= 200; nodes++) {
      List<Integer> sizes = new Model(0, nodes).cellSizes();
      int least = Math.min(nodes, 8);

      assertThat(sizes).allMatch(size -> size >= least && size <= 16);
      assertThat(sizes.stream().mapToInt(size -> size).sum()).isEqualTo(Math.min(nodes, 84));
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aFleetFitsOnUnlikeMachinesAndThenNothingMovesThoughTheFiguresAreNoisy(long seed) {
    Model model = new Model(seed, 70);
    model.speeds.replaceAll((_, _) -> model.random.nextDouble(0.65, 1.3));
    List<TableRef> busy = fleet(model, 40);
    IntStream.range(0, 100).forEach(_ -> model.table(4, 0.01));

    assertThat(model.settle()).isLessThanOrEqualTo(4);
    assertThat(model.fullest()).isLessThan(0.9);
    busy.forEach(table -> assertThat(model.ownersOf(table)).hasSizeLessThanOrEqualTo(20));
    for (String node : model.speeds.keySet()) {
      assertThat(
              model.keysOn(node).stream()
                  .map(BucketLoad.Key::table)
                  .distinct()
                  .filter(busy::contains))
          .hasSizeLessThanOrEqualTo(6);
    }

    // Noise first finds the few nodes that lie just under a limit.
    model.noise = 0.02;
    IntStream.range(0, 30).forEach(_ -> model.round());
    assertThat(IntStream.range(0, 30).map(_ -> model.round()).filter(moved -> moved > 0).count())
        .isLessThanOrEqualTo(1);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void theCellsFollowAShiftOfTheBusiestTables(long seed) {
    Model model = new Model(seed, 70);
    List<TableRef> busy = fleet(model, 36);
    model.settle();

    model.scale(busy.getFirst(), 0.1);
    model.scale(busy.getLast(), 6);

    assertThat(model.settle()).isLessThanOrEqualTo(4);
    assertThat(model.fullest()).isLessThan(0.9);
  }

  @ParameterizedTest
  @CsvSource({"100, 30, 45, 60", "17, 11, 17, 17", "24, 15, 24, 24"})
  void oneTableGetsAsManyNodesAsItNeeds(int nodes, double load, int least, int most) {
    Model model = new Model(0, nodes);
    TableRef table = model.table(256, load);

    assertThat(model.settle()).isLessThanOrEqualTo(2);
    assertThat(model.ownersOf(table)).hasSizeBetween(least, most + most / 3);
    assertThat(model.fullest()).isLessThan(0.85);
  }

  @Test
  void aCellGrowsUntilNoTwoHeavyBucketsShareANode() {
    Model model = new Model(0, 100);
    TableRef table = model.table(16, 16 * 0.5);

    model.settle();

    assertThat(model.ownersOf(table)).hasSize(16);
  }

  @Test
  void aTableOfFewBucketsIsSpreadOnceItIsHeavy() {
    Model model = new Model(0, 6);
    TableRef table = model.table(8, 0.3);
    assertThat(model.settle()).isZero();

    model.scale(table, 8);

    assertThat(model.settle()).isOne();
    assertThat(model.ownersOf(table)).hasSizeGreaterThanOrEqualTo(4);
  }

  @Test
  void aHotBucketGetsAFastMachineToItself() {
    Model model = new Model(0, 8);
    TableRef table = model.table(64, 1, n -> n == 0 ? 0.9 : 0.05);
    String fast = model.owners.get(new BucketLoad.Key(table, 5));
    model.speeds.put(fast, 1.5);

    model.settle();

    assertThat(model.keysOn(fast))
        .contains(new BucketLoad.Key(table, 0))
        .hasSizeLessThanOrEqualTo(2);
    assertThat(model.fullest()).isLessThan(0.7);
  }

  @Test
  void sameNumberedBucketsMoveTogetherToANodeThatJoins() {
    Model model = new Model(0, 4);
    TableRef frames = model.table(32, 1);
    TableRef events = model.table(32, 0.5);
    model.speeds.put("new", 1.0);

    assertThat(model.settle()).isOne();
    assertThat(model.fullness("new")).isGreaterThan(0.15);
    for (int n = 0; n < 32; n++) {
      assertThat(model.owners.get(new BucketLoad.Key(frames, n)))
          .isEqualTo(model.owners.get(new BucketLoad.Key(events, n)));
    }
  }

  @Test
  void nothingMovesAmongNodesThatAreAllFull() {
    Model model = new Model(0, 8);
    model.table(64, 9);
    model.noise = 0.03;

    assertThat(IntStream.range(0, 50).map(_ -> model.round()).sum()).isZero();
  }

  @Test
  void aCellWithAnUnsettledNodeIsLeftAloneAndOthersAreNot() {
    Model model = new Model(0, 24);
    TableRef first = model.table(64, 1, n -> n % 12 == 0 ? 0.15 : 0.05);
    TableRef second = model.table(64, 1, n -> n % 12 == 0 ? 0.15 : 0.05);
    model.unsettled.add(model.owners.get(new BucketLoad.Key(first, 1)));

    model.settle();

    assertThat(model.fullness(model.owners.get(new BucketLoad.Key(first, 0)))).isGreaterThan(0.85);
    assertThat(model.ownersOf(second)).allMatch(node -> model.fullness(node) < 0.85);
  }

  @Test
  void lightTablesAreGatheredAFewAtATimeAndIdleNodesBecomeSpares() {
    Model model = new Model(0, 40);
    List<TableRef> light = IntStream.range(0, 40).mapToObj(_ -> model.table(64, 0.01)).toList();
    TableRef busy = model.table(64, 1);
    model.settle();
    model.longAgo = true;

    for (int moved = model.round(); moved > 0; moved = model.round()) {
      assertThat(moved).isLessThan(400);
    }

    light.forEach(table -> assertThat(model.ownersOf(table)).hasSize(1));
    assertThat(model.ownersOf(busy)).hasSize(8);
    assertThat(model.owners.values().stream().distinct()).hasSize(8);
  }

  @ParameterizedTest
  @CsvSource({"5, 4, 3", "24, 64, 20", "100, 64, 30"})
  void aTableKeepsItsFewestOwnersHoweverLight(int nodes, int buckets, int minOwners) {
    Model model = new Model(0, nodes);
    TableRef table = model.table(buckets, minOwners, _ -> 0.0001);
    model.longAgo = true;

    assertThat(model.settle()).isLessThanOrEqualTo(2);
    assertThat(model.ownersOf(table)).hasSizeGreaterThanOrEqualTo(minOwners);
  }

  @Test
  void manyNewTablesStartTwoToACellAndFewLeaveTheSparesAlone() {
    List<String> nodes = IntStream.range(0, 1_000).mapToObj(n -> "n" + n).toList();
    Plan plan = Plan.NONE.fitted(nodes);
    List<Integer> inUse = new ArrayList<>();
    for (int table = 0; table < 40; table++) {
      Plan.Cell emptiest = Collections.min(plan.cells(), comparingInt(c -> c.tables().size()));
      plan = plan.with(new UUID(0, table), plan.spareCell(nodes).orElse(emptiest));
      inUse.add(nodes.size() - plan.spares(nodes).size());
    }

    assertThat(inUse.get(11)).isEqualTo(84);
    assertThat(inUse.getLast()).isEqualTo(240);
  }

  /** Whatever the loads and failures, the plan stays a partition and the moves come to an end. */
  @Test
  void anyClusterComesToRest() {
    for (long seed = 0; seed < 300; seed++) {
      Model model = new Model(seed, 1 + (int) (seed * 7 % 90));
      model.speeds.replaceAll((_, _) -> model.random.nextDouble(0.5, 1.5));
      double each = model.speeds.size() * model.random.nextDouble(0.02, 0.3);
      for (int n = model.random.nextInt(1, 12); n > 0; n--) {
        int buckets = 1 << model.random.nextInt(8);
        double load = each * model.random.nextDouble() / buckets;
        int minOwners = model.random.nextInt(8) == 0 ? Math.min(buckets, 10) : 1;
        model.table(buckets, minOwners, bucket -> bucket == 3 ? 10 * load : load);
      }
      assertThat(model.settle()).as("seed %d", seed).isLessThan(12);
      List.copyOf(model.speeds.keySet()).stream().skip(1).limit(seed % 9).forEach(model::kill);
      model.longAgo = seed % 2 == 0;
      assertThat(model.settle()).as("seed %d, after the kills", seed).isLessThan(12);
      assertThat(model.plan.cells().stream().flatMap(c -> c.nodes().stream()))
          .doesNotHaveDuplicates();
      assertThat(model.plan.cells().stream().flatMap(c -> c.tables().stream()))
          .doesNotHaveDuplicates();
    }
  }

  /** Twelve tables share a load by Zipf's law, and each has a bucket with ten times the traffic. */
  private static List<TableRef> fleet(Model model, double load) {
    double sum = IntStream.rangeClosed(1, 12).mapToDouble(n -> Math.pow(n, -0.7)).sum();
    return IntStream.rangeClosed(1, 12)
        .mapToObj(
            rank -> {
              double usual = load * Math.pow(rank, -0.7) / sum / (255 + 10);
              return model.table(256, 1, n -> n == rank ? 10 * usual : usual);
            })
        .toList();
  }
}
