package dev.firth.sim.scenario;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * What the clients write, in real figures.
 *
 * @param processes how many processes the clients share. Those of one learn routes together.
 * @param polled whether a reader keeps loading each table
 */
record Workload(int clients, int processes, List<Table> tables, boolean polled) {
  Workload(int clients, int processes, List<Table> tables) {
    this(clients, processes, tables, true);
  }

  /**
   * One table's stream of writes.
   *
   * @param hotFactor how many times the others' rate one of its buckets gets
   */
  record Table(String name, int buckets, double mbPerS, int writeBytes, double hotFactor) {}

  /** A part of workloads/fleet.json: its 300 tables, with that part of its rate and clients. */
  static Workload fleet(double part, int processes) {
    List<Table> tables = new ArrayList<>();
    tables.addAll(skewed(new Table("frames", 64, 1_200 * part, 16_000, 10), 8, 0.7));
    tables.addAll(skewed(new Table("events", 64, 240 * part, 4_000, 10), 4, 0.7));
    tables.addAll(skewed(new Table("tail", 4, 60 * part, 4_000, 1), 288, 1));
    return new Workload((int) (40_000 * part), processes, tables);
  }

  /** Two large tables with the shape of fleet's, and some quiet ones. */
  static Workload mixed(double mbPerS, int buckets, double hotFactor, int quietTables) {
    List<Table> tables = new ArrayList<>();
    tables.add(new Table("frames0", buckets, 0.8 * mbPerS, 16_000, hotFactor));
    tables.add(new Table("events0", buckets, 0.16 * mbPerS, 4_000, hotFactor));
    tables.addAll(skewed(new Table("tail", 4, 0.04 * mbPerS, 4_000, 1), quietTables, 1));
    return new Workload((int) (27 * mbPerS), 2, tables);
  }

  /** Tables that share one's rate by Zipf's law. */
  static List<Table> skewed(Table all, int count, double skew) {
    double total = IntStream.rangeClosed(1, count).mapToDouble(n -> Math.pow(n, -skew)).sum();
    return IntStream.range(0, count)
        .mapToObj(
            n ->
                new Table(
                    all.name + n,
                    all.buckets,
                    all.mbPerS * Math.pow(n + 1, -skew) / total,
                    all.writeBytes,
                    all.hotFactor))
        .toList();
  }

  double mbPerS() {
    return tables.stream().mapToDouble(Table::mbPerS).sum();
  }
}
