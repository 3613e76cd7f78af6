package dev.firth.imports;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Json;
import dev.firth.runtime.SharedReads;
import dev.firth.store.Blob;
import dev.firth.store.DamagedException;
import dev.firth.store.Storage;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Reads and changes imports' amendments. They are never remembered, as any node may change one. */
final class Amendments {
  private static final String AMENDMENTS = "imports/amendments/";

  /** An object here is put after a plan's first amendment, so that the loss of that one shows. */
  private static final String AMENDED = "imports/amended/";

  /** What a caller wants changed. What is null stays as it is. */
  record Change(@Nullable GivenInputs inputs, @Nullable Long maxBadRows) {}

  private record Body(JsonNode inputs, JsonNode inputPages, @Nullable Long maxBadRows) {}

  private final Storage storage;
  private final InputPages pages;

  /** All of a job's workers ask at once. */
  private final SharedReads<String, Amendment> reads;

  Amendments(Storage storage, InputPages pages) {
    this.storage = storage;
    this.pages = pages;
    this.reads =
        new SharedReads<>(
            nonce -> find(nonce).thenApply(stored -> orNone(AMENDMENTS + nonce, stored)));
  }

  static Change parse(Plan plan, byte[] bytes) {
    Body body = ImportsApi.strictly(Json.readRequest(bytes, ObjectNode.class), Body.class);
    GivenInputs inputs = GivenInputs.parse(body.inputs(), body.inputPages());
    if (body.maxBadRows() != null && body.maxBadRows() < 0) {
      throw new FirthException(ErrorCode.INVALID, "'max_bad_rows' cannot be negative");
    } else if (inputs != null && (plan.inputs() == null || plan.inputs().checksums() == null)) {
      throw new FirthException(
          ErrorCode.CONFLICT,
          "The plan of import " + plan.id() + " has no inputs that can be amended");
    }
    return new Change(inputs, body.maxBadRows());
  }

  CompletableFuture<Amendment> read(Plan plan) {
    return reads.read(plan.nonce());
  }

  /** Refuses another input for a part that has been won. */
  CompletableFuture<Void> apply(Progress progress, Change change) {
    InputScan scan = new InputScan(progress.plan().request());
    return change.inputs() == null
        ? apply(progress, change, null)
        : pages
            .pin(change.inputs(), scan)
            .thenCompose(
                pinned -> {
                  scan.requireOnlyFilesOrNone();
                  return apply(progress, change, pinned);
                });
  }

  private CompletableFuture<Void> apply(
      Progress progress, Change change, @Nullable PinnedInputs pinned) {
    String nonce = progress.plan().nonce();
    String key = AMENDMENTS + nonce;
    GivenInputs inputs = change.inputs();
    return find(nonce)
        .thenCompose(
            stored -> {
              Amendment before = orNone(key, stored);
              Amendment after =
                  new Amendment(
                      Versioned.FORMAT,
                      pinned == null ? before.inputs() : pinned,
                      requireNonNullElse(change.maxBadRows(), before.maxBadRows()));
              if (after.equals(before)) {
                return stored.isEmpty() ? Futures.done() : noteAmended(nonce);
              }
              Optional<Integer> won = after.outdatedPart(progress);
              if (won.isPresent()) {
                throw new FirthException(
                    ErrorCode.CONFLICT,
                    "Part %d of import %s has been done from another input. Abort the import"
                        .formatted(won.get(), progress.plan().id()));
              }
              return (inputs == null ? Futures.done() : pages.store(inputs))
                  .thenCompose(
                      _ ->
                          storage.swap(key, stored.map(Blob::etag).orElse(null), Json.write(after)))
                  .thenAccept(swap -> requireStored(key, after, swap.current()))
                  .thenCompose(_ -> noteAmended(nonce));
            });
  }

  private CompletableFuture<Void> noteAmended(String nonce) {
    return storage.put(AMENDED + nonce, Json.write(Map.of("format", Versioned.FORMAT)));
  }

  /** The two reads race, so an amendment is lost only if it is also missing afterwards. */
  private CompletableFuture<Optional<Blob>> find(String nonce) {
    String key = AMENDMENTS + nonce;
    return Futures.both(
            storage.find(key),
            storage.get(AMENDED + nonce),
            (found, amended) ->
                found.isPresent() || amended.isEmpty()
                    ? completedFuture(found)
                    : storage
                        .find(key)
                        .thenApply(
                            again ->
                                Optional.of(
                                    again.orElseThrow(() -> DamagedException.missing(key)))))
        .whenComplete((_, error) -> storage.damage().report(null, error));
  }

  private static void requireStored(String key, Amendment wanted, Optional<Blob> stored) {
    if (!orNone(key, stored).equals(wanted)) {
      throw new FirthException(
          ErrorCode.UNAVAILABLE, "Another call has amended the import meanwhile. Ask again");
    }
  }

  private static Amendment orNone(String key, Optional<Blob> stored) {
    return stored.map(blob -> Versioned.parse(key, blob, Amendment.class)).orElse(Amendment.NONE);
  }
}
