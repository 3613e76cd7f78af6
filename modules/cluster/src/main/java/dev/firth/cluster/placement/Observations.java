package dev.firth.cluster.placement;

import static java.util.stream.Collectors.toSet;

import dev.firth.cluster.Member;
import dev.firth.cluster.Usage;
import dev.firth.cluster.placement.Survey.Demand;
import dev.firth.wire.TableRef;
import dev.firth.wire.Timeouts;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;

/** What the planner remembers of the nodes' reports, and the {@link Survey} that follows. */
final class Observations {
  static final long REPORT_MS = 2_000;

  /** A node whose report is this late may have failed, so nothing moves in its cell. */
  private static final long LATE_MS = 2 * REPORT_MS;

  /** Figures are averaged over this long, unless their load surges. */
  private static final double MEMORY_MS = 10_000;

  /** A load that is this many times its average has surged. */
  private static final double SURGE = 1.3;

  /** A node that has no room at all is taken to be offered this much more than it accepts. */
  private static final double UNSEEN = 0.5;

  /** A lull must not shrink a cell or gather a table, since growing again makes writers wait. */
  private static final long LULL_MS = 300_000;

  /** A light table takes under this part of a node. A heavy one takes twice as much. */
  private static final double LIGHT_PART = 0.2;

  /** That part of two cores: 16 MB, or 2,000 small writes, a second. Faster nodes count alike. */
  private static final long LIGHT_LOAD = 16_000_000;

  /** About a hundred small writes a second. */
  static final long LEAST_LOAD = 1_000_000;

  /** An owner's segments, files and commits, as load. They take about a tenth of two cores. */
  private static final long OWNER_OVERHEAD = 8_000_000;

  /** A node counts as if it had also been this busy at the speed that is assumed of it. */
  private static final double PRIOR_BUSY = 0.1;

  /** Machines of one kind differ by a factor of two, and too much load does more harm. */
  private static final double UNPROVEN_SPEED = 0.8;

  /** A process that has taken no writes has yet to compile the code for them. */
  static final double COLD_SPEED = 0.4;

  /** For so long after its first load, it gets more as it shows that it can take more. */
  private static final long WARMING_MS = 45_000;

  private final class Node {
    final Member member;
    final long sinceMs;
    boolean reported;
    long reportedMs;
    long unsettledUntilMs;
    long handoffMs = Long.MIN_VALUE / 2;
    long startedMs = Long.MIN_VALUE / 2;
    long neededMs;
    int fullReports;
    boolean late;
    boolean rush;
    double load;
    double busy;
    double latestLoad;
    double usualLoad;
    double trend = 1;

    Node(Member member, long nowMs) {
      this.member = member;
      sinceMs = nowMs;
      reportedMs = nowMs;
      neededMs = nowMs;
      unsettledUntilMs = nowMs + LATE_MS;
    }

    /** A merge or a burst may fill a node for a few seconds, which is no reason for a move. */
    boolean full() {
      return late || fullReports > 3;
    }

    /** A node that is late has no room, whatever its CPU does. */
    double busy() {
      return late ? 1 : busy;
    }

    /** What it is taken to be offered, as a multiple of what it accepts. */
    double pressure() {
      return 1 + UNSEEN * Math.max(0, busy() - Usage.FULL) / (1 - Usage.FULL);
    }

    double work() {
      return load + Math.min((double) OWNER_OVERHEAD / scale, load / 3);
    }
  }

  private static final class Bucket {
    String owner = "";
    double load;
    long latestLoad;
    long seenMs;
    long arrivedMs = Long.MIN_VALUE / 2;
    boolean movable;
  }

  private static final class Table {
    final Map<Integer, Bucket> owned = new TreeMap<>();
    int buckets = 1;
    int minOwners = 1;
    long seenMs;
    long neededMs;

    long grownMs;
    long orderedMs = Long.MIN_VALUE / 2;

    Table(long nowMs) {
      seenMs = nowMs;
      neededMs = nowMs;
      grownMs = nowMs;
    }
  }

