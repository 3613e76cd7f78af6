package dev.firth.tables.follow;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import dev.firth.rows.StreamLayout;
import dev.firth.tables.StreamTable;
import dev.firth.tables.iceberg.Ancestry;
import dev.firth.tables.iceberg.FollowedCopy;
import dev.firth.tables.iceberg.FollowedTimes;
import dev.firth.tables.iceberg.Metadata;
import dev.firth.tables.iceberg.Progress;
import dev.firth.tables.iceberg.Snap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.SnapshotSummary;
import org.jspecify.annotations.Nullable;

/**
 * The snapshots of a table's main branch that added streamed rows, oldest first. Each lists its
 * files as they were flushed, whatever has become of them since. Immutable, and safe for any
 * thread.
 */
final class Timeline {
  private static final long SNAPSHOT_BYTES = 400;

  private final StreamTable table;
  private final List<Append> appends = new ArrayList<>();

  /** The offsets before the first append. Rows below them are only in the root, and compacted. */
  private long[] base;

  /** When the rows below {@link #base} had all been committed. */
  private long baseMs = Long.MIN_VALUE;

  /** Both are null unless an erasure wrote the root. */
  private @Nullable Survivors survivors;

  private @Nullable Append erasureRoot;
  private List<FollowedCopy> copies = List.of();
  private List<FollowedTimes> savedTimes = List.of();

  /** So that the next timeline parses only the snapshots that are new, or have a new list. */
  private final Map<SnapKey, Parsed> parsed = new HashMap<>();

  private record SnapKey(long id, @Nullable Long parent, int jsonHash) {}

  private static final class Parsed {
    final long[] offsets;
    final String list;
    final int files;
    final long rows;
    final long bytes;
    final boolean root;
    final @Nullable Survivors survivors;
    final List<FollowedCopy> copies;
    final List<FollowedTimes> savedTimes;

    Parsed(Snap snap) {
      JsonNode summary = snap.summary();
      offsets = offsets(summary);
      list = snap.manifestList();
      files = summary.path(SnapshotSummary.ADDED_FILES_PROP).asInt();
      rows = summary.path(SnapshotSummary.ADDED_RECORDS_PROP).asLong();
      bytes = summary.path(SnapshotSummary.ADDED_FILE_SIZE_PROP).asLong(Long.MAX_VALUE);
      root = snap.isRoot();
      survivors = root ? Survivors.in(summary) : null;
      copies = root ? FollowedCopy.in(summary) : List.of();
      savedTimes = root ? FollowedTimes.in(summary) : List.of();
    }
  }

  /** A version, or a synthetic snapshot that has joined the appends of up to six hours. */
  final class Append {
    final long snapshotId;
    final long timeMs;
    final String manifestList;
    final int files;

    /** Of the files, or the highest number if the snapshot does not say. */
    final long bytes;

    private final long[] from;
    private final long[] to;

    private Append(Snap snap, Parsed summary, long[] from) {
      this.snapshotId = snap.id();
      this.timeMs = snap.timestampMs();
      this.manifestList = summary.list;
      this.files = summary.files;
      this.bytes = summary.bytes;
      this.from = from;
      this.to = summary.offsets;
    }

    long from(int bucket) {
      return bucket < from.length ? from[bucket] : table.start(bucket);
    }

    long to(int bucket) {
      return bucket < to.length ? to[bucket] : 0;
    }
  }

