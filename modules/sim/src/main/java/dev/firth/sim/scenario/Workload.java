package dev.firth.sim.scenario;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * What the clients write, in real figures.
 *
 * @param processes how many processes the clients share. Those of one learn routes together.
 * @param polled the part of the tables that a reader keeps loading
 * @param relays what gateways write, beside the robots
 * @param leastWritesPerS the sample keeps this rate for each table, in smaller writes if need be,
 *     so that none idles. Each still costs as much as the many that it stands for.
 */
record Workload(
    int clients,
    int processes,
    List<Table> tables,
    double polled,
    List<Relay> relays,
    double leastWritesPerS) {
  Workload(int clients, int processes, List<Table> tables, boolean polled, List<Relay> relays) {
    this(clients, processes, tables, polled ? 1 : 0, relays, 1);
  }

  Workload(int clients, int processes, List<Table> tables, boolean polled) {
    this(clients, processes, tables, polled, List.of());
  }

  Workload(int clients, int processes, List<Table> tables) {
    this(clients, processes, tables, true);
  }

  /**
   * One table's stream of writes.
   *
   * @param hotFactor how many times the others' rate one of its buckets gets
   */
  record Table(String name, int buckets, double mbPerS, int writeBytes, double hotFactor) {}

  /**
   * The gateways' writes to one table.
   *
   * @param realBytes the size of the writes that they stand for, which picks their coordinators
   * @param rowBytes the size of a row, before it is sampled
   */
  record Relay(String table, double writesPerS, int realBytes, int rowBytes) {
    double mbPerS() {
      return writesPerS * Gateways.MEAN_ROWS * rowBytes / 1e6;
    }
  }

  /**
   * The busiest of the tables of workloads/fleet-gateways.json, with small rows. Gateways send
   * frames at their true rate, and events at a sixteenth of it, which still fills every bundle.
   * There are only 256 robots, but each writes as often as a real one, twice a second in all.
   */
  static Workload gateways(int frames, int events) {
    List<Table> tables = new ArrayList<>();
    List<Relay> relays = new ArrayList<>();
    for (Table table : skewed(new Table("frames", 64, 0.2, 800, 1), 8, 0.7).subList(0, frames)) {
      tables.add(table);
      relays.add(new Relay(table.name, 357 * table.mbPerS / 0.2, 1_680_000, 211));
    }
    for (Table table : skewed(new Table("events", 64, 0.04, 200, 1), 4, 0.7).subList(0, events)) {
      tables.add(table);
      relays.add(new Relay(table.name, 180 * table.mbPerS / 0.04, 42_000, 211));
    }
    return new Workload(256, 16, tables, false, relays);
  }

  /**
   * One of five cells of workloads/fleet-gateways.json, with all of its bytes, for a sample of one
   * in 16. Gateways send frames at their true rate, and events at a sixteenth of it.
   */
  static Workload cellOfGateways() {
    List<Table> tables = new ArrayList<>(skewed(new Table("frames", 64, 120, 16_000, 10), 2, 0.7));
    List<Relay> relays = new ArrayList<>();
    tables.forEach(it -> relays.add(new Relay(it.name, it.mbPerS / 1.68, 1_680_000, 8_000)));
    tables.add(new Table("events0", 64, 24, 4_000, 10));
    relays.add(new Relay("events0", 24 / 0.042 / 16, 42_000, 200 * 16));
    tables.addAll(skewed(new Table("tail", 4, 12, 4_000, 1), 58, 1));
    return new Workload(8_000, 2, tables, true, relays);
  }

  /** The cell of the fleet's hottest table, whose hottest bucket takes 45 MB/s. */
  static Workload hotCell() {
    List<Table> tables = new ArrayList<>(List.of(new Table("frames0", 64, 220, 16_000, 16)));
    tables.addAll(skewed(new Table("tail", 4, 12, 4_000, 1), 12, 1));
    return new Workload(
        8_000, 2, tables, true, List.of(new Relay("frames0", 130 / 1.68, 1_680_000, 8_000)));
  }

  /**
   * A cell at its peak: 428 MB/s, half through gateways. Those spread their rows evenly here, so
   * the robots alone make up the hottest bucket's 46 MB/s.
   */
  static Workload peakCell() {
    List<Table> tables = new ArrayList<>(skewed(new Table("frames", 64, 208, 16_000, 22), 2, 2.1));
    List<Relay> relays =
        tables.stream().map(it -> new Relay(it.name, it.mbPerS / 1.68, 1_680_000, 8_000)).toList();
    tables.addAll(skewed(new Table("tail", 4, 12, 4_000, 1), 58, 1));
    return new Workload(8_000, 2, tables, true, relays);
  }

  /** Equal tables, which share so many MB/s from robots and so many writes from gateways. */
  static Workload even(int count, int buckets, double mbPerS, double relayedPerS) {
    List<Table> tables = skewed(new Table("t", buckets, mbPerS, 800, 1), count, 0);
    List<Relay> relays =
        tables.stream()
            .map(table -> new Relay(table.name, relayedPerS / count, 42_000, 211))
            .toList();
    return new Workload(1_024, 16, tables, false, relays);
  }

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
    return tables.stream().mapToDouble(Table::mbPerS).sum()
        + relays.stream().mapToDouble(Relay::mbPerS).sum();
  }
}
