package dev.firth.tables.follow;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.firth.parquet.BucketIndex;
import dev.firth.runtime.Batched;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Loop;
import dev.firth.store.Storage;
import dev.firth.tables.StreamTable;
import dev.firth.tables.follow.Survivors.Mark;
import dev.firth.tables.iceberg.Ancestry;
import dev.firth.tables.iceberg.DataKey;
import dev.firth.tables.iceberg.FollowedCopy;
import dev.firth.tables.iceberg.FollowedTimes;
import dev.firth.tables.iceberg.Metadata;
import dev.firth.tables.iceberg.Snap;
import dev.firth.tables.manifest.EntryFormat.Status;
import dev.firth.tables.manifest.Manifest;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Works out the {@link Survivors} of one expiry by an erasure. A follower may skip only erased
 * rows, so each file that has left in another way is copied, or else the floors are raised past it.
 * Used on the loop.
 */
public final class SurvivorSurvey {
  private static final Logger LOG = LoggerFactory.getLogger(SurvivorSurvey.class);
  private static final long MEMORY_BYTES = 16 << 20;

  /** The root names each copy, in every metadata file. */
  private static final int MAX_COPIES = 256;

  private final Loop loop;
  private final long othersAfter;
  private final Storage storage;
  private final Listings listings;
  private final Footers footers;
  private final FlushTimesWriter times;
  private final Map<Integer, Long> floors = new HashMap<>();

  /** The latest of the files that followers still need. */
  private final NavigableSet<FlushedFile> removed =
      new TreeSet<>(
          Comparator.<FlushedFile>comparingLong(file -> file.offsets().highest())
              .thenComparing(FlushedFile::key));

  private final List<FollowedCopy> copies = new ArrayList<>();

  /** What the last erasure had left when the copies were made. */
  private @Nullable Survivors copiedAfter;

  /** Whether rows that engines wrote, and that are not erased, go with the expiring versions. */
  private boolean losesEnginesRows;

  /** The snapshot that the history began with when the copies were made. */
  private long copiedBehind;

  private boolean alone;

  /** The last version whose removals have been looked at. */
  private long surveyed = -1;

  /**
   * @param othersAfter no version up to this one is by another erasure that has yet to make copies
   */
  public SurvivorSurvey(Loop loop, Storage storage, long othersAfter) {
    FileReads reads = new FileReads(loop, storage);
    this.loop = loop;
    this.othersAfter = othersAfter;
    this.storage = storage;
    this.listings = new Listings(loop, reads, MEMORY_BYTES);
    this.footers = new Footers(loop, reads, MEMORY_BYTES);
    this.times = new FlushTimesWriter(storage, new Search.Sources(loop, listings, footers));
  }

  /**
   * For a root before {@code first}. A second call looks only at the versions that are new to it.
   *
   * @param horizonMs what earlier erasures have left from before this time is given up
   * @param alone whether the table has no other erasure under way
   */
  public CompletableFuture<Survivors> upTo(
      StreamTable table,
      Metadata history,
      Snap first,
      long horizonMs,
      boolean alone,
      RemovedFiles.Copier copier) {
    this.alone = alone;
    return loop.background(() -> Expiring.of(table, history, first))
        .thenCompose(
            expiring -> {
              for (int bucket = 0; bucket < table.layout().buckets(); bucket++) {
                raise(bucket, expiring.timeline.floor(bucket));
                if (expiring.timeline.survivors(bucket) instanceof Survivors earlier) {
                  raise(bucket, earlier.offsetAt(bucket, horizonMs));
                }
              }
              Survivors last = expiring.timeline.survivors(0);
              List<FlushedFile> untraceable = new ArrayList<>();
              if (surveyed < 0) {
                copiedAfter = last;
                copiedBehind = expiring.oldest;
                removed.addAll(listings.copies(expiring.timeline));
                untraceable.addAll(
                    listings.copies(
                        expiring.timeline.copies().stream().filter(FollowedCopy::untraceable)));
              } else if ((last != null && !last.equals(copiedAfter))
                  || (!alone && !copies.isEmpty() && expiring.oldest != copiedBehind)) {
                throw new FirthException(
                    ErrorCode.CONFLICT, "Another erasure has expired the history meanwhile");
              }
              return giveUp(table, untraceable)
                  .thenCompose(
                      _ ->
                          Batched.each(
                              expiring.changes, Batched.FILES, change -> survey(table, change)))
                  .thenCompose(_ -> surveyed < 0 ? copy(table, expiring, copier) : Futures.done())
                  .thenCompose(_ -> surveyed < 0 ? times.save(expiring.timeline) : Futures.done())
                  .thenCompose(_ -> giveUpAllBut(table, 0))
                  .exceptionallyCompose(error -> giveUpBelow(table, table.committed(), error))
                  .thenCompose(_ -> starts(expiring.timeline))
                  .thenApply(
                      starts -> {
                        surveyed = first.sequence();
                        buckets(table).forEach(bucket -> raise(bucket, starts.get(bucket)));
                        return new Survivors(
                            buckets(table).mapToObj(this::floor).toList(),
                            starts,
                            thinned(table, expiring.marks, first.timestampMs()));
                      });
            });
  }

