package dev.firth.sim.scenario;

import dev.firth.client.route.RoutedBytes;
import dev.firth.sim.cost.Datacenter;
import dev.firth.sim.cost.Machine;
import dev.firth.sim.cost.Meters;
import dev.firth.sim.cost.Meters.Count;
import dev.firth.sim.world.World;
import java.io.PrintStream;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Samples a run each second, from the end of its warm-up, and sums it up. */
final class Recorder {
  private static final int WINDOW_S = 10;
  private static final int BUSY_TABLES = 12;

  private final World world;
  private final Datacenter datacenter;
  private final Robots robots;
  private final Gateways gateways;
  private final List<Bucket> buckets;
  private final @Nullable PrintStream timeline;
  private final long startMs;
  private final long movedBefore;
  private final RoutedBytes routedBefore;
  private final List<Long> acknowledgedBytes = new ArrayList<>();
  private final Map<Machine, Map<String, Double>> firstUsedUs = new HashMap<>();
  private final Map<Machine, Map<String, Double>> lastUsedUs = new HashMap<>();

  Recorder(
      World world,
      Datacenter datacenter,
      Robots robots,
      Gateways gateways,
      List<Bucket> buckets,
      @Nullable PrintStream timeline) {
    this.world = world;
    this.datacenter = datacenter;
    this.robots = robots;
    this.gateways = gateways;
    this.buckets = buckets;
    this.timeline = timeline;
    startMs = world.nowMs();
    movedBefore = moved();
    routedBefore = robots.routedBytes();
    gateways.waitsMs.clear();
    datacenter.meters().reset();
    buckets.forEach(Bucket::forgetWarmUp);
    datacenter.machines().forEach(machine -> firstUsedUs.put(machine, machine.usedUs()));
    lastUsedUs.putAll(firstUsedUs);
    sample();
  }

  /** The best and worst ten seconds between two times. */
  Figures.Goodput goodput(long fromMs, long toMs) {
    int last = (int) Math.min((toMs - startMs) / 1_000, acknowledgedBytes.size() - 1);
    DoubleSummaryStatistics rates =
        IntStream.rangeClosed((int) (fromMs - startMs) / 1_000 + WINDOW_S, last)
            .mapToDouble(s -> acknowledgedBytes.get(s) - acknowledgedBytes.get(s - WINDOW_S))
            .map(bytes -> bytes / 1e6 / WINDOW_S)
            .summaryStatistics();
    return new Figures.Goodput(rates.getMax(), rates.getMin());
  }

  /** What the nodes have spent so far. */
  Figures.Work work() {
    double seconds = (world.nowMs() - startMs) / 1e3;
    List<Double> busy =
        datacenter.machines().stream()
            .filter(machine -> machine.host().alive())
            .map(machine -> busy(machine, firstUsedUs) * 1e3 / (world.nowMs() - startMs))
            .sorted()
            .toList();
    double coreSeconds =
        datacenter.machines().stream()
            .flatMap(machine -> coreSeconds(machine, firstUsedUs))
            .mapToDouble(Map.Entry::getValue)
            .sum();
    return new Figures.Work(
        coreSeconds / seconds,
        busy.get(busy.size() / 2),
        busy.getLast(),
        perSecond(datacenter.meters().callsByOperation()));
  }

  /** For how long the oldest write that has no answer has waited. */
  long oldestUnansweredMs() {
    return Math.max(
        gateways.oldestUnansweredMs(), most(bucket -> bucket.oldestUnansweredMs(world.nowMs())));
  }

  Figures figures(
      double offeredMbPerS,
      Figures.Goodput goodput,
      Figures.Work work,
      long backlogMs,
      long loadEndMs,
      List<String> deposed) {
    long nowMs = world.nowMs();
    Meters meters = datacenter.meters();
    List<Long> waits = waits(buckets.stream());
    List<Long> gatewayWaits = gateways.waitsMs.stream().sorted().toList();
    double bytes = allAcknowledgedBytes() - acknowledgedBytes.getFirst();
    int loadSeconds = (int) (loadEndMs - startMs) / 1_000 - 1;
    double nodeSeconds = (nowMs - startMs) / 1e3 * datacenter.machines().size();
    return new Figures(
        (acknowledgedBytes.get(loadSeconds) - acknowledgedBytes.getFirst()) / 1e6 / loadSeconds,
        offeredMbPerS,
        goodput,
        summary(waits, most(bucket -> bucket.oldestUnansweredMs(nowMs))),
        summary(gatewayWaits, gateways.oldestUnansweredMs()),
        percentile(waits(buckets.stream().filter(bucket -> !bucket.hit)), 0.99),
        most(bucket -> Math.max(bucket.slowestVisibleMs, bucket.oldestInvisibleMs(nowMs))),
        backlogMs,
        datacenter.scale() * buckets.stream().mapToLong(bucket -> bucket.givenUp).sum()
            + gateways.givenUp(),
        meters.get(Count.HEAD_SWAPS),
        meters.get(Count.LOST_HEAD_SWAPS),
        deposed,
        new Figures.Traffic(
            Math.max(0, meters.get(Count.BYTES_FROM_CLIENTS) / bytes - 1),
            meters.get(Count.BYTES_FROM_PEERS) / bytes,
            robots.routedBytes().since(routedBefore).forwardedShare(),
            meters.get(Count.BYTES_PUT) / bytes,
            meters.get(Count.PUTS) / nodeSeconds,
            meters.get(Count.GETS) / nodeSeconds,
            datacenter.store().mostForOneKey()),
        spread(),
        new Figures.Connections(
            datacenter.machines().stream().mapToInt(Machine::mostConnections).max().orElse(0),
            datacenter.store().mostConnections(),
            robots.mostConnections(),
            meters.get(Count.DIALS)),
        work);
  }

