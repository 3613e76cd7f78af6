package dev.firth.tables.latest;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.firth.runtime.Json;
import dev.firth.tables.LatestRows;
import dev.firth.tables.iceberg.Keys;
import dev.firth.tables.iceberg.Metadata;
import dev.firth.tables.iceberg.Progress;
import dev.firth.tables.iceberg.Snap;
import dev.firth.tables.manifest.Entries;
import dev.firth.tables.manifest.Manifest;
import dev.firth.tables.manifest.ManifestBuilder;
import dev.firth.tables.manifest.ManifestList;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SnapshotSummary;
import org.apache.iceberg.SortOrder;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;

/** The Iceberg metadata of one version of the latest rows: a table with a single snapshot. */
record LatestVersion(LatestTables.Source source, LatestRows rows, long id) {
  /** The field of the snapshot's summary that names the source's snapshot. */
  private static final String SOURCE_SNAPSHOT = "firth.source-snapshot-id";

  /** All its objects, by key. */
  Map<String, byte[]> objects(String root, List<LatestTables.Output> outputs) {
    Map<String, byte[]> objects = new LinkedHashMap<>();
    TableMetadata empty = emptyTable(root);
    List<DataFile> files = new ArrayList<>();
    for (LatestTables.Output output : outputs) {
      String uri = rows.fileUri(files.size());
      objects.put(uri.substring(root.length()), output.bytes());
      files.add(
          DataFiles.builder(empty.spec())
              .withPath(uri)
              .withFormat(FileFormat.PARQUET)
              .withFileSizeInBytes(output.bytes().length)
              .withMetrics(output.metrics())
              .build());
    }
    List<Manifest> manifests = new ArrayList<>();
    if (!files.isEmpty()) {
      String uri = rows.stem() + Keys.MANIFEST;
      ManifestBuilder.Built built =
          new ManifestBuilder(empty.spec(), id).add(Entries.of(empty.spec(), files)).build(uri);
      objects.put(uri.substring(root.length()), built.file());
      manifests.add(built.manifest().addedBy(id, rows.sequence()));
    }
    String list = rows.stem() + Keys.MANIFEST_LIST;
    objects.put(
        list.substring(root.length()), ManifestList.write(list, id, rows.sequence(), manifests));
    Snap snapshot = snapshot(list, files, empty.currentSchemaId());
    byte[] metadata = Metadata.of(empty).append(List.of(snapshot)).toJson();
    objects.put((rows.stem() + Keys.METADATA).substring(root.length()), metadata);
    return objects;
  }

  /** Its location is an empty folder, so that an engine's search for orphans finds nothing. */
  private TableMetadata emptyTable(String root) {
    String location = root + source.table().prefix() + "latest";
    Schema schema = source.table().schema();
    return TableMetadata.buildFromEmpty(2)
        .assignUUID(UUID.nameUUIDFromBytes(location.getBytes(UTF_8)).toString())
        .setLocation(location)
        .setCurrentSchema(schema, schema.highestFieldId())
        .setDefaultPartitionSpec(PartitionSpec.unpartitioned())
        .setDefaultSortOrder(SortOrder.unsorted())
        .setProperties(Map.of(TableProperties.GC_ENABLED, "false"))
        .build();
  }

  private Snap snapshot(String list, List<DataFile> files, int schemaId) {
    ObjectNode snapshot = Json.MAPPER.createObjectNode();
    snapshot.put("sequence-number", rows.sequence()).put("snapshot-id", id);
    snapshot.put("timestamp-ms", rows.madeMs()).put("manifest-list", list);
    long records = files.stream().mapToLong(DataFile::recordCount).sum();
    long bytes = files.stream().mapToLong(DataFile::fileSizeInBytes).sum();
    ObjectNode summary =
        snapshot
            .put("schema-id", schemaId)
            .putObject("summary")
            .put("operation", DataOperations.OVERWRITE)
            .put(SnapshotSummary.TOTAL_RECORDS_PROP, Long.toString(records))
            .put(SnapshotSummary.TOTAL_FILE_SIZE_PROP, Long.toString(bytes))
            .put(SnapshotSummary.TOTAL_DATA_FILES_PROP, Integer.toString(files.size()))
            .put(SnapshotSummary.TOTAL_DELETE_FILES_PROP, "0");
    if (source.snapshot() instanceof Snap from) {
      summary.put(SOURCE_SNAPSHOT, Long.toString(from.id()));
      if (from.summary().hasNonNull(Progress.COMPLETE_THROUGH)) {
        summary.set(Progress.COMPLETE_THROUGH, from.summary().get(Progress.COMPLETE_THROUGH));
      }
    }
    return Snap.of(snapshot);
  }
}
