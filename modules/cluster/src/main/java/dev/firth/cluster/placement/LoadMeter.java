package dev.firth.cluster.placement;

import dev.firth.cluster.Context;
import dev.firth.cluster.Usage;
import dev.firth.cluster.ingest.Ingest;
import dev.firth.cluster.ingest.OwnedBucket;
import dev.firth.cluster.ingest.OwnedTable;
import dev.firth.tables.StreamTable;
import dev.firth.wire.Timeouts;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/** Measures this node for its {@link Report} and its {@link Pace}. */
final class LoadMeter {
  static final long SAMPLE_MS = 1_000;

  /** The node's load and CPU are averaged alike, since their ratio is its speed. */
  private static final int MEMORY_SAMPLES = 4;

  /** A burst or a flush fills a node for a second or two, which is no reason for a move. */
  private static final int FULL_SAMPLES = 3;

  /** After a handoff, writers need this long to find the new owner and send their backlog. */
  static final long CATCH_UP_MS = 5_000;

  private final Context context;
  private final Ingest ingest;
  private final Probation probation;
  private final double[] recent = new double[FULL_SAMPLES];
  private Pace pace;
  private long caughtUpMs = Long.MIN_VALUE;
  private double busy;
  private double load;
  private int samples;
  private int next;
  private long handedMs = Long.MIN_VALUE / 2;
  private long stalledMs = Long.MIN_VALUE / 2;

  LoadMeter(Context context, Ingest ingest, Probation probation) {
    this.context = context;
    this.ingest = ingest;
    this.probation = probation;
    this.pace = new Pace(context.self(), Usage.NONE, 0, Map.of(), probation.lasts(), false);
  }

  /** Notes that a hot bucket is coming, whose writes may wait until their limit. */
  void inheritHotBucket() {
    caughtUpMs = context.loop().nowMs() + Timeouts.HANDOFF_MS;
  }

  Pace pace() {
    return pace;
  }

  /** A patient node's waits are other tests' doing. */
  void samplePace() {
    long waitMs = ingest.takeWaitMs();
    Map<String, Long> callsMs = context.rowCalls().takeLongestMs();
    if (!context.patient()) {
      Usage usage =
          new Usage(ingest.lastLoad(), Math.max(ingest.busy(), context.loop().utilization()));
      pace =
          new Pace(
              context.self(),
              usage,
              waitMs,
              callsMs,
              probation.lasts(),
              context.loop().nowMs() < caughtUpMs);
    }
  }

  void sample() {
    long nowMs = context.loop().nowMs();
    // Patient nodes share a busy machine with other tests, whose load must move no buckets.
    double latest = context.patient() ? 0 : context.loop().utilization();
    // A node that holds senders back with CPU to spare is waiting for the store or for its peers,
    // and no move would help.
    if (ingest.busy() > Usage.FULL && latest < Usage.SHORT_OF_ROOM) {
      stalledMs = nowMs;
    }
    samples = Math.min(MEMORY_SAMPLES, samples + 1);
    busy += (latest - busy) / samples;
    load += (ingest.lastLoad() - load) / samples;
    recent[next] = latest;
    next = (next + 1) % recent.length;
    for (OwnedBucket bucket : ingest.buckets()) {
      if (!bucket.accepting() && !bucket.table().flusher().stuck()) {
        handedMs = nowMs;
      } else if (bucket.epoch() > 1) {
        handedMs = Math.max(handedMs, bucket.adoptedMs());
      }
    }
  }

  Report report(String plan, boolean leaving) {
    long nowMs = context.loop().nowMs();
    long unsettledMs = leaving ? CATCH_UP_MS : Math.max(0, handedMs + CATCH_UP_MS - nowMs);
    boolean full = Arrays.stream(recent).sum() > Usage.FULL * recent.length;
    return new Report(
        context.self(),
        plan,
        new Usage(
            (long) load, full ? Math.max(busy, Arrays.stream(recent).sum() / recent.length) : busy),
        full,
        nowMs - stalledMs < Timeouts.HANDOFF_MS,
        unsettledMs,
        ingest.tables().stream()
            .filter(table -> !table.buckets().isEmpty() && !table.closed())
            .map(LoadMeter::describe)
            .toList(),
        pace);
  }

  private static Report.Part describe(OwnedTable table) {
    StreamTable outline = table.known().outline();
    List<OwnedBucket> buckets = table.buckets();
    return new Report.Part(
        outline.ref(),
        outline.layout().buckets(),
        outline.minOwners(),
        !outline.doubling()
            && !table.flusher().stuck()
            && buckets.stream().allMatch(OwnedBucket::accepting),
        buckets.stream().map(OwnedBucket::number).toList(),
        buckets.stream().map(OwnedBucket::load).toList());
  }
}
