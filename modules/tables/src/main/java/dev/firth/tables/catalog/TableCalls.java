package dev.firth.tables.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.firth.runtime.Futures;
import dev.firth.runtime.api.Access;
import dev.firth.runtime.api.ApiRequest;
import dev.firth.runtime.api.ApiResponse;
import dev.firth.tables.commit.Change;
import dev.firth.tables.commit.Commits;
import dev.firth.tables.commit.Context;
import dev.firth.tables.commit.Lifecycle;
import dev.firth.tables.commit.Refusals;
import dev.firth.tables.head.Head;
import dev.firth.tables.head.Keys;
import dev.firth.tables.head.Metadata;
import dev.firth.tables.history.Thinner;
import dev.firth.tables.rules.OutsideCommit;
import dev.firth.tables.rules.TableRules;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.TableName;
import dev.firth.wire.TableRef;
import java.util.Arrays;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** The catalog's calls on tables. Loading one takes the read scope, and changing one an admin. */
final class TableCalls {
  /** A doubling is a handoff of every bucket, which takes at most this long. */
  private static final long DOUBLING_MS = 15_000;

  /** An expiry can lose a race with Firth's own thinning, and not every engine tries again. */
  private static final int EXPIRY_TRIES = 3;

  private final Context context;
  private final Commits commits;
  private final Thinner thinner;
  private final Namespaces namespaces;
  private final Loads loads;
  private final Lifecycle lifecycle;

  TableCalls(
      Context context, Commits commits, Thinner thinner, Namespaces namespaces, Loads loads) {
    this.context = context;
    this.commits = commits;
    this.thinner = thinner;
    this.namespaces = namespaces;
    this.loads = loads;
    this.lifecycle = new Lifecycle(context, commits);
  }

  /** Lists the tables on which the token has any scope. */
  CompletableFuture<ApiResponse> list(String namespace, ApiRequest request) {
    return namespaces
        .load(namespace)
        .thenCompose(_ -> context.heads().names(Keys.heads(namespace), h -> h.listed().isPresent()))
        .thenApply(
            names ->
                names.stream()
                    .filter(
                        name ->
                            Arrays.stream(Access.Scope.values())
                                .anyMatch(scope -> request.access().allows(scope, name)))
                    .map(name -> Map.of("namespace", Bodies.levels(namespace), "name", name.name()))
                    .toList())
        .thenApply(tables -> ApiResponse.json(200, Map.of("identifiers", tables)));
  }

  CompletableFuture<ApiResponse> load(TableName name, ApiRequest request) {
    if ("uuid".equals(request.query().get("only"))) {
      return uuid(name, request);
    }
    request.access().require(Access.Scope.READ, name);
    return loads.load(name, request);
  }

  /** What a drop should name. It needs only the head, so a damaged table answers too. */
  private CompletableFuture<ApiResponse> uuid(TableName name, ApiRequest request) {
    request.access().require(Access.Scope.ADMIN, name);
    return context
        .heads()
        .read(name)
        .thenApply(
            stored -> stored.head().visible().orElseThrow(() -> Refusals.noSuchTable(name)).uuid())
        .thenApply(uuid -> ApiResponse.json(200, Map.of("metadata", Map.of("table-uuid", uuid))));
  }

  CompletableFuture<ApiResponse> exists(TableName name, ApiRequest request) {
    request.access().require(Access.Scope.READ, name);
    return context
        .heads()
        .read(name)
        .thenApply(stored -> visible(name, stored.head()))
        .thenApply(_ -> Bodies.NO_CONTENT);
  }

  CompletableFuture<ApiResponse> drop(TableName name, ApiRequest request) {
    request.access().require(Access.Scope.ADMIN, name);
    boolean purge = Boolean.parseBoolean(request.query().get("purgeRequested"));
    String uuid = request.query().get("tableUuid");
    return (uuid == null
            ? lifecycle.drop(name, purge, request.abandoned())
            : lifecycle.drop(
                new TableRef(TableRules.judge(() -> UUID.fromString(uuid)), name),
                purge,
                request.abandoned()))
        .thenApply(_ -> Bodies.NO_CONTENT);
  }

  /** A staged table gets Firth's columns at its commit, as the engine writes those it asked for. */
  CompletableFuture<ApiResponse> create(String namespace, ApiRequest request) {
    request.access().requireAnywhere(Access.Scope.ADMIN);
    return context
        .loop()
        .compute(() -> Bodies.creation(Bodies.parse(request)))
        .thenCompose(creation -> create(namespace, creation, request));
  }

  private CompletableFuture<ApiResponse> create(
      String namespace, Bodies.Creation creation, ApiRequest request) {
    TableName name = new TableName(namespace, creation.name());
    request.access().require(Access.Scope.ADMIN, name);
    return vacancy(name)
        .thenCompose(
            vacancy ->
                lifecycle
                    .stage(name, vacancy, creation.table(), creation.order())
                    .thenCompose(
                        table ->
                            lifecycle
                                .creation(name, vacancy, table)
                                .thenCompose(
                                    change ->
                                        creation.staged()
                                            ? completedFuture(loads.staged(Metadata.of(table)))
                                            : create(name, change))));
  }

