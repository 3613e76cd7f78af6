package dev.firth.tables.rules;

import static dev.firth.rows.StreamLayout.BUCKETS_PROPERTY;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.firth.runtime.Json;
import dev.firth.tables.iceberg.Definition;
import dev.firth.tables.iceberg.Metadata;
import dev.firth.tables.iceberg.Progress;
import dev.firth.tables.iceberg.Snap;
import dev.firth.wire.Limits;
import dev.firth.wire.TableName;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.MetadataUpdate;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotParser;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.UpdateRequirement;
import org.apache.iceberg.exceptions.CommitFailedException;
import org.apache.iceberg.rest.requests.UpdateTableRequest;
import org.apache.iceberg.rest.requests.UpdateTableRequestParser;

/** A commit by an Iceberg engine: requirements on the table, and updates to its metadata. */
public final class OutsideCommit {
  /** How far apart two clocks may be that are both kept right. */
  public static final long CLOCK_ERROR_MS = 1_000;

  private final UpdateTableRequest request;
  private final List<String> actions;

  public OutsideCommit(String json) {
    JsonNode body = Json.readRequest(json.getBytes(UTF_8), JsonNode.class);
    request = TableRules.judge(() -> parse(body));
    actions =
        body.path("updates")
            .valueStream()
            .map(update -> update.path("action").asText())
            .distinct()
            .toList();
  }

  /** The kinds of its updates, as the request names them. */
  public List<String> actions() {
    return actions;
  }

  private static UpdateTableRequest parse(JsonNode body) {
    SchemaSize.check(body.path("updates").findValues("schema"));
    return UpdateTableRequestParser.fromJson(body);
  }

  /** Whether it creates a table that was staged. */
  public boolean creates() {
    return request.requirements().stream()
        .anyMatch(UpdateRequirement.AssertTableDoesNotExist.class::isInstance);
  }

  /** Whether a token for imports may make it: see {@link ImportedColumns}. */
  public boolean onlyAddsEmptyFieldsOf(Definition table) {
    return TableRules.judge(() -> new ImportedColumns(table).areAllOf(request));
  }

  /** Whether it requires a table with another UUID. */
  public boolean requiresOtherTable(UUID table) {
    return request.requirements().stream()
        .anyMatch(
            one ->
                one instanceof UpdateRequirement.AssertTableUUID required
                    && !required.uuid().equalsIgnoreCase(table.toString()));
  }

  /** Whether it requires the main branch to be elsewhere than at this snapshot. */
  public boolean requiresOtherMain(long snapshotId) {
    return refsRequired()
        .anyMatch(
            ref ->
                ref.refName().equals(SnapshotRef.MAIN_BRANCH)
                    && !Objects.equals(ref.snapshotId(), snapshotId));
  }

  /** Whether it sets the main branch wherever that is, as CREATE OR REPLACE TABLE does. */
  public boolean replacesMain() {
    return setsMain()
        && refsRequired().noneMatch(ref -> ref.refName().equals(SnapshotRef.MAIN_BRANCH));
  }

  private Stream<UpdateRequirement.AssertRefSnapshotID> refsRequired() {
    return request.requirements().stream()
        .filter(UpdateRequirement.AssertRefSnapshotID.class::isInstance)
        .map(UpdateRequirement.AssertRefSnapshotID.class::cast);
  }

  private boolean setsMain() {
    return refsSet().contains(SnapshotRef.MAIN_BRANCH);
  }

  /** Whether it moves branches that it requires to exist, and the main one is not among them. */
  public boolean onlyAdvancesSideBranches() {
    List<String> existing =
        refsRequired()
            .filter(ref -> ref.snapshotId() != null)
            .map(UpdateRequirement.AssertRefSnapshotID::refName)
            .toList();
    return !setsMain() && !refsSet().isEmpty() && existing.containsAll(refsSet());
  }

  private List<String> refsSet() {
    return request.updates().stream()
        .filter(MetadataUpdate.SetSnapshotRef.class::isInstance)
        .map(update -> ((MetadataUpdate.SetSnapshotRef) update).name())
        .toList();
  }

  /** Whether it may raise a streaming table's revision. */
  public boolean revises() {
    return request.updates().stream()
        .anyMatch(
            update ->
                update instanceof MetadataUpdate.AddSchema
                    || update instanceof MetadataUpdate.SetCurrentSchema
                    || update instanceof MetadataUpdate.AddPartitionSpec
                    || update instanceof MetadataUpdate.SetDefaultPartitionSpec);
  }

