package dev.firth.cluster.placement;

import static java.util.Comparator.comparingDouble;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import dev.firth.cluster.Context;
import dev.firth.cluster.Member;
import dev.firth.cluster.membership.Health;
import dev.firth.cluster.membership.Roster;
import dev.firth.cluster.placement.Packing.Move;
import dev.firth.cluster.placement.Plan.Cell;
import dev.firth.cluster.placement.Plan.Weight;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Json;
import dev.firth.runtime.Timing;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One node's spell as the cluster's planner. It hears all nodes' reports, keeps the {@link Plan} up
 * to date, and orders moves. A second planner, or none, costs only time.
 */
final class Planner {
  private static final Logger LOG = LoggerFactory.getLogger(Planner.class);

  static final String KEY = "plan";

  /** Weights change all the time, and each change is sent to every node. */
  private static final long REWEIGH_MS = 10_000;

  /**
   * A cell starts no more wide tables than this, as each costs every node a file on each tick. A
   * further table starts on one node, and is spread once its load calls for that.
   */
  private static final int MOST_WIDE_TABLES = 16;

  /** Until its load shows, a new table is taken to fill this part of its cell. */
  private static final double NEW_TABLE = 0.15;

  /** Tells a node which of its buckets to hand to which others. */
  record Order(String incarnation, List<Parcel> parcels) {}

  record Parcel(Member to, List<BucketLoad.Key> buckets) {
    /** One for each node that is to get any. */
    static List<Parcel> of(Map<BucketLoad.Key, Member> targets) {
      Map<Member, List<BucketLoad.Key>> byNode = new LinkedHashMap<>();
      targets.forEach((key, to) -> byNode.computeIfAbsent(to, _ -> new ArrayList<>()).add(key));
      return byNode.entrySet().stream().map(to -> new Parcel(to.getKey(), to.getValue())).toList();
    }
  }

  /** The nodes to which a table's buckets go in turn. */
  record Home(List<Member> nodes) {}

  /** What the store holds. It has no checksum, since a wrong plan is no damage. */
  record Stored(int format, List<Cell> cells, List<UUID> gathered) {}

  private record Outcome(Plan plan, List<Move> moves) {}

  private final Context context;
  private final Roster roster;
  private final Health health;
  private final BiConsumer<Member, Order> send;
  private final Lateness lateness;
  private final Observations seen;
  private final Map<UUID, Long> admittedMs = new HashMap<>();
  private final CompletableFuture<Void> loaded;
  private Plan plan;
  private String name = "";
  private long weighedMs;
  private int nodesNeeded;
  private Stored stored = stored(Plan.NONE);
  private CompletableFuture<Void> storing = Futures.done();

  /** Goes on from the plan that this node has been given, or else from the stored one. */
  Planner(
      Context context, Roster roster, Health health, Plan known, BiConsumer<Member, Order> send) {
    this.context = context;
    this.roster = roster;
    this.health = health;
    this.send = send;
    this.lateness = new Lateness(Observations.LEAST_LOAD / context.loop().scale());
    this.seen = new Observations(context.loop().scale(), lateness);
    this.plan = known;
    this.weighedMs = context.loop().nowMs() - REWEIGH_MS;
    this.loaded = known.cells().isEmpty() ? load() : Futures.done();
  }

  Plan plan() {
    return plan;
  }

  /** Changes with the plan. It is empty until this planner has made one. */
  String planName() {
    return name;
  }

  /** It is 0 until this planner has heard from enough nodes. */
  int nodesNeeded() {
    return nodesNeeded;
  }

  void hear(Report report) {
    seen.add(report, context.loop().nowMs());
    if (report.pace() instanceof Pace pace) {
      hear(pace);
    }
  }

  void hear(Pace pace) {
    lateness.add(pace, context.loop().nowMs());
  }

  /** The nodes that should give way. Nothing else moves in their cells meanwhile. */
  List<Member> findSlow() {
    List<Member> slow = lateness.judge(plan, context.loop().nowMs());
    slow.forEach(node -> seen.unsettle(node, context.loop().nowMs()));
    return slow;
  }

  /** Gives a table a cell if it has none, and says where its buckets go. */
  CompletableFuture<Home> admit(Plan.Outline table) {
    return loaded.thenApply(
        _ -> {
          long nowMs = context.loop().nowMs();
          List<Member> healthy = health.healthy();
          List<String> urls = healthy.stream().map(Member::url).toList();
          if (healthy.isEmpty()) {
            return new Home(List.of());
          }
          UUID id = table.ref().uuid();
          Plan next = plan.fitted(urls);
          if (next.cellOf(id).isEmpty() && !next.gathered().contains(id)) {
            Cell cell = cellForNewTable(next, urls);
            boolean crowded = cell.tables().size() >= MOST_WIDE_TABLES && table.minOwners() == 1;
            next = crowded ? next.withGathered(id) : next.with(id, cell);
            admittedMs.put(id, nowMs);
            publish(next);
          }
          List<Member> owners =
              next.gathered().contains(id)
                      && seen.ownerOf(table.ref()).orElse(null) instanceof Member sole
                  ? List.of(sole)
                  : next.firstOwners(table, healthy);
          seen.expect(table, owners, nowMs);
          return new Home(owners);
        });
  }

