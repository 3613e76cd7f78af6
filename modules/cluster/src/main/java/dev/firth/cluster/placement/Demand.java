package dev.firth.cluster.placement;

import dev.firth.cluster.Context;
import dev.firth.cluster.Usage;
import dev.firth.cluster.ingest.Ingest;
import dev.firth.cluster.ingest.OwnedBucket;
import dev.firth.wire.Timeouts;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The load that writers offer this node. What a node takes is no measure of that: it is less while
 * the node is full, and more while it works off a backlog. So a bucket's load is what it has taken
 * and what its backlog has grown by, and until that is known, what its last owner said.
 */
public final class Demand {
  private static final long SAMPLE_MS = 1_000;

  /** Long enough to even out backlogs, which show only while their senders are asking. */
  private static final long MEMORY_MS = 6_000;

  /**
   * After a handoff, writers take up to this long to find the new owner and tell it their backlog,
   * which would meanwhile seem to grow.
   */
  static final long ARRIVAL_MS = 8_000;

  /** For how long room is kept for a bucket that has yet to come: a slow takeover. */
  private static final long PROMISE_MS = 8_000;

  /** An owner's segments, files and commits, as load. It takes about a tenth of two cores. */
  private static final long OWNER_OVERHEAD = 8_000_000;

  private record Promise(long load, long untilMs) {}

  private static final class Meter {
    double load;
    long ageMs;
    long offered;
    long backlog;
    boolean promised;
  }

  private final Context context;
  private final Ingest ingest;
  private final Map<BucketLoad.Key, Promise> promises = new HashMap<>();
  private Map<OwnedBucket, Meter> meters = new LinkedHashMap<>();
  private Usage machine = Usage.NONE;
  private long sampledMs;
  private long stalledMs = Long.MIN_VALUE / 2;

  Demand(Context context, Ingest ingest) {
    this.context = context;
    this.ingest = ingest;
    this.sampledMs = context.loop().nowMs();
    context.life().every(SAMPLE_MS, this::sample);
  }

  /** Counts buckets that are on their way here as this node's already. */
  void expect(List<BucketLoad> buckets) {
    long untilMs = context.loop().nowMs() + PROMISE_MS;
    buckets.forEach(bucket -> promises.put(bucket.key(), new Promise(bucket.load(), untilMs)));
  }

  /**
   * An idle bucket has the least load that there is, so that its owner is not taken for a spare.
   */
  public BucketLoad of(OwnedBucket bucket) {
    long load = meters.get(bucket) instanceof Meter meter ? (long) meter.load : 0;
    return new BucketLoad(
        BucketLoad.Key.of(bucket), bucket.table().known().buckets(), Math.max(1, load));
  }

  /** The cost of what writers are waiting to send to a bucket. */
  long backlog(OwnedBucket bucket) {
    return meters.get(bucket) instanceof Meter meter ? meter.backlog : 0;
  }

  long backlog() {
    return meters.values().stream().mapToLong(meter -> meter.backlog).sum();
  }

  /**
   * Whether the node has lately stood still, waiting for the store. The backlog and the rush that
   * follow say nothing of its load or its speed.
   */
  boolean recoveringFromStall() {
    return sampledMs - stalledMs < Timeouts.HANDOFF_MS;
  }

  /** Whether writers have a backlog here, or are about to bring one. */
  boolean catchingUp() {
    return !promises.isEmpty()
        || backlog() > machine.load() / 4
        || meters.entrySet().stream().anyMatch(e -> arriving(e.getKey(), e.getValue()));
  }

  private boolean arriving(OwnedBucket bucket, Meter meter) {
    return meter.promised && sampledMs - bucket.adoptedMs() < ARRIVAL_MS;
  }

  Capacity.Report report() {
    List<Long> loads =
        Stream.concat(
                meters.keySet().stream().filter(OwnedBucket::accepting).map(b -> of(b).load()),
                promises.values().stream().map(Promise::load))
            .toList();
    return new Capacity.Report(
        context.self(),
        loads.stream().mapToLong(Long::longValue).sum(),
        loads.stream().mapToLong(Long::longValue).max().orElse(0),
        machine.load(),
        Math.min(OWNER_OVERHEAD / context.loop().scale(), machine.load() / 3),
        // A node that holds senders back is full, though its link or the store may be the reason.
        Math.max(machine.busy(), ingest.usage().busy()),
        ingest.shortOfRoom() || backlog() > machine.load() / 4);
  }

  private void sample() {
    long nowMs = context.loop().nowMs();
    long elapsedMs = Math.max(1, nowMs - sampledMs);
    sampledMs = nowMs;
    long taken = 0;
    Map<OwnedBucket, Meter> next = new LinkedHashMap<>();
    for (OwnedBucket bucket : ingest.buckets()) {
      Meter meter = meters.get(bucket) instanceof Meter known ? known : newMeter(bucket);
      taken += bucket.takenCost() - (meter.offered - meter.backlog);
      update(meter, bucket, elapsedMs);
      next.put(bucket, meter);
    }
    meters = next;
    promises.values().removeIf(promise -> nowMs > promise.untilMs());
    long rate = taken * 1_000 / elapsedMs;
    // A node that is merely full goes on taking what it can.
    boolean stalled = ingest.backlog().behind() && rate < machine.load() / 2;
    stalledMs = stalled ? nowMs : stalledMs;
    // A spare keeps the figures of its last work, so that a slow machine is still known as one.
    if (!meters.isEmpty() && !stalled) {
      Usage latest = new Usage(rate, context.loop().utilization());
      machine = machine.then(latest, elapsedMs);
    }
  }

  private Meter newMeter(OwnedBucket bucket) {
    Meter meter = new Meter();
    if (promises.remove(BucketLoad.Key.of(bucket)) instanceof Promise promise) {
      meter.load = promise.load();
      meter.ageMs = MEMORY_MS;
      meter.promised = true;
    }
    return meter;
  }

  private void update(Meter meter, OwnedBucket bucket, long elapsedMs) {
    // Senders that are between a grant and their next ask are not in line. So what was waiting and
    // has not been taken is forgotten only by degrees.
    long untaken = meter.offered - bucket.takenCost();
    meter.backlog = Math.max(bucket.heldBackCost(), untaken * 3 / 4);
    long offered = bucket.takenCost() + meter.backlog;
    if (!arriving(bucket, meter)) {
      meter.ageMs = Math.min(MEMORY_MS, meter.ageMs + elapsedMs);
      double weight = Math.min(1, (double) elapsedMs / meter.ageMs);
      meter.load += weight * ((offered - meter.offered) * 1e3 / elapsedMs - meter.load);
    }
    meter.offered = offered;
  }
}
