package dev.firth.imports;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import dev.firth.imports.loaded.SourceFile;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Gate;
import dev.firth.runtime.Json;
import dev.firth.runtime.Loop;
import dev.firth.runtime.MemoryUse;
import dev.firth.runtime.api.Access.Scope;
import dev.firth.runtime.api.ApiHandler;
import dev.firth.runtime.api.ApiRequest;
import dev.firth.runtime.api.ApiResponse;
import dev.firth.store.Storage;
import dev.firth.tables.ImportTables.State;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.TableName;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The routes under {@code /api/imports}. */
final class ImportsApi implements ApiHandler {
  private static final Pattern ID = Pattern.compile("\\w[\\w.:@=-]{0,127}");

  private record PlanBody(PlanRequest request, @Nullable GivenInputs inputs) {}

  private final Loop loop;
  private final Storage storage;
  private final Records records;
  private final InputPages pages;
  private final Lifecycle lifecycle;
  private final Reports reports;
  private final PlanlessImports planless;
  private final Notes notes;
  private final Amendments amendments;
  private final BadRowLists badRows;
  private final Status status;
  private final Tallies tallies;
  private final Listing listing;

  /** The bodies of waiting reports may take about half of a node's room for all bodies. */
  private final Gate waitingReports =
      new Gate(MemoryUse.REQUESTS.limit(Runtime.getRuntime().maxMemory()) / 2);

  ImportsApi(
      Loop loop,
      Storage storage,
      Records records,
      InputPages pages,
      Lifecycle lifecycle,
      Reports reports,
      OpenImports open,
      PlanlessImports planless) {
    this.planless = planless;
    this.loop = loop;
    this.storage = storage;
    this.records = records;
    this.pages = pages;
    this.lifecycle = lifecycle;
    this.reports = reports;
    this.amendments = new Amendments(storage, pages);
    this.badRows = new BadRowLists(loop, storage, records);
    this.notes = new Notes(loop, storage);
    this.status = new Status(loop, notes);
    this.tallies = new Tallies(records);
    this.listing = new Listing(records, tallies, lifecycle, status, amendments, open);
  }

  @Override
  public CompletableFuture<ApiResponse> handle(ApiRequest request) {
    List<String> shape = new ArrayList<>(request.path());
    for (int i = 0; i < shape.size(); i += 2) {
      shape.set(i, "*");
    }
    String route = request.method() + " /" + String.join("/", shape);
    return switch (route) {
      case "PUT /*/parts/*" -> report(request, true);
      case "POST /*/parts/*/files" -> report(request, false);
      default -> route(route, request).thenApply(answer -> ApiResponse.json(200, answer));
    };
  }

  private CompletableFuture<? extends JsonNode> route(String route, ApiRequest request) {
    List<String> path = request.path();
    return switch (route) {
      case "GET /" -> listing.list(request, limit(request));
      case "PUT /*" -> open(request);
      case "GET /*" -> status(request);
      case "GET /*/inputs" -> onPlan(request, p -> inputs(p, request.query().get("page")));
      case "POST /*/input-pages" -> putPage(request);
      case "POST /*/loaded-files" -> loadedFiles(request);
      case "POST /*/sent-files" -> sentFiles(request);
      case "POST /*/find-sent-files" -> findSentFiles(request);
      case "POST /*/commit" -> onPlan(request, p -> auditedCommit(p, request));
      case "POST /*/amend" -> onPlan(request, p -> amend(p, request));
      case "PUT /*/parts/*/bad-rows" ->
          onPlan(request, p -> putBadRows(p, p.part(path.get(2)), request));
      case "GET /*/parts/*/bad-rows" ->
          onPlan(request, p -> badRows(p, p.part(path.get(2)), request));
      case "POST /*/abort" -> abort(request);
      case "POST /*/parts/*/attempts" -> onPlan(request, p -> attempt(p, p.part(path.get(2))));
      case "PUT /*/parts/*/failure" ->
          onPlan(request, p -> failure(p, p.part(path.get(2)), request));
      case "PUT /*/workers/*" -> onPlan(request, p -> heartbeat(p, path.get(2), request));
      default ->
          throw new FirthException(
              ErrorCode.NOT_FOUND,
              "There is no " + request.method() + " /api/imports/" + String.join("/", path));
    };
  }

