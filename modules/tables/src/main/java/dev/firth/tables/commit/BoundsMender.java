package dev.firth.tables.commit;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.firth.runtime.Batched;
import dev.firth.runtime.Futures;
import dev.firth.store.DamagedException;
import dev.firth.tables.Head;
import dev.firth.tables.iceberg.Contents;
import dev.firth.tables.iceberg.Definition;
import dev.firth.tables.iceberg.Keys;
import dev.firth.tables.iceberg.Snap;
import dev.firth.tables.manifest.EntryFormat;
import dev.firth.tables.manifest.Manifest;
import dev.firth.tables.manifest.ManifestList;
import dev.firth.tables.manifest.SoundBounds;
import dev.firth.tables.rules.ExpiryGuard;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.TableName;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.types.Type;

/**
 * Gives each branch of a table of an earlier release a version with {@link SoundBounds}, before any
 * engine plans a query or a delete by it. Each table's manifests are looked through once.
 */
public final class BoundsMender {
  /** It starts again when another commit takes one of its manifests first. */
  private static final int ATTEMPTS = 8;

  private final Context context;
  private final Commits commits;
  private final Map<Job, CompletableFuture<Void>> running = new HashMap<>();

  /**
   * The manifests that have passed, so that a damaged one does not have each load read them all.
   */
  private final Map<TableName, Set<String>> sound = new HashMap<>();

  /** A look that began before a rollback or an import says nothing of what that has brought in. */
  private record Job(TableName name, long definition) {}

  public BoundsMender(Context context, Commits commits) {
    this.context = context;
    this.commits = commits;
  }

  /**
   * Ends at once if this table, as a head has shown it, has been looked through. If a manifest is
   * damaged, it mends the others and then fails with a {@link DamagedException}.
   */
  public CompletableFuture<Void> mend(TableName name, Head.Table table) {
    if (table.soundFrom() != null) {
      return Futures.done();
    }
    running.values().removeIf(CompletableFuture::isDone);
    return running
        .computeIfAbsent(new Job(name, table.definition()), _ -> attempt(name, ATTEMPTS))
        .copy();
  }

  private CompletableFuture<Void> attempt(TableName name, int left) {
    return context
        .heads()
        .head(name)
        .thenCompose(head -> attempt(name, head))
        .exceptionallyCompose(
            error ->
                left > 1
                        && Futures.cause(error) instanceof FirthException e
                        && e.code() == ErrorCode.CONFLICT
                    ? attempt(name, left - 1)
                    : failedFuture(error));
  }

  private CompletableFuture<Void> attempt(TableName name, Head head) {
    Head.Table table = head.listed().filter(found -> found.soundFrom() == null).orElse(null);
    if (table == null) {
      return Futures.done();
    }
    List<Throwable> damage = new ArrayList<>();
    return context
        .heads()
        .contents(name, table, context.heads().forReaders())
        .thenCompose(contents -> plan(head, table, contents, damage))
        .thenCompose(
            mend -> {
              boolean unchanged = mend.changesNothing();
              if (!damage.isEmpty()) {
                return (unchanged ? completedFuture(head) : commits.submit(name, mend))
                    .thenCompose(_ -> failedFuture(damage.getFirst()));
              }
              sound.remove(name);
              CompletableFuture<Void> noted = commits.submit(name, mend).thenAccept(_ -> {});
              // Readers of a table that has nothing to mend need not wait for a committer.
              return unchanged ? Futures.done() : noted;
            });
  }

  private CompletableFuture<Change.Mend> plan(
      Head head, Head.Table table, Contents contents, List<Throwable> damage) {
    Map<String, Long> branches = contents.checkpoint().branches();
    branches.keySet().removeAll(Set.of(SnapshotRef.MAIN_BRANCH, ExpiryGuard.BRANCH));
    List<Snap> tips =
        contents.checkpoint().snapshots().stream()
            .filter(snap -> branches.containsValue(snap.id()))
            .toList();
    Definition definition = contents.definition();
    return Batched.flatMap(
            tips, 1, tip -> orNoteDamage(side(head, definition, tip, damage), damage))
        .thenCompose(
            sides ->
                copy(head, definition, contents.manifests(), damage)
                    .thenApply(
                        main ->
                            new Change.Mend(
                                table.uuid(), table.definition(), main, sides, damage.isEmpty())));
  }

  /** Empty if the tip has nothing to mend. */
  private CompletableFuture<List<Change.Mend.Side>> side(
      Head head, Definition table, Snap tip, List<Throwable> damage) {
    return context
        .heads()
        .parse(tip.manifestList(), file -> context.loop().background(() -> ManifestList.read(file)))
        .thenCompose(
            all ->
                copy(head, table, all, damage)
                    .thenApply(
                        copies ->
                            copies.removed().isEmpty()
                                ? List.of()
                                : List.of(new Change.Mend.Side(tip.id(), all, copies))));
  }

  private static <T> CompletableFuture<List<T>> orNoteDamage(
      CompletableFuture<List<T>> work, List<Throwable> damage) {
    return work.exceptionallyCompose(
        error -> {
          if (!(Futures.cause(error) instanceof DamagedException)) {
            return failedFuture(error);
          }
          damage.add(error);
          return completedFuture(List.of());
        });
  }

  private CompletableFuture<Replacement> copy(
      Head head, Definition table, List<Manifest> all, List<Throwable> damage) {
    long files = all.stream().mapToLong(Manifest::liveFiles).sum();
    long snapshotId = context.loop().random().nextLong(1, Long.MAX_VALUE);
    ManifestCopier copier =
        new ManifestCopier(context, table, head.counter() + Keys.leaseFor(files), snapshotId);
    Set<String> passed = sound.computeIfAbsent(table.ref().name(), _ -> new HashSet<>());
    return Batched.flatMap(
            all.stream().filter(manifest -> !passed.contains(manifest.uri())).toList(),
            Batched.FILES,
            manifest ->
                orNoteDamage(
                    misleads(table, manifest)
                        .thenApply(
                            found -> {
                              if (found) {
                                return List.of(manifest);
                              }
                              passed.add(manifest.uri());
                              return List.<Manifest>of();
                            }),
                    damage))
        .thenCompose(found -> copier.merge(ManifestCopier.split(found)));
  }

  private CompletableFuture<Boolean> misleads(Definition table, Manifest manifest) {
    PartitionSpec spec = table.specWithItsColumns(manifest.specId());
    // PyIceberg encodes such a partition in a way that Iceberg's Java library cannot read.
    boolean mayBeUnreadable =
        !Keys.isMeta(manifest.uri())
            && spec.partitionType().fields().stream()
                .anyMatch(field -> field.type().typeId() == Type.TypeID.FIXED);
    if (manifest.deletes() || manifest.liveFiles() == 0) {
      return completedFuture(false);
    }
    return context
        .heads()
        .parse(
            manifest.uri(),
            file ->
                context
                    .loop()
                    .background(() -> misleads(table, spec, manifest, file))
                    .exceptionallyCompose(
                        error -> mayBeUnreadable ? completedFuture(false) : failedFuture(error)));
  }

  private static boolean misleads(
      Definition table, PartitionSpec spec, Manifest manifest, byte[] file) {
    AtomicBoolean found = new AtomicBoolean();
    EntryFormat.read(
        file,
        manifest,
        spec,
        entry ->
            found.compareAndSet(false, !SoundBounds.of(entry, table.schema(), spec).equals(entry)));
    return found.get();
  }
}
