package dev.firth.tables.catalog;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.firth.runtime.Futures;
import dev.firth.runtime.api.ApiResponse;
import dev.firth.runtime.api.LoadToken;
import dev.firth.tables.Head;
import dev.firth.tables.commit.BoundsMender;
import dev.firth.tables.commit.Change;
import dev.firth.tables.commit.Commits;
import dev.firth.tables.commit.Context;
import dev.firth.tables.commit.Rebase;
import dev.firth.tables.commit.Splice;
import dev.firth.tables.history.Thinner;
import dev.firth.tables.rules.OutsideCommit;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.TableName;
import dev.firth.wire.TableRef;
import dev.firth.wire.Timeouts;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.apache.iceberg.Snapshot;
import org.jspecify.annotations.Nullable;

/**
 * Makes one engine's commit to a table that exists. Each try is tied to a head that was read while
 * the engine still waited, so a commit that it has given up cannot undo a later one.
 */
final class EngineCommit implements CommitOutcome.Attempt {
  /** A doubling is a handoff of every bucket, which takes at most this long. */
  private static final long DOUBLING_MS = 15_000;

  /** An expiry can lose a race with Firth's own thinning, and not every engine tries again. */
  private static final int EXPIRY_TRIES = 3;

  private final Context context;
  private final Commits commits;
  private final Thinner thinner;
  private final BoundsMender mender;
  private final Statements statements;
  private final Loads loads;
  private final TableName name;
  private final Request request;
  private int expiryTries;
  private boolean writersAwaited;

  /** Whether the commit must leave the files that were appended after its load. */
  private boolean asOfLoad;

  /** The check of the added files, by the table that it is for. It goes with {@link #prepared}. */
  private final Map<UUID, CompletableFuture<ForeignOffsets>> fileChecks = new HashMap<>();

  /** Null until the next try has made it. */
  private @Nullable Prepared prepared;

  /**
   * The slow part of a try. It is kept when another commit comes first, as doing it again would let
   * the next one come first too.
   */
  private record Prepared(UUID table, List<Splice> roots, long imports, long readyMs) {}

  /**
   * What the engine sent.
   *
   * @param javaLibrary whether it is from Iceberg's Java library. That makes a stale commit again
   *     by itself, with checks that must not be lost, and so may remove {@link UnseenRows}. Others,
   *     such as PyIceberg, commit on the version that they read, and need a {@link Rebase}.
   * @param load null if the engine was given no token
   */
  record Request(
      OutsideCommit commit,
      String json,
      Sender sender,
      boolean javaLibrary,
      @Nullable LoadToken load) {}

  EngineCommit(
      Context context,
      Commits commits,
      Thinner thinner,
      BoundsMender mender,
      Statements statements,
      Loads loads,
      TableName name,
      Request request) {
    this.context = context;
    this.commits = commits;
    this.thinner = thinner;
    this.mender = mender;
    this.statements = statements;
    this.loads = loads;
    this.name = name;
    this.request = request;
  }

  @Override
  public CompletableFuture<Head> make() {
    // Flushes are held only briefly for an engine's retry, so the files do not wait for the head.
    var _ = context.heads().cached(name).head().visible().map(this::checkFiles);
    return statements.awaitReports(name).thenCompose(_ -> read()).thenCompose(this::attempt);
  }

  /**
   * The usual refusal needs no swap: in a table that takes streams, main only moves forward. But
   * another copy may be made on the latest version, as a delete is that must leave later files.
   */
  @Override
  public boolean isRuledOutBy(Head head) {
    return head.counter() == 0
        || (request.javaLibrary()
            && !UnseenRows.mayLeaveLaterFiles(request.commit(), request.load())
            && head.visible()
                .filter(
                    table -> table.progress().buckets() > 0 && !table.history().tail().isEmpty())
                .filter(
                    table ->
                        request.commit().requiresOtherMain(table.history().tail().getLast().id()))
                .isPresent());
  }

  @Override
  public boolean wasMadeOn(Head head, Head.Table table) {
    return !request.commit().requiresOtherTable(table.uuid());
  }

