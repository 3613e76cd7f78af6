package dev.firth.tables.catalog;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.runtime.Futures;
import dev.firth.runtime.api.Access;
import dev.firth.runtime.api.ApiHandler;
import dev.firth.runtime.api.ApiRequest;
import dev.firth.runtime.api.ApiResponse;
import dev.firth.runtime.api.IcebergCall;
import dev.firth.runtime.api.IcebergCall.Problem;
import dev.firth.tables.RequestIds;
import dev.firth.tables.commit.BoundsMender;
import dev.firth.tables.commit.Commits;
import dev.firth.tables.commit.Context;
import dev.firth.tables.history.Thinner;
import dev.firth.tables.latest.LatestTables;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.TableName;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.iceberg.exceptions.AlreadyExistsException;
import org.apache.iceberg.exceptions.NamespaceNotEmptyException;
import org.apache.iceberg.exceptions.NoSuchNamespaceException;
import org.apache.iceberg.exceptions.NoSuchViewException;
import org.apache.iceberg.exceptions.UnprocessableEntityException;
import org.apache.iceberg.rest.Endpoint;
import org.apache.iceberg.rest.RESTCatalogProperties;
import org.apache.iceberg.rest.ResourcePaths;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The Iceberg REST catalog: routes its calls, and gives errors Iceberg's shape. */
public final class RestCatalog implements ApiHandler {
  private static final Logger LOG = LoggerFactory.getLogger(RestCatalog.class);

  /** Only its reports tell what an application has read, and so what it may overwrite. */
  private static final Map<String, String> WRITERS_CONFIG =
      Map.of(RESTCatalogProperties.METRICS_REPORTING_ENABLED, "true");

  private interface Call {
    CompletableFuture<ApiResponse> answer(ApiRequest request);
  }

  private final Map<Endpoint, Call> calls = new LinkedHashMap<>();
  private final List<String> standardEndpoints;
  private final Loads loads;
  private final Map<String, String> readerConfig;

  public RestCatalog(
      Context context,
      Commits commits,
      Thinner thinner,
      BoundsMender mender,
      LatestTables latestTables,
      Map<String, String> readerConfig,
      long memoryBytes,
      long graceMs) {
    this.readerConfig = readerConfig;
    ConsumerCalls consumers = new ConsumerCalls(context);
    loads = new Loads(context, commits, thinner, mender, consumers, memoryBytes);
    Namespaces stored = new Namespaces(context);
    NamespaceCalls namespaces = new NamespaceCalls(stored, context.root());
    Statements statements = new Statements(context, commits, graceMs);
    TableCalls tables =
        new TableCalls(context, commits, thinner, mender, stored, loads, statements);
    LatestLoads latest = new LatestLoads(context, latestTables);
    calls.put(Endpoint.V1_LOAD_TABLE, r -> latest.route(table(r), r, tables::load, latest::load));
    calls.put(
        Endpoint.V1_TABLE_EXISTS,
        r ->
            latest.route(
                table(r),
                r,
                tables::exists,
                source -> latest.load(source).thenApply(_ -> Bodies.NO_CONTENT)));
    calls.put(Endpoint.V1_UPDATE_TABLE, r -> tables.commit(table(r), r));
    calls.put(
        Endpoint.V1_REPORT_METRICS,
        r ->
            latest.route(
                table(r), r, statements::report, source -> statements.reportOnLatest(source, r)));
    calls.put(Endpoint.V1_DELETE_TABLE, r -> tables.drop(table(r), r));
    calls.put(Endpoint.V1_LIST_TABLES, r -> tables.list(visibleNamespace(r), r));
    calls.put(Endpoint.V1_CREATE_TABLE, r -> tables.create(namespace(r), r));
    calls.put(Endpoint.V1_LIST_NAMESPACES, namespaces::list);
    calls.put(Endpoint.V1_CREATE_NAMESPACE, r -> namespaces.create(r, tables.sender(r)));
    calls.put(Endpoint.V1_LOAD_NAMESPACE, r -> namespaces.load(visibleNamespace(r), r));
    calls.put(Endpoint.V1_NAMESPACE_EXISTS, r -> namespaces.exists(visibleNamespace(r)));
    calls.put(
        Endpoint.V1_UPDATE_NAMESPACE, r -> namespaces.update(namespace(r), r, tables.sender(r)));
    calls.put(
        Endpoint.V1_DELETE_NAMESPACE, r -> namespaces.drop(namespace(r), r, tables.sender(r)));
    ViewCalls views = new ViewCalls(context, stored);
    calls.put(Endpoint.V1_LOAD_VIEW, r -> views.load(table(r), r));
    calls.put(
        Endpoint.V1_VIEW_EXISTS, r -> views.load(table(r), r).thenApply(_ -> Bodies.NO_CONTENT));
    calls.put(Endpoint.V1_LIST_VIEWS, r -> views.list(visibleNamespace(r), r));
    calls.put(Endpoint.V1_CREATE_VIEW, r -> views.create(namespace(r), r, tables.sender(r)));
    calls.put(Endpoint.V1_UPDATE_VIEW, r -> views.update(table(r), r, tables.sender(r)));
    calls.put(Endpoint.V1_DELETE_VIEW, r -> views.drop(table(r), r, tables.sender(r)));
    calls.put(
        Endpoint.V1_RENAME_VIEW,
        r -> new RenameCall(context, stored, r, tables.sender(r), true).run());
    calls.put(
        Endpoint.V1_RENAME_TABLE,
        r -> new RenameCall(context, stored, r, tables.sender(r), false).run());
    standardEndpoints = calls.keySet().stream().map(Endpoint::toString).toList();
    String all = ResourcePaths.V1_TABLE + "/consumers";
    String one = all + "/{consumer}";
    calls.put(Endpoint.create("GET", all), r -> consumers.list(table(r), r));
    calls.put(
        Endpoint.create("PUT", one), r -> consumers.setPosition(table(r), r.path().getLast(), r));
    calls.put(
        Endpoint.create("DELETE", one), r -> consumers.delete(table(r), r.path().getLast(), r));
  }

