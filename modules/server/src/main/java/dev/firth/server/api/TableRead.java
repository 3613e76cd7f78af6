package dev.firth.server.api;

import dev.firth.cluster.follow.BucketReader;
import dev.firth.rowformat.LoggedRows;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Loop;
import dev.firth.server.net.BodyBudget;
import dev.firth.tables.BucketPage;
import dev.firth.tables.StreamTable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;

/**
 * One read of many buckets of a table, so that a follower needs only one connection. Used on the
 * loop.
 *
 * <p>It first asks every bucket for the rows that it has now, and hears each answer. Otherwise a
 * busy bucket, whose rows are in memory, would always beat one that must be read from files. Only
 * if none has rows does it wait, for whichever gets some first.
 */
final class TableRead {
  private static final int BUCKETS_AT_ONCE = 64;

  /**
   * Large rows are read for so many answers. Those that come too late stay decoded for the next.
   */
  private static final long ANSWERS_AHEAD = 5;

  /** An answer lists its buckets in a header, which proxies limit to a few kB. */
  private static final int MAX_PAGES = 128;

  /** One log segment brings rows to many buckets, and their reads end this close together. */
  private static final long LINGER_MS = 2;

  /** The pages of the buckets that have advanced, all in the table's current schema. */
  record Result(StreamTable table, SequencedMap<Integer, BucketPage> pages) {
    /** The mean size of its rows, if it has any. */
    OptionalLong rowBytes() {
      List<LoggedRows> runs =
          pages.values().stream().flatMap(page -> page.rows().stream()).toList();
      long rows = runs.stream().mapToLong(LoggedRows::rowCount).sum();
      long bytes = pages.values().stream().mapToLong(BucketPage::bytes).sum();
      return rows == 0 ? OptionalLong.empty() : OptionalLong.of(bytes / rows);
    }
  }

  private final Loop loop;
  private final BucketReader reader;
  private final BodyBudget budget;
  private final BodyBudget.Claim memory;
  private final Map<Integer, Long> offsets;
  private final List<Integer> buckets;
  private final int maxBytes;

  private final int atOnce;

  /** Whether one row from each bucket would overfill the answer. A read gives at least one. */
  private final boolean hasLargeRows;

  private final CompletableFuture<Result> result = new CompletableFuture<>();
  private final Map<Integer, CompletableFuture<?>> reads = new HashMap<>();
  private final SequencedMap<Integer, BucketPage> pages = new LinkedHashMap<>();
  private StreamTable table;
  private long bytes;
  private int unanswered;

  /** {@code rowBytes} is the size that rows are expected to have, or 0. */
  TableRead(
      Loop loop,
      BucketReader reader,
      BodyBudget budget,
      StreamTable table,
      Map<Integer, Long> offsets,
      int maxBytes,
      long rowBytes) {
    this.loop = loop;
    this.reader = reader;
    this.budget = budget;
    this.table = table;
    this.offsets = offsets;
    this.maxBytes = maxBytes;
    memory = budget.open();
    buckets = new ArrayList<>(offsets.keySet());
    // An answer may be full before every bucket has had its turn.
    Collections.shuffle(buckets);
    atOnce = Math.clamp(ANSWERS_AHEAD * maxBytes / Math.max(1, rowBytes), 1, BUCKETS_AT_ONCE);
    hasLargeRows = rowBytes * Math.min(buckets.size(), BUCKETS_AT_ONCE) > maxBytes;
    if (hasLargeRows) {
      // Buckets share the decoding of their files only while they stay close together.
      buckets.sort(Comparator.comparingDouble(this::partRead));
    }
  }

  private double partRead(int bucket) {
    long start = table.start(bucket);
    return (double) (offsets.getOrDefault(bucket, start) - start)
        / Math.max(1, table.committed(bucket) - start);
  }

  /** Fails if the read of any bucket does. Cancelling the result ends the wait. */
  CompletableFuture<Result> start(long waitMs) {
    var _ =
        result.whenComplete(
            (_, _) -> {
              List.copyOf(reads.values()).forEach(read -> read.cancel(false));
              memory.release();
            });
    sweep(0, waitMs);
    return result;
  }

  private void sweep(int from, long waitMs) {
    int to = Math.min(buckets.size(), from + atOnce);
    if (from < to && !isFull()) {
      // Rows that are ready must not wait for another bucket's next segment.
      read(
          buckets.subList(from, to),
          waitMs > 0 ? BucketReader.NO_WAIT : 0,
          () -> sweep(to, waitMs));
    } else if (pages.isEmpty() && waitMs > 0) {
      read(buckets, waitMs, this::finish);
    } else {
      finish();
    }
  }

  private void read(List<Integer> some, long waitMs, Runnable afterAll) {
    int share = maxBytes / Math.min(buckets.size(), atOnce);
    unanswered = some.size();
    for (int bucket : some) {
      if (result.isDone()) {
        return;
      }
      long offset = offsets.getOrDefault(bucket, 0L);
      CompletableFuture<BucketPage> read = reader.read(table.ref(), bucket, offset, share, waitMs);
      reads.put(bucket, read);
      Futures.on(
          read.thenApply(page -> take(bucket, offset, page)),
          taken -> {
            if (--unanswered == 0) {
              loop.execute(afterAll);
            } else if (hasLargeRows && isFull()) {
              loop.execute(this::finish);
            } else if (taken && waitMs > 0 && pages.size() == 1) {
              loop.schedule(LINGER_MS, this::finish);
            }
          },
          result::completeExceptionally);
    }
  }

  /** A page that finds no room is dropped, and the follower's next call reads it again. */
  private boolean take(int bucket, long offset, BucketPage page) {
    reads.remove(bucket);
    if (page.table().layout().revision() > table.layout().revision()
        || page.table().layout().buckets() > table.layout().buckets()) {
      table = page.table();
    }
    if (result.isDone() || page.next() == offset || isFull()) {
      return false;
    } else if (!budget.hasRoomToWait()) {
      throw BodyBudget.full();
    }
    memory.force(page.bytes());
    bytes += page.bytes();
    pages.put(bucket, page);
    return true;
  }

  private boolean isFull() {
    return bytes >= maxBytes || pages.size() >= MAX_PAGES;
  }

  private void finish() {
    if (!result.isDone()) {
      // The columns may have changed between two buckets' reads.
      pages
          .values()
          .removeIf(page -> page.table().layout().schemaId() != table.layout().schemaId());
      result.complete(new Result(table, pages));
    }
  }
}