  private final int scale;
  private final Lateness lateness;
  private Set<String> urls = Set.of();
  private long changedMs;
  private final Map<String, Node> nodes = new LinkedHashMap<>();
  private final Map<TableRef, Table> tables = new LinkedHashMap<>();

  Observations(int scale, Lateness lateness) {
    this.scale = scale;
    this.lateness = lateness;
  }

  void add(Report report, long nowMs) {
    Node node = nodes.computeIfAbsent(report.from().id(), _ -> new Node(report.from(), nowMs));
    double memoryMs = Math.min(MEMORY_MS, (double) (nowMs - node.sinceMs + REPORT_MS));
    node.fullReports = report.full() ? node.fullReports + 1 : 0;
    boolean surging =
        node.full() || (!report.rush() && report.usage().load() > SURGE * node.usualLoad);
    double weight = surging || !node.reported ? 1 : REPORT_MS / memoryMs;
    if (report.unsettledMs() == 0 || !node.reported) {
      node.load += weight * (report.usage().load() - node.load);
      node.busy += weight * (report.usage().busy() - node.busy);
    }
    node.reported = true;
    node.rush = report.rush();
    node.reportedMs = nowMs;
    node.latestLoad = report.usage().load();
    node.usualLoad += REPORT_MS / memoryMs * (node.latestLoad - node.usualLoad);
    node.latestLoad = report.rush() ? node.usualLoad : node.latestLoad;
    node.unsettledUntilMs = Math.max(node.unsettledUntilMs, nowMs + report.unsettledMs());
    for (Report.Part part : report.tables()) {
      Table table = tables.computeIfAbsent(part.table(), _ -> new Table(nowMs));
      table.buckets = Math.max(table.buckets, part.buckets());
      table.minOwners = Math.min(part.minOwners(), part.buckets());
      table.seenMs = nowMs;
      for (int i = 0; i < part.numbers().size(); i++) {
        Bucket bucket = table.owned.computeIfAbsent(part.numbers().get(i), _ -> new Bucket());
        if (bucket.owner.isEmpty()) {
          bucket.load = part.loads().get(i);
          table.grownMs = nowMs;
        } else if (!bucket.owner.equals(node.member.id())) {
          bucket.arrivedMs = nowMs;
          node.handoffMs = nowMs;
        } else if (nowMs - bucket.arrivedMs > LoadMeter.CATCH_UP_MS && report.unsettledMs() == 0) {
          bucket.load += weight * (part.loads().get(i) - bucket.load);
        }
        bucket.owner = node.member.id();
        bucket.latestLoad = part.loads().get(i);
        bucket.seenMs = nowMs;
        bucket.movable = part.movable();
      }
    }
  }

  /** Notes a table that is about to get its first owners, which are then not idle. */
  void expect(Plan.Outline outline, List<Member> owners, long nowMs) {
    Table table = tables.computeIfAbsent(outline.ref(), _ -> new Table(nowMs));
    table.buckets = outline.buckets();
    table.minOwners = outline.minOwners();
    table.seenMs = nowMs;
    for (Member owner : owners) {
      if (owners.size() > 1 && nodes.get(owner.id()) instanceof Node node) {
        node.neededMs = nowMs;
      }
    }
  }

  /** Notes moves that are about to begin, before any report can show them. */
  void ordered(List<Packing.Move> moves, long nowMs) {
    Set<String> involved = new HashSet<>();
    for (Packing.Move move : moves) {
      involved.addAll(List.of(move.from(), move.to()));
      if (tables.get(move.bucket().table()) instanceof Table table) {
        table.orderedMs = nowMs;
      }
    }
    for (Node node : nodes.values()) {
      if (involved.contains(node.member.url())) {
        node.handoffMs = nowMs;
        node.startedMs = node.latestLoad == 0 ? nowMs : node.startedMs;
        node.unsettledUntilMs = Math.max(node.unsettledUntilMs, nowMs + LATE_MS);
      }
    }
  }

  /** Notes that a node is about to give way, before its silence can show that. */
  void unsettle(Member member, long nowMs) {
    if (nodes.get(member.id()) instanceof Node node) {
      node.unsettledUntilMs = Math.max(node.unsettledUntilMs, nowMs + LATE_MS);
    }
  }

