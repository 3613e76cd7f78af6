package dev.firth.tables.catalog;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.runtime.Futures;
import dev.firth.runtime.api.Access;
import dev.firth.runtime.api.ApiRequest;
import dev.firth.runtime.api.ApiResponse;
import dev.firth.runtime.api.LoadToken;
import dev.firth.tables.Applications;
import dev.firth.tables.Head;
import dev.firth.tables.LatestRows;
import dev.firth.tables.RewriteHold;
import dev.firth.tables.TrinoHold;
import dev.firth.tables.commit.Change;
import dev.firth.tables.commit.Commits;
import dev.firth.tables.commit.Context;
import dev.firth.tables.head.Heads;
import dev.firth.tables.history.Leases;
import dev.firth.wire.TableName;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Records engines' scans, and sets a {@link RewriteHold} for statements that delete or update rows.
 *
 * <p>Iceberg's Java library checks for conflicts by itself, and gives up without a call to the
 * catalog. So the hold must be there first. Such a statement loads the table, and soon after
 * reports a scan of the column {@code _file}. Trino's do not, and have a {@link TrinoHold}.
 */
final class Statements {
  /** From a load until its scan has been planned and reported. */
  private static final long PLANNING_MS = 20_000;

  /** A load waits so long for its hold, and then goes without. */
  private static final long WAIT_MS = 1_500;

  /** By then, compaction has merged what a table's last write left. */
  private static final long SETTLED_MS = 900_000;

  /** How many of the versions that statements have last read are kept from thinning. */
  private static final int LEASED_VERSIONS = 16;

