package dev.firth.cluster.ownership;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.cluster.Context;
import dev.firth.cluster.KnownTable;
import dev.firth.cluster.KnownTables;
import dev.firth.cluster.Member;
import dev.firth.cluster.ingest.Ingest;
import dev.firth.cluster.ownership.BucketRecords.Read;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Json;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.TableRef;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Closes the buckets of a dropped table, so that no node that still knows the old table can
 * acknowledge a write meant for a new one of the same name.
 */
public final class Closer {
  private static final String STOP = "stop-table";
  private static final long CALL_TIMEOUT_MS = 1_500;

  record Stop(String incarnation, TableRef table) {}

  private final Context context;
  private final KnownTables tables;
  private final Ingest ingest;
  private final Directory directory;

  public Closer(Context context, KnownTables tables, Ingest ingest, Directory directory) {
    this.context = context;
    this.tables = tables;
    this.ingest = ingest;
    this.directory = directory;
    context.peers().serve(STOP, request -> stopAsked(Json.read(request, Stop.class)));
  }

  /** See {@link Owners#close}. */
  public CompletableFuture<Void> close(TableRef table, int buckets) {
    stop(table);
    Map<Member, CompletableFuture<Void>> stopped = new HashMap<>();
    return Futures.each(
        IntStream.range(0, buckets).boxed().toList(),
        bucket -> directory.records().find(table, bucket).thenCompose(r -> close(r, stopped)));
  }

  private CompletableFuture<Void> close(Read read, Map<Member, CompletableFuture<Void>> stopped) {
    if (read.record().closed()) {
      return Futures.done();
    }
    Member owner = read.record().owner();
    CompletableFuture<Void> ownerStopped =
        owner == null || context.isSelf(owner)
            ? Futures.done()
            : stopped.computeIfAbsent(owner, _ -> askToStop(owner, read.table()));
    return ownerStopped
        .thenCompose(_ -> directory.records().close(read))
        .thenCompose(next -> close(next, stopped));
  }

  /** An owner that cannot say that it has stopped must be waited for, until it is retired. */
  private CompletableFuture<Void> askToStop(Member owner, TableRef table) {
    return context
        .peers()
        .call(owner.url(), STOP, Json.write(new Stop(owner.id(), table)), CALL_TIMEOUT_MS)
        .thenApply(_ -> true)
        .exceptionallyCompose(_ -> directory.retired(owner))
        .thenAccept(
            stopped -> {
              if (!stopped) {
                throw new FirthException(
                    ErrorCode.UNAVAILABLE,
                    "%s may still take writes for the dropped table %s. Try again shortly."
                        .formatted(owner.name(), table));
              }
            });
  }

  private CompletableFuture<byte[]> stopAsked(Stop stop) {
    if (!stop.incarnation().equals(context.self().id())) {
      throw new FirthException(ErrorCode.NOT_OWNER, "This is another incarnation");
    }
    stop(stop.table());
    return completedFuture(new byte[0]);
  }

  private void stop(TableRef table) {
    ingest.drop(table);
    if (tables.cached(table) instanceof KnownTable known) {
      known.learn(Optional.empty());
    }
  }
}
