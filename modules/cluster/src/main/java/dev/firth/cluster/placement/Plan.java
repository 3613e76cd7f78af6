package dev.firth.cluster.placement;

import static java.util.Comparator.comparingInt;
import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.toCollection;

import dev.firth.cluster.Member;
import dev.firth.tables.StreamTable;
import dev.firth.wire.TableRef;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Which nodes and tables belong together. Nodes are named by their URLs, so one that restarts keeps
 * its place. Any plan is safe to use, however old.
 *
 * @param gathered the tables that lie on one node, though they have enough buckets to be wide
 * @param weights how much each node in a cell carries, and could carry
 */
record Plan(List<Cell> cells, Set<UUID> gathered, Map<String, Weight> weights) {
  static final Plan NONE = new Plan(List.of(), Set.of(), Map.of());

  /** When one of so many nodes dies, each survivor gets 14% more. */
  static final int SMALLEST_CELL = 8;

  /** A write of many keys calls all of a cell's nodes, and waits for the slowest. */
  static final int LARGEST_CELL = 16;

  /** A new cell has room to grow and to shrink. */
  static final int NEW_CELL = (SMALLEST_CELL + LARGEST_CELL) / 2;

  /** So many nodes are put to use before any load is known. They take gigabytes a second. */
  private static final int FIRST_IN_USE = 7 * NEW_CELL;

  /** Beyond those, a cell is added for so many wide tables, whose load may come all at once. */
  private static final int TABLES_IN_NEW_CELL = 2;

  /** The order in which nodes are put to use. It is scrambled, so that a cell spans racks. */
  static final Comparator<String> SENIORITY =
      comparingLong((String url) -> score(url, "")).thenComparing(url -> url);

  /** Some nodes, and the wide tables whose buckets are dealt out among them. */
  record Cell(List<String> nodes, List<UUID> tables) {
    /** Those of the members that are in the cell, in their order. */
    List<Member> among(List<Member> members) {
      Set<String> own = new HashSet<>(nodes);
      return members.stream().filter(member -> own.contains(member.url())).toList();
    }
  }

  /**
   * Both figures are in cost a second. The load includes work that belongs to no bucket.
   *
   * @param avoided whether the node has lately been late, or has given way
   */
  record Weight(long load, long capacity, boolean avoided) {
    Weight(long load, long capacity) {
      this(load, capacity, false);
    }

    double fullness() {
      return (double) load / capacity;
    }
  }

  /** What placement needs to know of a table that has no load yet. */
  record Outline(TableRef ref, int buckets, int minOwners) {
    static Outline of(StreamTable table) {
      int buckets = table.layout().buckets();
      return new Outline(table.ref(), buckets, Math.min(table.minOwners(), buckets));
    }
  }

  Optional<Cell> cellOf(String node) {
    return cells.stream().filter(cell -> cell.nodes.contains(node)).findAny();
  }

  Optional<Cell> cellOf(UUID table) {
    return cells.stream().filter(cell -> cell.tables.contains(table)).findAny();
  }

  boolean avoids(String node) {
    return weights.get(node) instanceof Weight weight && weight.avoided;
  }

  /** Whether a bucket's table is dealt out over a cell, and not kept on one node. */
  Predicate<BucketLoad> wide() {
    Set<UUID> listed = new HashSet<>();
    cells.forEach(cell -> listed.addAll(cell.tables));
    return bucket ->
        listed.contains(bucket.key().table().uuid())
            || (bucket.buckets() >= StreamTable.SPREAD_FROM_BUCKETS
                && !gathered.contains(bucket.key().table().uuid()));
  }

  /** Those of the nodes that are in no cell, in the order in which they are put to use. */
  List<String> spares(Collection<String> nodes) {
    Set<String> spares = new HashSet<>(nodes);
    cells.forEach(cell -> cell.nodes.forEach(spares::remove));
    return spares.stream().sorted(SENIORITY).collect(toCollection(ArrayList::new));
  }

