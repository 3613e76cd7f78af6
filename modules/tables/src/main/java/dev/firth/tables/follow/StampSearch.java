package dev.firth.tables.follow;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.runtime.Batched;
import dev.firth.runtime.Futures;
import dev.firth.tables.follow.Timeline.Append;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * One call of {@code CommittedRows.skipStampedBefore}. Producers' timestamps are in no order, so it
 * must rule out every snapshot before the one that it finds. Used on the loop.
 */
final class StampSearch {
  private final Listings listings;
  private final SurvivorReader survivors;
  private final Search search;
  private final Timeline timeline;
  private final int bucket;
  private final long offset;
  private final long timeMs;

  StampSearch(
      Listings listings, SurvivorReader survivors, Search search, long offset, long timeMs) {
    this.survivors = survivors;
    this.listings = listings;
    this.search = search;
    this.timeline = search.timeline;
    this.bucket = search.bucket;
    this.offset = offset;
    this.timeMs = timeMs;
  }

  CompletableFuture<Long> run() {
    if (!timeline.table().layout().rules().producersChooseBuckets()) {
      return firstLogged();
    }
    long flushedFrom = timeline.flushedFrom(bucket);
    boolean behindErasure = offset < flushedFrom && timeline.survivors(bucket) != null;
    return (behindErasure ? inSurvivors() : completedFuture(flushedFrom))
        .thenCompose(
            first ->
                first < flushedFrom
                    ? completedFuture(first)
                    : inAppends(timeline.appends(bucket, offset).toList()))
        .thenApply(first -> Math.max(first, offset));
  }

  /** The first row that may have been logged at or after the time. */
  private CompletableFuture<Long> firstLogged() {
    return search
        .offsetAt(timeMs - FlushedFile.NAME_STEP_MS)
        .thenCompose(
            first ->
                timeline.survivors(bucket) == null
                    ? completedFuture(Math.max(first, offset))
                    : survivors.skipLoggedBefore(
                        timeline, bucket, Math.max(first, offset), timeMs));
  }

  private CompletableFuture<Long> inSurvivors() {
    return listings
        .manifests(timeline.erasureRoot())
        .thenCompose(all -> Futures.map(all, each -> search.files(each).thenApply(this::lowest)))
        .thenCompose(
            all -> {
              Lowest lowest = all.stream().reduce(lowest(listings.copies(timeline)), Lowest::and);
              return lowest.unstamped >= lowest.stamped
                      || timeMs - FlushedFile.NAME_STEP_MS > timeline.erasureRoot().timeMs
                  ? completedFuture(lowest.stamped)
                  : firstLogged()
                      .thenApply(first -> Math.clamp(first, lowest.unstamped, lowest.stamped));
            });
  }

  /** Where the survivors may have a late enough timestamp, and where they may have none. */
  private record Lowest(long stamped, long unstamped) {
    Lowest and(Lowest other) {
      return new Lowest(Math.min(stamped, other.stamped), Math.min(unstamped, other.unstamped));
    }
  }

  private Lowest lowest(List<FlushedFile> files) {
    long end = timeline.flushedFrom(bucket);
    return files.stream()
        .filter(file -> file.mayHold(bucket, offset, end))
        .map(
            file ->
                new Lowest(
                    file.stamps().latestMs() >= timeMs ? file.offsets().lowest() : end,
                    file.stamps().someLack() ? file.offsets().lowest() : end))
        .reduce(new Lowest(end, end), Lowest::and);
  }

  private CompletableFuture<Long> inAppends(List<Append> appends) {
    if (appends.isEmpty()) {
      return completedFuture(timeline.table().committed(bucket));
    }
    List<Append> wave = appends.subList(0, Math.min(appends.size(), Batched.RECORDS));
    return Futures.map(wave, append -> listings.stamps(timeline.table(), append))
        .thenCompose(
            stamps -> {
              int found =
                  IntStream.range(0, wave.size())
                      .filter(
                          i ->
                              stamps
                                  .get(i)
                                  .mayReach(timeMs, wave.get(i).timeMs + FlushedFile.NAME_STEP_MS))
                      .findFirst()
                      .orElse(-1);
              return found < 0
                  ? inAppends(appends.subList(wave.size(), appends.size()))
                  : in(wave.get(found), appends.subList(found + 1, appends.size()));
            });
  }

  /** The files that reach the time may all be of other buckets. */
  private CompletableFuture<Long> in(Append append, List<Append> later) {
    return search
        .firstRow(
            append,
            Math.max(offset, append.from(bucket)),
            file -> file.stamps().mayReach(timeMs, file.loggedByMs()))
        .thenCompose(
            first -> first < append.to(bucket) ? completedFuture(first) : inAppends(later));
  }
}
