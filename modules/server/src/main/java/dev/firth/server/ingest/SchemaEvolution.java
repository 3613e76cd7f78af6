package dev.firth.server.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.databind.JsonNode;
import dev.firth.rows.BucketRows;
import dev.firth.rows.Conversion;
import dev.firth.rows.RowSchema;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Json;
import dev.firth.runtime.Loop;
import dev.firth.runtime.api.Access;
import dev.firth.runtime.api.ApiHandler;
import dev.firth.runtime.api.ApiRequest;
import dev.firth.runtime.api.ApiResponse;
import dev.firth.server.auth.AuditLog;
import dev.firth.server.auth.Caller;
import dev.firth.wire.Answer;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.TableRef;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.types.TypeUtil;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Adds the columns that writes need, by the same commit to the catalog that any client makes. */
public final class SchemaEvolution {
  private static final Logger LOG = LoggerFactory.getLogger(SchemaEvolution.class);

  /** The first round finds the columns, and the next tries the write with them. */
  private static final int MOST_ROUNDS = 4;

  private final Intake intake;
  private final Loop loop;
  private final Supplier<ApiHandler> catalog;

  /** A fleet may send a new field all at once. Each table has one commit under way. On the loop. */
  private final Map<TableRef, CompletableFuture<Boolean>> commits = new HashMap<>();

  SchemaEvolution(Intake intake, Loop loop, Supplier<ApiHandler> catalog) {
    this.intake = intake;
    this.loop = loop;
    this.catalog = catalog;
  }

  /**
   * Gives a later revision of the table, for which the write is to be converted again, or the same
   * one if it must do without new columns. A write that is a retry, or would be refused anyway,
   * adds none. It is called, and completes, on the I/O thread.
   */
  public CompletableFuture<Target> addColumns(Target target, Sent sent, Executor io) {
    return intake
        .firstTries()
        .schemaOf(sent.id(), target, io)
        .thenCompose(
            first ->
                first != Answer.Refusal.NO_SCHEMA
                    ? completedFuture(target)
                    : addColumnsOfNewWrite(target, sent, io));
  }

  /** As {@link #addColumns}, for a write that is known to be no retry. */
  public CompletableFuture<Target> addColumnsOfNewWrite(Target target, Sent sent, Executor io) {
    return intake
        .onPool(target.table().ref().name(), sent.bytes(), () -> plan(target, sent))
        .thenCompose(wider -> Futures.enter(loop, () -> commitInTurn(target, wider, sent.caller())))
        .thenCompose(changed -> changed ? later(target) : completedFuture(target))
        .whenCompleteAsync((_, _) -> {}, io);
  }

  private CompletableFuture<Target> later(Target target) {
    TableRef table = target.table().ref();
    return intake
        .targets()
        .find(table, found -> found.revision() > target.revision())
        .thenApply(
            found -> {
              if (found.revision() <= target.revision()) {
                throw new FirthException(
                    ErrorCode.UNAVAILABLE,
                    "The new columns of " + table + " could not be added yet");
              }
              return found;
            });
  }

  /** The schema that takes the write. Throws why the write is refused if there is none. */
  private static Schema plan(Target target, Sent sent) {
    RowSchema schema = target.schema();
    int lastColumnId = highestId(target);
    for (int round = 0; round < MOST_ROUNDS; round++) {
      Conversion conversion = new Conversion(schema, sent.id().text());
      try {
        List<BucketRows> parts = conversion.read(sent.source().apply(schema));
        var _ =
            Write.checked(
                new Target(target.table(), schema, target.compiled()),
                sent.id().text(),
                parts,
                List.of(),
                sent.caller());
      } catch (FirthException refusal) {
        if (!conversion.hasNewColumns()) {
          throw refusal;
        }
      }
      if (!conversion.hasNewColumns()) {
        break;
      }
      schema = conversion.withNewColumns(lastColumnId);
      lastColumnId = schema.schema().highestFieldId();
    }
    return schema.schema();
  }

  private static int highestId(Target target) {
    return target.table().layout().schemas().values().stream()
        .mapToInt(Schema::highestFieldId)
        .max()
        .orElseThrow();
  }

