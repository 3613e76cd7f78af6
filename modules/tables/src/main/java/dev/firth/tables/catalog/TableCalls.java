package dev.firth.tables.catalog;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.firth.runtime.Futures;
import dev.firth.runtime.api.Access;
import dev.firth.runtime.api.ApiRequest;
import dev.firth.runtime.api.ApiResponse;
import dev.firth.runtime.api.LoadToken;
import dev.firth.tables.Head;
import dev.firth.tables.commit.BoundsMender;
import dev.firth.tables.commit.Change;
import dev.firth.tables.commit.Commits;
import dev.firth.tables.commit.Context;
import dev.firth.tables.commit.Lifecycle;
import dev.firth.tables.commit.Refusals;
import dev.firth.tables.history.Thinner;
import dev.firth.tables.iceberg.Keys;
import dev.firth.tables.iceberg.Metadata;
import dev.firth.tables.rules.OutsideCommit;
import dev.firth.tables.rules.TableRules;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.TableName;
import dev.firth.wire.TableRef;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/** The catalog's calls on tables. Loading one takes the read scope, and changing one an admin. */
final class TableCalls {
  private final Context context;
  private final Commits commits;
  private final Thinner thinner;
  private final BoundsMender mender;
  private final Namespaces namespaces;
  private final Loads loads;
  private final Statements statements;
  private final Lifecycle lifecycle;

  TableCalls(
      Context context,
      Commits commits,
      Thinner thinner,
      BoundsMender mender,
      Namespaces namespaces,
      Loads loads,
      Statements statements) {
    this.statements = statements;
    this.context = context;
    this.commits = commits;
    this.thinner = thinner;
    this.mender = mender;
    this.namespaces = namespaces;
    this.loads = loads;
    this.lifecycle = new Lifecycle(context, commits);
  }

  CompletableFuture<ApiResponse> list(String namespace, ApiRequest request) {
    return namespaces
        .require(namespace)
        .thenCompose(_ -> context.heads().listing().listed(Keys.heads(namespace)))
        .thenApply(names -> Bodies.identifiers(names, request));
  }

  CompletableFuture<ApiResponse> load(TableName name, ApiRequest request) {
    if ("uuid".equals(request.query().get("only"))) {
      return uuid(name, request);
    }
    request.access().require(Access.Scope.READ, name);
    return loads
        .loadOrWait(name, request)
        // The token may have expired, or been revoked, during a wait.
        .whenComplete((_, _) -> request.access().require(Access.Scope.READ, name))
        .thenCompose(
            first ->
                statements
                    .holdAfterLoad(name, request)
                    .thenCompose(
                        held -> held ? loads.load(name, request) : completedFuture(first)));
  }

  /** What a drop should name. It needs only the head, so a damaged table answers too. */
  private CompletableFuture<ApiResponse> uuid(TableName name, ApiRequest request) {
    request.access().require(Access.Scope.ADMIN, name);
    return context
        .heads()
        .head(name)
        .thenApply(head -> head.visible().orElseThrow(() -> Refusals.noSuchTable(name)).uuid())
        .thenApply(uuid -> ApiResponse.json(200, Map.of("metadata", Map.of("table-uuid", uuid))));
  }

  CompletableFuture<ApiResponse> exists(TableName name, ApiRequest request) {
    request.access().require(Access.Scope.READ, name);
    return context
        .heads()
        .head(name)
        .thenApply(head -> visible(name, head))
        .thenApply(_ -> Bodies.NO_CONTENT);
  }

  CompletableFuture<ApiResponse> drop(TableName name, ApiRequest request) {
    request.access().require(Access.Scope.ADMIN, name);
    boolean purge = Boolean.parseBoolean(request.query().get("purgeRequested"));
    String uuid = request.query().get("tableUuid");
    request.audit().changing("drop table", name.toString(), purge ? List.of("purge") : List.of());
    return (uuid == null
            ? lifecycle.drop(name, purge, request.abandoned(), sender(request).requestId())
            : lifecycle.drop(
                new TableRef(TableRules.judge(() -> UUID.fromString(uuid)), name),
                purge,
                request.abandoned()))
        .thenApply(_ -> Bodies.NO_CONTENT);
  }