  public boolean changesMinOwners() {
    return request.updates().stream()
        .anyMatch(
            update ->
                (update instanceof MetadataUpdate.SetProperties set
                        && set.updated().containsKey(StreamRules.MIN_OWNERS_PROPERTY))
                    || (update instanceof MetadataUpdate.RemoveProperties remove
                        && remove.removed().contains(StreamRules.MIN_OWNERS_PROPERTY)));
  }

  /** Whether it asks for this many buckets. */
  public boolean setsBuckets(int buckets) {
    return request.updates().stream()
        .anyMatch(
            update ->
                update instanceof MetadataUpdate.SetProperties set
                    && Settings.number(set.updated(), BUCKETS_PROPERTY, 0, Limits.BUCKETS)
                        == buckets);
  }

  public boolean removesSnapshots() {
    return request.updates().stream().anyMatch(MetadataUpdate.RemoveSnapshots.class::isInstance);
  }

  public List<Snapshot> addedSnapshots() {
    return request.updates().stream()
        .filter(MetadataUpdate.AddSnapshot.class::isInstance)
        .map(update -> ((MetadataUpdate.AddSnapshot) update).snapshot())
        .toList();
  }

  /** Whether Iceberg's Java library made its snapshots, which shows through any proxy. */
  public boolean isFromJavaLibrary() {
    return addedSnapshots().stream()
        .map(Snapshot::summary)
        .filter(Objects::nonNull)
        .anyMatch(
            summary -> summary.getOrDefault("iceberg-version", "").startsWith("Apache Iceberg"));
  }

  /** Whether it does more than add files: it may be a statement's, or an engine's compaction. */
  public boolean changesRows() {
    return addedSnapshots().stream()
        .anyMatch(snapshot -> !DataOperations.APPEND.equals(snapshot.operation()));
  }

  /**
   * Whether all that it does is to move the main branch along a chain of new snapshots which add or
   * remove rows, and all that it requires is this table with their parent as that branch's latest.
   */
  public boolean onlyChangesRowsOfMain(String tableUuid) {
    if (addedSnapshots().isEmpty()) {
      return false;
    }
    Long parent = addedSnapshots().getFirst().parentId();
    Long added = parent;
    Long tip = parent;
    for (MetadataUpdate update : request.updates()) {
      if (update instanceof MetadataUpdate.AddSnapshot add
          && Objects.equals(add.snapshot().parentId(), added)
          && !DataOperations.REPLACE.equals(add.snapshot().operation())) {
        added = add.snapshot().snapshotId();
      } else if (update instanceof MetadataUpdate.SetSnapshotRef ref
          && ref.name().equals(SnapshotRef.MAIN_BRANCH)) {
        tip = ref.snapshotId();
      } else {
        return false;
      }
    }
    // Without a parent or a requirement, a snapshot replaces the table.
    return (parent != null || !(changesRows() || replacesMain()))
        && Objects.equals(tip, added)
        && request.requirements().stream()
            .allMatch(
                requirement ->
                    switch (requirement) {
                      case UpdateRequirement.AssertTableUUID table ->
                          table.uuid().equals(tableUuid);
                      case UpdateRequirement.AssertRefSnapshotID ref ->
                          ref.refName().equals(SnapshotRef.MAIN_BRANCH)
                              && Objects.equals(parent, ref.snapshotId());
                      default -> false;
                    });
  }

  /** The metadata of the table that it creates, before {@link TableRules#admit}. */
  public TableMetadata create() {
    return TableRules.judge(() -> update(TableMetadata.buildFromEmpty(), 0, new HashSet<>()));
  }

  /**
   * The metadata that follows. Fails with {@code ErrorCode.CONFLICT} if the engine should load the
   * table and try again.
   */
  public Metadata apply(
      TableName name, String root, Metadata before, Progress progress, long nowMs) {
    TableMetadata base = before.toIceberg();
    TableMetadata updated =
        TableRules.judge(
            () -> {
              request.requirements().forEach(requirement -> requirement.validate(base));
              return update(TableMetadata.buildFrom(base), before.sequence(), before.snapshotIds());
            });
    Metadata after =
        HistoryRules.withoutSpentSources(
            before, Metadata.of(TableRules.admit(name, root, base, updated)));
    Optional<Long> oldTip = before.current().map(Snap::id);
    Set<Long> lineage = after.lineage();
    if (progress.buckets() > 0 && oldTip.isPresent() && !lineage.contains(oldTip.get())) {
      throw StreamRules.refused("be rolled back or replaced: acknowledged rows would be lost");
    }
    HistoryRules.check(before, request.updates(), after);
    Set<Long> earlier = before.lineage();
    List<Snap> snapshots =
        after.snapshots().stream()
            .map(snap -> snap.sequence() > before.sequence() ? notAfter(nowMs, snap) : snap)
            .map(
                snap ->
                    lineage.contains(snap.id()) && !earlier.contains(snap.id())
                        ? progress.stamp(snap)
                        : snap)
            .toList();
    Metadata next = withLogs(before, after.withSnapshots(snapshots), nowMs);
    return removesDefinitions() ? next : HistoryRules.withParentsSpared(before, next, nowMs);
  }

