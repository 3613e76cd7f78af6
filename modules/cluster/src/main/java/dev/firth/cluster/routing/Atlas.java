package dev.firth.cluster.routing;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.cluster.BucketMap;
import dev.firth.cluster.Context;
import dev.firth.cluster.Member;
import dev.firth.cluster.ingest.Ingest;
import dev.firth.cluster.membership.Health;
import dev.firth.cluster.ownership.BucketRecords;
import dev.firth.cluster.ownership.Directory;
import dev.firth.cluster.ownership.News;
import dev.firth.cluster.ownership.Placement;
import dev.firth.runtime.Futures;
import dev.firth.tables.StreamTable;
import dev.firth.wire.TableRef;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Cached answers about who owns what, for clients and for finding a table's committer. */
public final class Atlas {
  private static final long MAP_FRESH_MS = 500;
  private static final long COMMITTER_FRESH_MS = 2_500;
  private static final long COMMITTER_USABLE_MS = 10_000;

  /** A committer and its deputy are the first owners found among this many buckets. */
  private static final int CANDIDATE_BUCKETS = 4;

  private record Cached(long readMs, CompletableFuture<List<BucketRecords.Read>> reads) {}

  private record Key(TableRef table, int bucket) {}

  private final Context context;
  private final Ingest ingest;
  private final Directory directory;
  private final Health health;
  private final Map<TableRef, Cached> maps = new HashMap<>();
  private final Map<TableRef, Cached> candidates = new HashMap<>();

  /** What has been heard lately, which may be newer than what was read. */
  private final Map<Key, News.Change> heard = new HashMap<>();

  public Atlas(Context context, Ingest ingest, Directory directory, Health health) {
    this.context = context;
    this.ingest = ingest;
    this.directory = directory;
    this.health = health;
    directory.news().listen(change -> heard.put(new Key(change.table(), change.bucket()), change));
    context.life().every(60_000, this::evict);
  }

  /** Every bucket's owner. A bucket that has none is given one. */
  public CompletableFuture<BucketMap> map(StreamTable table) {
    Cached cached = maps.get(table.ref());
    if (cached == null || stale(cached, MAP_FRESH_MS)) {
      cached = read(table.layout().buckets(), bucket -> directory.locate(table.ref(), bucket));
      maps.put(table.ref(), cached);
    }
    return cached.reads().thenApply(reads -> describe(table, reads));
  }

  /** See {@link Owners#committers}. A stale answer is given while a fresh one is read. */
  public CompletableFuture<List<String>> committers(TableRef table, int buckets) {
    int first = Placement.committerBucket(table, buckets);
    if (ingest.holds(table, first)) {
      return completedFuture(List.of());
    }
    Cached known = candidates.get(table);
    if (known != null && !stale(known, COMMITTER_FRESH_MS)) {
      return known.reads().thenApply(this::urls);
    }
    Cached fresh =
        read(
            Math.min(buckets, CANDIDATE_BUCKETS),
            rank -> candidate(table, (first + rank) % buckets, rank == 0));
    if (known == null || stale(known, COMMITTER_USABLE_MS)) {
      candidates.put(table, fresh);
      return fresh.reads().thenApply(this::urls);
    }
    candidates.put(table, new Cached(fresh.readMs(), known.reads()));
    Futures.on(fresh.reads(), _ -> candidates.put(table, fresh), _ -> {});
    return known.reads().thenApply(this::urls);
  }

  /** The first is given an owner if it has none, so that all nodes agree on one committer. */
  private CompletableFuture<BucketRecords.Read> candidate(
      TableRef table, int bucket, boolean first) {
    return directory
        .peek(table, bucket)
        .thenCompose(
            read ->
                first && read.record().owner() == null
                    ? directory.locate(table, bucket)
                    : completedFuture(read));
  }

  private List<String> urls(List<BucketRecords.Read> reads) {
    return reads.stream()
        .flatMap(read -> Stream.ofNullable(latestOwner(read)))
        .filter(this::answersAtItsAddress)
        .map(Member::url)
        .takeWhile(url -> !url.equals(context.self().url()))
        .distinct()
        .limit(2)
        .toList();
  }

  /**
   * A restarted node stands in for its predecessor. After every node has restarted, each heir would
   * otherwise commit for itself, and all would race for the head.
   */
  private boolean answersAtItsAddress(Member owner) {
    return health.seemsWell(owner)
        || health.healthy().stream().anyMatch(member -> member.url().equals(owner.url()));
  }

  private @Nullable Member latestOwner(BucketRecords.Read read) {
    News.Change change = heard.get(new Key(read.table(), read.bucket()));
    return change != null && change.epoch() > read.record().epoch()
        ? change.owner()
        : read.record().owner();
  }

  private static BucketMap describe(StreamTable table, List<BucketRecords.Read> reads) {
    List<BucketMap.Entry> entries = new ArrayList<>();
    for (BucketRecords.Read read : reads) {
      Member owner = requireNonNull(read.record().owner());
      long committed = table.committed().get(read.bucket());
      entries.add(
          new BucketMap.Entry(
              read.bucket(), read.record().epoch(), owner.name(), owner.url(), committed));
    }
    String committer = entries.get(Placement.committerBucket(table.ref(), entries.size())).node();
    return new BucketMap(table.ref().uuid(), committer, entries);
  }

  private Cached read(int buckets, Function<Integer, CompletableFuture<BucketRecords.Read>> read) {
    return new Cached(
        context.loop().nowMs(), Futures.map(IntStream.range(0, buckets).boxed().toList(), read));
  }

  private boolean stale(Cached cached, long freshMs) {
    return cached.reads().isCompletedExceptionally()
        || (cached.reads().isDone() && context.loop().nowMs() - cached.readMs() > freshMs);
  }

  private void evict() {
    heard.clear();
    maps.values().removeIf(cached -> stale(cached, MAP_FRESH_MS));
    candidates.values().removeIf(cached -> stale(cached, COMMITTER_USABLE_MS));
  }
}
