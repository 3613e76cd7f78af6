package dev.firth.cluster.ownership;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.firth.cluster.Context;
import dev.firth.cluster.KnownTable;
import dev.firth.cluster.KnownTables;
import dev.firth.cluster.ingest.Ingest;
import dev.firth.cluster.ownership.BucketRecords.Read;
import dev.firth.runtime.Futures;
import dev.firth.store.DamagedException;
import dev.firth.tables.StreamTable;
import dev.firth.tables.head.Keys;
import java.util.concurrent.CompletableFuture;

/**
 * Starts to own a bucket, if its record and its table's head agree on where it goes on. A bucket
 * changes hands only with all its rows committed, so they differ only when one has gone back. Rows
 * that were taken then would repeat committed offsets or leave a gap, and reach no version.
 */
final class Adoption {
  private final Context context;
  private final Ingest ingest;
  private final BucketRecords records;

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
   * A record that seems never to have been written is missing, if the bucket has rows or has been
   * split.
   */
  CompletableFuture<Read> confirm(KnownTable table, Read read) {
    StreamTable head = table.current();
    return read.etag() == null && (head.committed(read.bucket()) > 0 || head.doubled())
        ? records.read(read.table(), read.bucket())
        : completedFuture(read);
  }

  private CompletableFuture<Void> attempt(KnownTable table, Read read) {
    BucketRecord record = read.record();
    String etag = requireNonNull(read.etag());
    return ingest
        .adopt(
            table,
            read.bucket(),
            record.epoch(),
            record.buckets(),
            record.ids(),
            etag,
            () -> compare(table, read))
        .exceptionallyCompose(
            error ->
                Futures.cause(error) instanceof DamagedException
                    ? failUnlessOvertaken(read, error)
                    : failedFuture(error));
  }

  private CompletableFuture<Void> compare(KnownTable table, Read read) {
    return context
        .streams()
        .load(read.table())
        .thenAccept(
            head -> {
              table.learn(head);
              long committed =
                  head.orElseThrow(() -> KnownTables.gone(read.table())).committed(read.bucket());
              long start = read.record().ids().through();
              if (committed != start) {
                throw new DamagedException(
                    committed < start
                        ? Keys.head(read.table().name())
                        : BucketRecords.key(read.table(), read.bucket()),
                    "has gone back: bucket %d is at offset %d by the head and at %d by its record"
                        .formatted(read.bucket(), committed, start));
              }
            });
  }

  /** Once a record has been replaced, the head moves on and the IDs that it named are collected. */
  private CompletableFuture<Void> failUnlessOvertaken(Read read, Throwable damage) {
    return records
        .read(read.table(), read.bucket())
        .thenCompose(now -> now.equals(read) ? failedFuture(damage) : Futures.done());
  }
}