  /** The same plan for the nodes that are here now: it has cells, and none is needlessly small. */
  Plan fitted(Collection<String> nodes) {
    if (nodes.isEmpty()) {
      return this;
    }
    Set<String> here = new HashSet<>(nodes);
    List<String> spares = spares(here);
    List<Cell> next = new ArrayList<>();
    List<String> first = take(spares, cells.isEmpty() ? FIRST_IN_USE : 0);
    while (!first.isEmpty()) {
      next.add(newCell(first));
    }
    List<Cell> remnants = new ArrayList<>();
    for (Cell cell : cells) {
      List<String> left = cell.nodes.stream().filter(here::contains).toList();
      List<String> added = take(spares, SMALLEST_CELL - left.size());
      Cell filled = new Cell(both(left, added), cell.tables);
      if (filled.nodes.size() < SMALLEST_CELL / 2) {
        remnants.add(filled);
      } else {
        // Absent nodes keep their places until others are needed in them.
        next.add(added.isEmpty() ? cell : filled);
      }
    }
    for (Cell remnant : remnants) {
      if (next.isEmpty()) {
        next.add(remnant);
      } else {
        Cell host = Collections.min(next, comparingInt(cell -> cell.nodes.size()));
        next.set(
            next.indexOf(host),
            new Cell(both(host.nodes, remnant.nodes), both(host.tables, remnant.tables)));
      }
    }
    return new Plan(next, gathered, weights);
  }

  /** The plan with a table added to a cell, which may be a new one. */
  Plan with(UUID table, Cell cell) {
    List<Cell> next = new ArrayList<>(cells);
    Cell joined = new Cell(cell.nodes, both(cell.tables, List.of(table)));
    if (next.contains(cell)) {
      next.set(next.indexOf(cell), joined);
    } else {
      next.add(joined);
    }
    return new Plan(next, gathered, weights);
  }

  Plan withGathered(UUID table) {
    Set<UUID> next = new LinkedHashSet<>(gathered);
    next.add(table);
    return new Plan(cells, next, weights);
  }

  /**
   * The nodes to which a table's buckets go in turn when they have no owner. A table that the plan
   * lacks is placed by its hash, so that all nodes agree.
   *
   * @param members in order of name. The plan must have been {@link #fitted} to them.
   */
  List<Member> firstOwners(Outline table, List<Member> members) {
    UUID id = table.ref().uuid();
    Optional<Cell> listed = cellOf(id);
    boolean startsWide = table.buckets() >= StreamTable.SPREAD_FROM_BUCKETS;
    if (listed.isEmpty() && table.minOwners() == 1 && (!startsWide || gathered.contains(id))) {
      Set<String> spares = new HashSet<>(spares(members.stream().map(Member::url).toList()));
      List<Member> inUse = members.stream().filter(m -> !spares.contains(m.url())).toList();
      return List.of(inUse.get(Math.floorMod(id.hashCode(), inUse.size())));
    }
    List<Member> cell =
        listed.orElse(cells.get(Math.floorMod(id.hashCode(), cells.size()))).among(members);
    return startsWide
        ? cell
        : cell.stream()
            .sorted(comparingLong(member -> score(member.url(), id)))
            .limit(table.minOwners() > 1 ? table.minOwners() : cell.size())
            .toList();
  }

  /** A cell of spares for a table whose load is unknown, unless enough nodes are in use. */
  Optional<Cell> spareCell(Collection<String> nodes) {
    List<String> spares = spares(nodes);
    int tables = cells.stream().mapToInt(cell -> cell.tables.size()).sum();
    int most = Math.max(FIRST_IN_USE, (tables / TABLES_IN_NEW_CELL + 1) * NEW_CELL);
    List<String> allowed = take(spares, most - (nodes.size() - spares.size()));
    return allowed.size() < SMALLEST_CELL ? Optional.empty() : Optional.of(newCell(allowed));
  }

  /** Takes a cell's nodes from a list, and leaves a number that makes whole cells. */
  private static Cell newCell(List<String> nodes) {
    int count = Math.max(Math.ceilDiv(nodes.size(), LARGEST_CELL), nodes.size() / NEW_CELL);
    return new Cell(take(nodes, Math.ceilDiv(nodes.size(), count)), List.of());
  }

  /** A random rank of a node for something, which all nodes compute alike. */
  static long score(String node, Object subject) {
    return new SplittableRandom(31L * subject.hashCode() + node.hashCode()).nextLong();
  }

  private static List<String> take(List<String> from, int count) {
    List<String> first = from.subList(0, Math.clamp(count, 0, from.size()));
    List<String> taken = new ArrayList<>(first);
    first.clear();
    return taken;
  }

  private static <T> List<T> both(List<T> first, List<T> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }
}
