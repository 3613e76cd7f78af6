package dev.firth.tables.commit;

import static java.util.Objects.requireNonNull;

import dev.firth.runtime.Json;
import dev.firth.tables.Head;
import dev.firth.tables.iceberg.Ancestry;
import dev.firth.tables.iceberg.Contents;
import dev.firth.tables.iceberg.Definition;
import dev.firth.tables.iceberg.Keys;
import dev.firth.tables.iceberg.Metadata;
import dev.firth.tables.iceberg.Progress;
import dev.firth.tables.iceberg.Released;
import dev.firth.tables.iceberg.Snap;
import dev.firth.tables.manifest.ManifestList;
import dev.firth.tables.rules.Expiry;
import dev.firth.tables.rules.ExpiryGuard;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The snapshots of a {@link TableDraft}: a checkpoint in a metadata file, and a tail in the head.
 */
final class HistoryDraft {
  /** A tail that has reached either limit goes into a new checkpoint with the next version. */
  private static final int TAIL_SNAPSHOTS = 32;

  private static final int TAIL_BYTES = 64 << 10;

  private final Uploads uploads;
  private final long nowMs;
  private final List<Snap> tail = new ArrayList<>();

  /** Null for a table that this batch creates. */
  private final Head.@Nullable History stored;

  private final long storedCheckpointMs;

  /** Whether {@link #checkpoint} has its history, without which no metadata file is written. */
  private final boolean whole;

  private Metadata checkpoint;
  private boolean mustCheckpoint;
  private boolean erased;

  HistoryDraft(Uploads uploads, long nowMs, Head.History stored, Contents contents) {
    this.uploads = uploads;
    this.nowMs = nowMs;
    this.stored = stored;
    tail.addAll(stored.tail());
    checkpoint = contents.checkpoint();
    storedCheckpointMs = checkpoint.updatedMs();
    whole = contents.whole();
  }

  /** That of a new table. */
  HistoryDraft(Uploads uploads, long nowMs, Metadata first) {
    this.uploads = uploads;
    this.nowMs = nowMs;
    stored = null;
    checkpoint = first;
    storedCheckpointMs = nowMs;
    whole = true;
    mustCheckpoint = true;
  }

  /** Whether the next version will move this tail into a checkpoint, given the history. */
  static boolean checkpointDue(List<Snap> tail, Definition table) {
    return tail.size() >= Math.min(TAIL_SNAPSHOTS, Expiry.recent(table.properties()))
        || tail.stream().mapToInt(snap -> snap.json().length()).sum() > TAIL_BYTES;
  }

  @Nullable Metadata newCheckpoint() {
    return mustCheckpoint ? checkpoint : null;
  }

  /** The checkpoint together with the tail. */
  Metadata metadata() {
    return wholeCheckpoint().append(tail);
  }

  Optional<Snap> current() {
    return tail.isEmpty() ? checkpoint.current() : Optional.of(tail.getLast());
  }

  long lastSequence() {
    return tail.isEmpty() ? checkpoint.sequence() : tail.getLast().sequence();
  }

  SnapshotWriter nextWriter(Definition definition) {
    long lastMs = tail.isEmpty() ? checkpoint.updatedMs() : tail.getLast().timestampMs();
    return new SnapshotWriter(
        uploads,
        definition.ref().uuid(),
        definition.schemaId(),
        lastSequence() + 1,
        Math.max(nowMs, lastMs));
  }

  void add(Snap snap) {
    tail.add(snap);
  }

  void replace(Metadata before, Metadata after, Progress progress) {
    Released.between(before, after)
        .ifPresent(note -> uploads.add(newKey(Keys.RELEASED), Json.write(note)));
    checkpoint =
        ExpiryGuard.isMissing(before, after)
            ? ExpiryGuard.add(after, uploads.snapshotId(), this::emptyList, progress)
            : ExpiryGuard.redate(after, this::emptyList);
    tail.clear();
    mustCheckpoint = true;
  }

