package dev.firth.imports;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.runtime.Futures;
import dev.firth.runtime.Gate;
import dev.firth.runtime.Json;
import dev.firth.runtime.Loop;
import dev.firth.runtime.api.ApiRequest;
import dev.firth.store.Checksums;
import dev.firth.store.DamagedException;
import dev.firth.store.Storage;
import dev.firth.tables.ImportTables.State;
import dev.firth.tables.iceberg.Keys;
import dev.firth.wire.BadRow;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/** Keeps the rows that attempts set aside, until an abort or a purge of the table. */
final class BadRowLists {
  private static final int MAX_BYTES = 8 << 20;

  /** What a worker sends before its report. */
  record Given(String attempt, List<BadRow> rows) {
    Given {
      if (attempt == null || rows == null || rows.stream().anyMatch(Objects::isNull)) {
        throw new IllegalArgumentException("bad rows need 'attempt' and 'rows'");
      }
    }
  }

  record Stored(int format, List<BadRow> rows) implements Versioned {}

  private final Loop loop;
  private final Storage storage;
  private final Records records;

  /** A list is of unknown size until it is read, and then takes several times that. */
  private final Gate reads = new Gate(2);

  BadRowLists(Loop loop, Storage storage, Records records) {
    this.loop = loop;
    this.storage = storage;
    this.records = records;
  }

  static Given parse(byte[] body) {
    if (body.length > MAX_BYTES) {
      throw new FirthException(
          ErrorCode.TOO_LARGE,
          "A part's bad rows may take 8 MB. Mend the inputs, or plan more parts");
    }
    Given given = Json.readRequest(body, Given.class);
    Report.checkAttempt(given.attempt());
    return given;
  }

  /** The count is in the name, so that a report's count is that of the list which it names. */
  private static String key(Standing now, int part, String attempt, long count) {
    return folder(now.plan(), now.mark().table()) + "%d-%s-%d.json".formatted(part, attempt, count);
  }

  /** Only the plans of releases up to 0.4.0 have it within reach of a search for orphans. */
  static String folder(Plan plan, UUID table) {
    return plan.safeDefaults()
        ? Keys.records(table) + "bad-rows/" + plan.nonce() + "/"
        : plan.keptFolder(table) + "bad-rows/";
  }

  CompletableFuture<Void> put(Standing open, int part, Given given) {
    return loop.compute(() -> Checksums.add(Json.write(new Stored(Versioned.FORMAT, given.rows()))))
        .thenCompose(
            bytes -> storage.put(key(open, part, given.attempt(), given.rows().size()), bytes));
  }

  /** Refuses a report that counts rows which nobody could look at. */
  CompletableFuture<Void> requireKept(Standing now, int part, Report report) {
    if (report.badRows() == 0 || !now.is(State.OPEN)) {
      return Futures.done();
    }
    String key = key(now, part, report.attempt(), report.badRows());
    return storage
        .listPage(key, "")
        .thenAccept(
            found -> {
              if (found.isEmpty()) {
                throw new FirthException(
                    ErrorCode.INVALID,
                    "The attempt has not put a list of %d bad row(s)".formatted(report.badRows()));
              }
            });
  }

  /** Those of the attempt that won the part. */
  CompletableFuture<List<BadRow>> get(Standing now, int part, ApiRequest request) {
    if (now.is(State.ABORTED)) {
      throw now.closed();
    }
    now.requireTableIfCommitted();
    return records
        .part(now.plan(), part)
        .thenCompose(
            won -> {
              if (won.isEmpty() || won.get().badRows() == 0) {
                return completedFuture(List.of());
              }
              String key = key(now, part, won.get().attempt(), won.get().badRows());
              return reads.run(1, () -> read(key, request));
            });
  }

  private CompletableFuture<List<BadRow>> read(String key, ApiRequest request) {
    request.requireAwaited();
    return storage
        .find(key)
        .thenApply(found -> found.orElseThrow(() -> DamagedException.missing(key)))
        .thenCompose(blob -> loop.compute(() -> Versioned.parse(key, blob, Stored.class).rows()));
  }
}
