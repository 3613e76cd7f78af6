package dev.firth.tables.commit;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.runtime.Batched;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Json;
import dev.firth.tables.Head;
import dev.firth.tables.iceberg.Ancestry;
import dev.firth.tables.iceberg.Contents;
import dev.firth.tables.iceberg.Definition;
import dev.firth.tables.iceberg.Keys;
import dev.firth.tables.iceberg.Metadata;
import dev.firth.tables.iceberg.Released;
import dev.firth.tables.iceberg.Snap;
import dev.firth.tables.manifest.Entries;
import dev.firth.tables.manifest.Manifest;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.TableName;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableProperties;
import org.jspecify.annotations.Nullable;

/**
 * Makes an engine's stale append, delete or overwrite on the table's latest version, as Iceberg's
 * Java library does when it retries. PyIceberg cannot: it does all its work again, which can take
 * longer than flushes can wait. It also makes Spark's delete by filter without the files that
 * arrived after its load.
 *
 * <p>The result is what the table would hold had the commit come first. So it may pass only
 * versions that Firth made and that took no row away, and the files it removes must still be there.
 * What an overwrite appends becomes a second version, as incremental readers pass over an
 * overwrite.
 */
public final class Rebase {
  /** It starts again when a merge takes one of its manifests first. */
  private static final int ATTEMPTS = 4;

  /** How a rebase ended. */
  public sealed interface Result {
    record Made(Head head) implements Result {}

    /** The commit is not of a kind that can be rebased, or another came first. */
    record Refused() implements Result {}

    /** Compaction has replaced a file that the commit removes. */
    record Compacted() implements Result {}
  }

  private record NewManifests(List<Manifest> copies, List<Manifest> appended) {}

  private final Context context;
  private final Commits commits;
  private final TableName name;
  private final List<Snapshot> snapshots;
  private final long lastRemovable;
  private final BooleanSupplier givenUp;
  private final @Nullable String requestId;

  /**
   * @param snapshots a chain on the main branch, whose files have been checked
   * @param lastRemovable files of a later sequence number stay, even if the snapshots remove them
   * @param givenUp whether the engine may have stopped waiting
   */
  public Rebase(
      Context context,
      Commits commits,
      TableName name,
      List<Snapshot> snapshots,
      long lastRemovable,
      BooleanSupplier givenUp,
      @Nullable String requestId) {
    this.context = context;
    this.commits = commits;
    this.name = name;
    this.snapshots = snapshots;
    this.lastRemovable = lastRemovable;
    this.givenUp = givenUp;
    this.requestId = requestId;
  }

  /** Fails only if the outcome is unknown. */
  public CompletableFuture<Result> run(Head.Table table) {
    return context
        .heads()
        .definition(name, table)
        .thenCompose(
            definition ->
                table.progress().buckets() == 0 || conflictsWithArrivals(definition)
                    ? completedFuture(Optional.<FileChanges>empty())
                    : FileChanges.read(context, definition, snapshots, lastRemovable))
        .thenCompose(
            changes ->
                changes
                    .map(found -> attempt(table, found, ATTEMPTS))
                    .orElseGet(() -> completedFuture(new Result.Refused())));
  }

  /** The library checks no delete by filter, such as TRUNCATE, at any level of isolation. */
  private boolean conflictsWithArrivals(Definition table) {
    return lastRemovable == Long.MAX_VALUE
        && !FileChanges.onlyAppend(snapshots)
        && !"snapshot".equals(table.properties().get(TableProperties.DELETE_ISOLATION_LEVEL));
  }

  private CompletableFuture<Result> attempt(Head.Table tried, FileChanges changes, int left) {
    return context
        .heads()
        .head(name)
        .thenCompose(
            head -> {
              Head.Table table = head.listed().orElse(null);
              if (left == 0
                  || table == null
                  || !table.uuid().equals(tried.uuid())
                  || givenUp.getAsBoolean()) {
                return completedFuture(new Result.Refused());
              }
              return Futures.both(
                  context.heads().contents(name, table),
                  context.heads().checkpoint(name, table),
                  (contents, checkpoint) ->
                      mayPass(table, checkpoint.append(table.history().tail()))
                          ? commit(head, table, contents, changes, left)
                          : completedFuture(new Result.Refused()));
            });
  }

