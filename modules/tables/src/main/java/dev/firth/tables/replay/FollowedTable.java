package dev.firth.tables.replay;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.firth.rows.parquet.BucketIndex;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Loop;
import dev.firth.tables.StreamTable;
import dev.firth.tables.head.Head;
import dev.firth.tables.head.Heads;
import dev.firth.tables.head.Latest;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.TableRef;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What a node keeps of a table while followers read its files: its timeline and their places. Used
 * on the loop.
 */
final class FollowedTable {
  private final TableRef ref;
  private final Loop loop;
  private final Heads heads;
  private final Search.Sources sources;
  private final Map<Integer, List<Cursor>> cursors = new HashMap<>();

  private @Nullable Loaded latest;

  /** When the read of the head began that last showed {@link #latest}, or an earlier one. */
  private long confirmedMs;

  /** Callers that read the same head share one timeline. */
  private final Latest<Loaded> building = new Latest<>();

  private int loads;

  private record Loaded(long counter, long definition, Timeline timeline) {}

  FollowedTable(TableRef ref, Heads heads, Search.Sources sources) {
    this.ref = ref;
    this.loop = sources.loop();
    this.heads = heads;
    this.sources = sources;
  }

  /** By a head that is read after this call. */
  CompletableFuture<Timeline> load() {
    long startMs = loop.nowMs();
    loads++;
    return heads
        .read(ref.name())
        .thenCompose(stored -> building.get(stored.head().counter(), () -> build(stored.head())))
        .thenApply(
            loaded -> {
              latest = latest == null || loaded.counter > latest.counter ? loaded : latest;
              confirmedMs = Math.max(confirmedMs, startMs);
              return latest.timeline;
            })
        .whenComplete((_, _) -> loads--);
  }

  /**
   * The timeline, if a head has shown it within so long, and this node knows of no later schema and
   * no drop. It is renewed from half that age on, so that a steady follower never waits for it.
   */
  Optional<Timeline> recent(long withinMs) {
    long ageMs = loop.nowMs() - confirmedMs;
    Optional<Long> definition =
        heads.cached(ref.name()).head().visible(ref.uuid()).map(Head.Table::definition);
    Loaded known = latest;
    if (known == null || ageMs >= withinMs || !definition.equals(Optional.of(known.definition))) {
      return Optional.empty();
    }
    if (ageMs > withinMs / 2 && loads == 0) {
      var _ = load();
    }
    return Optional.of(known.timeline);
  }

  Search search(int bucket) {
    return new Search(sources, timeline(), bucket);
  }

  StreamTable table() {
    return timeline().table();
  }

  /** The cursor of the follower that is furthest on among those that may read at an offset next. */
  Cursor cursor(int bucket, long offset, Supplier<Cursor> fresh) {
    List<Cursor> all = cursors.computeIfAbsent(bucket, _ -> new ArrayList<>());
    return all.stream()
        .filter(cursor -> cursor.continuesAt(offset))
        .max(Comparator.comparingLong(Cursor::position))
        .orElseGet(
            () -> {
              all.add(fresh.get());
              return all.getLast();
            });
  }

  boolean isFollowedBelow(int bucket, long offset) {
    return cursors.getOrDefault(bucket, List.of()).stream()
        .anyMatch(cursor -> cursor.position() < offset);
  }

  /** The buckets of a file that have a follower not far before it. */
  List<BucketIndex.Entry> soonNeeded(OpenFile file) {
    long followedBytes = followedBytes(file);
    List<BucketIndex.Entry> needed = new ArrayList<>();
    for (BucketIndex.Entry rows : file.index().entries()) {
      for (Cursor cursor : cursors.getOrDefault(rows.bucket(), List.of())) {
        if (cursor.approaches(
            rows, file.reader().rowBytes(), (double) file.bytes(rows) / followedBytes)) {
          needed.add(rows);
          break;
        }
      }
    }
    return needed;
  }

  /** About the most that decoding a span's files leaves in memory, for all their followers. */
  long sharedBytes(Span span) {
    long bytes = 0;
    for (FlushedFile file : span.files()) {
      bytes +=
          sources.footers().ifOpen(file) instanceof OpenFile open
              ? followedBytes(open)
              : file.bytes();
    }
    return bytes;
  }

  /** Forgets the followers that have not read since a time, and tells whether any is left. */
  boolean forgetIdleSince(long ms) {
    List.copyOf(cursors.keySet()).forEach(bucket -> forgetIdleSince(bucket, ms));
    return !cursors.isEmpty() || loads > 0;
  }

  void forgetIdleSince(int bucket, long ms) {
    cursors.computeIfPresent(
        bucket,
        (_, all) -> {
          all.stream().filter(cursor -> cursor.isIdleSince(ms)).forEach(Cursor::close);
          all.removeIf(cursor -> cursor.isIdleSince(ms));
          return all.isEmpty() ? null : all;
        });
  }

  private long followedBytes(OpenFile file) {
    long bytes = 0;
    for (BucketIndex.Entry rows : file.index().entries()) {
      bytes += cursors.containsKey(rows.bucket()) ? file.bytes(rows) : 0;
    }
    return bytes;
  }

  private Timeline timeline() {
    return requireNonNull(latest).timeline;
  }

  private CompletableFuture<Loaded> build(Head head) {
    Head.Table table = head.visible(ref.uuid()).orElse(null);
    if (table == null) {
      return failedFuture(new FirthException(ErrorCode.STALE_TABLE, ref + " has been dropped"));
    }
    Timeline earlier = latest == null ? null : latest.timeline;
    return Futures.both(
            heads.definition(ref.name(), table, heads.forReaders()),
            heads.checkpoint(ref.name(), table, heads.forReaders()),
            (definition, checkpoint) ->
                loop.serve(
                    () ->
                        new Timeline(
                            StreamTable.of(definition, table.progress()),
                            checkpoint.append(table.history().tail()),
                            earlier)))
        .thenApply(timeline -> new Loaded(head.counter(), table.definition(), timeline));
  }
}
