package dev.firth.tables.manifest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.JsonNode;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import dev.firth.runtime.Json;
import dev.firth.tables.manifest.Manifest.Count;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.PartitionSpecParser;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.types.Type.TypeID;
import org.jspecify.annotations.Nullable;

/**
 * Builds a manifest in memory.
 *
 * <p>Entries name their snapshots. Iceberg lets an entry inherit that, but PyIceberg 0.11 then
 * overwrites the entry's status, and reads deleted files as live. So only {@link #addInheriting}
 * leaves it out, for a file that is live anyway.
 */
public final class ManifestBuilder {
  /** By identity, since equal specs may belong to different schemas. */
  private static final LoadingCache<PartitionSpec, Map<String, String>> HEADERS =
      Caffeine.newBuilder().weakKeys().executor(Runnable::run).build(ManifestBuilder::header);

  /** Longer ranges of partitions are left out, as each later version's list would repeat them. */
  private static final int MOST_BOUNDS_BYTES = 8 << 10;

  private final PartitionSpec spec;
  private final long snapshotId;
  private final RecordFormat format;
  private final PartitionRanges ranges;
  private final Blocks records = new Blocks();
  private Count added = Count.NONE;
  private Count existing = Count.NONE;
  private Count deleted = Count.NONE;
  private boolean deletes;
  private long minSequence = Long.MAX_VALUE;

  /** A finished manifest, yet to be uploaded. */
  public record Built(Manifest manifest, byte[] file) {}

  /** For the snapshot with this ID. Any snapshot can take a manifest that only keeps files. */
  public ManifestBuilder(PartitionSpec spec, long snapshotId) {
    this.spec = spec;
    this.snapshotId = snapshotId;
    format = EntryFormat.of(spec);
    ranges = new PartitionRanges(spec);
  }

  public ManifestBuilder add(Entries entries) {
    entries.forEach(
        file ->
            records.add(1, EntryFormat.encode(EntryFormat.ADDED, snapshotId, null, null, file)));
    ranges.add(entries.partitions());
    added = added.plus(new Count(entries.files(), entries.rows()));
    return this;
  }

  /** Keeps files that were new in a manifest which is now part of a version. */
  public void keep(Entries entries, Manifest from) {
    entries.forEach(
        file ->
            records.add(
                1,
                EntryFormat.encode(
                    EntryFormat.EXISTING,
                    from.snapshotId(),
                    from.sequence(),
                    from.sequence(),
                    file)));
    ranges.add(entries.partitions());
    existing = existing.plus(new Count(entries.files(), entries.rows()));
    minSequence = Math.min(minSequence, from.sequence());
  }

  public void keep(Entry entry) {
    copy(EntryFormat.EXISTING, entry.snapshotId(), entry);
    existing = existing.plus(new Count(1, entry.file().recordCount()));
    minSequence = Math.min(minSequence, entry.sequence());
  }

  /** Adds a file that an expired snapshot added. It keeps its sequence numbers. */
  public void add(Entry entry) {
    add(entry, snapshotId);
  }

  /** As {@link #add(Entry)}, for whichever snapshot lists the manifest as its own. */
  public void addInheriting(Entry entry) {
    add(entry, null);
  }

  private void add(Entry entry, @Nullable Long snapshot) {
    copy(EntryFormat.ADDED, snapshot, entry);
    added = added.plus(new Count(1, entry.file().recordCount()));
    minSequence = Math.min(minSequence, entry.sequence());
  }

  /** How many entries it has so far. */
  public int files() {
    return added.files() + existing.files() + deleted.files();
  }

  public void delete(Entry entry) {
    copy(EntryFormat.DELETED, snapshotId, entry);
    deleted = deleted.plus(new Count(1, entry.file().recordCount()));
  }

  /** Keeps the live files of a delete manifest, except some. No data file may be added. */
  public ManifestBuilder keepDeletes(byte[] file, Manifest from, Set<String> omittedUris) {
    deletes = true;
    AvroFile.read(
        file,
        format.schema(),
        entry -> {
          StructLike data = entry.get(4, StructLike.class);
          if (!EntryFormat.isLive(entry) || omittedUris.contains(data.get(1, String.class))) {
            return;
          }
          long sequence = requireNonNullElse(entry.get(2, Long.class), from.sequence());
          records.add(
              1,
              EntryFormat.encode(
                  EntryFormat.EXISTING,
                  requireNonNullElse(entry.get(1, Long.class), from.snapshotId()),
                  sequence,
                  requireNonNullElse(entry.get(3, Long.class), from.sequence()),
                  AvroFile.encode(out -> format.writer().write(data, out))));
          ranges.add(data.get(3, StructLike.class));
          existing = existing.plus(new Count(1, data.get(4, Long.class)));
          minSequence = Math.min(minSequence, sequence);
        });
    return this;
  }

  public Built build(String uri) {
    Map<String, String> header = new HashMap<>(HEADERS.get(spec));
    header.put("content", deletes ? "deletes" : "data");
    byte[] file = AvroFile.write(uri, format.avroSchema(), header, records);
    Manifest manifest =
        new Manifest(
            uri,
            file.length,
            spec.specId(),
            deletes,
            Manifest.UNASSIGNED,
            minSequence == Long.MAX_VALUE ? Manifest.UNASSIGNED : minSequence,
            snapshotId,
            added,
            existing,
            deleted,
            partitionBounds());
    return new Built(manifest, file);
  }

  /** Iceberg's libraries order UUIDs in two ways, so no range of them is right for all readers. */
  private List<Manifest.Bounds> partitionBounds() {
    boolean byUuid =
        spec.partitionType().fields().stream().anyMatch(f -> f.type().typeId() == TypeID.UUID);
    List<Manifest.Bounds> bounds = ranges.bounds();
    return byUuid || Manifest.Bounds.bytes(bounds) > MOST_BOUNDS_BYTES ? List.of() : bounds;
  }

  private void copy(int status, @Nullable Long snapshot, Entry entry) {
    byte[] file = EntryFormat.encodeFile(format, entry.file());
    records.add(
        1, EntryFormat.encode(status, snapshot, entry.sequence(), entry.fileSequence(), file));
    ranges.add(entry.file().partition());
  }

  private static Map<String, String> header(PartitionSpec spec) {
    byte[] json = PartitionSpecParser.toJson(spec).getBytes(UTF_8);
    return Map.of(
        "schema", SchemaParser.toJson(spec.schema()),
        "schema-id", Integer.toString(spec.schema().schemaId()),
        "partition-spec", Json.read(json, JsonNode.class).required("fields").toString(),
        "partition-spec-id", Integer.toString(spec.specId()),
        "format-version", "2");
  }
}
