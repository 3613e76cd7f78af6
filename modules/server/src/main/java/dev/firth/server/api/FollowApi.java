package dev.firth.server.api;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.firth.cluster.follow.BucketReader;
import dev.firth.cluster.follow.Stamps;
import dev.firth.node.Node;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Loop;
import dev.firth.runtime.api.ApiRequest;
import dev.firth.runtime.api.ApiResponse;
import dev.firth.server.auth.Caller;
import dev.firth.server.net.BodyBudget;
import dev.firth.tables.BucketPage;
import dev.firth.tables.StreamTable;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.TableName;
import dev.firth.wire.TableRef;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The calls by which followers read buckets' logs. */
final class FollowApi {
  private static final int DEFAULT_BYTES = 1 << 20;
  private static final int REMEMBERED_TABLES = 1_024;

  /** How often a waiting read looks whether its client has gone, or the node is leaving. */
  private static final long LOOK_EVERY_MS = 1_000;

  record Offsets(UUID uuid, String stamp, List<BucketOffset> buckets) {}

  record BucketOffset(int bucket, long offset, long start, @Nullable Integer parent) {}

  private interface Position extends BiFunction<TableRef, Integer, CompletableFuture<Long>> {}

  private final Loop loop;
  private final Node node;
  private final BucketReader reader;
  private final Stamps stamps;
  private final Notice notice;
  private final RowAnswers answers;
  private final BodyBudget budget;

  /** The size of the rows in each table's last answer, least recently read first. */
  private final SequencedMap<TableName, Long> rowBytes = new LinkedHashMap<>();

  FollowApi(Loop loop, Node node, Stamps stamps, Notice notice, BodyBudget budget) {
    this.loop = loop;
    this.node = node;
    this.reader = node.reader();
    this.stamps = stamps;
    this.notice = notice;
    this.budget = budget;
    this.answers = new RowAnswers(loop, stamps, budget);
  }

  /** Called on {@code io}. */
  CompletableFuture<ApiResponse> rows(ApiRequest request, Caller caller, Executor io) {
    TableName name = readable(request, caller);
    int bucket = (int) number("The bucket", request.path().getLast(), 0, Integer.MAX_VALUE);
    Position from = offsetIn(request);
    FollowerPosition position = FollowerPosition.of(request.query(), bucket);
    long waitMs = parameter(request, "wait_ms", 0, 0, BucketReader.MAX_WAIT_MS);
    int maxBytes = (int) parameter(request, "max_bytes", DEFAULT_BYTES, 1, BucketReader.MAX_BYTES);
    BooleanSupplier hurry = () -> request.abandoned().getAsBoolean() || notice.given();
    Function<StreamTable, CompletableFuture<BucketPage>> read =
        table ->
            from.apply(table.ref(), bucket)
                .thenCompose(
                    offset ->
                        unless(
                            hurry,
                            reader.read(table.ref(), bucket, offset, maxBytes, waitMs),
                            () -> reader.read(table.ref(), bucket, offset, maxBytes, 0)));
    return Futures.enter(
        loop::admit,
        () ->
            inTable(name, position, read)
                .thenCompose(
                    page -> {
                      // The token may have expired, or been revoked, during the wait.
                      caller.requireRows(name);
                      return answers.print(request, page, io);
                    }));
  }

  /** Reads all the buckets of a follower's position. Called on {@code io}. */
  CompletableFuture<ApiResponse> rowsOfMany(ApiRequest request, Caller caller, Executor io) {
    TableName name = readable(request, caller);
    FollowerPosition position = FollowerPosition.parse(request.body());
    long waitMs = parameter(request, "wait_ms", 0, 0, BucketReader.MAX_WAIT_MS);
    int maxBytes =
        (int) parameter(request, "max_bytes", 4 * DEFAULT_BYTES, 1, BucketReader.MAX_BYTES);
    BooleanSupplier hurry = () -> request.abandoned().getAsBoolean() || notice.given();
    Function<StreamTable, CompletableFuture<TableRead.Result>> read =
        table -> {
          Supplier<TableRead> reads =
              () ->
                  new TableRead(
                      loop,
                      reader,
                      budget,
                      table,
                      position.readable(table),
                      maxBytes,
                      rowBytes.getOrDefault(name, 0L));
          return unless(hurry, reads.get().start(waitMs), () -> reads.get().start(0));
        };
    return Futures.enter(
        loop::admit,
        () ->
            budget
                .during(
                    position.bytes(),
                    () ->
                        inTable(
                            name,
                            position,
                            known ->
                                withBuckets(known, position)
                                    .thenCompose(reader::withStarts)
                                    .thenCompose(read)))
                .thenCompose(
                    found -> {
                      caller.requireRows(name);
                      found.rowBytes().ifPresent(bytes -> noteRowBytes(name, bytes));
                      return answers.print(request, position, found, io);
                    }));
  }