  @Override
  public CompletableFuture<ApiResponse> handle(ApiRequest request) {
    return Futures.done().thenCompose(_ -> route(request)).exceptionally(e -> error(request, e));
  }

  public void forgetIdle() {
    loads.forgetIdle();
  }

  private CompletableFuture<ApiResponse> route(ApiRequest request) {
    if (request.method().equals("GET") && request.path().equals(List.of("v1", "config"))) {

      return completedFuture(
          ApiResponse.json(
              200,
              Map.of(
                  "defaults",
                  readerConfig,
                  "overrides",
                  request.access().allowsAnywhere(Access.Scope.ADMIN) ? WRITERS_CONFIG : Map.of(),
                  "endpoints",
                  standardEndpoints,
                  "idempotency-key-lifetime",
                  RequestIds.LIFETIME.toString())));
    }
    for (Map.Entry<Endpoint, Call> call : calls.entrySet()) {
      if (matches(call.getKey(), request)) {
        return call.getValue().answer(request);
      }
    }
    throw new UnsupportedOperationException(
        "Firth's catalog has no %s /%s"
            .formatted(request.method(), String.join("/", request.path())));
  }

  private static boolean matches(Endpoint endpoint, ApiRequest request) {
    if (!endpoint.httpMethod().equals(request.method())) {
      return false;
    }
    String[] pattern = endpoint.path().replace("/{prefix}", "").substring(1).split("/", -1);
    List<String> path = request.path();
    return pattern.length == path.size()
        && IntStream.range(0, pattern.length)
            .allMatch(i -> pattern[i].startsWith("{") || pattern[i].equals(path.get(i)));
  }

  private static String namespace(ApiRequest request) {
    return Bodies.namespace(request.path().get(2));
  }

  private static String visibleNamespace(ApiRequest request) {
    return NamespaceCalls.requireVisible(namespace(request), request);
  }

  private static TableName table(ApiRequest request) {
    return new TableName(namespace(request), request.path().get(4));
  }

  private static ApiResponse error(ApiRequest request, Throwable thrown) {
    boolean settled = Futures.cause(thrown) instanceof SettledRefusal;
    Throwable error =
        Futures.cause(thrown) instanceof SettledRefusal refusal
            ? refusal.reason()
            : Futures.cause(thrown);
    int status =
        switch (error) {
          case FirthException e -> e.code().httpStatus();
          case NoSuchNamespaceException _, NoSuchViewException _ -> 404;
          case UnsupportedOperationException _ -> 406;
          case AlreadyExistsException _, NamespaceNotEmptyException _ -> 409;
          case UnprocessableEntityException _ -> 422;
          default -> {
            LOG.error("A catalog call failed", error);
            yield 500;
          }
        };
    String type =
        error instanceof FirthException e
            ? type(e.code(), request)
            : error.getClass().getSimpleName();
    return IcebergCall.of(request)
        .failure(new Problem(String.valueOf(error.getMessage()), type, status), settled);
  }

  private static String type(ErrorCode code, ApiRequest request) {
    return switch (code) {
      case NOT_FOUND -> "NoSuchTableException";
      case CONFLICT ->
          IcebergCall.of(request).isCommit() ? "CommitFailedException" : "AlreadyExistsException";
      case FORBIDDEN -> "ForbiddenException";
      case INVALID ->
          matches(Endpoint.V1_CREATE_VIEW, request)
              ? "IllegalArgumentException"
              : "BadRequestException";
      default -> code.retry() ? "ServiceUnavailableException" : "BadRequestException";
    };
  }
}
