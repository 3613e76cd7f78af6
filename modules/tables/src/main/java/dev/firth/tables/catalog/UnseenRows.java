package dev.firth.tables.catalog;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.databind.JsonNode;
import dev.firth.runtime.Batched;
import dev.firth.runtime.Timing;
import dev.firth.runtime.api.LoadToken;
import dev.firth.store.Listed;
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
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.Snapshot;
import org.jspecify.annotations.Nullable;

/**
 * Lets Iceberg's Java library remove rows only if the statement has seen them. That library applies
 * an overwrite's filter to the version that it finds when it commits, so a snapshot's parent says
 * nothing about what was read. The snapshot that it states does, or else its {@link LoadToken} and
 * its application's scans, whichever is older.
 */
final class UnseenRows {
  /** The field of a snapshot's summary in which a program states the snapshot that it has read. */
  private static final String READ_SNAPSHOT = "firth.read-snapshot";

  private static final String SPARK_APPLICATION = "spark.app.id";

  /** The fields of a summary that tell who made it. */
  private static final List<String> WRITER =
      List.of(SPARK_APPLICATION, "engine-name", "iceberg-version");

  /** Its value starts with the second, in UTC, in which Trino received the statement. */
  private static final String TRINO_QUERY = "trino_query_id";

  private static final DateTimeFormatter TRINO_TIME =
      DateTimeFormatter.ofPattern("uuuuMMdd_HHmmss").withZone(ZoneOffset.UTC);

  private static final long TRINO_TICK_MS = 1_000;

  /** A store gives times in whole seconds, and its answer to a put takes a while. */
  private static final long LISTED_ERROR_MS = 2_000;

  /** Newer Sparks count what these statements did. They remove only the files that they read. */
  private static final Pattern ROW_LEVEL = Pattern.compile("spark\\.(merge-into|update|delete)\\.");

  /** What to do with a commit. */
  enum Verdict {
    COMMIT,
    /** Make this delete, and if it is stale, make it on the latest version. */
    COMMIT_OR_REBASE,
    /** Make this delete without the files that were appended after its load. */
    COMMIT_AS_OF_LOAD,
    REFUSE;

    boolean mayCommit() {
      return this == COMMIT || this == COMMIT_OR_REBASE;
    }

    boolean mayRebase() {
      return this == COMMIT_OR_REBASE || this == COMMIT_AS_OF_LOAD;
    }
  }