  @Override
  public CompletableFuture<ApiResponse> respond(Head head) {
    return Futures.both(
        awaitOwners(head),
        awaitDoubling(head),
        (_, _) -> loads.respond(name, TableCalls.visible(name, head)));
  }

  private CompletableFuture<Head> read() {
    return context.heads().head(name);
  }

  private CompletableFuture<Head> attempt(Head head) {
    if (request.sender().isAnsweredBy(head)) {
      return context.heads().marked(name, head);
    }
    Head.Table table = TableCalls.visible(name, head);
    Change.Once once = request.sender().once(head, context.loop());
    int buckets = table.progress().bucketRecords();
    if (!writersAwaited && buckets > 0 && request.commit().setsBuckets(2 * buckets)) {
      return awaitWriters(table).thenCompose(_ -> read()).thenCompose(this::attempt);
    }
    long waitingMs = context.loop().wallMs();
    if (request.sender().mayHaveGivenUp()) {
      throw new FirthException(
          ErrorCode.CONFLICT, "The commit was held up, and has not been made. Send it again");
    }
    CompletableFuture<Void> unfenced = request.sender().unfenced().get();
    // A snapshot that was planned by bounds that mislead then fails its own requirement.
    return (request.commit().addedSnapshots().isEmpty() ? Futures.done() : mender.mend(name, table))
        .thenCompose(_ -> prepare(head, table.uuid()))
        .thenCombine(
            unfenced,
            (ready, _) ->
                new Change.Outside(
                    once,
                    table.uuid(),
                    request.json(),
                    request.load() == null ? null : request.load().id(),
                    ready.roots(),
                    ready.imports(),
                    table.definition(),
                    waitingMs,
                    context.memoryBytes()))
        .thenCompose(change -> commits.submit(name, change))
        .exceptionallyCompose(
            error -> {
              // A doubling that refused this commit may have nobody left to finish it.
              var _ = awaitDoubling(head);
              return TableCalls.isConflict(error) ? maybeRetry(table, error) : failedFuture(error);
            });
  }

  /**
   * Writes that have waited for a handoff must not wait for a doubling too. If they cannot be
   * served in a handoff's time, then handoffs are not what holds them up.
   */
  private CompletableFuture<Void> awaitWriters(Head.Table table) {
    writersAwaited = true;
    TableRef ref = new TableRef(table.uuid(), name);
    CompletableFuture<Void> served =
        context.owners().awaitWriters(ref, table.progress().bucketRecords());
    return Futures.within(context.loop(), DOUBLING_MS, "Serving writers", served)
        .exceptionally(_ -> null);
  }

  private CompletableFuture<Prepared> prepare(Head head, UUID table) {
    if (prepared != null && prepared.table().equals(table)) {
      return completedFuture(prepared);
    }
    Head.Table found = TableCalls.visible(name, head);
    return checkFiles(found)
        .thenCompose(offsets -> checkOffsets(offsets, found))
        .thenCompose(
            _ -> KeptPartitions.check(context, name, found, request.commit().addedSnapshots()))
        .thenCompose(
            _ ->
                request.javaLibrary()
                    ? checkUnseenRows(found)
                    : new UnappliedDeletes(context, name, found)
                        .check(request.commit().addedSnapshots()))
        .thenCompose(_ -> thinner.rootsFor(name, head, request.commit()))
        .thenApply(
            roots -> {
              prepared =
                  new Prepared(table, roots, found.imported().count(), context.loop().nowMs());
              return prepared;
            });
  }

  /** A delete that must leave later files fails here too, and is then made by a rebase. */
  private CompletableFuture<Void> checkUnseenRows(Head.Table table) {
    return UnseenRows.check(context, statements, name, table, request.commit(), request.load())
        .thenAccept(
            verdict -> {
              asOfLoad = verdict.mayRebase();
              if (!verdict.mayCommit()) {
                throw UnseenRows.refusal(name, request.load());
              }
            });
  }