  /**
   * Gives false if the catalog will not have this schema, and true if the table may have changed.
   */
  private CompletableFuture<Boolean> commitInTurn(Target target, Schema wider, Caller caller) {
    TableRef table = target.table().ref();
    if (commits.get(table) instanceof CompletableFuture<Boolean> other) {
      return other.handle((_, _) -> true);
    }
    CompletableFuture<Boolean> commit =
        call("GET", table, new byte[0])
            .thenCompose(
                loaded ->
                    loaded.status() != 200
                        ? completedFuture(isChanged(target, wider, loaded))
                        : loop.compute(() -> Json.read(loaded.body(), JsonNode.class))
                            .thenCompose(
                                body -> commitMost(target, wider, body.path("metadata"), caller)));
    commits.put(table, commit);
    return commit.whenComplete((_, _) -> commits.remove(table));
  }

  /**
   * Only the catalog knows whether a name that the table once had may come back. If it refuses, and
   * rows with such fields can be rescued, the other rows still get their columns.
   */
  private CompletableFuture<Boolean> commitMost(
      Target target, Schema wider, JsonNode metadata, Caller caller) {
    return commit(target, wider, metadata, caller)
        .thenCompose(
            changed ->
                changed || !target.schema().rules().rescuesRows()
                    ? completedFuture(changed)
                    : loop.compute(
                            () -> FormerNames.without(target.schema().schema(), wider, metadata))
                        .thenCompose(
                            fewer ->
                                fewer.sameSchema(wider) || added(target, fewer).isEmpty()
                                    ? completedFuture(false)
                                    : commit(target, fewer, metadata, caller)));
  }

  private CompletableFuture<Boolean> commit(
      Target target, Schema wider, JsonNode metadata, Caller caller) {
    TableRef table = target.table().ref();
    return loop.compute(() -> commitOf(target, wider, metadata))
        .thenCompose(
            body ->
                AuditLog.around(
                    caller,
                    audit -> {
                      audit.changing("add columns", table.name().toString(), added(target, wider));
                      return call("POST", table, body);
                    }))
        .thenApply(answer -> isChanged(target, wider, answer));
  }

  private static List<String> added(Target target, Schema wider) {
    Set<String> added = new TreeSet<>(wider.idToName().values());
    target.schema().schema().idToName().values().forEach(added::remove);
    return List.copyOf(added);
  }

  private static boolean isChanged(Target target, Schema wider, ApiResponse answer) {
    if (answer.status() == ErrorCode.INVALID.httpStatus()
        || answer.status() == ErrorCode.TOO_LARGE.httpStatus()) {
      LOG.warn(
          "The columns {} cannot be added to {}: {}",
          added(target, wider),
          target.table().ref(),
          new String(answer.body(), UTF_8));
      return false;
    }
    return true;
  }

  private static byte[] commitOf(Target target, Schema wider, JsonNode metadata) {
    // The table may have given out IDs that none of its schemas shows.
    int lastId = metadata.path("last-column-id").asInt();
    int known = highestId(target);
    Schema schema =
        new Schema(
            TypeUtil.assignIds(wider.asStruct(), id -> id > known ? id - known + lastId : id)
                .asStructType()
                .fields(),
            wider.identifierFieldIds());
    return """
        {"requirements": [{"type": "assert-table-uuid", "uuid": "%s"},
                          {"type": "assert-current-schema-id", "current-schema-id": %s},
                          {"type": "assert-last-assigned-field-id", "last-assigned-field-id": %s}],
         "updates": [{"action": "add-schema", "schema": %s},
                     {"action": "set-current-schema", "schema-id": -1}]}
        """
        .formatted(
            target.table().ref().uuid(),
            target.schema().schemaId(),
            lastId,
            SchemaParser.toJson(schema))
        .getBytes(UTF_8);
  }

  private CompletableFuture<ApiResponse> call(String method, TableRef table, byte[] body) {
    List<String> path =
        List.of("v1", "namespaces", table.name().namespace(), "tables", table.name().name());
    return catalog
        .get()
        .handle(
            new ApiRequest(method, path, Map.of("snapshots", "refs"), Map.of(), body, Access.OPEN));
  }
}
