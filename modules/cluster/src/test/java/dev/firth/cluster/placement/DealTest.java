package dev.firth.cluster.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.cluster.Member;
import dev.firth.wire.TableRef;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DealTest {
  @Test
  void oneLargeTableIsDealtEvenlyWithNoPlanAndNoLoad() {
    Model model = new Model(0, 7);
    model.table(1_024, 0);
    model.plan = Plan.NONE;

    List.of("n0", "n1", "n2").forEach(model::kill);

    for (String node : model.speeds.keySet()) {
      assertThat(model.keysOn(node)).hasSizeBetween(254, 258);
    }
  }

  @Test
  void nodesThatAreNearlyFullShareTheLoad() {
    Model model = new Model(0, 6);
    model.table(64, 2.6);
    model.table(64, 2.6);
    model.weigh();

    model.kill("n0");

    assertThat(model.fullest()).isLessThan(5.2 / 5 * 1.1);
  }

  @Test
  void nodesThatThePlanAvoidsGetNothingUnlessTheyAreMost() {
    Model model = new Model(0, 8);
    model.table(64, 3);
    model.avoided.add("n1");
    model.weigh();

    model.kill("n0");
    assertThat(model.keysOn("n1")).hasSize(8);

    model.avoided.addAll(List.of("n2", "n3", "n4", "n5"));
    model.weigh();
    model.kill("n7");
    assertThat(model.keysOn("n1")).hasSizeGreaterThan(8);
  }

  @Test
  void lightTablesStayWholeThoughTheSurvivorsAreFull() {
    Model model = new Model(0, 6);
    model.table(64, 5.2);
    List<TableRef> narrow = IntStream.range(0, 60).mapToObj(_ -> model.table(4, 0.005)).toList();
    model.weigh();

    model.kill("n0");

    narrow.forEach(table -> assertThat(model.ownersOf(table)).hasSize(1));
  }

  @Test
  void bucketsStayInTheirCellAndWithTheirGroups() {
    Model model = new Model(0, 36);
    List<TableRef> wide = IntStream.range(0, 6).mapToObj(_ -> model.table(64, 2)).toList();
    List<TableRef> narrow = IntStream.range(0, 100).mapToObj(_ -> model.table(4, 0.01)).toList();
    model.weigh();
    List<String> cell = model.ownersOf(wide.getFirst());

    cell.subList(0, 2).forEach(model::kill);

    assertThat(model.ownersOf(wide.getFirst())).hasSameElementsAs(cell.subList(2, cell.size()));
    for (int n = 0; n < 64; n++) {
      assertThat(model.owners.get(new BucketLoad.Key(wide.get(0), n)))
          .isEqualTo(model.owners.get(new BucketLoad.Key(wide.get(3), n)));
    }
    narrow.forEach(table -> assertThat(model.ownersOf(table)).hasSize(1));
  }

  @Test
  void anyHalfOfTheNodesCanLeaveAtOnce() {
    for (long seed = 0; seed < 100; seed++) {
      Model model = new Model(seed, 24);
      IntStream.range(0, 4).forEach(_ -> model.table(64, 0.7 * 12 / 4));
      model.weigh();
      List<String> nodes = new ArrayList<>(model.speeds.keySet());
      Collections.shuffle(nodes, model.random);

      model.drain(nodes.subList(0, 12));

      assertThat(model.fullest()).as("seed %d", seed).isLessThan(0.95);
    }
  }

  @Test
  void theBucketsOfACellThatLeavesWholeAreSpreadEvenly() {
    Model model = new Model(0, 20);
    TableRef table = model.table(64, 3);
    model.weigh();

    model.drain(model.ownersOf(table));

    assertThat(model.speeds.keySet()).allMatch(node -> model.keysOn(node).size() >= 3);
    assertThat(model.fullest()).isLessThan(0.5);
  }

  @Test
  void aSlowMachineGetsLess() {
    Model model = new Model(0, 3);
    model.table(300, 1.05);
    model.speeds.put("n1", 0.6);
    model.weigh();

    model.kill("n0");

    assertThat(model.fullest()).isLessThan(0.8);
  }

  @Test
  void aHotBucketThatFitsNoSurvivorGoesToASpareWhichThenJoinsTheCell() {
    Model model = new Model(0, 100);
    TableRef table = model.table(72, 1, n -> n == 0 ? 0.28 : n % 12 == 0 ? 0.01 : 0.11);
    Plan.Cell only = model.plan.cellOf(table.uuid()).orElseThrow();
    model.plan = new Plan(List.of(only), Set.of(), Map.of());
    model.weigh();
    List<String> spares = model.plan.spares(model.speeds.keySet());

    model.kill(model.owners.get(new BucketLoad.Key(table, 0)));
    String heir = model.owners.get(new BucketLoad.Key(table, 0));
    model.settle();

    assertThat(spares).contains(heir);
    assertThat(model.owners.get(new BucketLoad.Key(table, 0))).isEqualTo(heir);
    assertThat(model.plan.cellOf(heir)).isEqualTo(model.plan.cellOf(table.uuid()));
  }

  @Test
  void aHotBucketStaysInItsCellThoughAnotherHasMoreRoom() {
    Model model = new Model(0, 24);
    TableRef table = model.table(64, 1, n -> n == 0 ? 0.5 : 0.1);
    model.table(64, 1);
    model.weigh();
    List<String> cell = model.ownersOf(table);
    BucketLoad.Key hot = new BucketLoad.Key(table, 0);

    model.kill(model.owners.get(hot));

    assertThat(model.owners.get(hot)).isIn(cell);
  }

  @Test
  void theBucketsThatMakeWayAvoidTheNodesThatGetTheDeadOnes() {
    Model model = new Model(0, 12);
    TableRef table = model.table(48, 1, n -> n == 0 ? 0.45 : 0.07);
    List.of("n1", "n3", "n5", "n7", "n9").forEach(node -> model.speeds.put(node, 1.15));
    model.weigh();
    String dead = model.owners.get(new BucketLoad.Key(table, 0));
    model.speeds.remove(dead);
    List<BucketLoad> left = model.keysOn(dead).stream().map(model::of).toList();
    Map<BucketLoad.Key, Member> dealt =
        Deal.of(model.plan, Model.member(dead), left, model.members());
    Displacement notice = Displacement.of(model.plan, Model.member(dead), left, dealt).getFirst();
    List<BucketLoad> own = model.keysOn(notice.to().url()).stream().map(model::of).toList();
    model.speeds.remove(notice.to().url());

    Map<BucketLoad.Key, Member> displaced =
        Deal.after(
            notice.given(),
            model.plan,
            notice.to(),
            notice.displaced(model.plan, own),
            model.members());

    assertThat(displaced.values()).hasSize(4).doesNotContainAnyElementsOf(dealt.values());
  }

  @Test
  void aHotBucketIsFetchedBackOnlyAfterARestAndGetsRoomInTheSameBatch() {
    Model model = new Model(0, 24);
    TableRef table = model.table(64, 1, n -> n == 0 ? 0.55 : 0.08);
    TableRef other = model.table(64, 1, _ -> 0.09);
    model.settle();
    BucketLoad.Key hot = new BucketLoad.Key(table, 0);
    String home = model.owners.get(hot);
    model.owners.put(hot, model.ownersOf(other).getFirst());
    IntStream.range(1, 6).forEach(n -> model.owners.put(new BucketLoad.Key(table, n), home));

    model.resting = true;
    assertThat(model.round()).isZero();
    model.resting = false;
    model.round();

    assertThat(model.plan.cellOf(model.owners.get(hot))).isEqualTo(model.plan.cellOf(table.uuid()));
    assertThat(model.fullest()).isLessThan(0.75);
  }

  @Test
  void theBucketsOfACellThatHasDiedOutAreSharedByOthers() {
    Model model = new Model(0, 24);
    TableRef table = model.table(64, 3);
    model.weigh();

    model.ownersOf(table).forEach(model::kill);

    assertThat(model.ownersOf(table))
        .hasSizeGreaterThanOrEqualTo(10)
        .isSubsetOf(model.speeds.keySet());
  }
}