  private CompletableFuture<Void> checkOffsets(ForeignOffsets offsets, Head.Table table) {
    return request.commit().addedSnapshots().isEmpty()
        ? Futures.done()
        : context
            .heads()
            .definition(name, table)
            .thenAccept(found -> offsets.check(found, table.progress()));
  }

  private CompletableFuture<ForeignOffsets> checkFiles(Head.Table table) {
    return fileChecks.computeIfAbsent(
        table.uuid(),
        uuid ->
            completedFuture(new ForeignOffsets())
                .thenCompose(
                    offsets ->
                        AddedSnapshots.check(context, uuid, request.commit(), offsets::read)
                            .thenApply(_ -> offsets)));
  }

  /** Only the commit's own requirements can tell whether another that came first is in its way. */
  private CompletableFuture<Head> maybeRetry(Head.Table tried, Throwable conflict) {
    boolean overtaken =
        commits
                .latest(name)
                .visible(tried.uuid())
                .filter(table -> table.definition() != tried.definition())
                .isPresent()
            && prepared != null
            && context.loop().nowMs() - prepared.readyMs() < Timeouts.HANDOFF_MS;
    if (!overtaken) {
      prepared = null;
      if (!request.commit().removesSnapshots() || ++expiryTries >= EXPIRY_TRIES) {
        return maybeRebase(tried, conflict);
      }
      fileChecks.clear();
    }
    return read().exceptionallyCompose(_ -> failedFuture(conflict)).thenCompose(this::attempt);
  }

  /** A commit that lost to compaction has that held, so that the engine's next try gets in. */
  private CompletableFuture<Head> maybeRebase(Head.Table tried, Throwable conflict) {
    if ((request.javaLibrary() && !asOfLoad)
        || !request.commit().onlyChangesRowsOfMain(tried.uuid().toString())) {
      return failedFuture(conflict);
    }
    List<Snapshot> snapshots = request.commit().addedSnapshots();
    Rebase rebase =
        new Rebase(
            context,
            commits,
            name,
            snapshots,
            asOfLoad ? requireNonNull(request.load()).sequence() : Long.MAX_VALUE,
            request.sender()::mayHaveGivenUp,
            request.sender().requestId());
    return checkFiles(tried)
        .thenCompose(_ -> rebase.run(tried))
        .thenCompose(
            result ->
                switch (result) {
                  case Rebase.Result.Made(Head head) -> completedFuture(head);
                  case Rebase.Result.Refused _ -> failedFuture(conflict);
                  case Rebase.Result.Compacted _ ->
                      statements
                          .hold(name)
                          .handle(
                              (_, _) -> {
                                throw new FirthException(
                                    ErrorCode.CONFLICT,
                                    "Compaction has replaced a file that this commit removes, and now waits. Load the table and try again");
                              });
                });
  }

  /**
   * A write that follows the answer must not be taken by an owner that has the old definition. An
   * idle owner reads no head, so it is told of a new minimum of owners too.
   */
  private CompletableFuture<Void> awaitOwners(Head head) {
    Head.Table table = TableCalls.visible(name, head);
    return (request.commit().revises() || request.commit().changesMinOwners())
            && table.progress().buckets() > 0
        ? context.owners().announceRevision(new TableRef(table.uuid(), name))
        : Futures.done();
  }

  /** The commit stands however this ends, and the table's owners finish what is left. */
  private CompletableFuture<Void> awaitDoubling(Head head) {
    Head.Table table = TableCalls.visible(name, head);
    if (!table.progress().doubling()) {
      return Futures.done();
    }
    CompletableFuture<Void> doubled =
        context.owners().finishDoubling(new TableRef(table.uuid(), name));
    return Futures.within(context.loop(), DOUBLING_MS, "Doubling", doubled)
        .exceptionally(
            error -> {
              throw new FirthException(
                  ErrorCode.UNAVAILABLE,
                  "The doubling of %s has begun, but is not done yet. Send the commit again to wait for it"
                      .formatted(name),
                  error);
            });
  }
}