  Timeline(StreamTable table, Metadata history, @Nullable Timeline earlier) {
    this.table = table;
    this.base = table.committed().stream().mapToLong(Long::longValue).toArray();
    long[] reached = null;
    boolean afterRoot = false;
    for (Snap snap : mainBranch(history)) {
      SnapKey key = new SnapKey(snap.id(), snap.parent(), snap.json().hashCode());
      Parsed summary =
          earlier != null && earlier.parsed.get(key) instanceof Parsed known
              ? known
              : new Parsed(snap);
      parsed.put(key, summary);
      boolean flushes = snap.own() && snap.appends() && !summary.root;
      if (summary.offsets.length == 0) {
        afterRoot = summary.root;
        continue;
      }
      if (reached == null) {
        // Streams began here if an earlier version had none, or if all their rows are added here.
        boolean began =
            (parsed.size() > 1 && !afterRoot)
                || Arrays.stream(summary.offsets).map(end -> end - table.origin()).sum()
                    == summary.rows;
        base =
            flushes && began
                ? IntStream.range(0, table.firstBuckets()).mapToLong(table::start).toArray()
                : summary.offsets;
        reached = base;
        baseMs = snap.timestampMs();
        survivors = summary.survivors;
        copies = summary.copies;
        savedTimes = summary.savedTimes;
        erasureRoot = survivors == null ? null : new Append(snap, summary, base);
      }
      if (flushes && !Arrays.equals(reached, summary.offsets)) {
        appends.add(new Append(snap, summary, reached));
        reached = summary.offsets;
      }
    }
  }

  /** Where a snapshot's buckets end. Empty if the table took no streams then. */
  static long[] offsets(JsonNode summary) {
    return summary.path(Progress.OFFSETS).textValue() instanceof String text
        ? Arrays.stream(text.split(",", -1)).mapToLong(Long::parseLong).toArray()
        : new long[0];
  }

  long memoryBytes() {
    return StreamLayout.memoryBytes(table.layout().schemas().values())
        + (copies.size() + savedTimes.size()) * FlushedFile.MEMORY_BYTES
        + parsed.size() * (SNAPSHOT_BYTES + (long) Long.BYTES * table.layout().buckets());
  }

  StreamTable table() {
    return table;
  }

  /** No lower offset can be read. Unless {@link #hidesStart}, this one can. */
  long floor(int bucket) {
    return survivors(bucket) instanceof Survivors left
        ? Math.min(left.floor(bucket), flushedFrom(bucket))
        : flushedFrom(bucket);
  }

  /** The earliest time since which all of a bucket's rows are known to be above its floor. */
  long keptFromMs(int bucket) {
    long floor = floor(bucket);
    if (floor <= table.start(bucket) || bucket >= base.length) {
      return Long.MIN_VALUE;
    }
    List<Survivors.Mark> marks = survivors == null ? List.of() : survivors.marks();
    return 1
        + marks.stream()
            .filter(mark -> mark.offset(bucket) >= floor)
            .mapToLong(Survivors.Mark::timeMs)
            .min()
            .orElse(baseMs);
  }

  /** Null unless the root is an erasure's, and has the bucket. */
  @Nullable Survivors survivors(int bucket) {
    return bucket < base.length ? survivors : null;
  }

  /** The root that has the {@link #survivors}. */
  Append erasureRoot() {
    return requireNonNull(erasureRoot);
  }

  /** The files that have the rest of them. */
  List<FollowedCopy> copies() {
    return copies;
  }

  /** See {@link FlushTimes}. */
  List<FollowedTimes> savedTimes() {
    return savedTimes;
  }

  /** Oldest first. */
  List<Append> appends() {
    return List.copyOf(appends);
  }

  /** From this offset on, the rows are in the appends. */
  long flushedFrom(int bucket) {
    if (bucket < base.length) {
      return base[bucket];
    }
    boolean inAVersion = !appends.isEmpty() && bucket < appends.getLast().to.length;
    return inAVersion ? table.start(bucket) : table.committed(bucket);
  }

  /** Whether only the files can tell at which offset a doubling made the bucket. */
  boolean hidesStart(int bucket) {
    return bucket >= base.length && floor(bucket) == 0;
  }

  /** Those that have rows of a bucket at or above an offset. */
  Stream<Append> appends(int bucket, long offset) {
    return appends.stream()
        .filter(append -> append.to(bucket) > Math.max(offset, append.from(bucket)));
  }

  private static List<Snap> mainBranch(Metadata history) {
    List<Snap> branch = new ArrayList<>();
    history
        .current()
        .ifPresent(
            tip -> {
              branch.addAll(new Ancestry(history).before(tip, Set.of()));
              branch.add(tip);
            });
    return branch;
  }
}
