package dev.firth.kafka.fetch;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.firth.cluster.follow.BucketReader;
import dev.firth.kafka.fetch.ListOffsetsApi.Position;
import dev.firth.rows.LoggedRows;
import dev.firth.rows.format.RowBytes;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Gate;
import dev.firth.runtime.Loop;
import dev.firth.runtime.Timing;
import dev.firth.tables.BucketPage;
import dev.firth.tables.StreamTable;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.TableRef;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;

/**
 * Finds a partition's offset at a time. Rows keep no time of writing, so their files give an offset
 * that is a little early. From there, it passes over the records that are stamped just before the
 * time. Used on the loop.
 */
final class TimeSearch {
  /**
   * No row waits longer for its file. A record that is stamped earlier is of a backlog, and may
   * have been written after the time.
   */
  private static final long JUST_BEFORE_MS = Timing.VISIBLE_MS;

  private static final int PAGE_BYTES = 256 << 10;
  private static final int PAGES_AT_ONCE = 64;

  private record Question(TableRef table, int bucket, long timeMs) {}

  /** It passes over the records that are stamped from {@code sinceMs} up to {@code timeMs}. */
  private record Search(
      StreamTable table, int bucket, long sinceMs, long timeMs, long end, long untilMs) {
    Question question() {
      return new Question(table.ref(), bucket, timeMs);
    }
  }

  /** What one page had, and where the next begins. */
  private record Step(Optional<Position> found, long next) {}

  private final Loop loop;
  private final BucketReader reader;
  private final Gate pages = new Gate(PAGES_AT_ONCE);

  /** How far unfinished searches have come. One behind an erasure can take many requests. */
  private final SequencedMap<Question, Long> reached = new LinkedHashMap<>();

  private int underWay;

  TimeSearch(Loop loop, BucketReader reader) {
    this.loop = loop;
    this.reader = reader;
  }

  /** It reads no more after {@code untilMs}, and fails. */
  CompletableFuture<Position> find(StreamTable table, int bucket, long timeMs, long untilMs) {
    CompletableFuture<Long> recorded =
        reader.recordedTime(table.ref(), bucket, timeMs).thenApply(ms -> Math.min(ms, timeMs));
    return Futures.both(
        reader.offsetAt(table.ref(), bucket, timeMs),
        reader.latest(table.ref(), bucket),
        (from, end) ->
            recorded.thenCompose(
                fromMs ->
                    resume(
                        new Search(
                            table,
                            bucket,
                            Math.min(fromMs, loop.wallMs()) - JUST_BEFORE_MS,
                            timeMs,
                            end,
                            untilMs),
                        from)));
  }

  private CompletableFuture<Position> resume(Search search, long from) {
    return search(search, Math.max(from, reached.getOrDefault(search.question(), from)))
        .thenApply(
            found -> {
              reached.remove(search.question());
              return found;
            });
  }

  private CompletableFuture<Position> goOn(Search search, long from) {
    reached.putLast(search.question(), from);
    if (reached.size() > BucketReader.MAX_CALLS) {
      reached.pollFirstEntry();
    }
    return search(search, from);
  }

  private CompletableFuture<Position> search(Search search, long from) {
    if (from >= search.end()) {
      return completedFuture(Position.NONE);
    } else if (!search.table().layout().rules().producersChooseBuckets()) {
      // Such a table's records have no timestamps.
      return completedFuture(new Position(from, search.timeMs()));
    } else if (underWay >= BucketReader.MAX_CALLS) {
      return overloaded();
    }
    underWay++;
    return pages
        .run(1, () -> loop.nowMs() < search.untilMs() ? step(search, from) : overloaded())
        .whenComplete((_, _) -> underWay--)
        .thenCompose(
            step ->
                step.found()
                    .map(CompletableFuture::completedFuture)
                    .orElseGet(() -> goOn(search, step.next())));
  }

  private CompletableFuture<Step> step(Search search, long from) {
    return reader
        .read(
            search.table().ref(),
            search.bucket(),
            from,
            PAGE_BYTES,
            search.untilMs() - loop.nowMs())
        .thenCompose(page -> loop.serve(() -> new Step(first(page, search), page.next())));
  }

  private static Optional<Position> first(BucketPage page, Search search) {
    long timeMs = search.timeMs();
    RecordColumns columns = new RecordColumns(page.table());
    for (LoggedRows run : page.rows()) {
      ByteBuffer rows = RowBytes.littleEndian(run.bytes());
      int at = rows.position();
      for (int row = 0; row < run.rowCount(); row++) {
        long ownMs = columns.timestampMs(rows, at);
        if (ownMs >= timeMs || ownMs < Math.max(0, search.sinceMs())) {
          return Optional.of(new Position(run.offset() + row, Math.max(ownMs, timeMs)));
        }
        at = RowBytes.skip(columns.row, rows, at);
      }
    }
    return Optional.empty();
  }

  private static <T> CompletableFuture<T> overloaded() {
    return failedFuture(
        new FirthException(ErrorCode.OVERLOADED, "This node has too many searches by time"));
  }
}