  private void noteRowBytes(TableName table, long bytes) {
    rowBytes.putLast(table, bytes);
    if (rowBytes.size() > REMEMBERED_TABLES) {
      rowBytes.pollFirstEntry();
    }
  }

  /**
   * The follower may have heard of a doubling before this node, or of one that a restore has
   * undone. Its stamp need not show that, since it changes only with an offset.
   */
  private CompletableFuture<StreamTable> withBuckets(StreamTable known, FollowerPosition position) {
    return position.lastBucket() < known.layout().buckets()
        ? completedFuture(known)
        : reader
            .table(known.ref().name())
            .thenApply(fresh -> requireUuid(fresh, position.tableUuid(), ErrorCode.NOT_FOUND))
            .thenCompose(reader::withStarts)
            .thenApply(
                fresh -> {
                  if (position.lastBucket() >= fresh.layout().buckets()
                      && position.stamp() instanceof String stamp
                      && stamps.keptBelow(stamp, fresh).isPresent()) {
                    position.requireInBackup(stamps, stamp, fresh);
                  }
                  return fresh;
                });
  }

  /** Called on the loop. */
  CompletableFuture<Offsets> offsets(ApiRequest request, TableName name) {
    Position at = timeIn(request);
    return reader
        .table(name)
        .thenCompose(reader::withStarts)
        .thenCompose(
            table ->
                Futures.map(
                        IntStream.range(0, table.layout().buckets()).boxed().toList(),
                        n -> at.apply(table.ref(), n).thenApply(found -> describe(table, n, found)))
                    .thenApply(buckets -> new Offsets(table.ref().uuid(), stamps.now(), buckets)));
  }

  static TableName readable(ApiRequest request, Caller caller) {
    TableName name = TableName.parse(request.path().getFirst());
    caller.requireRows(name);
    return name;
  }

  private static BucketOffset describe(StreamTable table, int bucket, long offset) {
    int parent = table.parent(bucket);
    return new BucketOffset(bucket, offset, table.start(bucket), parent < 0 ? null : parent);
  }

  /**
   * Reads the table that has a name, without a trip to the store unless it has been dropped. The
   * UUID is only compared, and finds no table, because tokens allow tables by name.
   */
  private <T> CompletableFuture<T> inTable(
      TableName name, FollowerPosition position, Function<StreamTable, CompletableFuture<T>> read) {
    String uuid = position.tableUuid();
    return requireNotRestored(name, position)
        .thenCompose(_ -> node.writes().table(name))
        .thenApply(cached -> requireUuid(cached, uuid, ErrorCode.STALE_TABLE))
        .thenCompose(read)
        .exceptionallyCompose(
            Futures.catching(
                ErrorCode.STALE_TABLE,
                _ ->
                    reader
                        .table(name)
                        .thenApply(fresh -> requireUuid(fresh, uuid, ErrorCode.NOT_FOUND))
                        .thenCompose(read)));
  }

  /** Fails if a restore has undone any row that the follower has read. */
  private CompletableFuture<Void> requireNotRestored(TableName name, FollowerPosition position) {
    if (!(position.stamp() instanceof String stamp)) {
      return Futures.done();
    }
    return stamps
        .isUndone(stamp)
        .thenCompose(
            undone ->
                undone
                    ? reader
                        .table(name)
                        .thenApply(
                            table -> requireUuid(table, position.tableUuid(), ErrorCode.NOT_FOUND))
                        .exceptionallyCompose(FollowApi::lostWithTable)
                        .thenCompose(reader::withStarts)
                        .thenAccept(table -> position.requireInBackup(stamps, stamp, table))
                    : Futures.done());
  }

