package dev.firth.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.client.route.Nodes;
import dev.firth.client.route.Route;
import dev.firth.client.stream.Session;
import dev.firth.wire.TableRef;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A Java client's backlog of writes of 20 kB, of which a link of 2 Mbit/s takes 300 in 24 s. */
final class SlowLinkTest extends JavaClientStory {
  private static final int SLOW_BYTES_PER_MS = 250;

  @Test
  void writesOfOneKeyLandOverASlowLink() {
    assertAllLand(2, 300, 1, SLOW_BYTES_PER_MS, 0);
  }

  @Test
  void writesOfSeveralKeysLandOverAFastLink() {
    assertAllLand(2, 300, ROWS, 10 * SLOW_BYTES_PER_MS, 0);
  }

  @ParameterizedTest
  @CsvSource({"2, 300, 40", "16, 300, 40", "4, 1000, 40", "16, 1000, 3"})
  void writesOfSeveralKeysLandOverASlowLink(int buckets, int writes, int keys) {
    assertAllLand(buckets, writes, keys, SLOW_BYTES_PER_MS, 0);
  }

  /** Grants would let the whole backlog out, and a share's siblings come long after it. */
  @ParameterizedTest
  @CsvSource({"16, 180, 3, 64", "16, 90, 3, 32", "16, 90, 2, 32", "16, 60, 2, 20"})
  void theyLandOverAVerySlowLinkToo(int buckets, int writes, int keys, int bytesPerMs) {
    assertAllLand(buckets, writes, keys, bytesPerMs, 0);
  }

  /** The shares that have arrived are turned back, while their siblings are still on the way. */
  @ParameterizedTest
  @CsvSource({"2", "16"})
  void theyLandThoughTheLinkStandsStillForAWhile(int buckets) {
    assertAllLand(buckets, 600, ROWS, SLOW_BYTES_PER_MS, 9_000);
  }

  private void assertAllLand(int buckets, int writes, int keys, int bytesPerMs, long stallMs) {
    TableRef table = createTable(buckets);
    List<Route> routes = IntStream.range(0, buckets).mapToObj(n -> new Route(table, n)).toList();
    SlowUplink uplink = new SlowUplink(new SimTransport(world, datacenter), bytesPerMs);
    Session session = new Session(uplink, new Nodes(List.of(URL)), 120_000);
    session.submit(write(0, ROWS, ROWS, routes));
    until(() -> acknowledged == 1);

    long startMs = world.nowMs();
    for (int n = 1; n < writes; n++) {
      session.submit(write(n, ROWS, keys, routes));
      world.run(5);
    }
    uplink.stall(stallMs);
    until(() -> acknowledged + refusals.size() == writes);

    assertThat(acknowledged)
        .as("acknowledged writes, beside %s", refusals.stream().findFirst())
        .isEqualTo(writes);
    long wireMs = (long) writes * ROWS * PAYLOAD.length / bytesPerMs;
    assertThat(world.nowMs() - startMs).as("ms taken").isLessThan(wireMs * 5 / 4 + stallMs + 1_000);
  }
}
