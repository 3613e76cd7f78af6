package dev.firth.erasure;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.firth.compaction.Context;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Json;
import dev.firth.runtime.api.Access.Scope;
import dev.firth.runtime.api.ApiHandler;
import dev.firth.runtime.api.ApiRequest;
import dev.firth.runtime.api.ApiResponse;
import dev.firth.store.DamagedException;
import dev.firth.tables.Conditions;
import dev.firth.tables.ErasureMark;
import dev.firth.tables.TableFiles.Version;
import dev.firth.tables.commit.Refusals;
import dev.firth.tables.erasure.TableErasures;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.TableName;
import dev.firth.wire.TableRef;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.apache.commons.codec.digest.DigestUtils;
import org.apache.iceberg.Schema;
import org.jspecify.annotations.Nullable;

/** The routes under {@code /api/tables/TABLE/erasures}. */
final class ErasureApi implements ApiHandler {
  private static final Pattern ID = Pattern.compile("\\w[\\w.-]{0,63}");
  private static final int MAX_BODY_BYTES = 16 << 10;
  private static final int LISTED = 100;

  private final Context context;
  private final TableErasures history;
  private final Consumer<TableName> wakeTender;

  /**
   * An erasure as users see it.
   *
   * @param throughVersion rows that were streamed after this version stay
   */
  record Status(
      String id,
      String state,
      String progress,
      List<String> obstacles,
      long rows,
      long files,
      @Nullable Long throughVersion,
      long openedMs,
      @Nullable Long closedMs) {
    static Status of(Erasure erasure, Version version) {
      ErasureMark mark = version.erasures().getOrDefault(erasure.id(), ErasureMark.NEW);
      Erasure.Result result = erasure.result();
      return new Status(
          erasure.id(),
          state(erasure, mark).name().toLowerCase(Locale.ROOT),
          erasure.report().progress(),
          erasure.report().obstacles(),
          result == null ? mark.rows() : result.rows(),
          result == null ? mark.files() : result.files(),
          erasure.stage().cut() instanceof Erasure.Cut cut ? cut.sequence() : null,
          erasure.openedMs(),
          result == null ? null : result.closedMs());
    }

    /** The head's seal decides which rows go, and the record follows it only later. */
    private static Erasure.State state(Erasure erasure, ErasureMark mark) {
      return switch (erasure.stage().state()) {
        case REWRITING, EXPIRING ->
            mark.sealed() != null ? Erasure.State.EXPIRING : Erasure.State.REWRITING;
        default -> erasure.stage().state();
      };
    }
  }

  ErasureApi(Context context, TableErasures history, Consumer<TableName> wakeTender) {
    this.context = context;
    this.history = history;
    this.wakeTender = wakeTender;
  }

  @Override
  public CompletableFuture<ApiResponse> handle(ApiRequest request) {
    TableName name = TableName.parse(request.path().getFirst());
    request.access().require(Scope.ADMIN, name);
    return context
        .files()
        .current(name)
        .thenCompose(
            found ->
                route(request, found.orElseThrow(() -> Refusals.noSuchTable(name)))
                    .thenApply(answer -> ApiResponse.json(200, answer)));
  }

  private CompletableFuture<?> route(ApiRequest request, Version version) {
    ErasureRecords records = new ErasureRecords(context, version.table().ref());
    if (request.path().size() == 1) {
      return Futures.map(version.erasures().keySet(), records::readMarked)
          .thenCompose(_ -> records.latest(LISTED))
          .thenApply(
              all -> Map.of("erasures", all.stream().map(one -> Status.of(one, version)).toList()));
    }
    String id = request.path().get(1);
    if (!ID.matcher(id).matches()) {
      throw invalid(
          "An erasure's ID has up to 64 letters, digits and _ . -, and starts with a letter, a digit or _");
    }
    CompletableFuture<Erasure> erasure =
        switch (request.method()) {
          case "PUT" ->
              put(records, version, id, request.body())
                  .thenCompose(stored -> updateMark(version, stored));
          case "DELETE" ->
              records
                  .update(
                      id,
                      stored ->
                          stored.close(Erasure.State.CANCELLED, version, context.loop().wallMs()))
                  .exceptionallyCompose(error -> giveUp(records, version, id, error))
                  .thenCompose(stored -> updateMark(version, stored));
          // The head's mark follows the record, and a table is not dropped while it has one.
          default ->
              (version.erasures().containsKey(id) ? records.readMarked(id) : records.read(id))
                  .thenCompose(
                      stored ->
                          stored.closed() != version.erasures().containsKey(id)
                              ? completedFuture(stored)
                              : updateMark(version, stored));
        };
    return erasure.thenApply(stored -> Status.of(stored, version));
  }

