package dev.firth.imports;

import dev.firth.runtime.Futures;
import dev.firth.runtime.Json;
import dev.firth.runtime.Loop;
import dev.firth.store.Blob;
import dev.firth.store.Checksums;
import dev.firth.store.Storage;
import dev.firth.tables.head.Waves;
import dev.firth.wire.BadRow;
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

  private final Loop loop;
  private final Storage storage;

  public Redaction(Loop loop, Storage storage) {
    this.loop = loop;
    this.storage = storage;
  }

  /** Deletes the notes of failures, and leaves only the file and line of each bad row. */
  public CompletableFuture<Void> run(UUID table) {
    return storage
        .list(Records.OUTCOMES)
        .thenCompose(
            all ->
                Waves.flatMap(
                    all,
                    Waves.RECORDS,
                    listed ->
                        storage
                            .get(listed.key())
                            .thenApply(
                                found ->
                                    found.stream()
                                        .map(blob -> Versioned.parse(blob, Outcome.class))
                                        .filter(outcome -> outcome.mark().table().equals(table))
                                        .map(_ -> listed.key().substring(Records.OUTCOMES.length()))
                                        .toList())))
        .thenCompose(
            ids ->
                Waves.each(
                    ids,
                    Waves.FILES,
                    id ->
                        storage
                            .get(Records.PLANS + id)
                            .thenCompose(
                                plan ->
                                    redact(
                                        Versioned.parse(plan.orElseThrow(), Plan.class), table))));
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
                    : loop.background(() -> withoutText(found.get()))
                        .thenCompose(
                            bytes ->
                                Arrays.equals(bytes, found.get().bytes())
                                    ? Futures.done()
                                    : storage.touch(key, bytes)));
  }

  private static byte[] withoutText(Blob list) {
    List<BadRow> rows =
        Versioned.parse(list, BadRowLists.Stored.class).rows().stream()
            .map(row -> new BadRow(row.file(), row.line(), REMOVED, ""))
            .toList();
    return Checksums.add(Json.write(new BadRowLists.Stored(Versioned.FORMAT, rows)));
  }
}
