package dev.firth.tables.follow;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.parquet.LogTimes;
import dev.firth.parquet.StoredFile.Range;
import dev.firth.rowformat.LoggedRows;
import dev.firth.rowformat.OffsetRows;
import dev.firth.rows.FlushReader;
import dev.firth.rows.StreamLayout;
import dev.firth.runtime.Batched;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Gate;
import dev.firth.runtime.Loop;
import dev.firth.runtime.MemoryUse;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Picks a range of a bucket's offsets out of files of any size. A merged file is sorted by key, so
 * that takes a pass over all the bucket's row groups. Buckets that ask for a file at about the same
 * time share the pass. Used on the loop.
 */
final class WindowDecoder {
  /** How long a pass waits for other buckets to join it. */
  private static final long LINGER_MS = 20;

  private static final int RANGES_AT_ONCE = 4;

  private final Loop loop;
  private final FileReads reads;
  private final Footers footers;
  private final Gate decoding;

  /** By file and bucket, what the passes that have not begun are to pick. */
  private final Map<String, Map<Integer, Pick>> waiting = new HashMap<>();

  /** A range's rows in one file. */
  private static final class Pick {
    final long from;
    final long to;
    final OffsetRows rows;
    final CompletableFuture<Void> done = new CompletableFuture<>();

    /** The bytes that are left for the range's rows in all files. */
    final AtomicLong room;

    int schemaId;
    LogTimes times = LogTimes.union(List.of());
    private int countedBytes;

    Pick(long from, long to, AtomicLong room) {
      this.from = from;
      this.to = to;
      this.room = room;
      this.rows = OffsetRows.growing(from);
    }

    /** Null if the row is not wanted, or the rows before it have used up the room. */
    @Nullable OffsetRows output(long offset) {
      return offset >= from && offset < to && charge() ? rows : null;
    }

    boolean charge() {
      int added = rows.output().size() - countedBytes;
      countedBytes = rows.output().size();
      return room.addAndGet(-added) >= 0;
    }
  }

  WindowDecoder(Loop loop, FileReads reads, Footers footers, Gate decoding) {
    this.loop = loop;
    this.reads = reads;
    this.footers = footers;
    this.decoding = decoding;
  }

  /**
   * The rows that the files have of the range, in order. Empty if they take more than {@code
   * maxBytes}, unless the range has only one offset.
   *
   * @param times for the rows whose files do not say when they were logged
   */
  CompletableFuture<Optional<List<LoggedRows>>> decode(
      StreamLayout layout,
      List<FlushedFile> files,
      int bucket,
      long from,
      long to,
      long maxBytes,
      LogTimes times) {
    AtomicLong room = new AtomicLong(to - from > 1 ? maxBytes : Long.MAX_VALUE);
    List<Pick> picks = new ArrayList<>();
    return Batched.each(
            files,
            Batched.RECORDS,
            file -> {
              picks.add(new Pick(from, to, room));
              return join(layout, file, bucket, picks.getLast());
            })
        .thenCompose(
            _ ->
                room.get() < 0
                    ? completedFuture(Optional.empty())
                    : loop.serve(() -> Optional.of(runs(bucket, from, picks, times))));
  }

  private static List<LoggedRows> runs(
      int bucket, long from, List<Pick> picks, LogTimes otherwise) {
    LogTimes times =
        LogTimes.union(picks.stream().map(pick -> pick.times).toList()).orElse(otherwise);
    Map<Integer, List<OffsetRows>> bySchema = new TreeMap<>();
    picks.forEach(p -> bySchema.computeIfAbsent(p.schemaId, _ -> new ArrayList<>()).add(p.rows));
    List<LoggedRows> runs = new ArrayList<>();
    // A copy for followers may repeat rows that other files have, under any schema.
    BitSet taken = new BitSet();
    bySchema.forEach(
        (schemaId, parts) -> {
          OffsetRows sorted = OffsetRows.union(parts);
          int row = 0;
          while (row < sorted.count()) {
            long offset = sorted.offset(row);
            int at = Math.toIntExact(offset - from);
            int nextTaken = taken.nextSetBit(at);
            if (nextTaken == at) {
              row++;
              continue;
            }
            long end = Math.min(times.sameUntil(offset), offset + sorted.consecutive(row));
            int count = (int) ((nextTaken < 0 ? end : Math.min(end, from + nextTaken)) - offset);
            runs.add(
                new LoggedRows(bucket, offset, count, schemaId, sorted.slice(row, count, offset))
                    .loggedAt(times.timeMs(offset)));
            taken.set(at, at + count);
            row += count;
          }
        });
    runs.sort(Comparator.comparingLong(LoggedRows::offset));
    return runs;
  }

