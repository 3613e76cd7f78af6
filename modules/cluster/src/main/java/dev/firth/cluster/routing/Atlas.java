package dev.firth.cluster.routing;

import static java.util.Objects.requireNonNull;

import dev.firth.cluster.BucketMap;
import dev.firth.cluster.Context;
import dev.firth.cluster.Member;
import dev.firth.cluster.TableOwners;
import dev.firth.cluster.directory.BucketRecords;
import dev.firth.cluster.directory.Directory;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Gate;
import dev.firth.tables.StreamTable;
import dev.firth.wire.TableRef;
import java.util.AbstractList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Cached answers about who owns what, for clients. */
public final class Atlas {
  private static final long MAP_FRESH_MS = 500;

  private record Cached(
      int buckets, long readMs, CompletableFuture<List<BucketRecords.Read>> reads) {}

  private final Context context;
  private final Directory directory;
  private final Map<TableRef, Cached> maps = new HashMap<>();
  private final Map<TableRef, Cached> peeks = new HashMap<>();

  /** A client may ask about all tables at once, and the log needs connections to the store too. */
  private final Gate peeking = new Gate(256);

  public Atlas(Context context, Directory directory) {
    this.context = context;
    this.directory = directory;
    context.life().every(60_000, this::evict);
  }

  /** Every bucket's owner. A bucket that has none is given one. */
  public CompletableFuture<BucketMap> map(StreamTable table, String committer) {
    return cached(maps, table, bucket -> directory.locate(table.ref(), bucket))
        .thenApply(reads -> describe(table, committer, reads));
  }

  /** Every bucket's owner, if it has one. */
  public CompletableFuture<TableOwners> owners(StreamTable table) {
    return cached(peeks, table, bucket -> peeking.run(1, () -> directory.peek(table.ref(), bucket)))
        .thenApply(
            reads ->
                reads.stream()
                    .map(read -> Optional.ofNullable(read.record().owner()).map(Member::url))
                    .toList())
        .thenApply(owners -> new TableOwners(table.ref(), owners));
  }

  private CompletableFuture<List<BucketRecords.Read>> cached(
      Map<TableRef, Cached> cache,
      StreamTable table,
      Function<Integer, CompletableFuture<BucketRecords.Read>> read) {
    Cached cached = cache.get(table.ref());
    if (cached == null || stale(cached) || cached.buckets() != table.layout().buckets()) {
      cached = read(table.layout().buckets(), read);
      cache.put(table.ref(), cached);
    }
    return cached.reads();
  }

  /** A view of what all callers share, so that a burst of them costs no memory for each bucket. */
  private static BucketMap describe(
      StreamTable table, String committer, List<BucketRecords.Read> reads) {
    List<BucketMap.Entry> entries =
        new AbstractList<>() {
          @Override
          public BucketMap.Entry get(int index) {
            BucketRecords.Read read = reads.get(index);
            Member owner = requireNonNull(read.record().owner());
            long committed = table.committed().get(read.bucket());
            return new BucketMap.Entry(
                read.bucket(), read.record().epoch(), owner.name(), owner.url(), committed);
          }

          @Override
          public int size() {
            return reads.size();
          }
        };
    return new BucketMap(table.ref().uuid(), committer, entries);
  }

  private Cached read(int buckets, Function<Integer, CompletableFuture<BucketRecords.Read>> read) {
    return new Cached(
        buckets,
        context.loop().nowMs(),
        Futures.map(IntStream.range(0, buckets).boxed().toList(), read));
  }

  private boolean stale(Cached cached) {
    return cached.reads().isCompletedExceptionally()
        || (cached.reads().isDone() && context.loop().nowMs() - cached.readMs() > MAP_FRESH_MS);
  }

  private void evict() {
    maps.values().removeIf(this::stale);
    peeks.values().removeIf(this::stale);
  }
}
