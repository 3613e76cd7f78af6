package dev.firth.sim.scenario;

import dev.firth.sim.cost.OpenFiles;
import java.util.List;
import java.util.Map;

/**
 * What a run with costs measured, in the real writes and bytes that its sample stands for.
 *
 * @param visibleMs the longest from an acknowledgement to the commit
 * @param deposed the nodes whose records were frozen though no fault had struck them
 * @param backlogMs from the end of the script until no write had been waiting for over a second
 */
record Figures(
    double mbPerS,
    double offeredMbPerS,
    Goodput flood,
    Waits robots,
    Waits gateways,
    long bystandersMs,
    long visibleMs,
    long backlogMs,
    long givenUp,
    long swaps,
    long lostSwaps,
    List<String> deposed,
    Traffic traffic,
    Spread spread,
    Connections connections,
    Work work) {

  /** How long writes waited, for their acknowledgements or until they were given up. */
  record Waits(long medianMs, long p99Ms, long longestMs) {
    @Override
    public String toString() {
      return longestMs == 0
          ? "no writes"
          : "p50 %.2f s, p99 %.2f s, longest %.1f s"
              .formatted(medianMs / 1e3, p99Ms / 1e3, longestMs / 1e3);
    }
  }

  /** The best and the worst ten seconds. */
  record Goodput(double bestMbPerS, double worstMbPerS) {
    @Override
    public String toString() {
      return "best 10 s %.0f MB/s, worst %.0f".formatted(bestMbPerS, worstMbPerS);
    }
  }

  /**
   * Bytes are parts of those acknowledged, and requests are for each node and second.
   *
   * @param forwarded what nodes passed on, the rows of bundles included
   * @param robotsForwarded the part of the robots' bytes that was not sent straight to its owner
   * @param stored what was put on the store
   */
  record Traffic(
      double resent,
      double forwarded,
      double robotsForwarded,
      double stored,
      double puts,
      double gets,
      int mostForOneKey) {}

  /**
   * How the load lay on the cluster.
   *
   * @param owners how many nodes had buckets at the end
   * @param widths how many owners each of the busiest tables then had
   * @param moved how many buckets were handed on in planned moves
   * @param puts the whole cluster's, for each second and kind, as are the gets and their bytes
   */
  record Spread(
      long owners,
      List<Long> widths,
      long moved,
      Map<String, Long> puts,
      Map<String, Long> gets,
      Map<String, Long> megabytes) {
    long allPuts() {
      return puts.values().stream().mapToLong(Long::longValue).sum();
    }
  }

  /** The most that one process of each kind had open, and how many were dialled. */
  record Connections(int node, int store, int clients, long dials) {
    boolean ranOut() {
      return Math.max(node, Math.max(store, clients)) >= OpenFiles.LIMIT;
    }

    @Override
    public String toString() {
      return "at most %d on a node, %d on a store process, %d in a client process; %d dialled"
          .formatted(node, store, clients, dials);
    }
  }

  /**
   * What the nodes spent while the script ran.
   *
   * @param median the part of its cores that the median node used
   * @param calls the calls between nodes, for each second and operation
   */
  record Work(double cores, double median, double most, Map<String, Long> calls) {
    long allCalls() {
      return calls.values().stream().mapToLong(Long::longValue).sum();
    }
  }

  long waitMs() {
    return Math.max(robots.longestMs(), gateways.longestMs());
  }

  @Override
  public String toString() {
    return """
          goodput                 %.1f MB/s of a usual %.1f; %s
          robots' wait for an ack %s
          gateways' wait          %s
          bystanders' ack p99     %.2f s
          ack to visible          longest %.1f s
          backlog gone after      %.1f s
          writes given up         %d
          lost head swaps         %d of %d
          healthy nodes deposed   %d %s
          bytes received twice    %.1f%% from clients, %.1f%% between nodes
          robots' bytes forwarded %.1f%%
          store requests a node   %.0f puts/s, %.0f gets/s; at most %d/s for one key
          puts a second in all    %d %s
          gets a second in all    %s
          each byte was put       %.2f times; MB/s %s
          calls a second in all   %d %s
          placement               %d owners, %s of the busiest tables; %d buckets moved
          connections             %s
          CPU                     %.1f cores; median node %.0f%%, busiest %.0f%%
        """
        .formatted(
            mbPerS,
            offeredMbPerS,
            flood,
            robots,
            gateways,
            bystandersMs / 1e3,
            visibleMs / 1e3,
            backlogMs / 1e3,
            givenUp,
            lostSwaps,
            swaps,
            deposed.size(),
            deposed.stream().limit(6).toList(),
            100 * traffic.resent(),
            100 * traffic.forwarded(),
            100 * traffic.robotsForwarded(),
            traffic.puts(),
            traffic.gets(),
            traffic.mostForOneKey(),
            spread.allPuts(),
            spread.puts(),
            spread.gets(),
            traffic.stored(),
            spread.megabytes(),
            work.allCalls(),
            work.calls(),
            spread.owners(),
            spread.widths(),
            spread.moved(),
            connections,
            work.cores(),
            100 * work.median(),
            100 * work.most());
  }
}