  private CompletableFuture<Void> join(
      StreamLayout layout, FlushedFile file, int bucket, Pick pick) {
    Map<Integer, Pick> others = waiting.get(file.key());
    if (others == null || others.putIfAbsent(bucket, pick) != null) {
      begin(layout, file, new TreeMap<>(Map.of(bucket, pick)));
    }
    return pick.done;
  }

  private void begin(StreamLayout layout, FlushedFile file, Map<Integer, Pick> picks) {
    waiting.put(file.key(), picks);
    // One more range stands for the row group that is being decoded.
    long bytes = Math.min(2 * file.bytes(), (RANGES_AT_ONCE + 1L) * FlushReader.RANGE_BYTES);
    Futures.on(
        loop.sleep(LINGER_MS)
            .thenCompose(
                _ ->
                    decoding.run(
                        bytes,
                        () ->
                            loop.heap()
                                .count(
                                    MemoryUse.DECODING,
                                    bytes,
                                    footers
                                        .open(layout, file)
                                        .whenComplete((_, _) -> waiting.remove(file.key(), picks))
                                        .thenCompose(open -> pass(open, picks, bytes))))),
        _ -> picks.values().forEach(pick -> pick.done.complete(null)),
        error -> picks.values().forEach(pick -> pick.done.completeExceptionally(error)));
  }

  /** Only the footer tells whether the pass takes more than has been counted for it. */
  private CompletableFuture<Void> pass(OpenFile open, Map<Integer, Pick> picks, long counted) {
    FlushReader reader = open.reader();
    List<List<Range>> turns =
        FlushReader.inTurns(
            reader.ranges(open.index(), picks.keySet()), RANGES_AT_ONCE * FlushReader.RANGE_BYTES);
    long bytes = reader.passBytes(turns);
    reads.requireRoom(open.file().key(), bytes);
    long more = Math.max(0, bytes - counted);
    return loop.heap()
        .runWhenRoom(
            loop, MemoryUse.DECODING, more, () -> decoding.count(more, pass(open, picks, turns)));
  }

  private CompletableFuture<Void> pass(
      OpenFile open, Map<Integer, Pick> picks, List<List<Range>> turns) {
    FlushReader reader = open.reader();
    picks.values().forEach(pick -> pick.schemaId = reader.schemaId());
    FlushReader.Outputs outputs =
        (bucket, offset) -> picks.get(bucket) instanceof Pick pick ? pick.output(offset) : null;
    return Futures.both(
        Batched.each(turns, 1, ranges -> decodeInTurn(open, ranges, outputs)),
        Futures.each(
            List.copyOf(picks.entrySet()), each -> readTimes(open, each.getKey(), each.getValue())),
        (_, _) -> Futures.done().thenRun(() -> picks.values().forEach(Pick::charge)));
  }

  private CompletableFuture<Void> readTimes(OpenFile open, int bucket, Pick pick) {
    return footers
        .times(open, bucket, all -> all.between(pick.from, pick.to))
        .thenAccept(times -> pick.times = times);
  }

  private CompletableFuture<Void> decodeInTurn(
      OpenFile open, List<Range> ranges, FlushReader.Outputs outputs) {
    CompletableFuture<?> decoded = Futures.done();
    for (Range range : ranges) {
      decoded =
          Futures.both(
              decoded,
              footers.fetch(open, range),
              (_, bytes) ->
                  reads.parse(
                      open.file().key(),
                      () -> {
                        open.reader().decode(range, bytes, outputs);
                        return range;
                      }));
    }
    return decoded.thenAccept(_ -> {});
  }
}
