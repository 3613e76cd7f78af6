package dev.firth.tables.catalog;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.runtime.Batched;
import dev.firth.runtime.api.LoadToken;
import dev.firth.tables.Applications.Application;
import dev.firth.tables.Head;
import dev.firth.tables.commit.Context;
import dev.firth.tables.commit.EngineManifests;
import dev.firth.tables.history.VersionTimes;
import dev.firth.tables.iceberg.Definition;
import dev.firth.tables.iceberg.Metadata;
import dev.firth.tables.iceberg.Snap;
import dev.firth.tables.rules.OutsideCommit;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.TableName;
import java.text.ParsePosition;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.Snapshot;
import org.jspecify.annotations.Nullable;

/**
 * Lets Iceberg's Java library remove streamed or imported rows only if the statement has seen them.
 * That library applies an overwrite's filter to the version that it finds when it commits, so a
 * snapshot's parent says nothing about what was read. The commit's {@link LoadToken} does.
 */
final class UnseenRows {
  /** The field of a snapshot's summary in which a program states the snapshot that it has read. */
  private static final String READ_SNAPSHOT = "firth.read-snapshot";

  private static final String SPARK_APPLICATION = "spark.app.id";

  /** Its value starts with the second, in UTC, in which Trino received the statement. */
  private static final String TRINO_QUERY = "trino_query_id";

  private static final DateTimeFormatter TRINO_TIME =
      DateTimeFormatter.ofPattern("uuuuMMdd_HHmmss").withZone(ZoneOffset.UTC);

  /** Newer Sparks count what these statements did. They remove only the files that they read. */
  private static final Pattern ROW_LEVEL = Pattern.compile("spark\\.(merge-into|update|delete)\\.");

  /** What to do with a commit. */
  enum Verdict {
    COMMIT,
    /** Make this delete without the files that were appended after its load. */
    COMMIT_AS_OF_LOAD,
    REFUSE
  }

  private final Context context;
  private final Head.Table head;
  private final Definition table;
  private final Metadata metadata;
  private final @Nullable LoadToken load;

  /** The version of a grace period ago. No statement may run for longer than that. */
  private final long seenByAll;

  private UnseenRows(
      Context context,
      Statements statements,
      Head.Table head,
      Definition table,
      Metadata checkpoint,
      @Nullable LoadToken load) {
    this.context = context;
    this.head = head;
    this.table = table;
    this.metadata = checkpoint.append(head.history().tail());
    this.load = load;
    this.seenByAll = VersionTimes.sequenceAt(metadata.snapshots(), statements.earliestStartMs());
  }

  /** For a commit that has passed {@link AddedSnapshots}. */
  static CompletableFuture<Verdict> check(
      Context context,
      Statements statements,
      TableName name,
      Head.Table head,
      OutsideCommit commit,
      @Nullable LoadToken load) {
    List<Snapshot> removals =
        commit.addedSnapshots().stream().filter(one -> mayRemoveRows(head, commit, one)).toList();
    if (removals.isEmpty() || (head.progress().buckets() == 0 && head.imported().count() == 0)) {
      return completedFuture(Verdict.COMMIT);
    }
    return context
        .heads()
        .definition(name, head)
        .thenCombine(
            context.heads().checkpoint(name, head),
            (table, checkpoint) ->
                new UnseenRows(context, statements, head, table, checkpoint, load))
        .thenCompose(rows -> Batched.map(removals, 1, one -> rows.check(one)))
        .thenApply(
            verdicts ->
                verdicts.stream().allMatch(Verdict.COMMIT::equals)
                    ? Verdict.COMMIT
                    : commit.addedSnapshots().size() == 1 ? verdicts.getFirst() : Verdict.REFUSE);
  }

  /** Whether the verdict on this commit can ever be {@link Verdict#COMMIT_AS_OF_LOAD}. */
  static boolean mayLeaveLaterFiles(OutsideCommit commit, @Nullable LoadToken load) {
    return load != null && commit.addedSnapshots().stream().anyMatch(UnseenRows::isDelete);
  }

  /** A conflict makes the engine try again, by when a report that was slow has arrived. */
  static FirthException refusal(TableName name, @Nullable LoadToken load) {
    String advice =
        load == null
            ? "Set the catalog's property 'token', so that a commit names the version that it loaded. On a cluster without tokens, any text will do"
            : "Run it again on a table that is loaded anew (in Spark, set cache-enabled=false, or run REFRESH TABLE), or use DELETE, UPDATE or MERGE with rest-metrics-reporting-enabled on";
    return new FirthException(
        ErrorCode.CONFLICT,
        "This statement would remove rows of %s that may have arrived while it ran. %s. An overwrite can also state the ID of the snapshot that it read, as the snapshot property %s"
            .formatted(name, advice, READ_SNAPSHOT));
  }

  /**
   * A streaming table is never replaced, and no rows arrive on any branch but the main one. A
   * program's own delete by filter rightly takes effect at its commit, but Spark also sends a
   * delete for an overwrite whose result is empty.
   */
  private static boolean mayRemoveRows(Head.Table head, OutsideCommit commit, Snapshot snapshot) {
    if (snapshot.parentId() == null) {
      return commit.replacesMain() && head.progress().buckets() == 0;
    }
    Set<String> fields = summary(snapshot).keySet();
    return !commit.onlyAdvancesSideBranches()
        && fields.stream().noneMatch(field -> ROW_LEVEL.matcher(field).lookingAt())
        && (DataOperations.OVERWRITE.equals(snapshot.operation())
            || (isDelete(snapshot)
                && (fields.contains(SPARK_APPLICATION) || fields.contains(READ_SNAPSHOT))));
  }

