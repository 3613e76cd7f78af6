package dev.firth.server;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class WideLookupsTest {
  private static final int COLUMNS = 3_000;
  private static final int CALLS = 20;
  private static final String PATH = "/api/tables/fleet.wide";

  /** Allocation stands for the loop's work, as it does not depend on how busy the machine is. */
  @Test
  void aLookupCostsTheLoopNothingForEachColumn() throws Exception {
    String columns =
        IntStream.range(0, COLUMNS).mapToObj(n -> ", c" + n + " long").collect(joining());
    try (TestCluster cluster = new TestCluster(1, null);
        var client = cluster.client(0, null)) {
      client.catalog().createTable("fleet.wide", TestCluster.COLUMNS + columns, "robot", 1);
      cluster.send(0, "GET", PATH, "");
      long before = allocatedOnLoops();

      for (int i = 0; i < CALLS; i++) {
        assertThat(cluster.send(0, "GET", PATH, "").json().at("/schema/fields").size())
            .isGreaterThan(COLUMNS);
      }

      assertThat(allocatedOnLoops() - before).isPositive().isLessThan(300L * COLUMNS * CALLS);
    }
  }

  private static long allocatedOnLoops() {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    return Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> thread.getName().contains("protocol"))
        .mapToLong(thread -> threads.getThreadAllocatedBytes(thread.threadId()))
        .sum();
  }
}
