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
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.apache.iceberg.TableMetadata;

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
        .thenCompose(
            _ ->
                context
                    .heads()
                    .listing()
                    .stable(Keys.heads(namespace), head -> head.listed().isPresent()))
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
    return lifecycle
        .drop(
            name,
            uuid == null ? null : TableRules.judge(() -> UUID.fromString(uuid)),
            purge,
            request.abandoned(),
            sender(request).requestId())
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
    // Staging serves to check a table too, so its own faults come before a missing namespace.
    return (creation.staged() ? lifecycle.check(name, creation.table()) : Futures.done())
        .thenCompose(_ -> vacancy(name, sender))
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

  /**
   * Every copy of a request has the same body and token, and a token's scopes never change. So a
   * refusal for either is settled at once. But a token may have been valid for an earlier copy.
   */
  CompletableFuture<ApiResponse> commit(TableName name, ApiRequest request) {
    Sender sender = sender(request);
    boolean importer =
        !request.access().allows(Access.Scope.ADMIN, name)
            && request.access().allows(Access.Scope.IMPORT, name)
            && request.access().allows(Access.Scope.READ, name);
    return Futures.done()
        .thenRun(
            () ->
                request.access().require(importer ? Access.Scope.IMPORT : Access.Scope.ADMIN, name))
        .thenApply(_ -> Bodies.text(request))
        .thenCompose(
            json ->
                context
                    .loop()
                    .compute(() -> new OutsideCommit(json))
                    .thenCompose(
                        commit ->
                            (importer ? admitImporter(name, request, commit) : Futures.done())
                                .thenApply(_ -> attempt(name, request, json, commit, sender))))
        .exceptionallyCompose(
            error ->
                failedFuture(
                    Futures.cause(error) instanceof FirthException e
                            && e.code() == ErrorCode.UNAUTHENTICATED
                        ? error
                        : new SettledRefusal(error)))
        .thenCompose(new CommitOutcome(context, commits, name, sender)::of);
  }

  /** A token for imports may give the table's empty fields their columns, and nothing else. */
  private CompletableFuture<Void> admitImporter(
      TableName name, ApiRequest request, OutsideCommit commit) {
    return context
        .heads()
        .head(name)
        .thenCompose(head -> context.heads().definition(name, visible(name, head)))
        .thenCompose(table -> context.loop().compute(() -> commit.onlyAddsEmptyFieldsOf(table)))
        .thenAccept(
            allowed -> {
              if (!allowed) {
                request.access().require(Access.Scope.ADMIN, name);
              }
            });
  }

  private CommitOutcome.Attempt attempt(
      TableName name, ApiRequest request, String json, OutsideCommit commit, Sender sender) {
    request.audit().changing("update table", name.toString(), commit.actions());
    return commit.creates()
        ? new StagedCreate(name, commit, sender)
        : new EngineCommit(
            context,
            commits,
            thinner,
            mender,
            statements,
            loads,
            name,
            new EngineCommit.Request(
                commit,
                json,
                sender,
                Statements.isFromJavaLibrary(request) || commit.isFromJavaLibrary(),
                LoadToken.of(request).orElse(null)));
  }

  /** For a request that has just been received. */
  Sender sender(ApiRequest request) {
    return new Sender(
        lifecycle,
        request.abandoned(),
        context.loop().nowMs(),
        IdempotencyKey.of(request),
        context.loop().nonce(),
        lifecycle.watchForFence());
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

  /** The commit that creates a staged table, with its first rows. */
  private final class StagedCreate implements CommitOutcome.Attempt {
    private final TableName name;
    private final OutsideCommit commit;
    private final Sender sender;

    StagedCreate(TableName name, OutsideCommit commit, Sender sender) {
      this.name = name;
      this.commit = commit;
      this.sender = sender;
    }

    @Override
    public CompletableFuture<Head> make() {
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
                      .thenCompose(table -> make(vacancy, table)));
    }

    private CompletableFuture<Head> make(Head vacancy, TableMetadata table) {
      return lifecycle
          .creation(name, vacancy, table)
          .thenCompose(
              change ->
                  AddedSnapshots.check(context, UUID.fromString(table.uuid()), commit, (_, _) -> {})
                      .thenCompose(_ -> submit(name, change, sender)));
    }

    @Override
    public boolean isRuledOutBy(Head head) {
      return false;
    }

    @Override
    public boolean wasMadeOn(Head head, Head.Table table) {
      return sender.hasCreated(head, table.uuid());
    }

    @Override
    public CompletableFuture<ApiResponse> respond(Head head) {
      return created(name, head, sender);
    }
  }

  private CompletableFuture<ApiResponse> create(
      TableName name, Change.Create change, Sender sender) {
    return submit(name, change, sender).thenCompose(head -> created(name, head, sender));
  }

  private CompletableFuture<Head> submit(TableName name, Change.Create change, Sender sender) {
    return commits.submit(name, change.withRequestId(sender.changeId()));
  }

  private CompletableFuture<ApiResponse> created(TableName name, Head head, Sender sender) {
    if (!sender.hasCreated(head, visible(name, head).uuid())) {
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
