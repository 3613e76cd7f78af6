package dev.firth.server.api;

import dev.firth.cluster.follow.Restores;
import dev.firth.node.Node;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Gate;
import dev.firth.runtime.Loop;
import dev.firth.runtime.MemoryUse;
import dev.firth.runtime.Peers;
import dev.firth.runtime.api.Access.Scope;
import dev.firth.runtime.api.ApiHandler;
import dev.firth.runtime.api.ApiRequest;
import dev.firth.runtime.api.ApiResponse;
import dev.firth.server.auth.AuditLog;
import dev.firth.server.auth.Caller;
import dev.firth.server.http.Router;
import dev.firth.server.ingest.Intake;
import dev.firth.server.status.ClusterSurvey;
import dev.firth.server.status.Metrics;
import dev.firth.server.status.NodeReports;
import dev.firth.server.status.StatusPage;
import dev.firth.server.status.Unfinished;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.TableName;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** The whole HTTP API, as docs/openapi.yaml describes it. */
public final class Routes {
  /** Three copies of the most IDs that a question may hold, at their longest, and room to spare. */
  private static final long QUESTION_BYTES = 16 << 20;

  /**
   * The catalog turns a body into a request, a table's metadata, its file, a head and an answer.
   */
  private static final int CATALOG_COPIES = 6;

  private static final int PRINTED_AT_ONCE = 8;

  private static final List<String> SENT_FILE_CALLS = List.of("sent-files", "find-sent-files");

  private final Router router = new Router();
  private final Gate printing = new Gate(PRINTED_AT_ONCE);
  private final Loop loop;
  private final Node node;
  private final NodeReports reports;
  private final Notice notice;
  private final Supplier<Optional<String>> trouble;
  private final Reads reads;
  private final JsonBodies bodies;

  /** Call it on the loop. */
  public Routes(
      Loop loop,
      Node node,
      Restores restores,
      Peers peers,
      Intake intake,
      NodeReports reports,
      Unfinished unfinished,
      Metrics metrics,
      Notice notice,
      Supplier<Optional<String>> trouble,
      Supplier<CompletableFuture<Void>> drain) {
    this.loop = loop;
    this.node = node;
    this.notice = notice;
    this.trouble = trouble;
    reads = new Reads(loop, intake.budget().limit() / 4);
    bodies = new JsonBodies(loop, MemoryUse.CALLS.of(intake.budget().limit()));
    this.reports = reports;
    router.onRefusedWrite(intake.stats()::refused);
    addTables(intake);
    addFollowers(new FollowApi(loop, node, node.stamps(restores), notice, intake.budget()));
    mount(
        "/iceberg/**",
        (caller, path) ->
            caller.allowsAnywhere(kindOf(path) == Reads.Kind.LOAD ? Scope.IMPORT : Scope.ADMIN),
        CATALOG_COPIES,
        path -> path,
        node::catalog);
    mount(
        "/api/imports/**",
        Routes::maySendToImports,
        1,
        path -> path.stream().limit(1).toList(),
        node::imports);
    addStatus(new ClusterSurvey(loop, peers, node, reports, unfinished), metrics);
    addUpgrade();
    Router.Endpoint draining =
        json(
            (_, caller) -> {
              caller.require(Scope.ADMIN, null);
              String name = reports.latest().self().name();
              return drain.get().thenApply(_ -> Map.of("drained", name));
            });
    router.add("POST", "/api/drain", (Router.Drain) draining::handle);
  }

  public Router router() {
    return router;
  }