  private Figures.Spread spread() {
    List<Long> widths =
        buckets.stream()
            .map(bucket -> bucket.table)
            .distinct()
            .sorted(Comparator.comparingDouble(Workload.Table::mbPerS).reversed())
            .limit(BUSY_TABLES)
            .map(table -> owners(buckets.stream().filter(bucket -> bucket.table.equals(table))))
            .toList();
    return new Figures.Spread(
        owners(buckets.stream()),
        widths,
        moved() - movedBefore,
        perSecond(datacenter.meters().putsByKind()),
        perSecond(datacenter.meters().getsByKind()),
        perSecond(datacenter.meters().megabytesByKind()));
  }

  private static long owners(Stream<Bucket> some) {
    return some.map(bucket -> bucket.owner).distinct().count();
  }

  private Map<String, Long> perSecond(Map<String, Long> counts) {
    counts.replaceAll((_, count) -> Math.round(count * 1e3 / (world.nowMs() - startMs)));
    counts.values().removeIf(rate -> rate == 0);
    return counts;
  }

  private long allAcknowledgedBytes() {
    return robots.acknowledgedBytes() + gateways.acknowledgedBytes();
  }

  private static Figures.Waits summary(List<Long> sorted, long unansweredMs) {
    return new Figures.Waits(
        percentile(sorted, 0.5),
        percentile(sorted, 0.99),
        Math.max(percentile(sorted, 1), unansweredMs));
  }

  private long moved() {
    return datacenter.machines().stream()
        .filter(machine -> machine.host().started())
        .mapToLong(
            machine -> machine.host().node().status().counters().getOrDefault("buckets_moved", 0L))
        .sum();
  }

  private void sample() {
    world.after(1_000, this::sample);
    acknowledgedBytes.add(allAcknowledgedBytes());
    if (timeline != null && acknowledgedBytes.size() > 1) {
      timeline.println(lastSecond());
      datacenter.machines().forEach(machine -> lastUsedUs.put(machine, machine.usedUs()));
    }
  }

  private String lastSecond() {
    long nowMs = world.nowMs();
    Bucket waiting = worst(bucket -> bucket.oldestUnansweredMs(nowMs));
    Bucket late = worst(bucket -> bucket.oldestInvisibleMs(nowMs));
    Machine busiest =
        datacenter.machines().stream()
            .max(Comparator.comparingDouble(machine -> busy(machine, lastUsedUs)))
            .orElseThrow();
    return "%7d %5.0f MB/s  waiting %4.1f s (%s on %s), bystanders %3.1f s, gateways %3.1f s  invisible %4.1f s (%s on %s)  %d lost  %s %.0f%%: %s"
        .formatted(
            nowMs,
            (acknowledgedBytes.getLast() - acknowledgedBytes.get(acknowledgedBytes.size() - 2))
                / 1e6,
            waiting.oldestUnansweredMs(nowMs) / 1e3,
            waiting,
            waiting.owner,
            most(bucket -> bucket.hit ? 0 : bucket.oldestUnansweredMs(nowMs)) / 1e3,
            gateways.oldestUnansweredMs() / 1e3,
            late.oldestInvisibleMs(nowMs) / 1e3,
            late,
            late.owner,
            datacenter.meters().get(Count.LOST_HEAD_SWAPS),
            busiest.host(),
            100 * busy(busiest, lastUsedUs),
            coreSeconds(busiest, lastUsedUs)
                .filter(thread -> thread.getValue() >= 0.05)
                .map(thread -> "%s %.2f".formatted(thread.getKey(), thread.getValue()))
                .collect(Collectors.joining(", ")));
  }

  /** For how many seconds since a reading the machine could have been full. */
  private static double busy(Machine machine, Map<Machine, Map<String, Double>> since) {
    return coreSeconds(machine, since).mapToDouble(Map.Entry::getValue).sum()
        / machine.hardware().cores();
  }

  private static Stream<Map.Entry<String, Double>> coreSeconds(
      Machine machine, Map<Machine, Map<String, Double>> since) {
    Map<String, Double> before = since.getOrDefault(machine, Map.of());
    return machine.usedUs().entrySet().stream()
        .map(
            e ->
                Map.entry(e.getKey(), (e.getValue() - before.getOrDefault(e.getKey(), 0.0)) / 1e6));
  }

  private Bucket worst(ToLongFunction<Bucket> figure) {
    return buckets.stream().max(Comparator.comparingLong(figure)).orElseThrow();
  }

  private long most(ToLongFunction<Bucket> figure) {
    return figure.applyAsLong(worst(figure));
  }

  private static List<Long> waits(Stream<Bucket> some) {
    return some.flatMap(bucket -> bucket.waitsMs.stream()).sorted().toList();
  }

  private static long percentile(List<Long> sorted, double part) {
    return sorted.isEmpty() ? 0 : sorted.get((int) (part * (sorted.size() - 1)));
  }
}
