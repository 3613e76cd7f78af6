package dev.firth.tables.history;

import static dev.firth.tables.manifest.EntryFormat.Status.ADDED;
import static dev.firth.tables.manifest.EntryFormat.Status.DELETED;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.runtime.Batched;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Gate;
import dev.firth.tables.commit.Context;
import dev.firth.tables.commit.Splice;
import dev.firth.tables.history.NewSnapshot.Stored;
import dev.firth.tables.iceberg.Ancestry;
import dev.firth.tables.iceberg.Definition;
import dev.firth.tables.iceberg.Keys;
import dev.firth.tables.iceberg.Metadata;
import dev.firth.tables.iceberg.Progress;
import dev.firth.tables.iceberg.Sidecars;
import dev.firth.tables.iceberg.Snap;
import dev.firth.tables.manifest.EntryFormat;
import dev.firth.tables.manifest.Manifest;
import dev.firth.tables.manifest.ManifestList;
import dev.firth.tables.rules.Gap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.iceberg.DataOperations;
import org.jspecify.annotations.Nullable;

/**
 * Writes the synthetic snapshots that close one gap. Readers of appends find in them every file
 * that the gap appended, as it was before any compaction. Engines that validate a commit, or read a
 * changelog, find every file that the gap compacted.
 *
 * <p>They have new IDs. A reader remembers its place by a snapshot's ID, and would miss or repeat
 * rows if that came to stand for other files.
 */
final class Joiner {
  private final Context context;
  private final Definition table;
  private final long deadline;
  private final long graceMs;
  private final List<Snap> made = new ArrayList<>();

  Joiner(Context context, Definition table, long deadline, long graceMs) {
    this.graceMs = graceMs;
    this.context = context;
    this.table = table;
    this.deadline = deadline;
  }

  /** Closes a gap of this history. */
  CompletableFuture<Splice> close(Gap gap, Metadata history) {
    Snap earlierRoot = gap.before() == null ? earlierRoot(gap, history) : null;
    CompletableFuture<Stored> last =
        gap.before() == null
            ? root(gap, earlierRoot, new Ancestry(history).before(gap.after(), Set.of()))
            : read(gap.before())
                .thenCompose(base -> joinAppends(base, gap.mixed()))
                .thenCompose(base -> joinCompactions(base, gap.mixed()))
                .thenCompose(base -> joinAppends(base, gap.lastAppends()));
    List<Long> removed = gap.snapshots().stream().map(Snap::id).toList();
    Long lender = earlierRoot == null ? null : earlierRoot.id();
    return last.thenCompose(_ -> copyList(gap.after()))
        .thenApply(list -> new Splice(removed, made, gap.after().id(), list, deadline, lender));
  }

  private static @Nullable Snap earlierRoot(Gap gap, Metadata history) {
    return new Ancestry(history)
        .before(gap.after(), Set.of()).stream().findFirst().filter(Snap::isRoot).orElse(null);
  }

  /** See {@link Snap#withList}. */
  private CompletableFuture<String> copyList(Snap snap) {
    String kind = snap.own() ? Keys.MANIFEST_LIST : Keys.OUTSIDE_LIST;
    String key = Keys.meta(table.ref().uuid(), deadline, context.loop().nonce(), kind);
    return context
        .heads()
        .bytes(snap.manifestList())
        .thenCompose(
            file ->
                CompletableFuture.allOf(
                    context.storage().put(key, file),
                    Sidecars.record(context.storage(), key, file)))
        .thenApply(_ -> context.storage().uri(key));
  }

