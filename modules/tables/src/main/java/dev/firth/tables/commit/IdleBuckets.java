package dev.firth.tables.commit;

import dev.firth.runtime.Futures;
import dev.firth.runtime.Loop;
import dev.firth.tables.Flush;
import dev.firth.tables.Owners;
import dev.firth.tables.head.Progress;
import dev.firth.wire.TableRef;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Keeps buckets that have nothing to flush from holding back the time through which a version is
 * complete. It asks where their streams end, off the commit path, and turns each answer into an
 * empty flush that rides along with a later commit.
 */
final class IdleBuckets {
  /** A bucket with rows has flushed within this time. */
  private static final long IDLE_MS = 10_000;

  /** Asking about many buckets is done less often. */
  private static final long GAP_MS_PER_BUCKET = 100;

  private final Context context;
  private long askAgainMs = Long.MIN_VALUE;
  private List<Change.Flushes> ready = List.of();

  IdleBuckets(Context context) {
    this.context = context;
  }

  List<Change.Flushes> ready() {
    return ready;
  }

  /** Asks about the buckets that lag in a version which has just been committed. */
  void consider(TableRef table, Progress progress) {
    Loop loop = context.loop();
    long askedMs = loop.wallMs();
    List<Integer> idle =
        IntStream.range(0, progress.buckets())
            .filter(bucket -> askedMs - progress.throughMs().get(bucket) > IDLE_MS)
            .boxed()
            .toList();
    if (idle.isEmpty()) {
      ready = List.of();
    } else if (loop.nowMs() >= askAgainMs) {
      askAgainMs = loop.nowMs() + Math.max(IDLE_MS, idle.size() * GAP_MS_PER_BUCKET);
      Futures.logFailure(
          context
              .owners()
              .ends(table, idle)
              .thenAccept(ends -> ready = flushes(table, ends, askedMs)),
          "Asking after the idle buckets of " + table);
    }
  }

  private static List<Change.Flushes> flushes(TableRef table, List<Owners.End> ends, long askedMs) {
    List<PackedFlush> empty =
        ends.stream()
            .map(end -> List.of(new Flush.Range(end.bucket(), end.offset(), end.offset())))
            .map(range -> new PackedFlush(range, List.of(), askedMs, askedMs))
            .toList();
    return List.of(new Change.Flushes(table.uuid(), empty, null));
  }
}