  /** Names the files that the root must keep beside its own. */
  public Snap stamp(Snap root) {
    return FollowedCopy.stamp(
        FollowedTimes.stamp(root, times.pages()),
        copies.stream().map(copy -> losesEnginesRows ? copy.asUntraceable() : copy).toList());
  }

  private CompletableFuture<Void> copy(
      StreamTable table, Expiring expiring, RemovedFiles.Copier copier) {
    return Batched.flatMap(
            removed,
            Batched.RECORDS,
            file ->
                neededIn(table, file)
                    .thenApply(rows -> rows.isEmpty() ? List.<FlushedFile>of() : List.of(file)))
        .thenCompose(
            needed ->
                needed.isEmpty()
                    ? Futures.done().thenRun(removed::clear)
                    : Batched.flatMap(
                            expiring.changes,
                            Batched.FILES,
                            change -> removedOfEngines(table, change.snap))
                        .thenCompose(
                            rewritten ->
                                copier.copy(
                                    new RemovedFiles(
                                        needed.stream().map(this::named).toList(),
                                        rewritten,
                                        () -> remainingOfEngines(table, expiring.first),
                                        buckets(table).mapToObj(this::floor).toList())))
                        .thenAccept(
                            made -> made.ifPresent(byOriginal -> keep(needed, byOriginal))));
  }

  private CompletableFuture<List<RemovedFiles.File>> removedOfEngines(
      StreamTable table, Snap snap) {
    return listings
        .all(snap)
        .thenCompose(
            all ->
                Batched.flatMap(
                    data(all)
                        .filter(m -> m.snapshotId() == snap.id() && m.deleted().files() > 0)
                        .toList(),
                    1,
                    manifest -> listings.ofEngines(table, manifest, Status.DELETED)));
  }

  private CompletableFuture<List<RemovedFiles.File>> remainingOfEngines(
      StreamTable table, Snap snap) {
    return listings
        .all(snap)
        .thenCompose(
            all ->
                Batched.flatMap(
                    data(all).filter(manifest -> manifest.liveFiles() > 0).toList(),
                    Batched.FILES,
                    manifest ->
                        Batched.flatMap(
                            List.of(Status.ADDED, Status.EXISTING),
                            1,
                            status -> listings.ofEngines(table, manifest, status))));
  }

  private void keep(List<FlushedFile> originals, Map<RemovedFiles.File, RemovedFiles.File> made) {
    for (FlushedFile file : originals) {
      if (made.get(named(file)) instanceof RemovedFiles.File copy) {
        copies.add(
            new FollowedCopy(
                copy.uri(),
                copy.bytes(),
                file.sequence(),
                file.buckets().lowest(),
                file.buckets().highest(),
                file.offsets().lowest(),
                file.offsets().highest(),
                false));
      }
    }
    removed.clear();
  }

  private RemovedFiles.File named(FlushedFile file) {
    return new RemovedFiles.File(storage.uri(file.key()), file.bytes());
  }

  /** A snapshot that may have removed files. */
  private record Change(Snap parent, Snap snap, List<Long> offsets, boolean erases) {}