  /** An expired snapshot may have used the schemas and specs that go with it. */
  private boolean removesDefinitions() {
    return request.updates().stream()
        .anyMatch(
            update ->
                update instanceof MetadataUpdate.RemoveSchemas
                    || update instanceof MetadataUpdate.RemovePartitionSpecs);
  }

  /** A table that an engine has made, with none of its versions dated in the future. */
  public static Metadata notAfter(long nowMs, Metadata table) {
    List<Metadata.Became> log =
        table.log().stream()
            .map(
                entry ->
                    entry.timestampMs() > nowMs + CLOCK_ERROR_MS
                        ? new Metadata.Became(nowMs, entry.snapshotId())
                        : entry)
            .toList();
    long lastMs = log.isEmpty() ? 0 : log.getLast().timestampMs();
    return table
        .withSnapshots(table.snapshots().stream().map(snap -> notAfter(nowMs, snap)).toList())
        .withLogs(Math.max(nowMs, lastMs), log, List.of());
  }

  /** An engine's fast clock would hold all later versions in the future too. */
  private static Snap notAfter(long nowMs, Snap snap) {
    return snap.timestampMs() > nowMs + CLOCK_ERROR_MS ? snap.withTimestamp(nowMs) : snap;
  }

  private static Metadata withLogs(Metadata before, Metadata after, long nowMs) {
    long timestampMs = Math.max(nowMs, before.updatedMs());
    List<Metadata.Became> log = new ArrayList<>(before.log());
    Optional<Snap> tip = after.current();
    if (tip.isPresent() && !tip.map(Snap::id).equals(before.current().map(Snap::id))) {
      // Engines travel in time by a new snapshot's own timestamp, so the log repeats it.
      long madeMs =
          tip.get().sequence() > before.sequence() ? tip.get().timestampMs() : timestampMs;
      long earliestMs = log.isEmpty() ? 0 : log.getLast().timestampMs();
      long becameMs = Math.max(madeMs, earliestMs);
      log.add(new Metadata.Became(becameMs, tip.get().id()));
      timestampMs = Math.max(timestampMs, becameMs);
    }
    return after.withLogs(timestampMs, log, before.previous());
  }

  private TableMetadata update(
      TableMetadata.Builder builder, long lastSequence, Set<Long> retained) {
    long sequence = lastSequence;
    Set<Long> removed = new HashSet<>();
    for (MetadataUpdate update : request.updates()) {
      if (update instanceof MetadataUpdate.AddSnapshot add) {
        Snapshot snapshot = placeAfter(add.snapshot(), sequence, retained);
        builder.addSnapshot(snapshot);
        sequence = snapshot.sequenceNumber();
        retained.add(snapshot.snapshotId());
        removed.remove(snapshot.snapshotId());
      } else if (update instanceof MetadataUpdate.RemoveSnapshots remove) {
        // Some may have expired already, and the builder fails on more IDs than it has snapshots.
        builder.removeSnapshots(
            remove.snapshotIds().stream()
                .filter(id -> retained.contains(id) && removed.add(id))
                .toList());
      } else {
        update.applyTo(builder);
      }
    }
    return requireNonNull(builder.build(), "The commit holds no updates");
  }

  /**
   * Keeps versions moving forward. A snapshot without a parent shares no files with the others, so
   * it can take a later number. One whose parent has expired may reach files that are in the trash.
   */
  private static Snapshot placeAfter(Snapshot snapshot, long sequence, Set<Long> retained) {
    Long parent = snapshot.parentId();
    if (snapshot.sequenceNumber() > sequence && (parent == null || retained.contains(parent))) {
      return snapshot;
    }
    if (parent != null) {
      throw new CommitFailedException(
          "Snapshot %d was built on an older version of the table", snapshot.snapshotId());
    }
    ObjectNode json = Json.read(SnapshotParser.toJson(snapshot).getBytes(UTF_8), ObjectNode.class);
    return SnapshotParser.fromJson(json.put("sequence-number", sequence + 1).toString());
  }
}
