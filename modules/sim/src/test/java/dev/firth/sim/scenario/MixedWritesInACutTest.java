package dev.firth.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.client.route.Nodes;
import dev.firth.client.route.Route;
import dev.firth.client.stream.Session;
import dev.firth.sim.world.Host;
import dev.firth.wire.TableRef;
import dev.firth.wire.Timeouts;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A Java client sends small writes, of which a few have several keys, and some are repeats. */
final class MixedWritesInACutTest extends JavaClientStory {
  private static final long CUT_MS = 30_000;
  private static final int CUTS = 20;

  private int numbers;

  /** Most cuts miss the limit, and it ends at the first that does. */
  @Test
  @ExpectedToFail(
      value = "Each change between writes of one key and of several waits for a round by letter",
      withExceptions = AssertionError.class)
  void theyWaitLessThanAHandoffWhileNodesAreCutFromEachOther() {
    List.of("http://n1", "http://n2", "http://n3").forEach(rig::start);
    world.run(5_000);
    TableRef table = createTable(16);
    List<Route> routes = IntStream.range(0, 16).mapToObj(n -> new Route(table, n)).toList();
    List<String> urls = rig.running().stream().map(Host::name).toList();
    Session session = new Session(new SimTransport(world, datacenter), new Nodes(urls), 120_000);
    rig.store().setLatency(150, 200);
    writeFor(20_000, session, routes);
    if (acknowledged == 0 || longestWaitMs > Timeouts.HANDOFF_MS / 3) {
      throw new IllegalStateException("Writes wait without a cut");
    }

    for (int cut = 0; cut < CUTS && longestWaitMs < Timeouts.HANDOFF_MS; cut++) {
      for (String from : urls) {
        urls.stream()
            .filter(to -> !to.equals(from))
            .forEach(to -> rig.faults().cut(from, to, CUT_MS));
      }
      writeFor(2 * CUT_MS, session, routes);
    }

    assertThat(longestWaitMs).as("the longest wait").isLessThan(Timeouts.HANDOFF_MS);
  }

  private void writeFor(long ms, Session session, List<Route> routes) {
    for (long left = ms; left > 0; left -= 20, world.run(20)) {
      int number = numbers > 0 && world.chance(0.2) ? world.random().nextInt(numbers) : numbers++;
      session.submit(write(number, 3, number % 50 == 0 ? 3 : 1, routes));
    }
  }
}
