package dev.firth.tables.catalog;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.firth.runtime.Futures;
import dev.firth.tables.Definition;
import dev.firth.tables.commit.Context;
import dev.firth.tables.commit.EngineManifests;
import dev.firth.tables.head.Applications.Application;
import dev.firth.tables.head.Head;
import dev.firth.tables.head.Metadata;
import dev.firth.tables.head.Snap;
import dev.firth.tables.head.Waves;
import dev.firth.tables.history.VersionTimes;
import dev.firth.tables.rules.OutsideCommit;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.TableName;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotSummary;

/**
 * Lets an engine remove streamed or imported rows only if they were in the version that its
 * statement read. Iceberg's Java library applies a filter to the version that it finds when it
 * commits, so a snapshot's parent says nothing about what was read.
 */
final class UnseenRows {
  /** The field of a snapshot's summary in which a program states the snapshot that it has read. */
  private static final String READ_SNAPSHOT = "firth.read-snapshot";

  private final Context context;
  private final Statements statements;
  private final Head.Table head;
  private final Definition table;
  private final Metadata metadata;

  private UnseenRows(
      Context context,
      Statements statements,
      Head.Table head,
      Definition table,
      Metadata checkpoint) {
    this.context = context;
    this.statements = statements;
    this.head = head;
    this.table = table;
    this.metadata = checkpoint.append(head.history().tail());
  }

  /** For a commit that has passed {@link AddedSnapshots}. */
  static CompletableFuture<Void> check(
      Context context,
      Statements statements,
      TableName name,
      Head.Table head,
      OutsideCommit commit) {
    List<Snapshot> removals =
        commit.addedSnapshots().stream().filter(one -> mayRemoveRows(head, commit, one)).toList();
    if (removals.isEmpty() || (head.progress().buckets() == 0 && head.imported().count() == 0)) {
      return Futures.done();
    }
    return Futures.both(
        context.heads().definition(name, head),
        context.heads().checkpoint(name, head),
        (table, checkpoint) ->
            Waves.each(
                removals, 1, new UnseenRows(context, statements, head, table, checkpoint)::check));
  }

  /**
   * A streaming table is never replaced, and no rows arrive on any branch but the main one. A
   * delete by filter, such as TRUNCATE, rightly takes effect at its commit. An overwrite without
   * rows is a delete too, and shows what it is only by stating the snapshot that it read.
   */
  private static boolean mayRemoveRows(Head.Table head, OutsideCommit commit, Snapshot snapshot) {
    return snapshot.parentId() == null
        ? commit.replacesMain() && head.progress().buckets() == 0
        : !commit.onlyAdvancesSideBranches()
            && (DataOperations.OVERWRITE.equals(snapshot.operation())
                || (DataOperations.DELETE.equals(snapshot.operation())
                    && snapshot.summary().containsKey(READ_SNAPSHOT)));
  }

  private CompletableFuture<Void> check(Snapshot snapshot) {
    return removesRowsAfter(certainlySeen(snapshot), snapshot)
        .thenCompose(unseen -> unseen ? refuseOverwrite() : Futures.done());
  }

  /** The latest version that is known to be no newer than the one that the statement read, or 0. */
  private long certainlySeen(Snapshot snapshot) {
    Optional<Application> application =
        head.hold().applications().of(snapshot, context.loop().wallMs());
    Map<String, String> summary = requireNonNullElse(snapshot.summary(), Map.of());
    String stated = summary.get(READ_SNAPSHOT);
    long old = VersionTimes.sequenceAt(metadata.snapshots(), statements.earliestStartMs());
    Stream<Snap> versions =
        metadata.snapshots().stream().filter(one -> Long.toString(one.id()).equals(stated));
    boolean mayCopy =
        snapshot.parentId() != null
            && !summary.containsKey(SnapshotSummary.REPLACE_PARTITIONS_PROP);
    Stream<Long> scanned =
        Stream.concat(
            application.stream().map(Application::oldest),
            application.stream().filter(_ -> mayCopy).flatMap(one -> one.copies().stream()));
    return Stream.concat(versions.map(Snap::sequence), scanned).reduce(old, Math::max);
  }

  /** Once rows have arrived, any newer file may hold them, since engines copy rows too. */
  private CompletableFuture<Boolean> removesRowsAfter(long seen, Snapshot snapshot) {
    boolean arrived =
        metadata.snapshots().stream().anyMatch(one -> one.own() && one.sequence() > seen);
    return !arrived || snapshot.parentId() == null
        ? completedFuture(arrived)
        : new EngineManifests(context)
            .findRemoved(table, snapshot, entry -> entry.sequence() > seen)
            .thenApply(Optional::isPresent);
  }

  /** A conflict makes the engine try again, by when a report that was slow has arrived. */
  private CompletableFuture<Void> refuseOverwrite() {
    return failedFuture(
        new FirthException(
            ErrorCode.CONFLICT,
            "This overwrite of %s would remove rows that may have arrived while it ran. Use DELETE, UPDATE or MERGE with rest-metrics-reporting-enabled on, set the snapshot property %s to the ID of the snapshot that it reads, or wait until its partitions have not changed for the grace period"
                .formatted(table.ref().name(), READ_SNAPSHOT)));
  }
}
