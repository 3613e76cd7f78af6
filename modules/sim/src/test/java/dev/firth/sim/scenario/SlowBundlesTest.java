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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A Java client with a fast link sends writes of several keys and 90 kB, sixty a second. */
final class SlowBundlesTest extends JavaClientStory {
  private static final int LARGE_ROWS = 180;
  private static final long EVERY_MS = 17;

  private int sent;

  /** Each bundle then goes through the store, and an acknowledgement takes seconds. */
  @ParameterizedTest
  @ValueSource(longs = {0, 5_000})
  void theyWaitLessThanAHandoffWhileNodesAreCutFromEachOther(long calmMs) {
    for (String name : List.of("http://n1", "http://n2")) {
      until(rig.start(name)::started);
    }
    TableRef table = createTable(16);
    List<Route> routes = IntStream.range(0, 16).mapToObj(n -> new Route(table, n)).toList();
    Session session =
        new Session(
            new SimTransport(world, datacenter),
            new Nodes(rig.running().stream().map(Host::name).toList()),
            120_000);
    session.submit(write(sent++, ROWS, ROWS, routes));
    world.run(10_000);
    writeFor(calmMs, session, routes);

    for (Host from : rig.running()) {
      for (Host to : rig.running()) {
        if (from != to) {
          rig.faults().cut(from.name(), to.name(), 30_000);
        }
      }
    }
    writeFor(30_000, session, routes);
    until(() -> acknowledged + refusals.size() == sent);

    assertThat(refusals).isEmpty();
    assertThat(longestWaitMs).isLessThan(Timeouts.HANDOFF_MS);
  }

  private void writeFor(long ms, Session session, List<Route> routes) {
    for (long left = ms; left > 0; left -= EVERY_MS) {
      session.submit(write(sent++, LARGE_ROWS, 3, routes));
      world.run(EVERY_MS);
    }
  }
}
