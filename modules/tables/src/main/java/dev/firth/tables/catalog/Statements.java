package dev.firth.tables.catalog;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.databind.JsonNode;
import dev.firth.rows.StreamLayout;
import dev.firth.runtime.Futures;
import dev.firth.runtime.api.Access;
import dev.firth.runtime.api.ApiRequest;
import dev.firth.runtime.api.ApiResponse;
import dev.firth.tables.commit.Change;
import dev.firth.tables.commit.Commits;
import dev.firth.tables.commit.Context;
import dev.firth.tables.head.Head;
import dev.firth.tables.head.RewriteHold;
import dev.firth.wire.TableName;
import java.util.Collections;
import java.util.concurrent.CompletableFuture;
import org.apache.iceberg.CatalogProperties;
import org.apache.iceberg.MetadataColumns;
import org.jspecify.annotations.Nullable;

/**
 * Notices engines' statements that delete or update rows, and sets a {@link RewriteHold} for them.
 *
 * <p>Iceberg's Java library checks for conflicts by itself, and gives up without a call to the
 * catalog. So the hold must be there first. Such a statement loads the table, and soon after
 * reports a scan of the column {@code _file}.
 */
final class Statements {
  /** From a load until its scan has been planned and reported. */
  private static final long PLANNING_MS = 20_000;

  /** A load waits so long for its hold, and then goes without. */
  private static final long WAIT_MS = 1_500;

  /** By then, compaction has merged what a table's last write left. */
  private static final long SETTLED_MS = 900_000;

  /** Longer IDs of applications are not put in a head. */
  private static final int MAX_ID_LENGTH = 256;

  private final Context context;
  private final Commits commits;
  private final long planningMs;
  private final long statementMs;
  private final long graceMs;

  /** No statement can outlast the grace period, as its files may be gone. */
  Statements(Context context, Commits commits, long graceMs) {
    this.context = context;
    this.commits = commits;
    this.graceMs = graceMs;
    this.planningMs = Math.min(PLANNING_MS, graceMs / 4);
    this.statementMs = Math.min(RewriteHold.LONGEST_MS, graceMs);
  }

  /**
   * Follows a load. Answers whether it has made a hold, which covers only a version that is loaded
   * after it. It never fails.
   */
  CompletableFuture<Boolean> holdAfterLoad(TableName name, ApiRequest request) {
    long nowMs = context.loop().wallMs();
    Head.Table table = context.heads().cached(name).head().listed().orElse(null);
    if (!isFromJavaLibrary(request)
        || !request.access().allows(Access.Scope.ADMIN, name)
        || table == null
        || table.progress().buckets() == 0
        || nowMs - Collections.max(table.progress().throughMs()) > SETTLED_MS
        || table.hold().withBrief(nowMs, planningMs).equals(table.hold())) {
      return completedFuture(false);
    }
    CompletableFuture<Head> held =
        commits.submit(name, new Change.Hold(table.uuid(), planningMs, true, null));
    return Futures.within(context.loop(), WAIT_MS, "Holding compaction", held)
        .handle((_, error) -> error == null);
  }

  /** Takes one of Iceberg's metrics reports. */
  CompletableFuture<ApiResponse> report(TableName name, ApiRequest request) {
    request.access().require(Access.Scope.READ, name);
    if (!request.access().allows(Access.Scope.ADMIN, name)) {
      return completedFuture(Bodies.NO_CONTENT);
    }
    return context
        .loop()
        .serve(() -> Bodies.parse(request))
        .thenCompose(
            report -> scansForChange(report) ? hold(name, application(report)) : Futures.done())
        .thenApply(_ -> Bodies.NO_CONTENT);
  }

  /** No statement that is under way began before this time. */
  long earliestStartMs() {
    return context.loop().wallMs() - graceMs;
  }

  /** Holds rewrites until the statement commits. */
  CompletableFuture<Void> hold(TableName name, @Nullable String application) {
    return context
        .heads()
        .read(name)
        .thenApply(stored -> TableCalls.visible(name, stored.head()))
        .thenCompose(
            table ->
                table.progress().buckets() == 0
                    ? Futures.done()
                    : commits
                        .submit(
                            name, new Change.Hold(table.uuid(), statementMs, false, application))
                        .thenAccept(_ -> {}));
  }

  static boolean isFromJavaLibrary(ApiRequest request) {
    return request.headers().getOrDefault("x-client-version", "").startsWith("Apache Iceberg");
  }

  /** Null unless the scan reads rows in order to copy them, which takes even their offsets. */
  private static @Nullable String application(JsonNode report) {
    boolean copies =
        report
            .path("projected-field-names")
            .valueStream()
            .anyMatch(column -> column.asText().equals(StreamLayout.OFFSET_COLUMN));
    String id = report.path("metadata").path(CatalogProperties.APP_ID).textValue();
    return !copies || id == null || id.length() > MAX_ID_LENGTH ? null : id;
  }

  private static boolean scansForChange(JsonNode report) {
    return report
        .path("projected-field-ids")
        .valueStream()
        .anyMatch(id -> id.asInt() == MetadataColumns.FILE_PATH.fieldId());
  }
}
