package dev.firth.imports;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.firth.imports.loaded.FileRecords;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Json;
import dev.firth.runtime.Loop;
import dev.firth.store.Blob;
import dev.firth.store.Checksums;
import dev.firth.store.DamagedException;
import dev.firth.store.Storage;
import dev.firth.tables.ImportTables.Mark;
import dev.firth.tables.ImportTables.State;
import dev.firth.tables.head.Waves;
import dev.firth.wire.BadRow;
import dev.firth.wire.TableName;
import dev.firth.wire.TableRef;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/**
 * Removes what the records of a table's closed imports quote from their inputs, for an erasure. A
 * row that could not be parsed cannot be tested against a condition, so this spares none.
 */
public final class Redaction {
  private static final String REMOVED = "(removed by an erasure)";

  private record Closed(Plan plan, UUID table) {}

  private final Loop loop;
  private final Storage storage;

  public Redaction(Loop loop, Storage storage) {
    this.loop = loop;
    this.storage = storage;
  }

  /** Deletes the notes of failures and the inputs' paths, and leaves only each bad row's line. */
  public CompletableFuture<Void> run(TableRef table) {
    return storage
        .list(Records.OUTCOMES)
        .thenCompose(
            all -> Waves.flatMap(all, Waves.RECORDS, listed -> closedInto(table, listed.key())))
        .thenCompose(
            closed -> Waves.each(closed, Waves.FILES, one -> redact(one.plan(), one.table())))
        .thenCompose(_ -> new InputRedaction(loop, storage, table.name()).run())
        .thenCompose(_ -> new FileRecords(loop, storage, table.uuid()).forgetNames());
  }

  /**
   * An import that was aborted before it made the table had reserved its name with another UUID.
   */
  private CompletableFuture<List<Closed>> closedInto(TableRef table, String outcomeKey) {
    String id = outcomeKey.substring(Records.OUTCOMES.length());
    return storage
        .get(outcomeKey)
        .thenCompose(
            found -> {
              Mark mark =
                  found
                      .map(blob -> Versioned.parse(outcomeKey, blob, Outcome.class).mark())
                      .orElse(null);
              if (mark != null && mark.table().equals(table.uuid())) {
                return ifInto(table.name(), id, mark);
              }
              // A damaged plan that is not known to be this table's must not stop its erasures.
              return mark != null && mark.state() == State.ABORTED
                  ? ifInto(table.name(), id, mark)
                      .exceptionallyCompose(
                          error ->
                              Futures.cause(error) instanceof DamagedException
                                  ? completedFuture(List.of())
                                  : failedFuture(error))
                  : completedFuture(List.of());
            });
  }

  private CompletableFuture<List<Closed>> ifInto(TableName name, String id, Mark mark) {
    String key = Records.PLANS + id;
    return storage
        .get(key)
        .thenApply(
            found ->
                Versioned.parse(
                    key, found.orElseThrow(() -> DamagedException.missing(key)), Plan.class))
        .thenApply(
            plan ->
                plan.request().tableName().equals(name)
                    ? List.of(new Closed(plan, mark.table()))
                    : List.of());
  }

  private CompletableFuture<Void> redact(Plan plan, UUID table) {
    return new Notes(loop, storage)
        .deleteFailures(plan)
        .thenCompose(_ -> storage.list(BadRowLists.folder(plan, table)))
        .thenCompose(lists -> Waves.each(lists, 1, list -> redact(list.key())));
  }

  private CompletableFuture<Void> redact(String key) {
    return storage
        .get(key)
        .thenCompose(
            found ->
                found.isEmpty()
                    ? Futures.done()
                    : loop.background(() -> withoutText(key, found.get()))
                        .thenCompose(
                            bytes ->
                                Arrays.equals(bytes, found.get().bytes())
                                    ? Futures.done()
                                    : storage.touch(key, bytes)));
  }

  private static byte[] withoutText(String key, Blob list) {
    List<BadRow> rows =
        Versioned.parse(key, list, BadRowLists.Stored.class).rows().stream()
            .map(row -> new BadRow(REMOVED, row.line(), REMOVED, ""))
            .toList();
    return Checksums.add(Json.write(new BadRowLists.Stored(Versioned.FORMAT, rows)));
  }
}
