package dev.firth.cluster.flush;

import dev.firth.cluster.Context;
import dev.firth.cluster.KnownTable;
import dev.firth.runtime.Futures;
import dev.firth.tables.BucketLogs;
import dev.firth.tables.Flush;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Offers one table's uploaded flushes to its committer, until a head covers them. Several offers
 * may be out at once, as a version that waits for a rescue needs the ticks that pass meanwhile.
 */
final class FlushOffers {
  private static final Logger LOG = LoggerFactory.getLogger(FlushOffers.class);

  private static final long RETRY_MS = 500;
  private static final long DOUBT_MS = 50;

  private final Context context;
  private final KnownTable table;
  private final Backlog backlog;
  private final Consumer<List<Long>> seen;

  /** For each bucket that this node speaks for, the offset at which its offered rows end. */
  private final Map<Integer, Long> ends = new TreeMap<>();

  private boolean closed;

  /** {@code seen} is given the offsets of each head that an offer is answered with. */
  FlushOffers(Context context, KnownTable table, Backlog backlog, Consumer<List<Long>> seen) {
    this.seen = seen;
    this.context = context;
    this.table = table;
    this.backlog = backlog;
  }

  void hold(int bucket, long offset) {
    ends.put(bucket, offset);
  }

  void release(int bucket) {
    ends.remove(bucket);
  }

  List<BucketLogs.End> ends() {
    return ends.entrySet().stream().map(e -> new BucketLogs.End(e.getKey(), e.getValue())).toList();
  }

  void close() {
    closed = true;
    ends.clear();
  }

  /** Offers the next flushes, in order. Completes once they are committed, or else never. */
  CompletableFuture<Void> offer(List<Flush> flushes, boolean urgent) {
    CompletableFuture<Void> committed = new CompletableFuture<>();
    send(flushes.stream().map(this::withIdleBuckets).toList(), urgent, committed);
    return committed;
  }

  /** Saying where the idle buckets end saves the committer from asking. */
  private Flush withIdleBuckets(Flush flush) {
    Map<Integer, Flush.Range> ranges = new TreeMap<>();
    ends.forEach((bucket, end) -> ranges.put(bucket, new Flush.Range(bucket, end, end)));
    for (Flush.Range range : flush.ranges()) {
      ranges.put(range.bucket(), range);
      // The bucket may have left and come back since, with another owner's rows.
      ends.computeIfPresent(range.bucket(), (_, end) -> Math.max(end, range.to()));
    }
    return new Flush(
        List.copyOf(ranges.values()),
        flush.files(),
        flush.oldestAckMs(),
        flush.throughMs(),
        flush.tie());
  }

  private void send(List<Flush> flushes, boolean urgent, CompletableFuture<Void> committed) {
    Runnable again = () -> send(flushes, urgent, committed);
    if (closed) {
      return;
    }
    if (backlog.inDoubt()) {
      // Heirs may be rescuing these rows, and a commit of some would make them start again.
      context.life().after(DOUBT_MS, again);
      return;
    }
    Futures.on(
        urgent
            ? context.streams().commitUrgently(table.ref(), flushes)
            : context.streams().commit(table.ref(), flushes),
        head -> {
          table.learn(head);
          if (closed || head.isEmpty()) {
            return;
          }
          List<Long> offsets = head.get().committed();
          seen.accept(offsets);
          if (flushes.stream().allMatch(flush -> flush.isBelow(offsets))) {
            committed.complete(null);
          } else {
            context.life().after(RETRY_MS, again);
          }
        },
        error -> {
          LOG.warn("Could not commit to {}; trying again: {}", table, error.toString());
          context.life().after(RETRY_MS, again);
        });
  }
}