  private CompletableFuture<Verdict> check(Snapshot snapshot) {
    Application scans =
        head.hold().applications().of(snapshot, context.loop().wallMs()).orElse(null);
    Long oldest = scans == null ? null : scans.oldest();
    if (summary(snapshot).get(READ_SNAPSHOT) instanceof String stated) {
      return refuseAfter(Math.max(sequenceOf(stated), requireNonNullElse(oldest, 0L)), snapshot);
    }
    if (snapshot.parentId() == null && summary(snapshot).get(TRINO_QUERY) instanceof String id) {
      return refuseAfter(readByTrino(id, snapshot), snapshot);
    }
    List<String> readers = scans == null ? List.of() : scans.readers();
    if (load == null) {
      // An application that has never read the table has missed nothing, so its delete stands.
      return readers.isEmpty() && isDelete(snapshot)
          ? completedFuture(Verdict.COMMIT)
          : refuseAfter(requireNonNullElse(oldest, 0L), snapshot);
    }
    long loaded = load.sequence();
    if (scans != null && scans.loads().containsKey(load.id())) {
      return refuseAfter(loaded, snapshot);
    }
    if (!isDelete(snapshot)) {
      // An overwrite may write a frame that its application read through an earlier load.
      return refuseAfter(Math.min(loaded, requireNonNullElse(oldest, loaded)), snapshot);
    }
    // Spark's cache gives one load to many statements. If this load may have served an earlier
    // one, then later rows may have come before this statement, and must not be left in silence.
    return readers.contains(load.id()) || hasCommittedSince(loaded, snapshot)
        ? refuseAfter(loaded, snapshot)
        : checkDelete(loaded, snapshot);
  }

  /**
   * Trino reads nothing before it has the statement, and numbers a replacement as it begins to run
   * it. The first bound covers the time in its queue, and the second holds whatever its clock says.
   */
  private long readByTrino(String queryId, Snapshot replacement) {
    try {
      long receivedMs =
          Instant.from(TRINO_TIME.parse(queryId, new ParsePosition(0))).toEpochMilli();
      return Math.min(
          VersionTimes.sequenceAt(metadata.snapshots(), receivedMs),
          replacement.sequenceNumber() - 1);
    } catch (DateTimeException e) {
      return 0;
    }
  }

  /** Whether the snapshot's application has made a version after this one. */
  private boolean hasCommittedSince(long loaded, Snapshot snapshot) {
    String application = summary(snapshot).get(SPARK_APPLICATION);
    return metadata.snapshots().stream()
        .filter(one -> one.sequence() > loaded)
        .anyMatch(one -> one.summary().path(SPARK_APPLICATION).asText().equals(application));
  }

  /**
   * TRUNCATE and an empty overwrite send the same commit, and both are right as of their load. A
   * later file can be left in the table only if all its rows are later too.
   */
  private CompletableFuture<Verdict> checkDelete(long loaded, Snapshot snapshot) {
    Set<Long> arrivals =
        metadata.snapshots().stream()
            .filter(one -> one.own() && one.appends() && !one.synthetic())
            .map(Snap::sequence)
            .collect(Collectors.toSet());
    return refuseAfter(loaded, snapshot)
        .thenCompose(
            verdict ->
                verdict == Verdict.COMMIT || loaded < seenByAll
                    ? completedFuture(verdict)
                    : removes(snapshot, file -> file > loaded && !arrivals.contains(file))
                        .thenApply(mixed -> mixed ? Verdict.REFUSE : Verdict.COMMIT_AS_OF_LOAD));
  }

  /** Once rows have arrived, any newer file may hold them, since engines copy rows too. */
  private CompletableFuture<Verdict> refuseAfter(long read, Snapshot snapshot) {
    long seen = Math.max(read, seenByAll);
    boolean arrived =
        metadata.snapshots().stream().anyMatch(one -> one.own() && one.sequence() > seen);
    CompletableFuture<Boolean> unseen =
        !arrived || snapshot.parentId() == null
            ? completedFuture(arrived)
            : removes(snapshot, file -> file > seen);
    return unseen.thenApply(found -> found ? Verdict.REFUSE : Verdict.COMMIT);
  }

  private CompletableFuture<Boolean> removes(Snapshot snapshot, LongPredicate fileSequence) {
    return new EngineManifests(context)
        .findRemoved(table, snapshot, entry -> fileSequence.test(entry.sequence()))
        .thenApply(Optional::isPresent);
  }

  /** Gives 0 for a snapshot that is no longer retained. */
  private long sequenceOf(String snapshotId) {
    return metadata.snapshots().stream()
        .filter(one -> Long.toString(one.id()).equals(snapshotId))
        .mapToLong(Snap::sequence)
        .findAny()
        .orElse(0);
  }

  /** Without a parent it replaces the table, whatever it calls itself. */
  private static boolean isDelete(Snapshot snapshot) {
    return DataOperations.DELETE.equals(snapshot.operation()) && snapshot.parentId() != null;
  }

  private static Map<String, String> summary(Snapshot snapshot) {
    return requireNonNullElse(snapshot.summary(), Map.of());
  }
}
