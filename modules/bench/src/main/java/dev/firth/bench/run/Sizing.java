package dev.firth.bench.run;

import static java.util.Objects.requireNonNullElse;

import com.sun.management.OperatingSystemMXBean;
import dev.firth.bench.load.Load;
import dev.firth.bench.model.Scenario;
import java.lang.management.ManagementFactory;
import java.util.List;

/** The processes and memory that a run on one machine gets unless it is told otherwise. */
record Sizing(Scenario scenario) {
  /** Leaves a shard descriptors to spare under a limit of 20,000. */
  private static final int CONNECTIONS_PER_SHARD = 10_000;

  private static final int THREADS_PER_SHARD = 2;
  private static final double STORE_BYTES_PER_S = 2e9;

  /** Below this rate, a store's growth costs too little to prepare for. */
  private static final double RESERVE_FROM_BYTES_PER_S = 100e6;

  /** The shards' and nodes' heaps, and the sockets, need the rest of the machine's memory. */
  private static final double MOST_RESERVED_SHARE = 0.65;

  /** A node gets 2 GB for each core that its share of the load should take. */
  private static final double NODE_BYTES_PER_S_PER_CORE = 125e6;

  /** A shard can hold this many seconds of its writes unanswered, in half of its heap. */
  private static final int SHARD_BACKLOG_S = 10;

  /** Logs live beside the tables for a while, and compaction copies small files. */
  private static final double STORED_PER_BYTE = 1.25;

  int shards() {
    return Math.max(
        Math.ceilDiv(scenario.workload().connections(), CONNECTIONS_PER_SHARD),
        Math.ceilDiv(Load.threadsNeeded(scenario), THREADS_PER_SHARD));
  }

  int storeProcesses() {
    return (int) Math.ceil(scenario.bytesPerS() / STORE_BYTES_PER_S);
  }

  String nodeMemory() {
    double cores = scenario.bytesPerS() / scenario.workload().nodes() / NODE_BYTES_PER_S_PER_CORE;
    return requireNonNullElse(
        scenario.workload().nodeMemory(), Math.max(2, Math.round(2 * cores)) + "g");
  }

  double storeBytes() {
    return STORED_PER_BYTE * scenario.totalBytes();
  }

  /** What a store in memory should take before the load starts. */
  long reservedBytes() {
    var machine = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    return scenario.bytesPerS() < RESERVE_FROM_BYTES_PER_S
        ? 0
        : (long) Math.min(storeBytes(), MOST_RESERVED_SHARE * machine.getFreeMemorySize());
  }

  List<String> shardFlags(int shards) {
    double backlog = SHARD_BACKLOG_S * (scenario.bytesPerS() + 600 * scenario.writesPerS());
    double records =
        300 * scenario.writesPerS() * (scenario.workload().seconds() + scenario.warmUpS());
    long heapMb = 1024 + (long) (Math.max(2 * backlog, records) / shards / 1e6);
    long youngMb = Math.min(2048, heapMb / 4);
    int gcThreads = Math.clamp(Runtime.getRuntime().availableProcessors() / shards, 1, 8);
    return List.of(
        "-Xmx" + heapMb + "m",
        "-Xms" + (youngMb + heapMb / 8) + "m",
        "-Xmn" + youngMb + "m",
        "-XX:+AlwaysPreTouch",
        "-XX:MetaspaceSize=256m",
        // The writes in flight must fit in a survivor space, or they fill the old generation.
        "-XX:-UseAdaptiveSizePolicy",
        "-XX:SurvivorRatio=6",
        "-XX:ParallelGCThreads=" + gcThreads,
        // Thousands of old clients that each point at young writes cost G1 a quarter of the CPU.
        "-XX:-UseG1GC",
        "-XX:+UseParallelGC");
  }
}