  /** The node that has a narrow table. */
  Optional<Member> ownerOf(TableRef ref) {
    return Optional.ofNullable(tables.get(ref))
        .flatMap(table -> table.owned.values().stream().findFirst())
        .map(bucket -> nodes.get(bucket.owner))
        .map(node -> node.member);
  }

  /** The incarnation that has last reported from each address. */
  Map<String, Member> members() {
    Map<String, Member> members = new TreeMap<>();
    latest().forEach((url, node) -> members.put(url, node.member));
    return members;
  }

  /** Empty while under half of the members report, as this node may be the one that is cut off. */
  Optional<Survey> survey(Plan plan, List<Member> members, long nowMs) {
    members.forEach(member -> nodes.computeIfAbsent(member.id(), _ -> new Node(member, nowMs)));
    nodes.keySet().retainAll(members.stream().map(Member::id).collect(toSet()));
    Map<String, Node> live = latest();
    int addresses = live.size();
    changedMs = live.keySet().equals(urls) ? changedMs : nowMs;
    urls = Set.copyOf(live.keySet());
    live.values().removeIf(node -> nowMs - node.reportedMs > Timeouts.HANDOFF_MS);
    long reporting = live.values().stream().filter(node -> reports(node, nowMs)).count();
    if (2 * reporting <= addresses) {
      return Optional.empty();
    }
    live.forEach((url, node) -> node.late = lateness.isLate(url));
    double typical =
        Math.max((double) LEAST_LOAD / scale, typicalCapacity(List.copyOf(live.values())));
    for (Plan.Cell cell : plan.cells()) {
      List<Node> own = cell.nodes().stream().filter(live::containsKey).map(live::get).toList();
      double trend = (1 + sum(own, n -> n.latestLoad)) / (1 + sum(own, n -> n.usualLoad));
      own.forEach(node -> node.trend = trend);
      if (sum(own, node -> node.busy) > Cells.IDLE * own.size()) {
        own.forEach(node -> node.neededMs = nowMs);
      }
    }
    plan.spares(live.keySet()).stream().map(live::get).forEach(node -> node.neededMs = nowMs);
    Map<String, Survey.Node> described = new TreeMap<>();
    live.forEach((url, node) -> described.put(url, describe(node, typical, nowMs)));
    tables.values().removeIf(table -> nowMs - table.seenMs > Timeouts.HANDOFF_MS);
    double lightLoad = Math.min((double) LIGHT_LOAD / scale, LIGHT_PART * typical);
    List<Survey.Table> seen = new ArrayList<>();
    tables.forEach((ref, table) -> seen.add(describe(ref, table, lightLoad, live, nowMs)));
    boolean changing = nowMs - changedMs < Timeouts.HANDOFF_MS;
    return Optional.of(
        new Survey(described, seen, LEAST_LOAD / scale, reporting == addresses, changing));
  }

  /**
   * How many nodes like those at work the load would fill comfortably. It goes by the CPU that they
   * use, since a load divided by a guessed capacity can be many times that after a fault.
   */
  int nodesNeeded(Survey survey) {
    Set<String> owners = new HashSet<>();
    survey.tables().forEach(table -> owners.addAll(table.owned().keySet()));
    List<Node> working =
        latest().values().stream().filter(node -> owners.contains(node.member.url())).toList();
    double busy = sum(working, node -> node.busy * node.pressure());
    int fewest = survey.tables().stream().mapToInt(Survey.Table::minOwners).reduce(1, Math::max);
    return Math.max(fewest, (int) Math.ceil(busy / Cells.COMFORTABLE));
  }

  private Map<String, Node> latest() {
    Map<String, Node> latest = new TreeMap<>();
    nodes.values().forEach(node -> latest.merge(node.member.url(), node, Observations::later));
    return latest;
  }

  private static Node later(Node one, Node other) {
    return other.reportedMs > one.reportedMs ? other : one;
  }

  private static boolean reports(Node node, long nowMs) {
    return node.reported && nowMs - node.reportedMs <= LATE_MS;
  }

