package dev.firth.cluster.tablechange;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.cluster.Context;
import dev.firth.cluster.KnownTable;
import dev.firth.cluster.KnownTables;
import dev.firth.cluster.Member;
import dev.firth.cluster.directory.BucketRecord;
import dev.firth.cluster.directory.BucketRecords;
import dev.firth.cluster.directory.BucketRecords.Read;
import dev.firth.cluster.directory.Directory;
import dev.firth.cluster.move.Mover;
import dev.firth.cluster.routing.Detours;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Json;
import dev.firth.runtime.Timing;
import dev.firth.tables.Owners;
import dev.firth.tables.StreamTable;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.TableRef;
import dev.firth.wire.Timeouts;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Doubles a table's buckets once its head says to. Each bucket is closed by its owner as in a
 * planned move, its upper half gets a copy of its record, and then one swap of the head ends the
 * doubling. Each step is one conditional put that any node may repeat, so whoever meets a doubling
 * sees it through, and none depends on the node that began it. A drop that keeps its files is a
 * doubling too, whose last swap leaves a tombstone.
 */
public final class Doubler {
  private static final String CLOSE = "close-for-doubling";

  private static final Logger LOG = LoggerFactory.getLogger(Doubler.class);

  /** Asks a node to close its buckets of a table, which is to have this many or be dropped. */
  record Close(TableRef table, int buckets, boolean dropping) {}

  private record Call(Member owner, Close close) {}

  private final Context context;
  private final KnownTables tables;
  private final Detours detours;
  private final Directory directory;
  private final Mover mover;
  private final Map<TableRef, CompletableFuture<Void>> running = new HashMap<>();
  private final Map<Call, CompletableFuture<Void>> calls = new HashMap<>();

  public Doubler(
      Context context, KnownTables tables, Detours detours, Directory directory, Mover mover) {
    this.context = context;
    this.tables = tables;
    this.detours = detours;
    this.directory = directory;
    this.mover = mover;
    detours.serve(CLOSE, this::closeAsked);
    directory.onClosed(this::help);
  }

  /** Joins in a doubling that the table seems to be in. */
  public void help(TableRef table) {
    var _ = finish(table);
  }

  /** See {@link Owners#finishDoubling}. It tries until it succeeds or this incarnation ends. */
  public CompletableFuture<Void> finish(TableRef table) {
    return Directory.shared(running, table, () -> persist(table));
  }

  /** Answers at once. The caller learns from the records when the buckets are closed. */
  private CompletableFuture<byte[]> closeAsked(byte[] request) {
    Close close = Json.read(request, Close.class);
    var _ = mover.split(close.table(), close.buckets(), close.dropping());
    // Nothing else may tell this node of a bucket that it has been given and has yet to adopt.
    help(close.table());
    return completedFuture(new byte[0]);
  }

  private CompletableFuture<Void> persist(TableRef table) {
    if (context.life().over()) {
      return stopped();
    }
    return attempt(table)
        .exceptionallyCompose(
            error -> {
              LOG.info("The doubling of {} will be tried again: {}", table, "" + error);
              return context.loop().sleep(Timeouts.SILENT_MS).thenCompose(_ -> persist(table));
            });
  }

  private static CompletableFuture<Void> stopped() {
    return CompletableFuture.failedFuture(
        new FirthException(ErrorCode.UNAVAILABLE, "The node has stopped"));
  }

  private CompletableFuture<Void> attempt(TableRef table) {
    return context
        .streams()
        .load(table)
        .thenCompose(
            head -> {
              if (tables.cached(table) instanceof KnownTable known) {
                known.learn(head);
              }
              if (head.isEmpty() || !head.get().doubling()) {
                return Futures.done();
              }
              Close close =
                  new Close(table, 2 * head.get().layout().buckets(), head.get().dropping());
              return tables.find(table).thenCompose(known -> doubleBuckets(known, close));
            });
  }

  private CompletableFuture<Void> doubleBuckets(KnownTable table, Close close) {
    return Futures.each(below(close.buckets() / 2), bucket -> split(table, bucket, close))
        .thenCompose(_ -> context.streams().finishDoubling(table.ref(), close.buckets()))
        .thenAccept(
            head -> {
              table.learn(head);
              if (head.isEmpty()) {
                return;
              }
              // Writers find owners sooner for this. A bucket that it misses gets one when needed.
              below(close.buckets())
                  .forEach(
                      b -> {
                        var _ = directory.locate(table.ref(), b);
                      });
            });
  }

  /** Completes when both halves have their records, or the table has been dropped. */
  private CompletableFuture<Void> split(KnownTable table, int bucket, Close close) {
    if (context.life().over()) {
      return stopped();
    }
    return directory.peek(table, bucket).thenCompose(read -> split(table, read, close));
  }

  private CompletableFuture<Void> split(KnownTable table, Read read, Close close) {
    BucketRecords records = directory.records();
    BucketRecord record = read.record();
    if (record.closed() || record.buckets() > close.buckets()) {
      return Futures.done();
    } else if (record.buckets() == close.buckets()) {
      return records.addUpperHalf(read).thenCompose(upper -> requireCopy(read, upper));
    } else if (record.owner() == null && record.tails().isEmpty()) {
      return directory
          .verify(table, read)
          .thenCompose(_ -> records.split(read, read.ids(table.outline()), close.buckets()))
          .thenCompose(next -> split(table, next, close));
    }
    return directory
        .settle(table, read)
        .thenAccept(owned -> ask(new Call(requireNonNull(owned.record().owner()), close)))
        // The next read tells what has become of the bucket, whatever went wrong here.
        .exceptionally(_ -> null)
        .thenCompose(_ -> context.loop().sleep(Timing.TRIP_MS))
        .thenCompose(_ -> split(table, read.bucket(), close));
  }

  /**
   * Nothing changes an upper half while the head is still being doubled. So one that differs then
   * is left from a doubling that the restore of a backup has undone.
   */
  private CompletableFuture<Void> requireCopy(Read lower, Read upper) {
    BucketRecord wanted = lower.record();
    if (wanted.owner() != null || upper.record().sameAs(wanted)) {
      return Futures.done();
    }
    return context
        .streams()
        .load(lower.table())
        .thenCompose(
            head ->
                head.filter(StreamTable::doubling)
                        .filter(now -> 2 * now.layout().buckets() == wanted.buckets())
                        .filter(now -> now.committed(lower.bucket()) == wanted.ids().through())
                        .isEmpty()
                    ? Futures.done()
                    : directory
                        .records()
                        .replaceUpperHalf(lower, upper)
                        .thenCompose(next -> requireCopy(lower, next)));
  }

  private void ask(Call call) {
    if (context.isSelf(call.owner())) {
      var _ = mover.split(call.close().table(), call.close().buckets(), call.close().dropping());
    } else {
      var _ = Directory.shared(calls, call, () -> send(call));
    }
  }

  /** An owner that has been asked helps from then on, so it is asked again only after a while. */
  private CompletableFuture<Void> send(Call call) {
    var _ = detours.call(call.owner().peer(), CLOSE, Json.write(call.close()));
    return context.loop().sleep(Timeouts.SILENT_MS);
  }

  private static List<Integer> below(int count) {
    return IntStream.range(0, count).boxed().toList();
  }
}