  private final Context context;
  private final Commits commits;
  private final long planningMs;
  private final long statementMs;
  private final long graceMs;
  private final Map<TableName, CompletableFuture<Void>> reports = new HashMap<>();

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
        || nowMs - Collections.max(table.progress().throughMs()) > SETTLED_MS) {
      return completedFuture(false);
    }
    RewriteHold brief = table.hold().withBrief(nowMs, planningMs);
    List<Change> changes = new ArrayList<>();
    if (!brief.equals(table.hold())) {
      changes.add(new Change.Hold(table.uuid(), planningMs, true));
    }
    // The library sends "snapshots" only when it opens a table. A poller has spent its budget.
    if (!request.query().containsKey("snapshots") && brief.untilMs() > nowMs) {
      sign(table, TrinoHold.Sign.REFRESH).ifPresent(changes::add);
    }
    if (changes.isEmpty()) {
      return completedFuture(false);
    }
    CompletableFuture<?> held = Futures.map(changes, change -> commits.submit(name, change));
    return Futures.within(context.loop(), WAIT_MS, "Holding compaction", held)
        .handle((_, error) -> error == null);
  }

  /** The change that records a sign, unless the head would stay as it is. */
  private Optional<Change> sign(Head.Table table, TrinoHold.Sign kind) {
    Change.RecordSign sign =
        new Change.RecordSign(
            table.uuid(), kind, planningMs, Math.min(TrinoHold.LONGEST_MS, statementMs));
    return table.progress().buckets() == 0
            || sign.applyTo(table.hold(), context.loop().wallMs()).equals(table.hold())
        ? Optional.empty()
        : Optional.of(sign);
  }

  private CompletableFuture<Void> recordTrinoScan(TableName name, ScanReport report) {
    return context
        .heads()
        .head(name)
        .thenCompose(
            head ->
                sign(TableCalls.visible(name, head), TrinoHold.Sign.SCAN)
                    .map(sign -> commits.submit(name, sign))
                    .orElseGet(() -> completedFuture(head)))
        .thenCompose(
            head ->
                head.visible()
                        .filter(
                            table -> table.hold().forTrino().untilMs() > context.loop().wallMs())
                        .isPresent()
                    ? lease(name, report.snapshotId())
                    : Futures.done());
  }

  /** Takes one of Iceberg's metrics reports. */
  CompletableFuture<ApiResponse> report(TableName name, ApiRequest request) {
    request.access().require(Access.Scope.READ, name);
    if (!request.access().allows(Access.Scope.ADMIN, name)) {
      return completedFuture(Bodies.NO_CONTENT);
    }
    CompletableFuture<Void> recorded =
        context
            .loop()
            .serve(() -> ScanReport.of(Bodies.parse(request)))
            .thenCompose(
                report ->
                    CompletableFuture.allOf(
                        report.application() instanceof String application
                            ? record(
                                name,
                                application,
                                LoadToken.of(request).map(LoadToken::id).orElse(null),
                                report)
                            : report.namesFiles() ? hold(name) : Futures.done(),
                        report.namesFiles() ? lease(name, report.snapshotId()) : Futures.done(),
                        report.ofTrino() ? recordTrinoScan(name, report) : Futures.done()));
    return track(name, recorded);
  }

  /**
   * A scan of a table's latest rows is one of that table, at the version that they were made from.
   */
  CompletableFuture<ApiResponse> reportOnLatest(TableName source, ApiRequest request) {
    if (!request.access().allows(Access.Scope.ADMIN, source)) {
      return completedFuture(Bodies.NO_CONTENT);
    }
    return track(
        source,
        Futures.both(
            context.loop().serve(() -> ScanReport.of(Bodies.parse(request))),
            context.heads().head(source),
            (report, head) ->
                report.application() instanceof String application
                        && head.listed().orElse(null) instanceof Head.Table table
                        && table.latest() instanceof LatestRows rows
                    ? record(
                        source,
                        table,
                        new Applications.Scan(
                            application,
                            null,
                            Applications.UNNAMED_LOAD,
                            rows.sequenceOf(report.snapshotId()),
                            0,
                            graceMs))
                    : Futures.done()));
  }

  private CompletableFuture<ApiResponse> track(TableName name, CompletableFuture<Void> recorded) {
    CompletableFuture<Void> all =
        CompletableFuture.allOf(awaitReports(name), recorded).exceptionally(_ -> null);
    reports.put(name, all);
    var _ = all.thenRun(() -> reports.remove(name, all));
    return recorded.thenApply(_ -> Bodies.NO_CONTENT);
  }

  /** Completes once the reports that this node has received are in the head, or have failed. */
  CompletableFuture<Void> awaitReports(TableName name) {
    return reports.getOrDefault(name, Futures.done());
  }

  /** No statement that is under way began before this time. */
  long earliestStartMs() {
    return context.loop().wallMs() - graceMs;
  }

  /** Holds rewrites until the statement commits. */
  CompletableFuture<Void> hold(TableName name) {
    return context
        .heads()
        .head(name)
        .thenApply(head -> TableCalls.visible(name, head))
        .thenCompose(
            table ->
                table.progress().buckets() == 0
                    ? Futures.done()
                    : commits
                        .submit(name, new Change.Hold(table.uuid(), statementMs, false))
                        .thenAccept(_ -> {}));
  }

  static boolean isFromJavaLibrary(ApiRequest request) {
    return request.headers().getOrDefault("x-client-version", "").startsWith("Apache Iceberg");
  }

  /** At its commit, a statement looks for conflicts in all versions after the one that it read. */
  private CompletableFuture<Void> lease(TableName name, long snapshotId) {
    return context
        .heads()
        .head(name)
        .thenApply(head -> TableCalls.visible(name, head))
        .thenCompose(
            table -> {
              Leases leases = new Leases(context, table.uuid());
              return table.progress().buckets() == 0
                  ? Futures.done()
                  : leases.update(
                      leases.keyOfStatements(),
                      new Leases.Caller(null, true),
                      lease ->
                          lease.withSeen(snapshotId, LEASED_VERSIONS, context.loop().wallMs()));
            });
  }

  private CompletableFuture<Void> record(
      TableName name, String application, @Nullable String load, ScanReport report) {
    Heads heads = context.heads();
    return heads
        .head(name)
        .thenApply(head -> TableCalls.visible(name, head))
        .thenCompose(
            table ->
                heads
                    .checkpoint(name, table)
                    .thenCompose(
                        checkpoint ->
                            record(
                                name,
                                table,
                                new Applications.Scan(
                                    application,
                                    load,
                                    report.mayReadRows() ? reader(table, load) : null,
                                    checkpoint
                                        .append(table.history().tail())
                                        .mainSequenceIn(report.snapshotId()),
                                    report.namesFiles() ? statementMs : 0,
                                    graceMs))));
  }

  /** Each new name changes the head, and only a streaming table's deletes ask for it. */
  private static String reader(Head.Table table, @Nullable String load) {
    return load == null || table.progress().buckets() == 0 ? Applications.UNNAMED_LOAD : load;
  }

  private CompletableFuture<Void> record(TableName name, Head.Table table, Applications.Scan scan) {
    Applications known = table.hold().applications();
    return known.with(scan, context.loop().wallMs()).equals(known)
        ? Futures.done()
        : commits.submit(name, new Change.RecordScan(table.uuid(), scan)).thenAccept(_ -> {});
  }
}