  private record Expiring(
      Timeline timeline, long oldest, Snap first, List<Change> changes, List<Mark> marks) {
    static Expiring of(StreamTable table, Metadata history, Snap first) {
      List<Snap> snaps = new ArrayList<>(new Ancestry(history).before(first, Set.of()));
      snaps.add(first);
      List<Change> changes = new ArrayList<>();
      List<Mark> marks = new ArrayList<>();
      if (snaps.getFirst().isRoot()
          && Survivors.in(snaps.getFirst().summary()) instanceof Survivors earlier) {
        marks.addAll(earlier.marks());
      }
      Snap parent = null;
      for (Snap snap : snaps) {
        List<Long> offsets = Arrays.stream(Timeline.offsets(snap.summary())).boxed().toList();
        if (!offsets.isEmpty()) {
          marks.add(new Mark(snap.sequence(), snap.timestampMs(), offsets));
          // A root already has the changes of its child.
          if (parent != null && !parent.isRoot() && !snap.appends()) {
            changes.add(new Change(parent, snap, offsets, snap.erases()));
          }
        }
        parent = snap;
      }
      return new Expiring(
          new Timeline(table, history, null), snaps.getFirst().id(), first, changes, marks);
    }
  }

  /**
   * Each is at most two thirds as old as the last, which leaves about 20 of five days. The first
   * that reaches the floors stays too, since followers may start at any time after it.
   */
  private List<Mark> thinned(StreamTable table, List<Mark> marks, long lastMs) {
    long nowMs = lastMs + 60_000;
    List<Mark> kept = new ArrayList<>();
    for (Mark mark : marks) {
      if (kept.isEmpty()
          || 3 * (nowMs - mark.timeMs()) <= 2 * (nowMs - kept.getLast().timeMs())
          || (!reachesFloors(table, kept.getLast()) && reachesFloors(table, mark))) {
        kept.add(mark);
      }
    }
    return kept;
  }

  private boolean reachesFloors(StreamTable table, Mark mark) {
    return buckets(table).allMatch(b -> floor(b) <= Math.max(mark.offset(b), table.start(b)));
  }

  private CompletableFuture<List<Long>> starts(Timeline timeline) {
    StreamTable table = timeline.table();
    Search.Sources sources = new Search.Sources(loop, listings, footers);
    return Futures.map(
            buckets(table).boxed().toList(), b -> new Search(sources, timeline, b).start())
        .exceptionallyCompose(
            error ->
                giveUpBelow(table, table.committed(), error)
                    .thenApply(_ -> buckets(table).mapToObj(table::start).toList()));
  }

  private CompletableFuture<Void> survey(StreamTable table, Change change) {
    if (change.snap.sequence() <= surveyed) {
      return Futures.done();
    }
    return Futures.both(
            listings.all(change.parent),
            listings.all(change.snap),
            (before, after) -> survey(table, change, before, after))
        .exceptionallyCompose(error -> giveUpBelow(table, change.offsets, error));
  }

  private CompletableFuture<Void> survey(
      StreamTable table, Change change, List<Manifest> before, List<Manifest> after) {
    Snap snap = change.snap;
    List<Manifest> written = data(after).filter(m -> m.snapshotId() == snap.id()).toList();
    long growth = written.stream().mapToLong(m -> m.added().files() - m.deleted().files()).sum();
    if (!snap.own() && liveFiles(before) + growth != liveFiles(after)) {
      // The engine has not listed all that it removed.
      return raiseAll(change.offsets);
    }
    return noteOthersTraces(table, change)
        .thenCompose(_ -> lossyUpTo(table, change, before, written))
        .thenCompose(
            sequence ->
                Batched.each(
                    written.stream().filter(m -> sequence >= 0 && m.deleted().files() > 0).toList(),
                    1,
                    manifest -> noteRemoved(table, manifest, sequence)));
  }

  /**
   * The change may be another erasure's. Only the engine's files that it removed show which logged
   * rows that one must leave out, and they go with this expiry.
   */
  private CompletableFuture<Void> noteOthersTraces(StreamTable table, Change change) {
    return alone || !change.erases || change.snap.sequence() <= othersAfter
        ? Futures.done()
        : removedOfEngines(table, change.snap)
            .thenAccept(files -> losesEnginesRows |= !files.isEmpty());
  }

