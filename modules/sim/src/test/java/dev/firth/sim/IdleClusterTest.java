package dev.firth.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.sim.faults.Faults;
import dev.firth.sim.world.Exchange;
import dev.firth.sim.world.Host;
import dev.firth.sim.world.Request;
import dev.firth.sim.world.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Starts a large cluster on a new S3 bucket, lets it rest, and has a tenth of it die and return.
 * The properties {@code firth.sim.nodes} and {@code firth.sim.idle.seconds} make it larger.
 */
class IdleClusterTest {
  private static final int NODES = Integer.getInteger("firth.sim.nodes", 120);
  private static final long IDLE_MS = 1_000 * Long.getLong("firth.sim.idle.seconds", 20);

  /** A new bucket's limits, scaled so that each node has the share that it would among 1,000. */
  private static final double WRITES_PER_SECOND = 3.5 * NODES;

  private static final double READS_PER_SECOND = 5.5 * NODES;

  private final World world = new World(Long.getLong("firth.sim.seed", 1), null);
  private final Rig rig = new Rig(world, new Rig.Budgets(64 << 20, 1 << 20, 3_600_000));
  private final Limit writes = new Limit(WRITES_PER_SECOND);
  private final Limit reads = new Limit(READS_PER_SECOND);
  private final List<Request> requests = new ArrayList<>();

  @Test
  void itStartsRestsAndRecoversWithinANewBucketsLimits() {
    var _ = rig.store().intercept(this::slowDown);
    List<Host> hosts = IntStream.range(0, NODES).mapToObj(i -> rig.start("node-" + i)).toList();
    phase("Starting", () -> everyoneKnows(NODES));
    world.run(10_000);

    long restMs = world.nowMs() + IDLE_MS;
    Rates idle = phase("Resting", () -> world.nowMs() >= restMs);
    assertThat(idle.puts() / NODES).isLessThanOrEqualTo(0.3);
    assertThat(idle.all() / NODES).isLessThanOrEqualTo(3);
    assertThat(idle.busiestKey()).isLessThanOrEqualTo(100);

    hosts.subList(0, NODES / 10).forEach(host -> rig.faults().crash(host, Faults.UNTIL_HEALED));
    Rates loss = phase("Losing a tenth", () -> everyoneKnows(NODES - NODES / 10));
    assertThat(loss.busiestKey()).isLessThanOrEqualTo(100);

    rig.faults().heal();
    phase("Taking them back", () -> everyoneKnows(NODES));
    assertThat(rig.running())
        .as("no live node was deposed")
        .allMatch(host -> host.node().status().counters().get("incarnations") == 1);
  }

  private record Rates(double puts, double all, double busiestKey) {}

  private Rates phase(String name, BooleanSupplier over) {
    requests.clear();
    long startMs = world.nowMs();
    while (!over.getAsBoolean()) {
      assertThat(world.nowMs() - startMs).as(name).isLessThan(Math.max(60_000, IDLE_MS));
      world.run(500);
    }
    double seconds = (world.nowMs() - startMs) / 1e3;
    Map<String, Double> byKey = new HashMap<>();
    Map<String, Double> byKind = new TreeMap<>();
    for (Request request : requests) {
      byKey.merge(request.key(), 1 / seconds, Double::sum);
      String kind = request.verb() + " " + request.key().split("/", 2)[0];
      byKind.merge(kind, 1 / seconds / NODES, Double::sum);
    }
    var busiest = byKey.entrySet().stream().max(Map.Entry.comparingByValue()).orElseThrow();
    byKind.replaceAll((_, rate) -> Math.round(rate * 1e3) / 1e3);
    System.out.printf(
        "%s took %.1f s. The busiest key, %s, got %.0f requests a second. Each node made %s%n",
        name, seconds, busiest.getKey(), busiest.getValue(), byKind);
    long puts = requests.stream().filter(IdleClusterTest::billedAsPut).count();
    return new Rates(puts / seconds, requests.size() / seconds, busiest.getValue());
  }

  private boolean everyoneKnows(int members) {
    return rig.running().stream()
        .map(host -> host.node().status())
        .allMatch(status -> status.ready() && status.members().size() == members);
  }

  private boolean slowDown(Exchange exchange) {
    requests.add(exchange.request());
    boolean refused = !(billedAsPut(exchange.request()) ? writes : reads).admits();
    if (refused) {
      exchange.failAfter(50);
    }
    return refused;
  }

  private static boolean billedAsPut(Request request) {
    return request.writes() || request.verb() == Request.Verb.LIST;
  }

  /** A rate, with bursts of a tenth of a second. */
  private final class Limit {
    private final double perSecond;
    private double tokens;
    private long filledMs = -1_000;

    Limit(double perSecond) {
      this.perSecond = perSecond;
    }

    boolean admits() {
      tokens = Math.min(perSecond / 10, tokens + (world.nowMs() - filledMs) * perSecond / 1_000);
      filledMs = world.nowMs();
      boolean admitted = tokens >= 1;
      tokens -= admitted ? 1 : 0;
      return admitted;
    }
  }
}