  private final Context context;
  private final Head.Table head;
  private final Definition table;
  private final Metadata metadata;
  private final List<Snap> main;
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
    this.main = metadata.mainSnapshots();
    this.load = load;
    this.seenByAll = VersionTimes.sequenceAt(metadata, statements.earliestStartMs());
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
    if (removals.isEmpty()) {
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
                commit.addedSnapshots().size() == 1
                    ? verdicts.getFirst()
                    : verdicts.stream().allMatch(Verdict::mayCommit)
                        ? Verdict.COMMIT
                        : Verdict.REFUSE);
  }

  /** Whether the verdict on this commit can ever allow a rebase. */
  static boolean mayLeaveLaterFiles(OutsideCommit commit, @Nullable LoadToken load) {
    return load != null && commit.addedSnapshots().stream().anyMatch(UnseenRows::isDelete);
  }

  /** A conflict makes the engine try again, by when a report that was slow has arrived. */
  static FirthException refusal(TableName name, @Nullable LoadToken load) {
    String advice =
        load == null
            ? "Set the catalog's property 'token', so that a commit names the version that it loaded. On a cluster without tokens, any text will do"
            : "Run it again on a table that is loaded anew (in Spark, set cache-enabled=false, or run REFRESH TABLE)";
    return new FirthException(
        ErrorCode.CONFLICT,
        ("This statement would remove rows of %s that may have arrived while it ran, or since its application first read the table. %s. "
                + "After a query, run it in a new application, or use UPDATE or MERGE. A DELETE also passes if its condition names a column that is not a partition's, and the table takes streams or has been written since a change of its schema. "
                + "An overwrite can also state the ID of the snapshot that it read, as the snapshot property %s. That snapshot must still exist, so tag it for a long job")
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
    if (summary(snapshot).get(READ_SNAPSHOT) instanceof String stated) {
      return refuseAfter(sequenceOf(stated), _ -> true, snapshot);
    }
    if (snapshot.parentId() == null && summary(snapshot).get(TRINO_QUERY) instanceof String id) {
      return listedMs(snapshot).thenApply(ms -> checkTrinosReplacement(id, snapshot, ms));
    }
    Application scans =
        head.hold().applications().of(snapshot, context.loop().wallMs()).orElse(null);
    boolean hasRead = scans != null && !scans.readers().isEmpty();
    long scanned = scans == null ? Long.MAX_VALUE : Math.max(scans.oldest(), seenByAll);
    if (load == null) {
      // An application that has never read the table has missed nothing, so its delete stands.
      return !hasRead && isDelete(snapshot)
          ? completedFuture(Verdict.COMMIT)
          : scans == null
              ? refuseAfter(seenByAll, Snap::own, snapshot)
              : refuseAfter(scanned, snapshot);
    }
    // Spark's cache keeps a version for as long as it is used. A program refreshes its table.
    long loaded =
        summary(snapshot).containsKey(SPARK_APPLICATION)
            ? load.sequence()
            : Math.max(load.sequence(), seenByAll);
    if (scans != null && scans.deleters().contains(load.id()) && isDelete(snapshot)) {
      // No overwrite looks for whole files, so this is a delete, which takes effect at its commit.
      // But a load that has also served a query is cached, and the search may be an earlier one's.
      boolean mayBeCached =
          head.progress().buckets() == 0 ? hasRead : scans.readers().contains(load.id());
      return mayBeCached ? refuseAfter(loaded, snapshot) : completedFuture(Verdict.COMMIT);
    }
    if (scans != null && scans.loads().containsKey(load.id())) {
      return refuseAfter(loaded, snapshot);
    }
    // An overwrite may write a frame that its application read through an earlier load. If that is
    // empty, it sends the very requests of a TRUNCATE or of a delete of partitions.
    return hasRead || !isDelete(snapshot) || hasCommittedSince(loaded, snapshot)
        ? refuseAfter(Math.min(loaded, hasRead ? scanned : loaded), snapshot)
        : checkDelete(load.sequence(), snapshot);
  }

  /** The store dates a snapshot's manifest list, which is put just before the engine dates that. */
  private CompletableFuture<Long> listedMs(Snapshot snapshot) {
    String key = context.storage().key(snapshot.manifestListLocation()).orElseThrow();
    return context
        .storage()
        .listPage(key, "")
        .thenApply(
            page ->
                page.stream()
                    .filter(one -> one.key().equals(key))
                    .mapToLong(Listed::modifiedMs)
                    .findAny()
                    .orElse(0));
  }

  /**
   * Trino reads nothing before it has the statement, and numbers a replacement as it begins to run
   * it. The time covers the wait in its queue, and the number holds whatever its clock says. The
   * snapshot is dated by that clock too, after its list was stored and before now. That shows by
   * how much the clock is ahead at most, and at least.
   */
  private Verdict checkTrinosReplacement(String queryId, Snapshot snapshot, long listedMs) {
    long leastAheadMs = Math.max(0, snapshot.timestampMillis() - context.loop().wallMs());
    long mostAheadMs = Math.max(leastAheadMs, snapshot.timestampMillis() - listedMs);
    long receivedMs = receivedByTrino(queryId);
    long numbered = snapshot.sequenceNumber() - 1;
    long read = Math.min(numbered, VersionTimes.sequenceAt(metadata, receivedMs - mostAheadMs));
    // Its previous statement may have ended in the same second, and is dated by the same clock.
    long aheadMs = Math.max(leastAheadMs, mostAheadMs - LISTED_ERROR_MS);
    long ownMs =
        receivedMs - aheadMs + TRINO_TICK_MS + Math.min(aheadMs, OutsideCommit.CLOCK_ERROR_MS);
    long ownRead = Math.min(numbered, VersionTimes.sequenceAt(metadata, ownMs));
    Predicate<Snap> counts = one -> one.sequence() > ownRead || !hasSameWriter(one, snapshot);
    if (hasArrived(Math.max(seenByAll, read), counts)) {
      // Trino would repeat the commit after a conflict, and its date would then hide the error.
      throw new FirthException(
          ErrorCode.INVALID,
          "This statement would remove rows of %s that may have arrived while it ran, or just before. Run it again"
              .formatted(table.ref().name()));
    }
    return Verdict.COMMIT;
  }

  private static long receivedByTrino(String queryId) {
    try {
      return Instant.from(TRINO_TIME.parse(queryId, new ParsePosition(0))).toEpochMilli();
    } catch (DateTimeException e) {
      return 0;
    }
  }

  /** Then its load has served an earlier statement, as with Spark's cache. */
  private boolean hasCommittedSince(long loaded, Snapshot snapshot) {
    return main.stream().anyMatch(one -> one.sequence() > loaded && hasSameWriter(one, snapshot));
  }

  /**
   * A TRUNCATE is right as of its load, and so is an empty overwrite whose scan has not been
   * reported. But Spark's cache may have kept the load from before the statement, and then the
   * later rows must not stay in silence. So they stay only if they have just arrived, as any
   * TRUNCATE leaves the acknowledged rows that are not visible yet.
   */
  private CompletableFuture<Verdict> checkDelete(long loaded, Snapshot snapshot) {
    long youngMs = context.loop().wallMs() - Timing.VISIBLE_MS;
    Set<Long> arrivals =
        main.stream()
            .filter(one -> one.own() && one.appends() && !one.synthetic())
            .filter(one -> one.timestampMs() >= youngMs)
            .map(Snap::sequence)
            .collect(Collectors.toSet());
    return removes(snapshot, file -> file > loaded)
        .thenCompose(
            later ->
                later
                    ? removes(snapshot, file -> file > loaded && !arrivals.contains(file))
                        .thenCompose(
                            others ->
                                others
                                    ? refuseAfter(loaded, snapshot)
                                    : completedFuture(Verdict.COMMIT_AS_OF_LOAD))
                    : completedFuture(Verdict.COMMIT_OR_REBASE));
  }

  /** An application knows its own versions, or it could not query, insert and then overwrite. */
  private CompletableFuture<Verdict> refuseAfter(long seen, Snapshot snapshot) {
    return refuseAfter(seen, one -> !hasSameWriter(one, snapshot) || isConcurrent(one), snapshot);
  }

  /** Whether a version came after the commit's load, and through another. */
  private boolean isConcurrent(Snap version) {
    return load != null
        && version.sequence() > load.sequence()
        && !load.id().equals(version.summary().path(Snap.LOAD).textValue());
  }

  private boolean hasArrived(long seen, Predicate<Snap> counts) {
    return main.stream()
        .filter(one -> one.sequence() > seen)
        .filter(one -> one.appends() || one.changesRows() || one.isTakenOver())
        .anyMatch(counts);
  }

  /** Once rows have arrived, any newer file may hold them, since engines copy rows too. */
  private CompletableFuture<Verdict> refuseAfter(
      long seen, Predicate<Snap> counts, Snapshot snapshot) {
    boolean arrived = hasArrived(seen, counts);
    CompletableFuture<Boolean> unseen =
        !arrived || snapshot.parentId() == null
            ? completedFuture(arrived)
            : removes(snapshot, file -> file > seen);
    return unseen.thenApply(found -> found ? Verdict.REFUSE : Verdict.COMMIT);
  }

  /** Writers that name no application can be told apart only by their engines and libraries. */
  private static boolean hasSameWriter(Snap version, Snapshot snapshot) {
    JsonNode fields = version.summary();
    return (!version.own() || fields.has(SPARK_APPLICATION))
        && !version.synthetic()
        && WRITER.stream()
            .allMatch(
                field ->
                    Objects.equals(fields.path(field).textValue(), summary(snapshot).get(field)));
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
        .mapToLong(one -> metadata.mainSequenceIn(one.id()))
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