  private void addTables(Intake intake) {
    TableApi tables = new TableApi(loop, node, intake.targets(), () -> reports.latest().members());
    router.add("POST", "/api/tables/*/writes", new WriteApi(intake));
    router.add(
        "GET",
        "/api/tables",
        (request, caller, io) -> read(List.of(), request, io, () -> tables.list(request, caller)));
    json("GET", "/api/tables/*", tables::describe);
    json("GET", "/api/tables/*/buckets", (sent, caller) -> tables.buckets(hurried(sent), caller));
    Router.Endpoint erasures = audited((request, caller, _) -> erasures(request, caller));
    router.add(
        "GET",
        "/api/tables/*/erasures",
        (request, _, _) ->
            reads.run(
                Reads.Kind.OTHER, request.path(), request, _ -> node.erasures().handle(request)));
    List.of("GET", "PUT", "DELETE")
        .forEach(method -> router.add(method, "/api/tables/*/erasures/*", erasures));
    json(
        "POST",
        "/api/tables/*/written",
        (request, caller) -> {
          caller.requireAny(TableName.parse(request.path().getFirst()));
          return bodies
              .measure(request.body(), 1, QUESTION_BYTES)
              .thenCompose(
                  bytes -> intake.budget().during(bytes, () -> tables.written(request, caller)));
        });
  }

  private void addUpgrade() {
    json(
        "GET",
        "/api/upgrade",
        (_, caller) -> {
          caller.require(Scope.READ, null);
          return node.upgradeStatus();
        });
    router.add(
        "POST",
        "/api/upgrade/finish",
        audited(
            json(
                (request, caller) -> {
                  caller.require(Scope.ADMIN, null);
                  request.audit().changing("finish", "upgrade", List.of());
                  return node.finishUpgrade();
                })));
  }

  private void addFollowers(FollowApi follow) {
    router.add("GET", "/api/tables/*/buckets/*/rows", follow::rows);
    router.add("POST", "/api/tables/*/rows", follow::rowsOfMany);
    router.add(
        "GET",
        "/api/tables/*/offsets",
        (request, caller, io) -> {
          TableName name = FollowApi.readable(request, caller);
          return read(request.path(), request, io, () -> follow.offsets(request, name));
        });
  }

  /** The audit line leaves out the condition, which may be personal data. */
  private CompletableFuture<ApiResponse> erasures(ApiRequest request, Caller caller) {
    if (request.method().matches("PUT|DELETE")) {
      TableName table = TableName.parse(request.path().getFirst());
      caller.require(Scope.ADMIN, table);
      String action = request.method().equals("PUT") ? "erase" : "cancel erasure";
      request.audit().changing(action, table.toString(), List.of(request.path().getLast()));
    }
    return Futures.enter(loop, () -> node.erasures().handle(request));
  }

  private static Router.Endpoint audited(Router.Endpoint endpoint) {
    return (request, caller, io) ->
        AuditLog.around(caller, audit -> endpoint.handle(request.withAudit(audit), caller, io));
  }

  private void addStatus(ClusterSurvey survey, Metrics metrics) {
    StatusPage.addTo(router);
    router.addPublic("/health", (_, _, _) -> Futures.callOn(loop, this::health));
    router.addPublic("/ready", (_, _, _) -> Futures.callOn(loop, this::readiness));
    router.add(
        "GET",
        "/metrics",
        (_, caller, io) -> {
          caller.require(Scope.READ, null);
          return Futures.enter(loop, () -> inTurn(() -> metrics.scrape(io)));
        });
    router.add(
        "GET",
        "/api/status",
        (_, caller, io) -> {
          caller.require(Scope.READ, null);
          return Futures.enter(loop, () -> inTurn(() -> printNow(node.status(), io)));
        });
    router.add(
        "GET",
        "/api/cluster",
        (request, caller, io) -> {
          caller.require(Scope.READ, null);
          int from = firstNode(request);
          String filter = request.query().getOrDefault("filter", "");
          return read(List.of(), request, io, () -> survey.take(from, filter));
        });
  }

  /** It runs on the loop, so a node whose loop has hung gives no answer. */
  private ApiResponse health() {
    return trouble
        .get()
        .map(why -> ApiResponse.json(503, Map.of("alive", false, "reason", why)))
        .orElseGet(() -> ApiResponse.json(200, Map.of("alive", true)));
  }

  private ApiResponse readiness() {
    boolean ready = notice.answerProbe(node.ready() && trouble.get().isEmpty());
    return ApiResponse.json(ready ? 200 : 503, Map.of("ready", ready));
  }

  private static int firstNode(ApiRequest request) {
    String from = request.query().getOrDefault("from", "0");
    if (!from.matches("[0-9]{1,9}")) {
      throw new FirthException(ErrorCode.INVALID, "'from' must be a whole number");
    }
    return Integer.parseInt(from);
  }