  private static CompletableFuture<StreamTable> lostWithTable(Throwable error) {
    return failedFuture(
        Futures.cause(error) instanceof FirthException e && e.code() == ErrorCode.NOT_FOUND
            ? FollowerPosition.wentBack(
                "The table that you followed is gone. Follow any new one from 'earliest'")
            : error);
  }

  private static StreamTable requireUuid(
      StreamTable table, @Nullable String uuid, ErrorCode otherwise) {
    if (uuid != null && !uuid.equalsIgnoreCase(table.ref().uuid().toString())) {
      throw new FirthException(
          otherwise,
          "%s now has the UUID %s. The table that you followed has been dropped."
              .formatted(table.ref(), table.ref().uuid()));
    }
    return table;
  }

  /** Gives up a read that waits, for one that does not, once the condition holds. */
  private <T> CompletableFuture<T> unless(
      BooleanSupplier hurry, CompletableFuture<T> waiting, Supplier<CompletableFuture<T>> atOnce) {
    cancelIf(hurry, waiting);
    return waiting.exceptionallyCompose(
        error -> waiting.isCancelled() ? atOnce.get() : failedFuture(error));
  }

  private void cancelIf(BooleanSupplier condition, CompletableFuture<?> waiting) {
    Loop.Timer look =
        loop.schedule(
            LOOK_EVERY_MS,
            () -> {
              if (condition.getAsBoolean()) {
                waiting.cancel(false);
              } else {
                cancelIf(condition, waiting);
              }
            });
    var _ = waiting.whenComplete((_, _) -> look.cancel());
  }

  private Position offsetIn(ApiRequest request) {
    String text = request.query().getOrDefault("offset", "");
    if (named(text) instanceof Position named) {
      return named;
    } else if (!text.matches("[0-9]{1,18}")) {
      throw invalid("'offset' must be a whole number, 'earliest' or 'latest'");
    }
    return (_, _) -> completedFuture(Long.parseLong(text));
  }

  /** The check comes second, so that no expiry can fall between the two unnoticed. */
  private CompletableFuture<Long> offsetAt(TableRef table, int bucket, long timeMs) {
    return reader
        .offsetAt(table, bucket, timeMs)
        .thenCompose(
            offset ->
                reader
                    .recordedTime(table, bucket, timeMs)
                    .thenApply(
                        fromMs -> {
                          if (fromMs > timeMs) {
                            throw new FirthException(
                                ErrorCode.OFFSET_NOT_KEPT,
                                "Bucket %d of %s keeps its rows only from %s. Start then or later, or at 'earliest'"
                                    .formatted(bucket, table.name(), Instant.ofEpochMilli(fromMs)));
                          }
                          return offset;
                        }));
  }

  private Position timeIn(ApiRequest request) {
    String text = request.query().getOrDefault("at", "latest");
    if (named(text) instanceof Position named) {
      return named;
    }
    try {
      long timeMs = OffsetDateTime.parse(text).toInstant().toEpochMilli();
      return (table, bucket) -> offsetAt(table, bucket, timeMs);
    } catch (DateTimeException | ArithmeticException e) {
      throw new FirthException(
          ErrorCode.INVALID,
          "'at' must be 'earliest', 'latest' or a time with a zone, such as 2027-01-05T12:00:00Z",
          e);
    }
  }

  private @Nullable Position named(String text) {
    return switch (text) {
      case "earliest" -> reader::earliest;
      case "latest" -> reader::latest;
      default -> null;
    };
  }

  static long parameter(ApiRequest request, String name, long usual, long least, long most) {
    String text = request.query().get(name);
    return text == null ? usual : number("'" + name + "'", text, least, most);
  }

  private static long number(String what, String text, long least, long most) {
    long value = text.matches("[0-9]{1,18}") ? Long.parseLong(text) : -1;
    if (value < least || value > most) {
      throw invalid("%s must be a whole number from %d to %d".formatted(what, least, most));
    }
    return value;
  }

  private static FirthException invalid(String message) {
    return new FirthException(ErrorCode.INVALID, message);
  }
}