  /** What an idle node is busy with says nothing of how fast it would take writes. */
  private static double typicalCapacity(List<Node> all) {
    double most = all.stream().mapToDouble(Node::work).max().orElse(0);
    List<Node> working = all.stream().filter(node -> node.work() >= most / 8).toList();
    return Math.max(1, sum(working, Node::work))
        / Math.max(sum(working, node -> node.busy), PRIOR_BUSY / 1_000);
  }

  private Survey.Node describe(Node node, double typical, long nowMs) {
    double assumed = typical * (node.load < 1 ? COLD_SPEED : UNPROVEN_SPEED);
    double capacity =
        node.work() < typical * PRIOR_BUSY / 2
            ? assumed
            : (node.work() + assumed * PRIOR_BUSY) / (node.busy() + PRIOR_BUSY);
    boolean unproven = nowMs - node.startedMs < WARMING_MS;
    // Much of a node's CPU goes on calls and packets whatever its load, so one with little load
    // would seem slow, and never be given more.
    if (!unproven && node.busy() < Usage.SHORT_OF_ROOM) {
      capacity = Math.max(capacity, assumed);
    }
    // A node without load does work for others, which it would leave to them if it had some.
    double busy = node.load < 1 && !node.full() ? Math.min(node.busy, PRIOR_BUSY) : node.busy();
    return new Survey.Node(
        node.member.url(),
        capacity,
        Math.max(0, busy * capacity - node.load),
        node.full(),
        node.late,
        lateness.avoids(node.member.url()),
        reports(node, nowMs) && nowMs >= node.unsettledUntilMs,
        nowMs - node.handoffMs < Timeouts.HANDOFF_MS,
        node.rush,
        unproven,
        node.trend,
        nowMs - node.neededMs > LULL_MS);
  }

  private Survey.Table describe(
      TableRef ref, Table table, double lightLoad, Map<String, Node> live, long nowMs) {
    table.owned.values().removeIf(bucket -> nowMs - bucket.seenMs > Timeouts.HANDOFF_MS);
    Map<String, List<BucketLoad>> owned = new TreeMap<>();
    // Reports need time to show a move, or all the owners of a table that is still getting them.
    boolean movable =
        nowMs - table.orderedMs > LATE_MS
            && (table.owned.size() == table.buckets || nowMs - table.grownMs > LATE_MS);
    double load = 0;
    long latestLoad = 0;
    double ofFullNodes = 0;
    for (Map.Entry<Integer, Bucket> entry : table.owned.entrySet()) {
      Bucket bucket = entry.getValue();
      load += bucket.load;
      latestLoad += bucket.latestLoad;
      if (nodes.get(bucket.owner) instanceof Node owner && live.containsKey(owner.member.url())) {
        BucketLoad.Key key = new BucketLoad.Key(ref, entry.getKey());
        owned
            .computeIfAbsent(owner.member.url(), _ -> new ArrayList<>())
            .add(
                new BucketLoad(
                    key, table.buckets, Math.max(1, (long) (bucket.load * owner.pressure()))));
        ofFullNodes += owner.full() ? bucket.load / Math.max(lightLoad / 2, owner.load) : 0;
        // A bucket that its owner's last report lacks is on its way to another.
        movable &= bucket.movable && reports(owner, nowMs) && bucket.seenMs == owner.reportedMs;
      } else {
        movable = false;
      }
    }
    // A table that swamps its node is accepted too slowly for its load to show that.
    boolean heavy = load > 2 * lightLoad || ofFullNodes > 2 * LIGHT_PART;
    table.neededMs = heavy || latestLoad > lightLoad ? nowMs : table.neededMs;
    Demand demand =
        heavy ? Demand.HEAVY : nowMs - table.neededMs > LULL_MS ? Demand.LIGHT : Demand.MODERATE;
    return new Survey.Table(ref, table.buckets, table.minOwners, demand, movable, owned);
  }

  private static double sum(List<Node> some, ToDoubleFunction<Node> figure) {
    return some.stream().mapToDouble(figure).sum();
  }
}