  private <T> CompletableFuture<T> onPlan(
      ApiRequest request, Function<Plan, CompletableFuture<T>> action) {
    request.access().requireAnywhere(Scope.IMPORT);
    return visiblePlan(request)
        .thenCompose(
            plan -> {
              request.access().require(Scope.IMPORT, plan.request().tableName());
              return action.apply(plan);
            });
  }

  /** An import that the caller may not see gets the answer of one that does not exist. */
  private CompletableFuture<Plan> visiblePlan(ApiRequest request) {
    String id = id(request);
    return records
        .findPlan(id)
        .thenApply(
            found ->
                found
                    .filter(plan -> plan.visibleTo(request.access()))
                    .orElseThrow(() -> Records.noImport(id)));
  }

  private CompletableFuture<ObjectNode> open(ApiRequest request) {
    String id = id(request);
    request.access().requireAnywhere(Scope.IMPORT);
    return loop.compute(() -> parsePlan(request.body()))
        .thenCompose(
            body -> {
              TableName table = body.request().tableName();
              request.access().require(Scope.IMPORT, table);
              if (body.request().replace() != null && body.request().schema().isNull()) {
                request.access().require(Scope.ADMIN, table);
              }
              // Only a token for the whole namespace covers a name that nobody has chosen.
              TableName any = new TableName(table.namespace(), "t" + loop.nonce());
              boolean ownsNamespace = request.access().allows(Scope.IMPORT, any);
              return lifecycle.open(id, body.request(), body.inputs(), ownsNamespace);
            })
        .thenCompose(this::withProgress);
  }

  private static PlanBody parsePlan(byte[] bytes) {
    ObjectNode body = Json.readRequest(bytes, ObjectNode.class);
    GivenInputs inputs = GivenInputs.parse(body.remove("inputs"), body.remove("input_pages"));
    PlanRequest request = strictly(body, PlanRequest.class);
    request.check();
    if (inputs == null && request.mustNameFiles()) {
      throw InputScan.namesNoFiles();
    }
    return new PlanBody(request, inputs);
  }