  CompletableFuture<ApiResponse> commit(TableName name, ApiRequest request) {
    request.access().require(Access.Scope.ADMIN, name);
    String json = new String(request.body(), UTF_8);
    long receivedMs = context.loop().nowMs();
    BooleanSupplier givenUp = () -> lifecycle.mayBeGivenUp(request.abandoned(), receivedMs);
    return context
        .loop()
        .compute(() -> new OutsideCommit(json))
        .thenCompose(
            commit ->
                commit.creates()
                    ? createStaged(name, commit)
                    : update(name, commit, json, givenUp));
  }

  private CompletableFuture<Head> vacancy(TableName name) {
    return namespaces.load(name.namespace()).thenCompose(_ -> lifecycle.vacancy(name));
  }

  private CompletableFuture<ApiResponse> createStaged(TableName name, OutsideCommit commit) {
    return vacancy(name)
        .exceptionallyCompose(
            error ->
                failedFuture(
                    isConflict(error)
                        ? new FirthException(
                            ErrorCode.CONFLICT, "Requirement failed: table already exists", error)
                        : error))
        .thenCompose(
            vacancy ->
                context
                    .loop()
                    .compute(commit::create)
                    .thenCompose(
                        table ->
                            lifecycle
                                .creation(name, vacancy, table)
                                .thenCompose(
                                    change ->
                                        AddedSnapshots.check(
                                                context, UUID.fromString(table.uuid()), commit)
                                            .thenCompose(_ -> create(name, change)))));
  }

  private CompletableFuture<ApiResponse> create(TableName name, Change.Create change) {
    return commits
        .submit(name, change)
        .thenCompose(
            head -> namespaces.ensure(name.namespace()).thenCompose(_ -> respond(name, head)));
  }

  private CompletableFuture<ApiResponse> update(
      TableName name, OutsideCommit commit, String json, BooleanSupplier givenUp) {
    return submit(name, commit, json, givenUp, commit.removesSnapshots() ? EXPIRY_TRIES : 1)
        .thenCompose(
            head ->
                Futures.both(
                    awaitOwners(name, commit, head),
                    awaitDoubling(name, head),
                    (_, _) -> respond(name, head)));
  }

  /** A write that follows the answer must not be taken by an owner that has the old definition. */
  private CompletableFuture<Void> awaitOwners(TableName name, OutsideCommit commit, Head head) {
    Head.Table table = visible(name, head);
    return commit.revises() && table.progress().buckets() > 0
        ? context.owners().announceRevision(new TableRef(table.uuid(), name))
        : Futures.done();
  }

  private CompletableFuture<Head> submit(
      TableName name, OutsideCommit commit, String json, BooleanSupplier givenUp, int tries) {
    return context
        .heads()
        .read(name)
        .thenCompose(
            stored -> {
              UUID uuid = visible(name, stored.head()).uuid();
              if (givenUp.getAsBoolean()) {
                throw new FirthException(
                    ErrorCode.CONFLICT,
                    "The commit was held up, and has not been made. Send it again");
              }
              Change.Once once = Change.Once.after(stored.head(), context.loop());
              return AddedSnapshots.check(context, uuid, commit)
                  .thenCompose(_ -> thinner.rootsFor(name, stored.head(), commit))
                  .thenCompose(
                      roots -> commits.submit(name, new Change.Outside(once, uuid, json, roots)))
                  .whenComplete(
                      (_, error) -> {
                        // A doubling that refused this commit may have nobody left to finish it.
                        if (error != null) {
                          var _ = awaitDoubling(name, stored.head());
                        }
                      });
            })
        .exceptionallyCompose(
            error ->
                tries > 1 && isConflict(error)
                    ? submit(name, commit, json, givenUp, tries - 1)
                    : failedFuture(error));
  }

  private static boolean isConflict(Throwable error) {
    return Futures.cause(error) instanceof FirthException e && e.code() == ErrorCode.CONFLICT;
  }

  /** The commit stands however this ends, and the table's owners finish what is left. */
  private CompletableFuture<Void> awaitDoubling(TableName name, Head head) {
    Head.Table table = visible(name, head);
    if (!table.progress().doubling()) {
      return Futures.done();
    }
    CompletableFuture<Void> doubled =
        context.owners().finishDoubling(new TableRef(table.uuid(), name));
    return Futures.within(context.loop(), DOUBLING_MS, "Doubling", doubled)
        .exceptionally(_ -> null);
  }

  private CompletableFuture<ApiResponse> respond(TableName name, Head head) {
    return loads.respond(name, visible(name, head));
  }

  private static Head.Table visible(TableName name, Head head) {
    return head.listed().orElseThrow(() -> Refusals.noSuchTable(name));
  }
}