  /**
   * The calls on sent files are those of {@code firth write}. One robot's token may not make them,
   * since they concern the files of all writers.
   */
  private static boolean maySendToImports(Caller caller, List<String> path) {
    boolean onSentFiles = path.size() == 2 && SENT_FILE_CALLS.contains(path.getLast());
    return onSentFiles
        ? caller.allowsAnywhere(Scope.WRITE) && caller.key() == null
        : caller.allowsAnywhere(Scope.IMPORT);
  }

  /** A body reaches the handler only from a caller who may make that call on some table. */
  private void mount(
      String pattern,
      BiPredicate<Caller, List<String>> maySendBody,
      int copies,
      UnaryOperator<List<String>> subject,
      Supplier<ApiHandler> handler) {
    router.add(
        "*",
        pattern,
        audited(
            (sent, caller, _) -> {
              boolean isRead = sent.method().equals("GET") || sent.method().equals("HEAD");
              // The handler words the refusal, and gets nothing to parse before that.
              ApiRequest request =
                  !isRead && maySendBody.test(caller, sent.path()) ? sent : withoutBody(sent);
              if (isRead) {
                return reads.run(
                    kindOf(request.path()),
                    subject.apply(request.path()),
                    request,
                    endTurn -> handler.get().handle(hurried(request).withFreeRoom(endTurn)));
              }
              return Futures.enter(
                  loop,
                  request.body().length == 0
                      ? () -> handler.get().handle(request)
                      : () ->
                          bodies.parsingUntilFreed(
                              subject.apply(request.path()),
                              request.body(),
                              copies,
                              free -> handler.get().handle(request.withFreeRoom(free))));
            }));
  }

  /**
   * A read that waits ends early on a node that is leaving, as it does once its client has gone.
   */
  private ApiRequest hurried(ApiRequest read) {
    return read.withAbandoned(() -> read.abandoned().getAsBoolean() || notice.given());
  }

  /** A table's path in the catalog is {@code v1/namespaces/N/tables/T}. */
  private static Reads.Kind kindOf(List<String> path) {
    boolean isTable =
        path.size() == 5 && path.get(1).equals("namespaces") && path.get(3).equals("tables");
    return isTable ? Reads.Kind.LOAD : Reads.Kind.OTHER;
  }

  private static ApiRequest withoutBody(ApiRequest sent) {
    return new ApiRequest(
        sent.method(),
        sent.path(),
        sent.query(),
        sent.headers(),
        new byte[0],
        sent.access(),
        sent.abandoned(),
        sent.freeRoom(),
        sent.audit());
  }

  /** Adds an action that runs on the loop, and whose result is sent as JSON. */
  private void json(
      String method, String pattern, BiFunction<ApiRequest, Caller, CompletableFuture<?>> action) {
    router.add(method, pattern, json(action));
  }

  private Router.Endpoint json(BiFunction<ApiRequest, Caller, CompletableFuture<?>> action) {
    return (request, caller, io) ->
        Futures.enter(loop, () -> action.apply(request, caller))
            .thenComposeAsync(result -> print(result, io), loop);
  }

  /** A read keeps its turn until it is printed, so that results cannot pile up. */
  private CompletableFuture<ApiResponse> read(
      List<String> about, ApiRequest request, Executor io, Supplier<CompletableFuture<?>> work) {
    return reads.run(
        Reads.Kind.OTHER,
        about,
        request,
        _ -> work.get().thenComposeAsync(result -> print(result, io), loop));
  }

  private CompletableFuture<ApiResponse> print(Object result, Executor io) {
    return inTurn(() -> printNow(result, io));
  }

  private static CompletableFuture<ApiResponse> printNow(Object result, Executor io) {
    return Futures.callOn(io, () -> ApiResponse.json(200, result));
  }

  /** A burst's answers are ready together, and count against the budget only once they are sent. */
  private CompletableFuture<ApiResponse> inTurn(Supplier<CompletableFuture<ApiResponse>> answer) {
    return printing.run(1, () -> answer.get().whenCompleteAsync((_, _) -> {}, loop));
  }
}