  /** A misspelt {@code expected_rows} must not pass for an absent one. */
  static <T> T strictly(JsonNode body, Class<T> type) {
    try {
      return Json.MAPPER
          .readerFor(type)
          .with(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .with(DeserializationFeature.FAIL_ON_NUMBERS_FOR_ENUMS)
          .without(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
          .readValue(body);
    } catch (UnrecognizedPropertyException e) {
      throw new FirthException(
          ErrorCode.INVALID, "A plan has no field '" + e.getPropertyName() + "'", e);
    } catch (IOException e) {
      throw new FirthException(ErrorCode.INVALID, "The plan is not valid: " + e.getMessage(), e);
    }
  }

  private CompletableFuture<ObjectNode> status(ApiRequest request) {
    return visiblePlan(request).thenCompose(lifecycle::standing).thenCompose(this::withProgress);
  }

  /** Parts are read after the state, so that a committed import is never shown with one missing. */
  private CompletableFuture<ObjectNode> withProgress(Standing now) {
    return tallies
        .of(now.plan())
        .thenCompose(tally -> status.withActivity(Status.full(now, tally), now, tally));
  }

  private CompletableFuture<ObjectNode> commit(Plan plan, ImportCommits.Options options) {
    CompletableFuture<Standing> standing = lifecycle.standing(plan);
    return records
        .progress(plan)
        .thenCompose(
            progress ->
                standing
                    .thenCompose(now -> commit(now, progress, options))
                    .thenApply(closed -> closed.require(State.COMMITTED))
                    .thenCompose(
                        committed ->
                            progress.tally().missing().isEmpty()
                                ? completedFuture(Status.full(committed, progress.tally()))
                                : withProgress(committed)));
  }

  /** A commit that only comes too early is no failure. */
  private CompletableFuture<Standing> commit(
      Standing now, Progress progress, ImportCommits.Options options) {
    return progress.tally().missing().isEmpty()
        ? notes.noting(
            now.plan(), null, ErrorCode.CONFLICT, () -> lifecycle.commit(now, progress, options))
        : lifecycle.commit(now, progress, options);
  }

  private CompletableFuture<ObjectNode> heartbeat(Plan plan, String worker, ApiRequest request) {
    if (!ID.matcher(worker).matches()) {
      throw new FirthException(ErrorCode.INVALID, "A worker's name has the form of an import's ID");
    }
    return notes
        .heartbeat(plan, worker, Json.readRequest(request.body(), Notes.Heartbeat.class))
        .thenApply(_ -> Json.MAPPER.createObjectNode());
  }

  private CompletableFuture<ObjectNode> failure(Plan plan, int part, ApiRequest request) {
    String message = Json.readRequest(request.body(), ObjectNode.class).path("message").textValue();
    if (message == null) {
      throw new FirthException(ErrorCode.INVALID, "A failure needs a 'message'");
    }
    return notes.failed(plan, part, message).thenApply(_ -> Json.MAPPER.createObjectNode());
  }

  private CompletableFuture<ObjectNode> abort(ApiRequest request) {
    request.access().requireAnywhere(Scope.IMPORT);
    String id = id(request);
    return planless
        .includes(id)
        .thenCompose(
            damaged ->
                damaged ? planless.abort(id, request.access()) : onPlan(request, this::abort));
  }

  private CompletableFuture<ObjectNode> abort(Plan plan) {
    return lifecycle
        .standing(plan)
        .thenCompose(lifecycle::abort)
        .thenCompose(closed -> withProgress(closed.require(State.ABORTED)));
  }

  private CompletableFuture<ObjectNode> amend(Plan plan, ApiRequest request) {
    return loop.compute(() -> Amendments.parse(plan, request.body()))
        .thenCompose(
            change ->
                Futures.both(
                    lifecycle.standing(plan).thenApply(now -> now.require(State.OPEN)),
                    records.progress(plan),
                    (open, progress) ->
                        amendments
                            .apply(progress, change)
                            .thenApply(_ -> Status.full(open, progress.tally()))));
  }

  private CompletableFuture<ObjectNode> putBadRows(Plan plan, int part, ApiRequest request) {
    return Futures.both(
            loop.compute(() -> BadRowLists.parse(request.body())),
            lifecycle.standing(plan),
            (given, now) -> badRows.put(now.require(State.OPEN), part, given))
        .thenApply(_ -> Json.MAPPER.createObjectNode());
  }

  private CompletableFuture<ObjectNode> badRows(Plan plan, int part, ApiRequest request) {
    return lifecycle
        .standing(plan)
        .thenCompose(now -> badRows.get(now, part, request))
        .thenApply(rows -> Json.MAPPER.createObjectNode().putPOJO("rows", rows));
  }

  /** An attempt is only a name. Nothing is stored until it reports. */
  private CompletableFuture<ObjectNode> attempt(Plan plan, int part) {
    return lifecycle
        .standing(plan)
        .thenCombine(
            amendments.read(plan).thenCompose(amendment -> task(plan, amendment, part)),
            (now, answer) -> {
              String attempt = loop.nonce();
              String folder = now.require(State.OPEN).partFolder(part) + attempt;
              return answer.put("attempt", attempt).put("location", storage.uri(folder));
            });
  }

  /** What an attempt is to read, and how many rows it may set aside. */
  private CompletableFuture<ObjectNode> task(Plan plan, Amendment amendment, int part) {
    PinnedInputs inputs = amendment.inputsOf(plan);
    ObjectNode answer = Json.MAPPER.createObjectNode().put("max_bad_rows", amendment.maxBadRows());
    if (amendment.inputs() != null) {
      answer.put("input_checksum", amendment.inputs().checksum(part));
    }
    return inputs == null
        ? completedFuture(answer)
        : pages.value(inputs, part).thenApply(input -> answer.putRawValue("input", raw(input)));
  }

  /** Takes a part's report or, unless it is {@code whole}, some of its files ahead of that. */
  private CompletableFuture<ApiResponse> report(ApiRequest request, boolean whole) {
    Reports.Patience patience = new Reports.Patience(waitMs(request), request.abandoned());
    return onPlan(
            request,
            plan -> {
              int part = plan.part(request.path().get(2));
              return notes.noting(
                  plan,
                  part,
                  ErrorCode.INVALID,
                  () ->
                      Futures.both(
                          loop.compute(() -> Json.readRequest(request.body(), Report.class)),
                          lifecycle.standing(plan),
                          (report, now) ->
                              waiting(
                                  request,
                                  () ->
                                      whole
                                          ? badRows
                                              .requireKept(now, part, report)
                                              .thenCompose(
                                                  _ -> reports.accept(now, part, report, patience))
                                          : reports.handIn(now, part, report, patience))));
            })
        .thenApply(
            answer -> ApiResponse.json(answer instanceof Reports.Unfinished ? 202 : 200, answer));
  }

  /**
   * Every worker may be waiting at once, and the import's other calls must not queue behind them.
   */
  private <T> CompletableFuture<T> waiting(
      ApiRequest request, Supplier<CompletableFuture<T>> wait) {
    int bytes = request.body().length;
    if (!waitingReports.admits(bytes)) {
      throw new FirthException(
          ErrorCode.OVERLOADED,
          "Too many reports are waiting on this node. Report again, here or on another");
    }
    CompletableFuture<T> answer = waitingReports.run(bytes, wait);
    request.freeRoom().run();
    return answer;
  }

  private static @Nullable Long waitMs(ApiRequest request) {
    String ms = request.query().get("wait_ms");
    if (ms != null && !(ms.matches("[0-9]{1,5}") && Long.parseLong(ms) <= 60_000)) {
      throw new FirthException(ErrorCode.INVALID, "'wait_ms' is a number from 0 to 60000");
    }
    return ms == null ? null : Long.valueOf(ms);
  }

  private CompletableFuture<ObjectNode> inputs(Plan plan, @Nullable String page) {
    return amendments.read(plan).thenCompose(amendment -> page(amendment.inputsOf(plan), page));
  }

  /** A caller that names no page must not take the first of several for all the inputs. */
  private CompletableFuture<ObjectNode> page(
      @Nullable PinnedInputs inputs, @Nullable String asked) {
    int count = inputs == null ? 1 : inputs.allPages().size();
    String page = requireNonNullElse(asked, count == 1 ? "0" : "");
    if (!page.matches("[0-9]{1,9}") || Integer.parseInt(page) >= count) {
      throw new FirthException(
          ErrorCode.INVALID, "Ask for these inputs with a 'page' from 0 to " + (count - 1));
    }
    ObjectNode answer = Json.MAPPER.createObjectNode().put("pages", count);
    return inputs == null
        ? completedFuture(answer.putNull("inputs"))
        : pages
            .page(inputs, Integer.parseInt(page))
            .thenApply(
                array -> answer.put("digest", inputs.digest()).putRawValue("inputs", raw(array)));
  }

  /** Pages come before their plan, so the path has a table's name. */
  private CompletableFuture<ObjectNode> putPage(ApiRequest request) {
    request.access().require(Scope.IMPORT, TableName.parse(request.path().getFirst()));
    return loop.serve(
            () ->
                GivenInputs.Inline.of(
                    Json.readRequest(request.body(), ObjectNode.class).path("inputs")))
        .thenCompose(page -> pages.put(page.array()))
        .thenApply(name -> Json.MAPPER.createObjectNode().put("page", name));
  }

  /** The path has a table's name where the other calls have an import's ID. */
  private CompletableFuture<ObjectNode> loadedFiles(ApiRequest request) {
    TableName table = TableName.parse(request.path().getFirst());
    request.access().require(Scope.IMPORT, table);
    return loop.serve(() -> parseFiles(request.body()))
        .thenCompose(files -> lifecycle.loadedFiles(table, files));
  }

  private CompletableFuture<ObjectNode> sentFiles(ApiRequest request) {
    ObjectNode answer = Json.MAPPER.createObjectNode();
    return onSentFiles(
        request,
        (table, body) -> {
          List<String> aliases = parseAliases(body, "aliases", SentFiles.MOST_AT_ONCE);
          if (!body.has("claim")) {
            return lifecycle.noteSent(table, aliases).thenApply(_ -> answer);
          } else if (!aliases.isEmpty()) {
            throw new FirthException(ErrorCode.INVALID, "With a 'claim', 'aliases' must be empty");
          }
          List<String> own = parseAliases(body.path("claim"), "aliases", SentFiles.MOST_AT_ONCE);
          List<String> shared =
              parseAliases(body.path("claim"), "shared_aliases", Claims.MOST_ALIASES);
          return lifecycle
              .claim(table, new Claims.Claim(own, shared))
              .thenApply(won -> answer.put("won", won));
        });
  }

  private CompletableFuture<ObjectNode> findSentFiles(ApiRequest request) {
    return onSentFiles(
            request,
            (table, body) ->
                lifecycle.hadAliases(table, parseAliases(body, "aliases", SentFiles.MOST_AT_ONCE)))
        .thenApply(found -> Json.MAPPER.createObjectNode().putPOJO("aliases", found));
  }

  private <T> CompletableFuture<T> onSentFiles(
      ApiRequest request, BiFunction<TableName, JsonNode, CompletableFuture<T>> action) {
    TableName table = TableName.parse(request.path().getFirst());
    request.access().require(Scope.WRITE, table);
    return loop.serve(() -> Json.readRequest(request.body(), ObjectNode.class))
        .thenCompose(body -> action.apply(table, body));
  }

  private static List<String> parseAliases(JsonNode body, String field, int most) {
    JsonNode aliases = body.path(field);
    if (!aliases.isArray()
        || aliases.size() > most
        || !aliases.valueStream().allMatch(JsonNode::isTextual)) {
      throw new FirthException(
          ErrorCode.INVALID, "'%s' must be an array of up to %d strings".formatted(field, most));
    }
    return aliases.valueStream().map(JsonNode::asText).toList();
  }

  private static List<SourceFile> parseFiles(byte[] body) {
    JsonNode files = Json.readRequest(body, ObjectNode.class).path("files");
    List<SourceFile> named = files.valueStream().flatMap(f -> SourceFile.of(f).stream()).toList();
    if (!files.isArray() || named.size() < files.size()) {
      throw new FirthException(
          ErrorCode.INVALID,
          "'files' must be an array of URIs, absolute paths, or objects with a 'uri'");
    }
    return named;
  }

  private CompletableFuture<ObjectNode> auditedCommit(Plan plan, ApiRequest request) {
    ImportCommits.Options options = commitOptions(plan, request);
    String table = plan.request().tableName().toString();
    request.audit().changing("commit import", table, List.of(id(request)));
    return commit(plan, options);
  }

  private static ImportCommits.Options commitOptions(Plan plan, ApiRequest request) {
    boolean discards = requireNonNullElse(flag(request, "discard_streamed_rows"), false);
    if (discards && plan.request().schema().isNull()) {
      request.access().require(Scope.ADMIN, plan.request().tableName());
    }
    return new ImportCommits.Options(flag(request, "append"), discards);
  }

  private static @Nullable Boolean flag(ApiRequest request, String name) {
    String value = request.query().get(name);
    if (value != null && !value.matches("true|false")) {
      throw new FirthException(
          ErrorCode.INVALID,
          "A commit takes '%1$s=true', '%1$s=false', or nothing".formatted(name));
    }
    return value == null ? null : Boolean.valueOf(value);
  }

  private static int limit(ApiRequest request) {
    String limit = request.query().getOrDefault("limit", "100");
    if (!limit.matches("[1-9][0-9]{0,3}")) {
      throw new FirthException(ErrorCode.INVALID, "'limit' is a number from 1 to 9999");
    }
    return Integer.parseInt(limit);
  }

  private static String id(ApiRequest request) {
    String id = request.path().getFirst();
    if (!ID.matcher(id).matches()) {
      throw new FirthException(
          ErrorCode.INVALID,
          "An import's ID has up to 128 letters, digits and _ . : @ = -, and starts with a letter,"
              + " a digit or _");
    }
    return id;
  }

  private static RawValue raw(byte[] json) {
    return new RawValue(new String(json, UTF_8));
  }
}
