package dev.firth.bench.meter;

import com.sun.management.OperatingSystemMXBean;
import dev.firth.bench.RunClock;
import dev.firth.local.ClusterInfo;
import dev.firth.local.LocalCluster;
import dev.firth.standin.admin.Counts;
import dev.firth.standin.admin.StandInAdmin;
import java.lang.management.ManagementFactory;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** What a local cluster uses during the timed part of a run, measured from outside it. */
public final class Meters {
  /** Among the requests, the swaps of a table's head that lost. */
  public static final String CONFLICTS = "conflicts";

  private static final long SAMPLE_MICROS = 1_000_000;

  private final LocalCluster cluster;
  private final @Nullable StandInAdmin admin;
  private final CpuMeter nodes;
  private final CpuMeter stores;
  private final Map<String, Long> lastCounts = new HashMap<>();

  /**
   * The readings.
   *
   * @param machineCores all that was busy, other programs included
   * @param requests the nodes' requests to the store, by operation; empty unless it is the stand-in
   */
  public record Costs(
      CpuMeter.Usage nodeCores,
      double nodePeakMb,
      double storeCores,
      double machineCores,
      Map<String, Long> requests,
      double seconds) {}

  public Meters(LocalCluster cluster, @Nullable StandInAdmin admin) {
    this.cluster = cluster;
    this.admin = admin;
    nodes = new CpuMeter(() -> cluster.info().nodes().stream().map(ClusterInfo.Node::pid).toList());
    stores = new CpuMeter(() -> cluster.info().store().pids());
  }

  /** Takes a last sample of processes that are about to be killed. */
  public void sampleProcesses() {
    nodes.read();
    stores.read();
  }

  /** Measures from time 0 to the end. */
  public Costs measure(RunClock clock, long end) throws InterruptedException {
    var machine = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    clock.sleepUntil(-SAMPLE_MICROS);
    sampleProcesses();
    addRequests(new TreeMap<>());
    clock.sleepUntil(0);
    long start = clock.now();
    CpuMeter.Usage nodesBefore = nodes.read();
    CpuMeter.Usage storesBefore = stores.read();
    machine.getCpuLoad();
    addRequests(new TreeMap<>());
    Map<String, Long> requests = new TreeMap<>();
    while (clock.now() + SAMPLE_MICROS < end) {
      clock.sleepUntil(clock.now() + SAMPLE_MICROS);
      sampleProcesses();
      addRequests(requests);
    }
    clock.sleepUntil(end);
    double seconds = (clock.now() - start) / 1e6;
    CpuMeter.Usage nodeCores = nodes.read().coresSince(nodesBefore, seconds);
    double storeCores = stores.read().coresSince(storesBefore, seconds).total();
    double machineCores = machine.getCpuLoad() * machine.getAvailableProcessors();
    addRequests(requests);
    return new Costs(nodeCores, nodes.peakMb(), storeCores, machineCores, requests, seconds);
  }

  /** Adds the requests since the last call. A store that has restarted counts from 0 again. */
  private void addRequests(Map<String, Long> total) {
    if (admin == null) {
      return;
    }
    Counts counts;
    try {
      counts = admin.counts();
    } catch (CompletionException _) {
      return; // A fault has killed the store.
    }
    for (ClusterInfo.Node node : cluster.info().nodes()) {
      counts
          .requests()
          .getOrDefault(node.name(), Map.of())
          .forEach((op, count) -> total.merge(op, growth(node.name() + op, count), Long::sum));
    }
    long conflicts = counts.lost().getOrDefault("catalog/", 0L);
    total.merge(CONFLICTS, growth(CONFLICTS, conflicts), Long::sum);
  }

  private long growth(String counter, long count) {
    Long last = lastCounts.put(counter, count);
    return last == null || count < last ? count : count - last;
  }
}
