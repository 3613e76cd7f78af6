package dev.firth.erasure;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.rowformat.Field;
import dev.firth.rowformat.LoggedRows;
import dev.firth.rowformat.RowBytes;
import dev.firth.runtime.Futures;
import dev.firth.store.Blob;
import dev.firth.store.Storage;
import dev.firth.store.Store;
import dev.firth.tables.BucketPage;
import dev.firth.tables.follow.Replay;
import dev.firth.tables.head.Heads;
import dev.firth.wire.TableRef;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Reads the table's committed rows on another node, whose requests take 125 ms and are counted. */
final class Follower {
  static final long TRIP_MS = 125;

  /** The key of each request. */
  final List<String> requests = new ArrayList<>();

  long parquetBytes;

  private final OneNode node;
  private final TableRef table;
  private final Replay replay;

  Follower(OneNode node, long memoryBytes, long graceMs) {
    this.node = node;
    this.table = node.table().ref();
    InvocationHandler slow =
        (_, method, arguments) -> {
          Object answer = method.invoke(node.store, arguments);
          return answer instanceof CompletableFuture<?> done
              ? delayed((String) arguments[0], done.join())
              : answer;
        };
    Store store =
        (Store)
            Proxy.newProxyInstance(
                Store.class.getClassLoader(), new Class<?>[] {Store.class}, slow);
    Storage storage = new Storage(node.loop, store);
    replay =
        new Replay(
            node.loop,
            storage,
            new Heads(node.loop, storage, 16 << 20, Heads.Migrator.NONE),
            memoryBytes,
            graceMs);
  }

  BucketPage page(int bucket, long offset, int maxBytes) {
    return node.loop.await(replay.read(table, bucket, offset, maxBytes));
  }

  long earliest(int bucket) {
    return node.loop.await(replay.earliest(table, bucket));
  }

  long recordedTime(int bucket, long timeMs) {
    return node.loop.await(replay.recordedTime(table, bucket, timeMs));
  }

  long offsetAt(int bucket, long timeMs) {
    return node.loop.await(replay.offsetAt(table, bucket, timeMs));
  }

  long skipStampedBefore(int bucket, long offset, long timeMs) {
    return node.loop.await(replay.skipStampedBefore(table, bucket, offset, timeMs));
  }

  /** For each offset from this one on, its row's {@code n}. */
  List<Integer> numbers(int bucket, long offset, int maxBytes) {
    return node.loop.await(follow(bucket, offset, maxBytes));
  }

  CompletableFuture<List<Integer>> follow(int bucket, long offset, int maxBytes) {
    List<Integer> numbers = new ArrayList<>();
    return readOn(bucket, offset, maxBytes, numbers).thenApply(_ -> numbers);
  }

  /** By offset, the {@code n} of each row from this one on. There may be gaps. */
  CompletableFuture<Map<Long, Integer>> byOffset(int bucket, long offset, int maxBytes) {
    return readOverGaps(bucket, offset, maxBytes, new TreeMap<>());
  }

  /** Reads a page of each bucket in turn, as a Kafka consumer does, and counts the rows. */
  long readInTurn(int buckets, int maxBytes) {
    long[] offsets = new long[buckets];
    List<Long> ends = node.table().committed();
    for (boolean more = true; more; ) {
      more = false;
      for (int bucket = 0; bucket < buckets; bucket++) {
        if (offsets[bucket] < ends.get(bucket)) {
          offsets[bucket] = page(bucket, offsets[bucket], maxBytes).next();
          more = true;
        }
      }
    }
    return Arrays.stream(offsets).sum();
  }

  long requestsFor(String suffix) {
    return requests.stream().filter(key -> key.endsWith(suffix)).count();
  }

  private CompletableFuture<Void> readOn(int bucket, long first, int maxBytes, List<Integer> into) {
    return replay
        .read(table, bucket, first + into.size(), maxBytes)
        .thenComposeAsync(
            page -> {
              int before = into.size();
              for (LoggedRows run : page.rows()) {
                assertThat(run.offset()).isEqualTo(first + into.size());
                add(run, page.table().layout().row(run.schemaId()), into);
              }
              assertThat(page.next()).isEqualTo(first + into.size());
              assertThat(
                      page.bytes() <= maxBytes
                          || page.rows().stream().mapToInt(LoggedRows::rowCount).sum() == 1)
                  .isTrue();
              assertThat(into.size() > before || page.next() == page.end()).isTrue();
              return page.next() == page.end()
                  ? Futures.done()
                  : readOn(bucket, first, maxBytes, into);
            },
            node.loop);
  }

  private CompletableFuture<Map<Long, Integer>> readOverGaps(
      int bucket, long offset, int maxBytes, Map<Long, Integer> into) {
    return replay
        .read(table, bucket, offset, maxBytes)
        .thenComposeAsync(
            page -> {
              long next = offset;
              for (LoggedRows run : page.rows()) {
                assertThat(run.offset()).isGreaterThanOrEqualTo(next);
                List<Integer> numbers = new ArrayList<>();
                add(run, page.table().layout().row(run.schemaId()), numbers);
                next = run.offset();
                for (int n : numbers) {
                  into.put(next++, n);
                }
              }
              assertThat(page.next()).isBetween(next, page.end());
              if (page.next() == page.end()) {
                return CompletableFuture.completedFuture(into);
              }
              assertThat(page.next()).isGreaterThan(offset);
              return readOverGaps(bucket, page.next(), maxBytes, into);
            },
            node.loop);
  }

  private static void add(LoggedRows run, Field row, List<Integer> into) {
    int n = row.indexOf("n");
    int at = 0;
    for (int i = 0; i < run.rowCount(); i++) {
      Object value =
          RowBytes.value(row.children[n], run.bytes(), RowBytes.find(row, run.bytes(), at, n));
      into.add(((Number) value).intValue());
      at = RowBytes.skip(row, run.bytes(), at);
    }
    assertThat(at).isEqualTo(run.bytes().limit());
  }

  private CompletableFuture<?> delayed(String key, Object answer) {
    requests.add(key);
    if (key.endsWith(".parquet") && ((Optional<?>) answer).orElse(null) instanceof Blob blob) {
      parquetBytes += blob.bytes().length;
    }
    return node.loop.sleep(TRIP_MS).thenApply(_ -> answer);
  }
}