  private boolean mayPass(Head.Table table, Metadata metadata) {
    long lastAtLoad = snapshots.getFirst().sequenceNumber() - 1;
    Long parent = snapshots.getFirst().parentId();
    Snap retained = new Ancestry(metadata).get(parent);
    List<Snap> main = metadata.mainSnapshots();
    long read =
        parent == null ? 0 : retained != null ? retained.sequence() : thinned(main, lastAtLoad);
    return table.soundFrom() instanceof Long soundFrom
        && soundFrom <= lastAtLoad
        && lastAtLoad <= metadata.sequence()
        && (retained == null || main.contains(retained))
        && !metadata.snapshotIds().contains(snapshots.getLast().snapshotId())
        && main.stream()
            .filter(snap -> snap.sequence() > read)
            .allMatch(snap -> snap.own() && !snap.changesRows() && !snap.isRoot());
  }

  /**
   * How far a commit has read whose parent has been thinned out. The table's last number at its
   * load does not tell, as that may be a branch's which was published later. But a synthetic
   * snapshot has taken the parent's place, and no such version comes before that.
   */
  private static long thinned(List<Snap> main, long lastAtLoad) {
    return main.stream()
        .filter(snap -> snap.synthetic() && snap.sequence() <= lastAtLoad)
        .mapToLong(Snap::sequence)
        .max()
        .orElse(0);
  }

  /**
   * No version names the engine's own manifests, so nothing else would lead the collector there.
   */
  private CompletableFuture<Result> releaseLists(Head.Table table, Head made) {
    String key = Keys.meta(table.uuid(), made.counter(), context.loop().nonce(), Keys.RELEASED);
    Released note = Released.lists(snapshots.stream().map(Snapshot::manifestListLocation).toList());
    return Futures.orLog(context.storage().put(key, Json.write(note)), "Writing " + key)
        .thenApply(_ -> new Result.Made(made));
  }

  /** The ID of the engine's last snapshot that appends, or of its last that does not. */
  private long lastId(boolean appends) {
    return snapshots.reversed().stream()
        .filter(snapshot -> FileChanges.appends(snapshot) == appends)
        .findFirst()
        .orElseGet(snapshots::getLast)
        .snapshotId();
  }

  private static CompletableFuture<List<Manifest>> write(
      ManifestCopier copier, List<Entries> files) {
    return Batched.map(
        Entries.split(files), Batched.FILES, run -> copier.copy(List.of(), Set.of(), run));
  }

  private CompletableFuture<Result> commit(
      Head head, Head.Table table, Contents contents, FileChanges changes, int left) {
    List<Manifest> suspects =
        contents.manifests().reversed().stream()
            .filter(m -> !m.deletes() && m.liveFiles() > 0 && changes.mayRemoveFrom(m))
            .sorted(Comparator.comparingInt(Manifest::specId))
            .toList();
    long deadline =
        head.counter() + Keys.leaseFor(suspects.stream().mapToLong(Manifest::liveFiles).sum());
    ManifestCopier copier =
        new ManifestCopier(context, contents.definition(), deadline, lastId(false));
    ManifestCopier appender =
        new ManifestCopier(context, contents.definition(), deadline, lastId(true));
    return Futures.both(
        write(copier, changes.copies())
            .thenCombine(write(appender, changes.appended()), NewManifests::new),
        Batched.map(
            ManifestCopier.split(suspects),
            1,
            run -> copier.copy(run, changes.removed(), List.of())),
        (added, copies) -> {
          if (copies.stream().mapToInt(m -> m.deleted().files()).sum()
              != changes.removed().size()) {
            return completedFuture(new Result.Compacted());
          }
          Replacement replacement =
              new Replacement(
                  suspects.stream().map(Manifest::uri).toList(),
                  Stream.concat(added.copies().stream(), copies.stream()).toList(),
                  deadline);
          Change change =
              new Change.Rebased(
                  Change.Once.after(head, context.loop(), requestId),
                  table.uuid(),
                  table.definition(),
                  FileChanges.onlyAppend(snapshots) ? null : replacement,
                  deadline,
                  changes.copies().stream().mapToLong(Entries::bytes).sum(),
                  changes.removedBytes(),
                  added.appended(),
                  changes.appended().stream().mapToLong(Entries::bytes).sum(),
                  changes.properties());
          return commits
              .submit(name, change)
              .thenCompose(made -> releaseLists(table, made))
              .exceptionallyCompose(
                  Futures.catching(ErrorCode.CONFLICT, _ -> attempt(table, changes, left - 1)));
        });
  }
}