  /** Plans once, off the loop. */
  CompletableFuture<Void> round() {
    Plan last = plan;
    Survey survey = seen.survey(last, roster.members(), context.loop().nowMs()).orElse(null);
    if (survey == null || !loaded.isDone()) {
      return Futures.done();
    }
    nodesNeeded = seen.nodesNeeded(survey);
    // A cell that has lost nearly all its nodes is given up, unless they may be restarting.
    boolean restarting =
        survey.changing()
            && last.fitted(survey.nodes().keySet()).cells().size() < last.cells().size();
    // Until there are tables, every node can work out the same cells from the roster.
    if (restarting || survey.tables().isEmpty()) {
      return Futures.done();
    }
    return context
        .loop()
        .compute(
            () -> {
              Plan next = Cells.next(last, survey);
              return new Outcome(next, Packing.moves(last, next, survey));
            })
        .thenAccept(
            outcome -> {
              // A table may have been admitted meanwhile.
              if (plan.equals(last) && !context.life().over()) {
                publish(weighed(outcome.plan(), survey));
                order(outcome.moves());
              }
            });
  }

  /** The emptiest cell, or a new one of spares while there are few. */
  private Cell cellForNewTable(Plan current, List<String> nodes) {
    admittedMs.values().removeIf(atMs -> context.loop().nowMs() - atMs > Timing.MEMORY_MS);
    Cell emptiest =
        Collections.min(
            current.cells(),
            comparingDouble((Cell cell) -> expectedFullness(current, cell))
                .thenComparing(cell -> cell.tables().size()));
    return emptiest.tables().isEmpty() ? emptiest : current.spareCell(nodes).orElse(emptiest);
  }

  private double expectedFullness(Plan current, Cell cell) {
    List<Weight> weights =
        cell.nodes().stream()
            .filter(current.weights()::containsKey)
            .map(current.weights()::get)
            .toList();
    return weights.stream().mapToDouble(Weight::fullness).average().orElse(0)
        + NEW_TABLE * cell.tables().stream().filter(admittedMs::containsKey).count();
  }

  /**
   * Brings the weights up to date, if they are old and have drifted, or a node is newly avoided.
   */
  private Plan weighed(Plan next, Survey survey) {
    long nowMs = context.loop().nowMs();
    boolean urgent =
        survey.nodes().values().stream()
            .filter(node -> node.avoided() && !next.avoids(node.url()))
            .anyMatch(node -> next.cellOf(node.url()).isPresent());
    if (!urgent && nowMs - weighedMs < REWEIGH_MS) {
      return next;
    }
    Map<String, Double> loads = survey.loads();
    Map<String, Weight> weights = new TreeMap<>();
    boolean drifted = !survey.nodes().keySet().containsAll(next.weights().keySet());
    for (Survey.Node node : survey.nodes().values()) {
      if (next.cellOf(node.url()).isPresent()) {
        long load = requireNonNull(loads.get(node.url())).longValue();
        Weight now = new Weight(load, Math.max(1, (long) node.capacity()), node.avoided());
        weights.put(node.url(), now);
        drifted |=
            !(next.weights().get(node.url()) instanceof Weight old)
                || old.avoided() != now.avoided()
                || Math.abs(old.fullness() - now.fullness()) > Packing.NOISE - 1
                || Math.abs(old.capacity() - now.capacity()) > Packing.HOT * old.capacity();
      }
    }
    weighedMs = drifted ? nowMs : weighedMs;
    return drifted ? new Plan(next.cells(), next.gathered(), weights) : next;
  }

  private void publish(Plan next) {
    if (!next.equals(plan) || name.isEmpty()) {
      List<Integer> sizes = sizes(next);
      // A lone node has nothing to place, and each process runs one to warm itself up.
      if (!sizes.equals(sizes(plan)) && !sizes.equals(List.of(1))) {
        LOG.info("The cells now have {} nodes", sizes);
      }
      plan = next;
      name = context.loop().nonce();
    }
    Stored wanted = stored(plan);
    if (storing.isDone() && !wanted.equals(stored)) {
      storing =
          Futures.orLog(
              context.storage().touch(KEY, Json.write(wanted)).thenRun(() -> stored = wanted),
              "Storing the plan");
    }
  }

  /** All of a round's moves start together, so a write of many keys waits for them only once. */
  private void order(List<Move> moves) {
    Map<String, Member> members = seen.members();
    seen.ordered(moves, context.loop().nowMs());
    moves.stream()
        .filter(move -> members.containsKey(move.from()) && members.containsKey(move.to()))
        .collect(
            groupingBy(
                Move::from,
                TreeMap::new,
                groupingBy(Move::to, TreeMap::new, mapping(Move::bucket, toList()))))
        .forEach(
            (url, byTarget) -> {
              Member from = requireNonNull(members.get(url));
              List<Parcel> parcels =
                  byTarget.entrySet().stream()
                      .map(
                          to -> new Parcel(requireNonNull(members.get(to.getKey())), to.getValue()))
                      .toList();
              send.accept(from, new Order(from.id(), parcels));
            });
  }

  /** A plan that is missing or unreadable is simply made afresh. */
  private CompletableFuture<Void> load() {
    return context
        .storage()
        .get(KEY)
        .thenAccept(
            found ->
                found.ifPresent(
                    blob -> {
                      Stored read = Json.read(blob.bytes(), Stored.class);
                      Set<Object> listed = new HashSet<>();
                      List<Cell> cells =
                          read.cells().stream()
                              .map(c -> new Cell(once(c.nodes(), listed), once(c.tables(), listed)))
                              .toList();
                      plan = new Plan(cells, new TreeSet<>(read.gathered()), Map.of());
                      stored = read;
                      name = context.loop().nonce();
                    }))
        .exceptionally(_ -> null);
  }

  private static <T> List<T> once(List<T> items, Set<Object> listed) {
    return List.copyOf(items).stream().filter(listed::add).toList();
  }

  private static Stored stored(Plan plan) {
    return new Stored(1, plan.cells(), plan.gathered().stream().sorted().toList());
  }

  private static List<Integer> sizes(Plan plan) {
    return plan.cells().stream().map(cell -> cell.nodes().size()).toList();
  }
}