  /** Starts the metadata log again, since its files have the erased versions' summaries. */
  void eraseMetadataLog() {
    erased = true;
  }

  boolean expire(Definition definition, Progress progress) {
    Metadata before = metadata();
    Metadata after = Expiry.apply(before, definition.properties(), nowMs);
    boolean expired = after.hasLessThan(before);
    if (expired || mustCheckpoint) {
      replace(before, after, progress);
    }
    return expired;
  }

  boolean thin(Splice splice, Definition definition, Progress progress) {
    Metadata before = metadata();
    Set<Long> kept = Expiry.kept(before, definition.properties(), nowMs).all();
    // Versions that were cut off go first, as nothing tells them apart once there is a root.
    Metadata reached = before.retain(new Ancestry(before).withAncestors(kept));
    Optional<Metadata> after =
        splice.apply(reached, kept, uploads.counter()).filter(_ -> splice.canFollow(before));
    after.ifPresent(thinned -> replace(before, thinned, progress));
    return after.isPresent();
  }

  /** The history for the next head. See {@link TableDraft#finish}. */
  Head.History finish(Definition definition, Progress progress, boolean publish) {
    if (mustCheckpoint) {
      return writeCheckpoint(definition, progress);
    } else if (tail.size() == requireNonNull(stored).tail().size()) {
      return stored;
    } else if (whole && checkpointDue(stored.tail(), definition)) {
      return writeCheckpoint(definition, progress);
    }
    String key = newKey(Keys.METADATA);
    if (publish) {
      uploads.add(
          key, wholeCheckpoint().publish(uploads.root() + stored.checkpoint(), tail).toJson());
    }
    String list = tail.getLast().manifestList();
    return new Head.History(stored.checkpoint(), List.copyOf(tail), list, key, publish);
  }

  /**
   * Users find this file by its name, which must sort last. The latest rows' metadata files lie
   * beside it, with deadlines that are up to a lease ahead.
   */
  void writeLast(Definition definition, Progress progress) {
    long deadline = uploads.counter() + Keys.LEASE + 1;
    writeCheckpoint(
        definition,
        progress,
        () -> Keys.meta(checkpoint.uuid(), deadline, uploads.nonce(), Keys.METADATA));
  }

  private Head.History writeCheckpoint(Definition definition, Progress progress) {
    return writeCheckpoint(definition, progress, () -> newKey(Keys.METADATA));
  }

  private Head.History writeCheckpoint(
      Definition definition, Progress progress, Supplier<String> name) {
    mustCheckpoint = true;
    expire(definition, progress);
    List<Metadata.Previous> previous = new ArrayList<>(checkpoint.previous());
    if (stored != null) {
      previous.add(new Metadata.Previous(storedCheckpointMs, uploads.root() + stored.checkpoint()));
    }
    int kept = erased ? 0 : Expiry.previousFiles(definition.properties());
    int skipped = Math.max(0, previous.size() - kept);
    checkpoint =
        checkpoint.withLogs(
            checkpoint.updatedMs(), checkpoint.log(), previous.stream().skip(skipped).toList());
    String key = name.get();
    uploads.add(key, checkpoint.toJson());
    String list = checkpoint.current().map(Snap::manifestList).orElse(null);
    return new Head.History(key, List.of(), list, key, true);
  }

  private Metadata wholeCheckpoint() {
    if (!whole) {
      throw new IllegalStateException(
          "The history of table " + checkpoint.uuid() + " was not read");
    }
    return checkpoint;
  }

  private String emptyList(long id) {
    String key = newKey(Keys.MANIFEST_LIST);
    uploads.add(key, ManifestList.write(uploads.root() + key, id, 0, List.of()));
    return uploads.root() + key;
  }

  private String newKey(String kind) {
    return uploads.name(checkpoint.uuid(), kind);
  }
}