  /**
   * An append of all the files that the oldest retained version has and does not append itself. It
   * holds no file that the table has let go of.
   *
   * <p>Readers of appends apply no delete files. If it has any, an overwrite that changes nothing
   * follows it, so that a stream stops as it would have stopped at the statements that wrote them.
   */
  private CompletableFuture<Stored> root(Gap gap, @Nullable Snap earlierRoot, List<Snap> expiring) {
    Snap after = gap.after();
    boolean parentKnown = !gap.snapshots().isEmpty();
    Snap like = after.appends() && parentKnown ? gap.snapshots().getLast() : after;
    // A joined append has the number of its last version, and the root has none of those.
    long sequence =
        Math.min(after.synthetic() ? like.sequence() : Long.MAX_VALUE, after.sequence() - 1);
    NewSnapshot root = new NewSnapshot(context, table, deadline, sequence);
    NewSnapshot.Copy copy =
        (status, entry, into) -> {
          if (status != DELETED && !(after.appends() && entry.snapshotId() == after.id())) {
            into.add(entry);
          }
        };
    Map<String, String> summary = summary(DataOperations.APPEND, Snap.ROOT, like);
    summary.putAll(VersionTimes.summary(expiring, graceMs));
    if (after.appends() && !parentKnown) {
      summary.remove(Progress.OFFSETS);
    }
    return Futures.both(
            read(after),
            earlierRoot == null
                ? completedFuture(List.<Manifest>of())
                : read(earlierRoot).thenApply(Stored::manifests),
            (from, earlier) -> {
              RootManifests large = new RootManifests(context, table, deadline, earlier);
              Predicate<Manifest> whole =
                  m -> large.isLarge(m) && !(after.appends() && m.snapshotId() == after.id());
              from.manifests().stream().filter(Manifest::deletes).forEach(root::share);
              Gate copying = new Gate(Batched.FILES);
              return Futures.map(data(from, whole), m -> copying.run(1, () -> large.appending(m)))
                  .thenAccept(manifests -> manifests.forEach(root::append))
                  .thenCompose(
                      _ -> copyAll(from, m -> m.liveFiles() > 0 && !whole.test(m), root, copy));
            })
        .thenCompose(_ -> root.finish(null, like, summary))
        .thenApply(this::made)
        .thenCompose(this::markDeletes);
  }

  private CompletableFuture<Stored> markDeletes(Stored root) {
    if (root.manifests().stream().noneMatch(Manifest::deletes)) {
      return completedFuture(root);
    }
    Snap like = root.snap();
    NewSnapshot mark = new NewSnapshot(context, table, deadline, like.sequence());
    root.manifests().forEach(mark::share);
    return mark.finish(like.id(), like, summary(DataOperations.OVERWRITE, Snap.ROOT, like))
        .thenApply(this::made);
  }

  /** One append, on top of a base, of all the files that the appends among some snapshots added. */
  private CompletableFuture<Stored> joinAppends(Stored base, List<Snap> snapshots) {
    List<List<Snap>> series = series(snapshots);
    if (series.isEmpty()) {
      return completedFuture(base);
    }
    Snap last = series.getLast().getLast();
    NewSnapshot joined = new NewSnapshot(context, table, deadline, last.sequence());
    base.manifests().forEach(joined::share);
    Map<String, String> summary = summary(DataOperations.APPEND, "joined", last);
    return Batched.each(series, 1, appends -> copyAppended(appends, joined))
        .thenCompose(_ -> joined.finish(base.snap().id(), last, summary))
        .thenApply(this::made);
  }

  /**
   * Groups the appends so that the last of each group still has all that the group added, under the
   * same snapshot IDs. Its manifests then spare reading those of the others.
   */
  private static List<List<Snap>> series(List<Snap> snapshots) {
    List<List<Snap>> series = new ArrayList<>();
    boolean open = false;
    for (Snap snap : snapshots) {
      if (snap.appends()) {
        if (!open || snap.synthetic() || snap.keeps() == Snap.Keeps.UNKNOWN) {
          series.add(new ArrayList<>());
        }
        series.getLast().add(snap);
      }
      open = snap.appends() && !snap.synthetic();
    }
    return series;
  }

  private CompletableFuture<Void> copyAppended(List<Snap> appends, NewSnapshot joined) {
    Set<Long> ids = appends.stream().map(Snap::id).collect(Collectors.toSet());
    NewSnapshot.Copy copy =
        (status, entry, into) -> {
          if (status != DELETED && ids.contains(entry.snapshotId())) {
            into.add(entry);
          }
        };
    return read(appends.getLast())
        .thenCompose(last -> copyAll(last, m -> ids.contains(m.snapshotId()), joined, copy));
  }

  /** One snapshot that takes a base, which has all the appends, to the last of some snapshots. */
  private CompletableFuture<Stored> joinCompactions(Stored base, List<Snap> snapshots) {
    List<Snap> changes = snapshots.stream().filter(snap -> !snap.appends()).toList();
    if (changes.isEmpty()) {
      return completedFuture(base);
    }
    Snap last = changes.getLast();
    NewSnapshot joined = new NewSnapshot(context, table, deadline, last.sequence());
    Map<String, String> summary = summary(DataOperations.REPLACE, "joined", last);
    Set<String> added = new HashSet<>();
    return Batched.each(changes, 1, change -> copyDeleted(change, added, joined))
        .thenCompose(_ -> read(last))
        .thenCompose(end -> copyLive(base, end, added, joined))
        .thenCompose(_ -> joined.finish(base.snap().id(), last, summary))
        .thenApply(this::made);
  }

