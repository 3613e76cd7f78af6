package dev.firth.erasure;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.firth.compaction.Context;
import dev.firth.compaction.MergeReads;
import dev.firth.compaction.ObstacleException;
import dev.firth.parquet.pages.PageReads;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Gate;
import dev.firth.runtime.HeapBudget;
import dev.firth.runtime.Json;
import dev.firth.runtime.MemoryUse;
import dev.firth.runtime.Timing;
import dev.firth.tables.LatestRows;
import dev.firth.tables.latest.LatestTables;
import dev.firth.tables.latest.LatestTables.Source;
import dev.firth.tables.latest.SourceFiles;
import dev.firth.tables.manifest.Manifest;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.TableName;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the latest rows of the tables that this node tends up to date. Each round starts from the
 * source's head and holds nothing over, so two nodes may run one at once, and any may die.
 */
final class LatestUpkeep {
  private static final Logger LOG = LoggerFactory.getLogger(LatestUpkeep.class);

  /** From the start of one round to that of the next. Each writes all the latest rows again. */
  private static final long ROUND_MS = 2 * Timing.TICK_MS;

  private static final long MAX_BYTES = 512 << 20;

  /** A round that outgrows its claim on memory starts again with so many times as much. */
  private static final int CLAIM_GROWTH = 4;

  /** What is held of a file of the source, in each of the two versions that are compared. */
  private static final long FILE_BYTES = 1 << 10;

  private final Context context;
  private final LatestTables tables;
  private final Predicate<TableName> tends;
  private final LatestRound.Tools tools;

  /** Has room for small tables' rounds beside the largest one. */
  private final Gate rounds;

  /** The tables whose rounds are running, and the memory that the last one of each took. */
  private final Map<TableName, Long> running = new HashMap<>();

  LatestUpkeep(Context context, LatestTables tables, Predicate<TableName> tends) {
    this.context = context;
    this.tables = tables;
    this.tends = tends;
    long heapBytes = context.loop().heap().heapBytes();
    this.rounds = new Gate(MemoryUse.LATEST_ROWS.limit(heapBytes));
    PageReads pages = new PageReads(context.loop(), MemoryUse.LATEST_ROWS, heapBytes);
    this.tools =
        new LatestRound.Tools(
            new ParquetObject.Source(
                context, new MergeReads(context), pages, new Gate(rounds.limit() / 8)),
            new Gate(rounds.limit() / 4),
            Math.min(MAX_BYTES, heapBytes / 4));
    tables
        .peers()
        .serve(
            LatestTables.WAKE,
            request -> {
              resume(Json.read(request, TableName.class));
              return completedFuture(new byte[0]);
            });
  }

  /** Runs rounds for as long as this node tends the table, and that keeps its latest rows. */
  void resume(TableName name) {
    if (tends.test(name) && running.putIfAbsent(name, 0L) == null) {
      run(name);
    }
  }

  private void run(TableName name) {
    long startMs = context.loop().nowMs();
    Futures.on(
        tends.test(name) ? round(name) : completedFuture(false),
        goesOn -> {
          if (goesOn) {
            long leftMs = startMs + ROUND_MS - context.loop().nowMs();
            context.loop().schedule(Math.max(0, leftMs), () -> run(name));
          } else {
            running.remove(name);
          }
        },
        error -> {
          LOG.warn("The latest rows of {} will be tried again: {}", name, error.toString());
          context.loop().schedule(ROUND_MS, () -> run(name));
        });
  }

  private CompletableFuture<Boolean> round(TableName name) {
    return tables
        .read(name)
        .thenCompose(
            found ->
                found
                    .filter(this::isDue)
                    .map(this::refresh)
                    .orElseGet(Futures::done)
                    .thenApply(_ -> found.isPresent()));
  }

  /** After an obstacle the whole source must be read, so that is tried only now and then. */
  private boolean isDue(Source source) {
    LatestRows kept = source.kept();
    return kept.schemaId() != source.table().schemaId()
        || (kept.obstacle() == null
            ? !Objects.equals(kept.manifestList(), source.manifestList())
            : Math.abs(context.loop().wallMs() - kept.madeMs()) >= context.pace().sweepMs());
  }