  /** A staged table gets Firth's columns at its commit, as the engine writes those it asked for. */
  CompletableFuture<ApiResponse> create(String namespace, ApiRequest request) {
    request.access().requireAnywhere(Access.Scope.ADMIN);
    Sender sender = sender(request);
    return context
        .loop()
        .compute(() -> Bodies.creation(Bodies.parse(request)))
        .thenCompose(creation -> create(namespace, creation, request, sender));
  }

  private CompletableFuture<ApiResponse> create(
      String namespace, Bodies.Creation creation, ApiRequest request, Sender sender) {
    TableName name = new TableName(namespace, creation.name());
    request.access().require(Access.Scope.ADMIN, name);
    if (!creation.staged()) {
      request.audit().changing("create table", name.toString(), List.of());
    }
    return vacancy(name, sender)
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
                                            : create(name, change, sender))))
        .exceptionallyCompose(error -> unlessCreated(name, sender, error));
  }

  CompletableFuture<ApiResponse> commit(TableName name, ApiRequest request) {
    request.access().require(Access.Scope.ADMIN, name);
    String json = Bodies.text(request);
    Sender sender = sender(request);
    return context
        .loop()
        .compute(() -> new OutsideCommit(json))
        .thenApply(
            commit -> {
              request.audit().changing("update table", name.toString(), commit.actions());
              return commit;
            })
        .thenCompose(
            commit ->
                commit.creates()
                    ? createStaged(name, commit, sender)
                        .exceptionallyCompose(error -> unlessCreated(name, sender, error))
                    : new EngineCommit(
                            context,
                            commits,
                            thinner,
                            mender,
                            statements,
                            name,
                            new EngineCommit.Request(
                                commit,
                                json,
                                sender,
                                Statements.isFromJavaLibrary(request) || commit.isFromJavaLibrary(),
                                LoadToken.of(request).orElse(null)))
                        .run()
                        .thenCompose(head -> respond(name, head)));
  }

  /** For a request that has just been received. */
  Sender sender(ApiRequest request) {
    return new Sender(
        lifecycle, request.abandoned(), context.loop().nowMs(), IdempotencyKey.of(request));
  }

  private CompletableFuture<Head> vacancy(TableName name, Sender sender) {
    return namespaces
        .require(name.namespace())
        .thenCompose(_ -> lifecycle.vacancy(name))
        .thenApply(
            vacancy -> {
              if (sender.isAnsweredBy(vacancy)) {
                // It created a table that has been dropped since.
                throw Refusals.noSuchTable(name);
              }
              sender.requireWaiting();
              return vacancy;
            });
  }

  private CompletableFuture<ApiResponse> createStaged(
      TableName name, OutsideCommit commit, Sender sender) {
    return vacancy(name, sender)
        .exceptionallyCompose(
            error ->
                failedFuture(
                    isConflict(error) && context.heads().cached(name).head().view() == null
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
                                                context,
                                                UUID.fromString(table.uuid()),
                                                commit,
                                                (_, _) -> {})
                                            .thenCompose(_ -> create(name, change, sender)))));
  }

  private CompletableFuture<ApiResponse> create(
      TableName name, Change.Create change, Sender sender) {
    return commits
        .submit(name, change.withRequestId(sender.requestId()))
        .thenCompose(head -> created(name, head, sender));
  }

  private CompletableFuture<ApiResponse> created(TableName name, Head head, Sender sender) {
    if (!sender.mayHaveCreated(head, visible(name, head).uuid())) {
      throw Refusals.noSuchTable(name);
    }
    return namespaces.ensure(name.namespace()).thenCompose(_ -> respond(name, head));
  }

  /** The table that is in a create's way may be that of an earlier copy of the request. */
  private CompletableFuture<ApiResponse> unlessCreated(
      TableName name, Sender sender, Throwable error) {
    if (!isConflict(error) || sender.key().isEmpty()) {
      return failedFuture(error);
    }
    return context
        .heads()
        .head(name)
        .thenCompose(
            head -> sender.isAnsweredBy(head) ? created(name, head, sender) : failedFuture(error));
  }

  static boolean isConflict(Throwable error) {
    return Futures.cause(error) instanceof FirthException e && e.code() == ErrorCode.CONFLICT;
  }

  private CompletableFuture<ApiResponse> respond(TableName name, Head head) {
    return loads.respond(name, visible(name, head));
  }

  static Head.Table visible(TableName name, Head head) {
    return head.listed().orElseThrow(() -> Refusals.noSuchTable(name));
  }
}
