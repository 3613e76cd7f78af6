package dev.firth.tables.catalog;

import dev.firth.runtime.Futures;
import dev.firth.runtime.api.Access;
import dev.firth.runtime.api.ApiRequest;
import dev.firth.runtime.api.ApiResponse;
import dev.firth.runtime.api.LoadToken;
import dev.firth.tables.Head;
import dev.firth.tables.commit.Context;
import dev.firth.tables.head.Heads;
import dev.firth.tables.history.Leases;
import dev.firth.tables.iceberg.Definition;
import dev.firth.tables.rules.Expiry;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.TableName;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToIntFunction;

/**
 * Keeps consumers' leases up to date, for anyone with the scope {@code read}.
 *
 * <p>Spark's and Flink's streams never tell a catalog where they are. But one that keeps up stops
 * at a version that one of its last polls gave it, so those versions go into its lease.
 */
final class ConsumerCalls {
  private static final String HEADER = "firth-consumer";

  /** A Spark stream needs three: both ends of a batch that failed, and the end of the next. */
  private static final int UNNAMED_VERSIONS = 8;

  private static final int CACHED_LEASES = 4_096;

  /** A lease is renewed this many times within the age limit of versions. */
  private static final int RENEWALS = 5;

  /** Or this often, so that one which was lost or deleted is soon written again. */
  private static final long RENEWAL_MS = 600_000;

  /** The last version that this node has put in a lease, or is putting there. */
  private record Recorded(Poll poll, CompletableFuture<Void> stored) {}

  private record Poll(Leases.Caller caller, long snapshotId, int limit, long periodStartMs) {}

  private final Context context;
  private final LinkedHashMap<String, Recorded> recorded = new LinkedHashMap<>();

  ConsumerCalls(Context context) {
    this.context = context;
  }

  /**
   * Leases the version that a load is about to get, if that load is a consumer's poll. Only a
   * consumer with a name waits for the lease, and fails without it.
   */
  CompletableFuture<Void> recordPoll(TableName name, Head.Table table, ApiRequest request) {
    // Iceberg's Java library sends this when it opens a table, and not when it polls one. Queries
    // thus take no lease, and a job that keeps restarting does not push its position out.
    if (request.query().containsKey("snapshots")) {
      return Futures.done();
    }
    Leases leases = new Leases(context, table.uuid());
    Leases.Caller caller = Leases.Caller.of(request.access(), name);
    if (request.headers().get(HEADER) instanceof String consumer) {
      return record(name, table, leases, leases.keyOfName(consumer), caller, Expiry::perConsumer);
    }
    if (Statements.isFromJavaLibrary(request) && table.progress().buckets() > 0) {
      String key =
          leases.keyOfToken(LoadToken.strip(request.headers().getOrDefault("authorization", "")));
      Futures.logFailure(
          record(name, table, leases, key, caller, _ -> UNNAMED_VERSIONS),
          "Leasing a version of " + name);
    }
    return Futures.done();
  }

  CompletableFuture<ApiResponse> list(TableName name, ApiRequest request) {
    return table(name, request)
        .thenCompose(table -> new Leases(context, table.uuid()).consumers())
        .thenApply(consumers -> ApiResponse.json(200, Map.of("consumers", consumers)));
  }

  CompletableFuture<ApiResponse> setPosition(TableName name, String consumer, ApiRequest request) {
    return table(name, request)
        .thenCompose(
            table -> {
              long id = snapshotId(request);
              Leases leases = new Leases(context, table.uuid());
              String key = leases.keyOfName(consumer);
              return requireOnMain(name, table, id)
                  .thenCompose(
                      _ ->
                          leases.update(
                              key,
                              Leases.Caller.of(request.access(), name),
                              lease -> lease.withPosition(id)));
            })
        .thenApply(_ -> Bodies.NO_CONTENT);
  }

  CompletableFuture<ApiResponse> delete(TableName name, String consumer, ApiRequest request) {
    return table(name, request)
        .thenCompose(
            table -> {
              Leases leases = new Leases(context, table.uuid());
              String key = leases.keyOfName(consumer);
              request.audit().changing("end lease", name.toString(), List.of(consumer));
              recorded.remove(key);
              return leases.delete(key, Leases.Caller.of(request.access(), name));
            })
        .thenApply(_ -> Bodies.NO_CONTENT);
  }

  private CompletableFuture<Void> record(
      TableName name,
      Head.Table table,
      Leases leases,
      String key,
      Leases.Caller caller,
      ToIntFunction<Map<String, String>> limit) {
    Heads heads = context.heads();
    return Futures.both(
        heads.definition(name, table, heads.forReaders()).thenApply(Definition::properties),
        heads.outline(name, table, heads.forReaders()),
        (properties, outline) ->
            table.history().tail().reversed().stream()
                .findFirst()
                .or(outline::current)
                .map(
                    current ->
                        record(
                            leases,
                            key,
                            new Poll(
                                caller,
                                current.id(),
                                limit.applyAsInt(properties),
                                renewalPeriodStartMs(properties))))
                .orElseGet(Futures::done));
  }

  private long renewalPeriodStartMs(Map<String, String> properties) {
    long periodMs = Math.clamp(Expiry.maxAgeMs(properties) / RENEWALS, 1, RENEWAL_MS);
    return context.loop().wallMs() / periodMs * periodMs;
  }

  /** Polls that find no new version cost no request, until the lease is due for renewal. */
  private CompletableFuture<Void> record(Leases leases, String key, Poll poll) {
    Recorded last = recorded.get(key);
    if (last == null || !last.poll().equals(poll) || last.stored().isCompletedExceptionally()) {
      last =
          new Recorded(
              poll,
              leases.update(
                  key,
                  poll.caller(),
                  lease -> lease.withSeen(poll.snapshotId(), poll.limit(), poll.periodStartMs())));
    }
    recorded.putLast(key, last);
    if (recorded.size() > CACHED_LEASES) {
      recorded.pollFirstEntry();
    }
    return last.stored();
  }

  private CompletableFuture<Head.Table> table(TableName name, ApiRequest request) {
    request.access().require(Access.Scope.READ, name);
    return context.heads().head(name).thenApply(head -> TableCalls.visible(name, head));
  }

  private static long snapshotId(ApiRequest request) {
    try {
      return Long.parseLong(request.query().getOrDefault("snapshot_id", ""));
    } catch (NumberFormatException e) {
      throw new FirthException(
          ErrorCode.INVALID, "The parameter 'snapshot_id' must be a snapshot's ID", e);
    }
  }

  private CompletableFuture<Void> requireOnMain(TableName name, Head.Table table, long id) {
    return context
        .heads()
        .checkpoint(name, table, context.heads().forReaders())
        .thenAccept(
            checkpoint -> {
              if (!checkpoint.append(table.history().tail()).lineage().contains(id)) {
                throw new FirthException(
                    ErrorCode.INVALID,
                    "The main branch of %s has no snapshot %d".formatted(name, id));
              }
            });
  }
}
