package dev.firth.sim.scenario;

import dev.firth.sim.cost.OpenFiles;
import java.util.List;
import java.util.Map;

/**
 * What a run with costs measured, in the real writes and bytes that its sample stands for.
 *
 * @param waitMs the longest that a write waited, for its acknowledgement or until it was given up
 * @param visibleMs the longest from an acknowledgement to the commit
 * @param deposed the nodes whose records were frozen though no fault had struck them
 * @param backlogMs from the end of the script until no write had been waiting for over a second
 */
record Figures(
    double mbPerS,
    Goodput flood,
    long medianMs,
    long p99Ms,
    long waitMs,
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
    Cpu cpu) {

  /** The best and the worst ten seconds. */
  record Goodput(double bestMbPerS, double worstMbPerS) {
    @Override
    public String toString() {
      return "best 10 s %.0f MB/s, worst %.0f".formatted(bestMbPerS, worstMbPerS);
    }
  }

  /** Bytes are parts of those acknowledged, and requests are for each node and second. */
  record Traffic(double resent, double forwarded, double puts, double gets, int mostForOneKey) {}

  /**
   * How the load lay on the cluster.
   *
   * @param owners how many nodes had buckets at the end
   * @param moved how many buckets were handed on in planned moves
   * @param puts the whole cluster's, for each second and kind
   */
  record Spread(long owners, long moved, Map<String, Long> puts) {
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

  /** The part of its cores that a node used. */
  record Cpu(double median, double most) {}

  @Override
  public String toString() {
    return """
          goodput                 %.0f MB/s; %s
          wait for an ack         p50 %.2f s, p99 %.2f s, longest %.1f s
          bystanders' ack p99     %.2f s
          ack to visible          longest %.1f s
          backlog gone after      %.1f s
          writes given up         %d
          lost head swaps         %d of %d
          healthy nodes deposed   %d %s
          bytes received twice    %.1f%% from clients, %.1f%% forwarded
          store requests a node   %.0f puts/s, %.0f gets/s; at most %d/s for one key
          puts a second in all    %d %s
          placement               %d owners; %d buckets moved
          connections             %s
          CPU                     median node %.0f%%, busiest %.0f%%
        """
        .formatted(
            mbPerS,
            flood,
            medianMs / 1e3,
            p99Ms / 1e3,
            waitMs / 1e3,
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
            traffic.puts(),
            traffic.gets(),
            traffic.mostForOneKey(),
            spread.allPuts(),
            spread.puts(),
            spread.owners(),
            spread.moved(),
            connections,
            100 * cpu.median(),
            100 * cpu.most());
  }
}
