package dev.firth.cluster.placement;

import static java.util.stream.Collectors.groupingBy;

import dev.firth.cluster.Member;
import dev.firth.cluster.placement.Survey.Demand;
import dev.firth.wire.TableName;
import dev.firth.wire.TableRef;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;

/** A cluster on paper, whose moves take no time. Loads and speeds are in usual nodes. */
final class Model {
  static final long NODE = 100_000_000;

  final Map<String, Double> speeds = new TreeMap<>();
  final Map<BucketLoad.Key, String> owners = new LinkedHashMap<>();
  final Map<BucketLoad.Key, Double> loads = new HashMap<>();
  final Set<String> unsettled = new HashSet<>();
  final Set<String> avoided = new HashSet<>();
  final Random random;
  Plan plan;

  /** Whether nothing has changed for minutes. */
  boolean longAgo;

  /** Whether every node has just had a handoff. */
  boolean resting;

  /** By what part each figure of a survey may be wrong. */
  double noise;

  private final Map<TableRef, Plan.Outline> tables = new LinkedHashMap<>();

  Model(long seed, int nodes) {
    random = new Random(seed);
    IntStream.range(0, nodes).forEach(n -> speeds.put("n" + n, 1.0));
    plan = Plan.NONE.fitted(speeds.keySet());
  }

  static Member member(String url) {
    return new Member("id-" + url, url, url, url);
  }

  List<Member> members() {
    return speeds.keySet().stream().map(Model::member).toList();
  }

  TableRef table(int buckets, double load) {
    return table(buckets, 1, _ -> load / buckets);
  }

  /** A wide table starts on the cell that has fewest. */
  TableRef table(int buckets, int minOwners, IntToDoubleFunction load) {
    UUID id = new UUID(random.nextLong(), random.nextLong());
    TableRef ref = new TableRef(id, new TableName("test", "t" + tables.size()));
    Plan.Outline outline = new Plan.Outline(ref, buckets, minOwners);
    tables.put(ref, outline);
    if (buckets >= 16 || minOwners > 1) {
      plan = plan.with(id, plan.cells().get(tables.size() % plan.cells().size()));
    }
    List<Member> first = plan.firstOwners(outline, members());
    for (int n = 0; n < buckets; n++) {
      owners.put(new BucketLoad.Key(ref, n), first.get(n % first.size()).url());
      loads.put(new BucketLoad.Key(ref, n), load.applyAsDouble(n));
    }
    return ref;
  }

  void scale(TableRef table, double factor) {
    loads.replaceAll((key, load) -> key.table().equals(table) ? load * factor : load);
  }

  /** Plans once, and gives the number of buckets that moved. */
  int round() {
    Survey survey = survey();
    Plan last = plan;
    plan = Cells.next(plan, survey);
    List<Packing.Move> moves = Packing.moves(last, plan, survey);
    moves.forEach(move -> owners.put(move.bucket(), move.to()));
    return moves.size();
  }

  /** Plans until nothing moves, and gives the number of rounds that moved something. */
  int settle() {
    int rounds = 0;
    while (round() > 0 && rounds < 100) {
      rounds++;
    }
    return rounds;
  }

  /** Has a node's buckets dealt out as its heirs would. */
  void kill(String url) {
    List<BucketLoad> buckets =
        owners.keySet().stream().filter(key -> owners.get(key).equals(url)).map(this::of).toList();
    speeds.remove(url);
    Deal.of(plan, member(url), buckets, members()).forEach((key, to) -> owners.put(key, to.url()));
  }

  /** Has these nodes deal their buckets out at once, each knowing only that the others leave. */
  void drain(List<String> urls) {
    speeds.keySet().removeAll(urls);
    urls.forEach(this::kill);
  }

  /** Puts the present loads into the plan. */
  void weigh() {
    Map<String, Plan.Weight> weights = new TreeMap<>();
    for (String url : speeds.keySet()) {
      if (plan.cellOf(url).isPresent()) {
        long capacity = (long) (speeds.get(url) * NODE);
        weights.put(
            url,
            new Plan.Weight((long) (fullness(url) * capacity), capacity, avoided.contains(url)));
      }
    }
    plan = new Plan(plan.cells(), plan.gathered(), weights);
  }

  double fullness(String url) {
    return keysOn(url).stream().mapToDouble(loads::get).sum() / speeds.get(url);
  }

  double fullest() {
    return Collections.max(speeds.keySet().stream().map(this::fullness).toList());
  }

  List<BucketLoad.Key> keysOn(String url) {
    return owners.keySet().stream().filter(key -> owners.get(key).equals(url)).toList();
  }

  List<String> ownersOf(TableRef table) {
    return keysOf(table).stream().map(owners::get).distinct().toList();
  }

  List<Integer> cellSizes() {
    return plan.cells().stream().map(cell -> cell.among(members()).size()).toList();
  }

  private List<BucketLoad.Key> keysOf(TableRef table) {
    return IntStream.range(0, tables.get(table).buckets())
        .mapToObj(n -> new BucketLoad.Key(table, n))
        .toList();
  }

  BucketLoad of(BucketLoad.Key key) {
    return new BucketLoad(key, tables.get(key.table()).buckets(), 1 + blurred(loads.get(key)));
  }

  private long blurred(double figure) {
    return (long) (figure * NODE * (1 + noise * (2 * random.nextDouble() - 1)));
  }

  private Survey survey() {
    Map<String, Survey.Node> nodes = new TreeMap<>();
    Map<String, Double> carried = new HashMap<>();
    owners.forEach((key, url) -> carried.merge(url, loads.get(key), Double::sum));
    speeds.forEach(
        (url, speed) -> {
          double fullness = carried.getOrDefault(url, 0.0) / speed;
          boolean settled = !unsettled.contains(url);
          boolean idle = longAgo && fullness < Cells.IDLE;
          nodes.put(
              url,
              new Survey.Node(
                  url,
                  blurred(speed),
                  0,
                  fullness > 0.9,
                  false,
                  avoided.contains(url),
                  settled,
                  resting,
                  false,
                  false,
                  1,
                  idle));
        });
    List<Survey.Table> seen = new ArrayList<>();
    for (Plan.Outline table : tables.values()) {
      List<BucketLoad.Key> keys = keysOf(table.ref());
      double load = keys.stream().mapToDouble(loads::get).sum();
      Demand demand =
          load > 0.4 ? Demand.HEAVY : load < 0.2 && longAgo ? Demand.LIGHT : Demand.MODERATE;
      Map<String, List<BucketLoad>> owned =
          new TreeMap<>(keys.stream().map(this::of).collect(groupingBy(b -> owners.get(b.key()))));
      seen.add(
          new Survey.Table(table.ref(), table.buckets(), table.minOwners(), demand, true, owned));
    }
    return new Survey(nodes, seen, NODE / 100, true, false);
  }
}