  /** Cancels an erasure whose record is lost or corrupt. Any other failure stands. */
  private CompletableFuture<Erasure> giveUp(
      ErasureRecords records, Version version, String id, Throwable error) {
    boolean damaged =
        Futures.cause(error) instanceof FirthException e
            && (e instanceof DamagedException
                || (e.code() == ErrorCode.NOT_FOUND && version.erasures().containsKey(id)));
    return damaged
        ? records.overwrite(
            opened(id, List.of(), "")
                .close(Erasure.State.CANCELLED, version, context.loop().wallMs()))
        : failedFuture(error);
  }

  private CompletableFuture<Erasure> updateMark(Version version, Erasure erasure) {
    TableRef table = version.table().ref();
    return (erasure.closed()
            ? new ErasureRecords(context, table)
                .deleteLeftovers(erasure.id())
                .thenCompose(_ -> history.close(table, erasure.id()))
            : history.open(table, erasure.id()).thenRun(() -> wakeTender.accept(table.name())))
        .thenApply(_ -> erasure);
  }

  /** Obstacles are cleared, so that whoever has just removed one is not told of it again. */
  private CompletableFuture<Erasure> put(
      ErasureRecords records, Version version, String id, byte[] bytes) {
    if (bytes.length > MAX_BODY_BYTES) {
      throw new FirthException(ErrorCode.TOO_LARGE, "An erasure's request may take 16 KiB");
    }
    ObjectNode body = Json.readRequest(bytes, ObjectNode.class);
    JsonNode where = body.remove("where");
    JsonNode force = body.remove("force");
    if (!body.isEmpty() || (force != null && !force.isBoolean())) {
      throw invalid("An erasure takes only 'where', and 'force', which is true or false");
    }
    // A new record must not take over the seal of one that is lost.
    CompletableFuture<?> sound =
        version.erasures().containsKey(id) ? records.readMarked(id) : Futures.done();
    return sound
        .thenCompose(_ -> where == null ? Futures.done() : create(records, version, id, where))
        .thenCompose(
            _ ->
                records.update(
                    id,
                    stored ->
                        (force != null && force.asBoolean() ? stored.withForce() : stored)
                            .with(
                                stored.stage(),
                                stored.report().obstacles().isEmpty()
                                    ? stored.report()
                                    : Erasure.Report.of("Trying again"))));
  }

  private CompletableFuture<Void> create(
      ErasureRecords records, Version version, String id, JsonNode where) {
    List<Conditions.Term> terms = parse(version.table().schema(), where);
    if (!version.table().collectsGarbage()) {
      throw invalid("No file is deleted while gc.enabled is false. Set it to true first");
    }
    if (version.erasures().size() >= ErasureMark.MAX_OPEN && !version.erasures().containsKey(id)) {
      throw new FirthException(
          ErrorCode.CONFLICT,
          "The table already has " + ErasureMark.MAX_OPEN + " erasures under way");
    }
    List<Conditions.Term> written = terms.stream().map(Conditions.Term::asWritten).toList();
    String digest =
        DigestUtils.sha256Hex(Json.write(List.of(version.table().ref().uuid(), id, written)));
    return records
        .create(opened(id, terms, digest))
        .thenAccept(
            stored -> {
              if (!stored.digest().equals(digest)) {
                throw new FirthException(
                    ErrorCode.CONFLICT, "Erasure '" + id + "' has another condition");
              }
            });
  }

  private Erasure opened(String id, List<Conditions.Term> terms, String digest) {
    return new Erasure(
        Erasure.FORMAT,
        context.loop().nonce(),
        id,
        context.loop().wallMs(),
        terms,
        digest,
        false,
        Erasure.Stage.FIRST,
        Erasure.Report.of("Waiting for the node that tends the table"),
        null);
  }

  private static List<Conditions.Term> parse(Schema schema, JsonNode where) {
    if (!where.isArray() || where.isEmpty() || !where.valueStream().allMatch(JsonNode::isTextual)) {
      throw invalid("'where' is a list of at least one condition, such as [\"robot=17\"]");
    }
    List<String> conditions = where.valueStream().map(JsonNode::asText).toList();

    try {
      return new Conditions(schema, conditions).terms();
    } catch (IllegalArgumentException e) {
      throw new FirthException(ErrorCode.INVALID, String.valueOf(e.getMessage()), e);
    }
  }

  private static FirthException invalid(String message) {
    return new FirthException(ErrorCode.INVALID, message);
  }
}