  /** Rows that cannot follow their source are withdrawn, or they would pass for current ones. */
  private CompletableFuture<Void> refresh(Source source) {
    return Futures.done()
        .thenCompose(_ -> update(source))
        .exceptionallyCompose(
            error -> {
              Throwable cause = Futures.cause(error);
              if (!(obstacleIn(cause) instanceof String reason)) {
                return failedFuture(error);
              }
              LOG.warn(
                  "The latest rows of {} are not being kept: {}",
                  source.table().ref(),
                  cause.toString());
              return tables.withdraw(source, reason);
            });
  }

  private CompletableFuture<Void> update(Source source) {
    long files = source.manifests().stream().mapToLong(Manifest::liveFiles).sum();
    if (files * FILE_BYTES > tools.maxBytes()) {
      throw new ObstacleException(
          "The table has %d files, and this node has room to compare %d"
              .formatted(files, tools.maxBytes() / FILE_BYTES));
    }
    SourceFiles listing = tables.files(source);
    LatestRows kept = source.kept();
    CompletableFuture<Optional<SourceFiles.Changes>> changes =
        kept.stem() != null && kept.manifestList() != null
            ? listing.since(kept.manifestList())
            : completedFuture(Optional.empty());
    return changes.thenCompose(
        found ->
            found.isEmpty()
                ? rebuild(source, listing)
                : fold(source, listing, kept.fileBytes(), found.get())
                    // The obstacle may lie in the last version's own files.
                    .exceptionallyCompose(
                        Futures.catching(ObstacleException.class, _ -> rebuild(source, listing))));
  }

  private CompletableFuture<Void> rebuild(Source source, SourceFiles listing) {
    context.count("latest_rebuilds", 1);
    return listing
        .current(_ -> true)
        .thenCompose(
            all -> fold(source, listing, List.of(), new SourceFiles.Changes(all, Set.of())));
  }

  private CompletableFuture<Void> fold(
      Source source, SourceFiles listing, List<Long> keptBytes, SourceFiles.Changes changes) {
    TableName name = source.table().ref().name();
    long lastBytes = running.getOrDefault(name, 0L);
    return foldWithin(
        Math.max(HeapBudget.SMALL_BYTES, lastBytes + lastBytes / 4),
        source,
        listing,
        () -> new LatestRound(tools, source, keptBytes, changes, () -> tends.test(name)));
  }

  /** A round cannot wait for more room while it holds some, as two would wait for each other. */
  private CompletableFuture<Void> foldWithin(
      long leastBytes, Source source, SourceFiles listing, Supplier<LatestRound> fresh) {
    LatestRound round = fresh.get();
    long claim = Math.min(tools.maxBytes(), Math.max(leastBytes, round.likelyBytes()));
    return tools
        .files()
        .pages()
        .withRoom(
            rounds,
            claim,
            () -> round.run(listing, claim).thenCompose(outputs -> tables.publish(source, outputs)))
        .thenRun(
            () -> {
              running.replace(source.table().ref().name(), round.peakBytes());
              context.count("latest_rounds", 1);
            })
        .exceptionallyCompose(
            error ->
                round.peakBytes() > claim && claim < tools.maxBytes()
                    ? foldWithin(CLAIM_GROWTH * claim, source, listing, fresh)
                    : failedFuture(error));
  }

  /** Null for a trouble that may pass. A reason is stored, so it must not quote a row. */
  private static @Nullable String obstacleIn(Throwable cause) {
    return switch (cause) {
      case ObstacleException obstacle -> obstacle.getMessage();
      case FirthException e -> e.code() == ErrorCode.TOO_LARGE ? e.getMessage() : null;
      case RuntimeException _ -> "The node's log has an error: " + cause.getClass().getName();
      default -> null;
    };
  }
}
