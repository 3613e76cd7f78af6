package dev.firth.tables.manifest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import dev.firth.runtime.Json;
import dev.firth.tables.manifest.Manifest.Bounds;
import dev.firth.tables.manifest.Manifest.Count;
import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.PartitionSpecParser;
import org.apache.iceberg.SchemaParser;

/** Builds a manifest of data files in memory. */
public final class ManifestBuilder {
  private final PartitionSpec spec;
  private final RecordFormat format;
  private final List<PartitionRange> ranges;
  private final ByteArrayOutputStream records = new ByteArrayOutputStream(1024);
  private Count added = Count.NONE;
  private Count existing = Count.NONE;
  private Count deleted = Count.NONE;
  private long addedBytes;
  private long minSequence = Long.MAX_VALUE;

  /** A finished manifest, yet to be uploaded. */
  public record Built(Manifest manifest, byte[] file) {}

  public ManifestBuilder(PartitionSpec spec) {
    this.spec = spec;
    format = EntryFormat.of(spec);
    ranges = spec.partitionType().fields().stream().map(f -> new PartitionRange(f.type())).toList();
  }

  public void add(Entry entry) {
    records.writeBytes(
        AvroFile.encode(out -> format.writer().write(EntryFormat.toRecord(entry), out)));
    DataFile file = entry.file();
    for (int i = 0; i < ranges.size(); i++) {
      ranges.get(i).add(file.partition().get(i, Object.class));
    }
    Count one = new Count(1, file.recordCount());
    switch (entry.status()) {
      case ADDED -> {
        added = added.plus(one);
        addedBytes += file.fileSizeInBytes();
      }
      case EXISTING -> {
        existing = existing.plus(one);
        minSequence = Math.min(minSequence, requireNonNull(entry.sequence()));
      }
      case DELETED -> deleted = deleted.plus(one);
    }
  }

  public void add(Entries entries) {
    records.writeBytes(entries.records());
    for (int i = 0; i < ranges.size(); i++) {
      ranges.get(i).addBounds(entries.partitions().get(i));
    }
    added = added.plus(entries.count());
    addedBytes += entries.bytes();
  }

  public long addedBytes() {
    return addedBytes;
  }

  public Built build(String uri) {
    Map<String, String> properties =
        Map.of(
            "schema", SchemaParser.toJson(spec.schema()),
            "schema-id", Integer.toString(spec.schema().schemaId()),
            "partition-spec", specFields(),
            "partition-spec-id", Integer.toString(spec.specId()),
            "format-version", "2",
            "content", "data");
    int count = added.files() + existing.files() + deleted.files();
    byte[] file =
        AvroFile.write(uri, format.avroSchema(), properties, count, records.toByteArray());
    Manifest manifest =
        new Manifest(
            uri,
            file.length,
            spec.specId(),
            false,
            Manifest.UNASSIGNED,
            existing.files() == 0 ? Manifest.UNASSIGNED : minSequence,
            Manifest.UNASSIGNED,
            added,
            existing,
            deleted,
            bounds());
    return new Built(manifest, file);
  }

  Entries entries() {
    return new Entries(spec.specId(), records.toByteArray(), added, addedBytes, bounds());
  }

  private List<Bounds> bounds() {
    return ranges.stream().map(PartitionRange::bounds).toList();
  }

  private String specFields() {
    byte[] json = PartitionSpecParser.toJson(spec).getBytes(UTF_8);
    return Json.read(json, JsonNode.class).required("fields").toString();
  }
}
