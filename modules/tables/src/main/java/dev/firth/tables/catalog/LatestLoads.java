package dev.firth.tables.catalog;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.firth.runtime.Timing;
import dev.firth.runtime.api.Access;
import dev.firth.runtime.api.ApiRequest;
import dev.firth.runtime.api.ApiResponse;
import dev.firth.tables.Head;
import dev.firth.tables.LatestRows;
import dev.firth.tables.commit.Context;
import dev.firth.tables.commit.Refusals;
import dev.firth.tables.iceberg.Keys;
import dev.firth.tables.iceberg.Metadata;
import dev.firth.tables.latest.LatestTables;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.TableName;
import dev.firth.wire.TableRef;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.regex.Pattern;

/** Serves a source's latest rows, under its name and a suffix, to those who may read the source. */
final class LatestLoads {
  private static final Pattern SUFFIX = Pattern.compile("(?<=.)" + LatestRows.SUFFIX + "\\z");

  /** A load waits so long for a version, well within any engine's patience. */
  private static final long WAIT_MS = 15_000;

  private final Context context;
  private final LatestTables tables;

  /**
   * By URI, the answers that are being made, which loads share. None is kept, since a version lasts
   * seconds, and each load must notice that its files are gone.
   */
  private final Map<String, CompletableFuture<Optional<byte[]>>> rendering = new HashMap<>();

  LatestLoads(Context context, LatestTables tables) {
    this.context = context;
    this.tables = tables;
  }

  /**
   * Answers a call on a table that has the name, or else on the latest rows that it stands for.
   *
   * @param onLatest is given the source's name
   */
  CompletableFuture<ApiResponse> route(
      TableName name,
      ApiRequest request,
      BiFunction<TableName, ApiRequest, CompletableFuture<ApiResponse>> onTable,
      Function<TableName, CompletableFuture<ApiResponse>> onLatest) {
    TableName source =
        new TableName(name.namespace(), SUFFIX.matcher(name.name()).replaceFirst(""));
    if (source.equals(name)
        || request.query().containsKey("only")
        || !request.access().allows(Access.Scope.READ, source)) {
      return onTable.apply(name, request);
    }
    // Both heads are read at once, which halves the time of a load.
    CompletableFuture<ApiResponse> latest = onLatest.apply(source);
    return context
        .heads()
        .head(name)
        .thenApply(head -> head.table() != null || head.view() != null)
        .thenCompose(taken -> taken ? onTable.apply(name, request) : latest);
  }

  CompletableFuture<ApiResponse> load(TableName source) {
    return load(source, context.loop().nowMs() + WAIT_MS);
  }

  private CompletableFuture<ApiResponse> load(TableName source, long untilMs) {
    return context.heads().head(source).thenCompose(head -> load(source, head, untilMs));
  }

  private CompletableFuture<ApiResponse> load(TableName source, Head head, long untilMs) {
    if (!(head.listed().orElse(null) instanceof Head.Table table
        && table.latest() instanceof LatestRows rows)) {
      throw Refusals.noSuchTable(TableName.parse(source + LatestRows.SUFFIX));
    }
    if (rows.stem() == null
        || !Objects.equals(rows.manifestList(), table.history().manifestList())) {
      tables.wake(source);
    }
    if (rows.obstacle() != null) {
      throw new FirthException(
          ErrorCode.INVALID,
          "The latest rows of %s are not being kept: %s".formatted(source, rows.obstacle()));
    }
    boolean mayHaveErasedRows =
        table.erasures().values().stream()
            .anyMatch(mark -> mark.sealed() instanceof Long at && rows.sequence() < at);
    return rows.stem() == null || mayHaveErasedRows
        ? loadLater(source, untilMs)
        : answer(new TableRef(table.uuid(), source), rows, untilMs);
  }

  /** An engine's search for the source's orphans deletes the files, as it does not know them. */
  private CompletableFuture<ApiResponse> answer(TableRef source, LatestRows rows, long untilMs) {
    return body(rows.stem() + Keys.METADATA)
        .thenCompose(
            found ->
                found.isEmpty()
                    ? tables
                        .forget(source, rows)
                        .thenCompose(_ -> loadLater(source.name(), untilMs))
                    : completedFuture(new ApiResponse(200, Map.of(), found.get())));
  }

  private CompletableFuture<Optional<byte[]>> body(String uri) {
    CompletableFuture<Optional<byte[]>> shared = rendering.computeIfAbsent(uri, this::render);
    return shared.whenComplete((_, _) -> rendering.remove(uri, shared));
  }

  private CompletableFuture<Optional<byte[]>> render(String uri) {
    return context
        .heads()
        .forReaders()
        .read(
            context.storage().key(uri).orElseThrow(),
            found ->
                context
                    .loop()
                    .serve(() -> found.map(file -> Loads.body(uri, Metadata.parse(file.bytes())))));
  }

  private CompletableFuture<ApiResponse> loadLater(TableName source, long untilMs) {
    return context.loop().nowMs() < untilMs
        ? context.loop().sleep(Timing.CALL_MS).thenCompose(_ -> load(source, untilMs))
        : failedFuture(
            new FirthException(
                ErrorCode.UNAVAILABLE,
                "The latest rows of " + source + " are being gathered. Try again shortly"));
  }
}
