package dev.firth.kafka.fetch;

import dev.firth.cluster.follow.BucketReader;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Loop;
import dev.firth.server.net.BodyBudget;
import dev.firth.tables.BucketPage;
import dev.firth.tables.StreamTable;
import dev.firth.wire.TableName;
import dev.firth.wire.TableRef;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The reads of one connection. They outlive the Fetch that started them: a Fetch is answered as
 * soon as one partition has rows, and a slower partition's rows go into a later answer. Used on the
 * loop.
 */
final class Cursors {
  /** What the partitions that are behind may hold and reserve together. */
  static final int WINDOW_BYTES = 16 << 20;

  /** What all other reads may bring together. They reserve nothing, since most only wait. */
  private static final int UNRESERVED_BYTES = 1 << 20;

  /** A read of files costs trips to the store, so it is smaller only when memory is short. */
  private static final int CATCH_UP_BYTES = 1 << 20;

  /** How long rows are held, and how long a partition is read that the client has left out. */
  static final long KEEP_MS = 10_000;

  /** Some clients fetch again at once after an error. */
  private static final long ERROR_DELAY_MS = 100;

  private static final long SHORT_WAIT_MS = 200;
  private static final long CONFIRM_MS = 1_000;

  /** How long an answer waits for first reads, whatever the client's own wait is. */
  static final long START_MS = 2_500;

  private record Poll(
      List<Cursor> cursors,
      int minBytes,
      long startMs,
      long waitMs,
      CompletableFuture<Void> over) {}

  private final Loop loop;
  private final BucketReader reader;
  private final Function<TableName, CompletableFuture<StreamTable>> tables;
  private final BodyBudget budget;
  private final Function<Positions.Reader, CompletableFuture<Positions.Known>> positions;
  private final String host;
  private final String clientId;
  private final Map<TableName, Topic> topics = new HashMap<>();
  private final Map<Topic, Map<Integer, Cursor>> cursors = new HashMap<>();
  private CompletableFuture<?> lastFetch = Futures.done();
  private @Nullable Poll poll;
  private boolean reviewDue;
  private boolean sweepDue;
  private boolean closed;

  Cursors(
      Loop loop,
      BucketReader reader,
      Function<TableName, CompletableFuture<StreamTable>> tables,
      BodyBudget budget,
      String host,
      String clientId,
      Function<Positions.Reader, CompletableFuture<Positions.Known>> positions) {
    this.host = host;
    this.clientId = clientId;
    this.positions = positions;
    this.loop = loop;
    this.reader = reader;
    this.tables = tables;
    this.budget = budget;
  }

  /** Runs a Fetch once the connection's last one has been answered. */
  <T> CompletableFuture<T> inTurn(Supplier<CompletableFuture<T>> fetch) {
    CompletableFuture<T> answer = lastFetch.thenComposeAsync(_ -> fetch.get(), loop);
    lastFetch = answer.thenAccept(_ -> {});
    return answer;
  }

  Cursor seek(TableName table, int bucket, long offset) {
    Topic topic = topics.computeIfAbsent(table, this::newTopic);
    Cursor cursor =
        cursors
            .computeIfAbsent(topic, _ -> new HashMap<>())
            .computeIfAbsent(
                bucket,
                _ ->
                    new Cursor(
                        loop, topic, bucket, budget.open(), this::reviewSoon, this::windowIsFull));
    // The sweep is late if the node was paused, and the rows may have been erased meanwhile.
    var _ = cursor.expireBefore(loop.nowMs() - KEEP_MS);
    cursor.seek(offset);
    sweepLater();
    return cursor;
  }

  private Topic newTopic(TableName table) {
    var consumer = new Positions.Reader(host, clientId, table.toString());
    return new Topic(reader, tables, table, new Parents(loop, () -> positions.apply(consumer)));
  }

  /** Empty unless the connection is this consumer's. */
  Stream<Positions.Fetched> fetchesOf(Positions.Reader consumer) {
    return consumer.is(host, clientId)
        ? cursors
            .getOrDefault(topics.get(TableName.parse(consumer.table())), Map.of())
            .values()
            .stream()
            .map(Cursor::fetched)
        : Stream.empty();
  }

  /** Drops the pages that earlier Fetches have left, unless their tables are known to exist. */
  CompletableFuture<Void> confirm(Collection<Cursor> wanted) {
    Map<TableRef, List<Cursor>> byTable = new HashMap<>();
    for (Cursor cursor : wanted) {
      if (cursor.unconfirmedTable() instanceof TableRef table) {
        byTable.computeIfAbsent(table, _ -> new ArrayList<>()).add(cursor);
      }
    }
    return Futures.each(
        byTable.entrySet(),
        held ->
            Futures.within(loop, CONFIRM_MS, "Reading a head", reader.confirm(held.getKey()))
                .exceptionally(
                    _ -> {
                      held.getValue().forEach(Cursor::dropPage);
                      return null;
                    }));
  }

  /**
   * Reads, and completes when the cursors hold enough or an error, or when the time is up. It waits
   * for all first reads, or a client that seldom fetches would only ever get its fastest partition.
   */
  CompletableFuture<Void> await(List<Cursor> wanted, int minBytes, long waitMs) {
    if (closed) {
      return Futures.done();
    }
    Poll started = new Poll(wanted, minBytes, loop.nowMs(), waitMs, new CompletableFuture<>());
    poll = started;
    List<Loop.Timer> timers =
        Stream.of(ERROR_DELAY_MS, waitMs, START_MS)
            .map(ms -> loop.schedule(ms, this::review))
            .toList();
    review();
    return started
        .over()
        .thenRun(
            () -> {
              timers.forEach(Loop.Timer::cancel);
              wanted.forEach(Cursor::stopAwaiting);
            })
        .thenCompose(_ -> confirmOrder(started));
  }