  /** Of the files that a change removes, those up to this version may take unerased rows along. */
  private CompletableFuture<Long> lossyUpTo(
      StreamTable table, Change change, List<Manifest> before, List<Manifest> written) {
    if (change.erases) {
      // Its copies also lack the rows that delete files had hidden.
      return completedFuture(Manifest.lastDeleteSequence(before));
    }
    // A compaction that has applied delete files adds fewer rows than it removes.
    long growth = written.stream().mapToLong(m -> m.added().rows() - m.deleted().rows()).sum();
    if (!change.snap.own() || change.snap.changesRows() || growth < 0) {
      return completedFuture(Long.MAX_VALUE);
    }
    // A joined snapshot may stand for an engine's compaction too, whose files no follower reads.
    return Futures.map(
            written.stream().filter(m -> change.snap.synthetic() && m.added().files() > 0).toList(),
            m -> listings.files(table, m).thenApply(own -> own.size() < m.added().files()))
        .thenApply(foreign -> foreign.contains(true) ? Long.MAX_VALUE : Manifest.UNASSIGNED);
  }

  private CompletableFuture<Void> noteRemoved(
      StreamTable table, Manifest manifest, long lastSequence) {
    return listings
        .ofEngines(table, manifest, Status.DELETED)
        .thenCompose(
            others -> {
              String prefix = storage.uri(table.dataPrefix());
              losesEnginesRows |=
                  others.stream().anyMatch(file -> DataKey.parse(prefix, file.uri()).isEmpty());
              return listings.removed(table, manifest);
            })
        .thenCompose(
            files -> {
              files.stream().filter(file -> file.sequence() <= lastSequence).forEach(removed::add);
              return giveUpAllBut(table, MAX_COPIES);
            });
  }

  private CompletableFuture<Void> giveUpAllBut(StreamTable table, int latest) {
    return giveUp(table, removed.reversed().stream().skip(latest).toList());
  }

  private CompletableFuture<Void> giveUp(StreamTable table, List<FlushedFile> lost) {
    lost.forEach(removed::remove);
    return Batched.each(
        lost,
        Batched.RECORDS,
        file ->
            neededIn(table, file)
                .thenAccept(all -> all.forEach(rows -> raise(rows.bucket(), rows.to()))));
  }

  /** A file's buckets that have logged rows above their floors. */
  private CompletableFuture<List<BucketIndex.Entry>> neededIn(StreamTable table, FlushedFile file) {
    if (buckets(table).noneMatch(bucket -> file.mayHold(bucket, floor(bucket), Long.MAX_VALUE))) {
      return completedFuture(List.of());
    }
    return footers
        .openIfOwn(table.layout(), file)
        .thenApply(
            own -> {
              // An erasure names its copy of an engine's file like a node's.
              losesEnginesRows |= own.isEmpty();
              return own.stream()
                  .flatMap(open -> open.index().entries().stream())
                  .filter(rows -> rows.to() > floor(rows.bucket()))
                  .toList();
            });
  }

  /**
   * Damage must not hold an erasure up, so it costs followers the offsets that it puts in doubt.
   */
  private CompletableFuture<Void> giveUpBelow(
      StreamTable table, List<Long> offsets, Throwable error) {
    if (!FileReads.isUnreadable(error)) {
      return failedFuture(error);
    }
    LOG.warn(
        "Followers of {} will lose old offsets: {}",
        table.ref(),
        Futures.cause(error).getMessage());
    return raiseAll(offsets);
  }

  private CompletableFuture<Void> raiseAll(List<Long> offsets) {
    IntStream.range(0, offsets.size()).forEach(bucket -> raise(bucket, offsets.get(bucket)));
    return Futures.done();
  }

  private void raise(int bucket, long offset) {
    floors.merge(bucket, offset, Math::max);
  }

  private long floor(int bucket) {
    return floors.getOrDefault(bucket, 0L);
  }

  private static IntStream buckets(StreamTable table) {
    return IntStream.range(0, table.layout().buckets());
  }

  private static Stream<Manifest> data(List<Manifest> manifests) {
    return manifests.stream().filter(manifest -> !manifest.deletes());
  }

  private static long liveFiles(List<Manifest> manifests) {
    return data(manifests).mapToLong(Manifest::liveFiles).sum();
  }
}
