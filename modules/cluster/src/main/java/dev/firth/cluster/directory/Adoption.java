package dev.firth.cluster.directory;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.firth.cluster.Context;
import dev.firth.cluster.KnownTable;
import dev.firth.cluster.KnownTables;
import dev.firth.cluster.directory.BucketRecords.Read;
import dev.firth.cluster.ingest.Ingest;
import dev.firth.cluster.ingest.OwnedBucket;
import dev.firth.runtime.Futures;
import dev.firth.store.DamagedException;
import dev.firth.tables.StreamTable;
import dev.firth.wire.TableRef;
import dev.firth.wire.Timeouts;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Starts to own a bucket, after checking that its record and its table's head agree on the next
 * offset. The head's offset must lie within the record's tails, or equal the record's start if it
 * has none. Otherwise one of the two objects is stale, and new rows would repeat committed offsets
 * or leave a gap, and so could never be committed.
 *
 * <p>A record that its last owner has just swapped cannot be stale. So after a planned move the
 * bucket accepts at once, and only its answers wait for the head and the mark.
 */
final class Adoption {
  private final Context context;
  private final Ingest ingest;
  private final BucketRecords records;

  /** The reads of heads that are about to begin. */
  private final Map<TableRef, CompletableFuture<Optional<StreamTable>>> nextLoads = new HashMap<>();

  Adoption(Context context, Ingest ingest, BucketRecords records) {
    this.context = context;
    this.ingest = ingest;
    this.records = records;
  }

  /** For a record that names this incarnation. Damage stops the table until a repeat succeeds. */
  CompletableFuture<Void> adopt(KnownTable table, Read read) {
    return context.storage().damage().guard(read.table().name(), () -> attempt(table, read));
  }

  /**
   * For a record that its last owner has just swapped, of a table whose layout is as new here as it
   * was there. If this fails, {@link #adopt} finds out why.
   */
  CompletableFuture<Void> adoptAtOnce(KnownTable table, Read read) {
    if (ingest.adopted(read.table(), read.bucket(), read.record().epoch())) {
      return Futures.done();
    }
    CompletableFuture<Void> checked = checkUntilPassed(table, read);
    return open(table, read, Futures::done, bucket -> bucket.answerAfter(checked));
  }

  /** Damage stops the table meanwhile. Fails only once the table takes no more writes here. */
  private CompletableFuture<Void> checkUntilPassed(KnownTable table, Read read) {
    return context
        .storage()
        .damage()
        .guard(read.table().name(), () -> unlessOvertaken(read, compareAndMark(table, read)))
        .exceptionallyCompose(
            error ->
                table.dropped() || context.life().over()
                    ? failedFuture(error)
                    : context
                        .loop()
                        .sleep(Timeouts.OVERDUE_MS)
                        .thenCompose(_ -> checkUntilPassed(table, read)));
  }

  /**
   * For a record that is about to be replaced though its owner has written nothing. If it has gone
   * back, its successor would hide that, and the write IDs of the true one would be collected.
   */
  CompletableFuture<Void> verify(KnownTable table, Read read) {
    CompletableFuture<Void> marked = records.holdToMark(read);
    return read.etag() == null
        ? marked
        : context
            .storage()
            .damage()
            .guard(read.table().name(), () -> unlessOvertaken(read, compare(table, read)))
            .thenCombine(marked, (_, _) -> null);
  }

  /**
   * A record that seems never to have been written is missing, if the bucket has rows or has been
   * split.
   */
  CompletableFuture<Read> confirm(KnownTable table, Read read) {
    StreamTable head = table.outline();
    return read.etag() == null && (head.committed(read.bucket()) > head.origin() || head.doubled())
        ? records.read(read.table(), read.bucket())
        : completedFuture(read);
  }

  private CompletableFuture<Void> attempt(KnownTable table, Read read) {
    return unlessOvertaken(read, open(table, read, () -> compareAndMark(table, read), _ -> {}));
  }

  private CompletableFuture<Void> compareAndMark(KnownTable table, Read read) {
    return CompletableFuture.allOf(compare(table, read), records.markAdopted(read));
  }

  /** {@code opened} is given the bucket before its first write. */
  private CompletableFuture<Void> open(
      KnownTable table,
      Read read,
      Supplier<CompletableFuture<Void>> check,
      Consumer<OwnedBucket> opened) {
    BucketRecord record = read.record();
    String etag = requireNonNull(read.etag());
    return ingest
        .adopt(table, read.bucket(), record.epoch(), record.buckets(), record.ids(), etag, check)
        .thenAccept(
            made ->
                made.ifPresent(
                    bucket -> {
                      bucket.confirmBy(() -> requireStillOwned(bucket, read));
                      bucket.table().flusher().inherited().add(read.bucket(), record.tails());
                      opened.accept(bucket);
                    }));
  }

  /** The bucket has taken nothing, so the node can leave it to whoever its record names now. */
  private CompletableFuture<Void> requireStillOwned(OwnedBucket bucket, Read adopted) {
    return records
        .read(adopted.table(), adopted.bucket())
        .thenAccept(
            now -> {
              if (now.record().closed()) {
                bucket.table().known().learn(Optional.empty());
              } else if (bucket.accepting() && !now.record().equals(adopted.record())) {
                context.life().end("the record of " + bucket + " is no longer the one it adopted");
              }
            });
  }

  /** A table's buckets mostly arrive together, and then share one read that begins after all. */
  private CompletableFuture<Optional<StreamTable>> loadHead(TableRef table) {
    return nextLoads.computeIfAbsent(
        table,
        _ ->
            context
                .loop()
                .sleep(0)
                .thenCompose(
                    _ -> {
                      nextLoads.remove(table);
                      return context.streams().load(table);
                    }));
  }

  private CompletableFuture<Void> compare(KnownTable table, Read read) {
    return loadHead(read.table())
        .thenCompose(
            head -> {
              table.learn(head);
              long committed =
                  head.orElseThrow(() -> KnownTables.gone(read.table())).committed(read.bucket());
              long start = read.record().ids().through();
              // A bucket that accepts already may have rows of its own in the head.
              if (committed > start
                  && !ingest.adopted(read.table(), read.bucket(), read.record().epoch())) {
                throw new DamagedException(
                    BucketRecords.key(read.table(), read.bucket()),
                    "has gone back: bucket %d is at offset %d by the head and at %d by its record"
                        .formatted(read.bucket(), committed, start));
              }
              return committed >= read.record().committedBelow()
                  ? Futures.done()
                  : context
                      .streams()
                      .require(read.table().name(), List.of(read.evidence()))
                      .thenCompose(_ -> compare(table, read));
            });
  }

  /** Once a record has been replaced, the head moves on and the IDs that it named are collected. */
  private CompletableFuture<Void> unlessOvertaken(Read read, CompletableFuture<Void> check) {
    return check.exceptionallyCompose(
        error ->
            Futures.cause(error) instanceof DamagedException
                ? records
                    .read(read.table(), read.bucket())
                    .thenCompose(now -> now.equals(read) ? failedFuture(error) : Futures.done())
                : failedFuture(error));
  }
}