  /**
   * Notes the files that a snapshot adds, and copies the entries of those that it deletes. A file
   * that came and went within the gap is in neither.
   */
  private CompletableFuture<Void> copyDeleted(Snap change, Set<String> added, NewSnapshot joined) {
    List<String> addedHere = new ArrayList<>();
    NewSnapshot.Copy copy =
        (status, entry, into) -> {
          if (status == ADDED) {
            addedHere.add(entry.file().location());
          } else if (status == DELETED && !added.remove(entry.file().location())) {
            into.delete(entry);
          }
        };
    Predicate<Manifest> changed =
        m -> m.snapshotId() == change.id() && m.added().files() + m.deleted().files() > 0;
    return read(change)
        .thenCompose(from -> copyAll(from, changed, joined, copy))
        .thenRun(() -> added.addAll(addedHere));
  }

  /** Takes over the manifests of the gap's end, and writes again those that have added files. */
  private CompletableFuture<Void> copyLive(
      Stored base, Stored end, Set<String> added, NewSnapshot joined) {
    Set<String> older = base.manifests().stream().map(Manifest::uri).collect(Collectors.toSet());
    NewSnapshot.Copy copy =
        (status, entry, into) -> {
          if (status != DELETED && added.contains(entry.file().location())) {
            into.add(entry);
          } else if (status != DELETED) {
            into.keep(entry);
          }
        };
    List<Manifest> newer = new ArrayList<>();
    for (Manifest manifest : end.manifests()) {
      if (older.contains(manifest.uri()) || manifest.liveFiles() == 0) {
        joined.share(manifest);
      } else if (manifest.deletes()) {
        joined.adopt(manifest);
      } else {
        newer.add(manifest);
      }
    }
    return eachFile(
        newer,
        manifest ->
            file ->
                context
                    .loop()
                    .background(() -> listsAny(file, added))
                    .thenCompose(
                        hasAdded ->
                            hasAdded
                                ? joined.copy(manifest, file, copy)
                                : Futures.done().thenRun(() -> joined.share(manifest))));
  }

  private static boolean listsAny(byte[] manifest, Set<String> uris) {
    AtomicBoolean found = new AtomicBoolean();
    EntryFormat.forEachLiveUri(manifest, uri -> found.compareAndSet(false, uris.contains(uri)));
    return found.get();
  }

  /** Copies from those of a snapshot's data manifests that are wanted, the oldest first. */
  private CompletableFuture<Void> copyAll(
      Stored from, Predicate<Manifest> wanted, NewSnapshot into, NewSnapshot.Copy copy) {
    return eachFile(data(from, wanted), manifest -> file -> into.copy(manifest, file, copy));
  }

  private static List<Manifest> data(Stored from, Predicate<Manifest> wanted) {
    return from.manifests().reversed().stream()
        .filter(m -> !m.deletes() && wanted.test(m))
        .toList();
  }

  private CompletableFuture<Void> eachFile(
      List<Manifest> manifests,
      Function<Manifest, Function<byte[], CompletableFuture<Void>>> action) {
    return Batched.each(
        manifests, 1, m -> context.heads().bytes(m.uri()).thenCompose(action.apply(m)));
  }

  private CompletableFuture<Stored> read(Snap snap) {
    return context
        .heads()
        .bytes(snap.manifestList())
        .thenCompose(file -> context.loop().background(() -> ManifestList.read(file)))
        .thenApply(manifests -> new Stored(snap, manifests));
  }

  private Stored made(Stored stored) {
    made.add(stored.snap());
    return stored;
  }

  private static Map<String, String> summary(String operation, String kind, Snap like) {
    Map<String, String> summary = new HashMap<>();
    summary.put("operation", operation);
    summary.put(Snap.SYNTHETIC, kind);
    if (like.summary().path(Progress.OFFSETS).textValue() instanceof String offsets) {
      summary.put(Progress.OFFSETS, offsets);
    }
    return summary;
  }
}
