package dev.firth.tables.follow;

import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.firth.parquet.BucketIndex;
import dev.firth.parquet.LogTimes;
import dev.firth.runtime.Batched;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Json;
import dev.firth.store.Storage;
import dev.firth.tables.StreamTable;
import dev.firth.tables.follow.FlushTimes.Block;
import dev.firth.tables.follow.Timeline.Append;
import dev.firth.tables.iceberg.FollowedTimes;
import dev.firth.tables.iceberg.Keys;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/** Saves the {@link FlushTimes} before an erasure expires the flushed files. Used on the loop. */
final class FlushTimesWriter {
  /** So many take about 20 MB of heap, and make a page of under 1 MB. */
  private static final int PAGE_TIMES = 200_000;

  /** The files without times come first, so the search ends once it has met so many others. */
  private static final int ENOUGH_DATED = Batched.RECORDS;

  private final Storage storage;
  private final Search.Sources sources;
  private final List<FollowedTimes> pages = new ArrayList<>();
  private final Map<Integer, List<LogTimes>> times = new TreeMap<>();
  private final Map<Integer, Long> ends = new TreeMap<>();
  private int unsaved;
  private int dated;

  FlushTimesWriter(Storage storage, Search.Sources sources) {
    this.storage = storage;
    this.sources = sources;
  }

  /** Those of earlier erasures, and the new ones. */
  List<FollowedTimes> pages() {
    return pages.stream().distinct().toList();
  }

  CompletableFuture<Void> save(Timeline timeline) {
    StreamTable table = timeline.table();
    pages.addAll(timeline.savedTimes());
    return Batched.each(timeline.appends(), 1, append -> survey(table, append))
        .thenCompose(_ -> unsaved == 0 ? Futures.done() : putPage(table));
  }

  private CompletableFuture<Void> survey(StreamTable table, Append append) {
    if (dated >= ENOUGH_DATED) {
      return Futures.done();
    }
    Listings listings = sources.listings();
    return listings
        .manifests(append)
        .thenCompose(
            all ->
                Batched.each(
                    all,
                    1,
                    manifest ->
                        dated >= ENOUGH_DATED
                            ? Futures.done()
                            : listings
                                .files(table, manifest)
                                .thenCompose(it -> survey(table, it))));
  }

  private CompletableFuture<Void> survey(StreamTable table, List<FlushedFile> files) {
    return Batched.each(
        files, Batched.RECORDS, file -> dated >= ENOUGH_DATED ? Futures.done() : note(table, file));
  }

  /** The rows of a file that cannot be read get the time of the flush before it. */
  private CompletableFuture<Void> note(StreamTable table, FlushedFile file) {
    return sources
        .footers()
        .openIfOwn(table.layout(), file)
        .thenAccept(own -> own.ifPresent(this::note))
        .exceptionallyCompose(
            error -> FileReads.isUnreadable(error) ? Futures.done() : failedFuture(error))
        .thenCompose(_ -> unsaved < PAGE_TIMES ? Futures.done() : putPage(table));
  }

  private void note(OpenFile open) {
    int before = unsaved;
    for (BucketIndex.Entry rows : open.index().entries()) {
      if (open.reader().times(rows.bucket()).isEmpty()) {
        times
            .computeIfAbsent(rows.bucket(), _ -> new ArrayList<>())
            .add(LogTimes.of(rows.from(), open.file().loggedByMs()));
        ends.merge(rows.bucket(), rows.to(), Math::max);
        unsaved++;
      }
    }
    dated += unsaved == before ? 1 : 0;
  }

  /** It is named by its content, so that an erasure which tries again leaves no orphan. */
  private CompletableFuture<Void> putPage(StreamTable table) {
    Map<Integer, List<LogTimes>> full = new TreeMap<>(times);
    Map<Integer, Long> fullEnds = new TreeMap<>(ends);
    times.clear();
    ends.clear();
    unsaved = 0;
    return sources
        .loop()
        .background(
            () ->
                Json.write(
                    fullEnds.entrySet().stream()
                        .map(
                            end ->
                                Block.of(
                                    end.getKey(),
                                    full.getOrDefault(end.getKey(), List.of()),
                                    end.getValue()))
                        .toList()))
        .thenCompose(
            page -> {
              String key =
                  Keys.followed(table.ref().uuid()) + UUID.nameUUIDFromBytes(page) + ".json";
              pages.add(new FollowedTimes(storage.uri(key), page.length));
              return storage.put(key, page);
            });
  }
}