  /**
   * A new partition's first rows can come long after its wait has ended, so the parents are looked
   * at again before those are sent. The consumer's Fetches to other nodes get time to arrive.
   */
  private CompletableFuture<Void> confirmOrder(Poll ended) {
    if (ended.cursors().stream().noneMatch(Cursor::holdsFirstRows)) {
      return Futures.done();
    }
    List<Topic> waited =
        ended.cursors().stream()
            .map(cursor -> cursor.topic)
            .distinct()
            .filter(topic -> topic.parents.hasWaited())
            .toList();
    return loop.sleep(Math.max(0, ended.startMs() + Parents.LOOK_MS - loop.nowMs()))
        .thenCompose(_ -> Futures.each(waited, this::holdBackRewound));
  }

  private CompletableFuture<Void> holdBackRewound(Topic topic) {
    return topic
        .parents
        .forgetRewound()
        .thenAccept(
            buckets -> {
              for (int bucket : buckets) {
                if (cursors.getOrDefault(topic, Map.of()).get(bucket) instanceof Cursor cursor) {
                  cursor.close();
                }
              }
            });
  }

  /** Ends all reads and frees their memory, as the connection has closed. */
  void close() {
    closed = true;
    all().forEach(Cursor::close);
    cursors.clear();
    topics.values().forEach(topic -> topic.parents.close());
    if (poll != null) {
      poll.over().complete(null);
    }
  }

  /** One segment wakes many partitions, and all of them should get into one answer. */
  private void reviewSoon() {
    if (!reviewDue) {
      reviewDue = true;
      loop.execute(
          () -> {
            reviewDue = false;
            review();
          });
    }
  }

  private void review() {
    if (!(poll instanceof Poll open) || open.over().isDone()) {
      return;
    }
    startReads(open);
    if (isOver(open)) {
      open.over().complete(null);
    }
  }

  private boolean isOver(Poll open) {
    long waitedMs = loop.nowMs() - open.startMs();
    if (waitedMs < START_MS && open.cursors().stream().anyMatch(Cursor::isStarting)) {
      return false;
    }
    long bytes = 0;
    for (Cursor cursor : open.cursors()) {
      if (cursor.page() instanceof BucketPage page) {
        bytes += cursor.bytes();
        if (bytes >= open.minBytes() || cursor.isBehind() || page.rows().isEmpty()) {
          return true;
        }
      } else if (cursor.hasError() && waitedMs >= ERROR_DELAY_MS) {
        return true;
      }
    }
    return waitedMs >= open.waitMs();
  }

  /**
   * Partitions that are behind take turns in the window, the one that was read longest ago first.
   */
  private void startReads(Poll open) {
    List<Cursor> idle =
        open.cursors().stream()
            .filter(Cursor::isIdle)
            .sorted(Comparator.comparingLong(Cursor::readMs))
            .toList();
    if (idle.isEmpty()) {
      return;
    }
    int count = open.cursors().size();
    int large = Math.clamp(WINDOW_BYTES / count, CATCH_UP_BYTES, BucketReader.MAX_BYTES);
    long used = all().mapToLong(Cursor::bytes).sum();
    // Pages of partitions that the client has paused must not hold up all the others.
    boolean catchingUp =
        windowIsFull()
            || open.cursors().stream().anyMatch(cursor -> cursor.isBehind() && !cursor.isIdle());
    long waitMs = Math.min(open.waitMs() / 2, SHORT_WAIT_MS);
    for (Cursor cursor : idle) {
      if (!cursor.isBehind()) {
        cursor.read(UNRESERVED_BYTES / count, waitMs);
      } else if (!catchingUp || (used < WINDOW_BYTES && budget.hasRoomToWait())) {
        cursor.read(budget.hasRoomToWait() ? large : CATCH_UP_BYTES / 4, waitMs);
        used += cursor.bytes();
        catchingUp = true;
      }
    }
  }

  /** Pages of partitions that the client has paused do not count. */
  private boolean windowIsFull() {
    return poll != null && poll.cursors().stream().mapToLong(Cursor::bytes).sum() >= WINDOW_BYTES;
  }

  private Stream<Cursor> all() {
    return cursors.values().stream().flatMap(ofTopic -> ofTopic.values().stream());
  }

  private void sweepLater() {
    if (!sweepDue) {
      sweepDue = true;
      loop.schedule(KEEP_MS / 3, this::sweep);
    }
  }

  private void sweep() {
    sweepDue = false;
    if (poll != null && !poll.over().isDone()) {
      poll.cursors().forEach(Cursor::touch);
    }
    long beforeMs = loop.nowMs() - KEEP_MS;
    cursors
        .values()
        .forEach(ofTopic -> ofTopic.values().removeIf(cursor -> !cursor.expireBefore(beforeMs)));
    cursors.values().removeIf(Map::isEmpty);
    topics.values().removeIf(topic -> !cursors.containsKey(topic) && !topic.parents.hasWaited());
    if (!cursors.isEmpty()) {
      sweepLater();
      review();
    }
  }
}
