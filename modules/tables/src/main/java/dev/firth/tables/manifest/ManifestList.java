package dev.firth.tables.manifest;

import dev.firth.tables.manifest.Manifest.Bounds;
import dev.firth.tables.manifest.Manifest.Count;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.Schema;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.util.ByteBuffers;
import org.jspecify.annotations.Nullable;

/** Reads and writes manifest lists of Iceberg's format 2. */
public final class ManifestList {
  private static final Schema SCHEMA =
      new Schema(
          ManifestFile.PATH,
          ManifestFile.LENGTH,
          ManifestFile.SPEC_ID,
          ManifestFile.MANIFEST_CONTENT.asRequired(),
          ManifestFile.SEQUENCE_NUMBER.asRequired(),
          ManifestFile.MIN_SEQUENCE_NUMBER.asRequired(),
          ManifestFile.SNAPSHOT_ID,
          ManifestFile.ADDED_FILES_COUNT.asRequired(),
          ManifestFile.EXISTING_FILES_COUNT.asRequired(),
          ManifestFile.DELETED_FILES_COUNT.asRequired(),
          ManifestFile.ADDED_ROWS_COUNT.asRequired(),
          ManifestFile.EXISTING_ROWS_COUNT.asRequired(),
          ManifestFile.DELETED_ROWS_COUNT.asRequired(),
          ManifestFile.PARTITION_SUMMARIES);
  private static final RecordFormat FORMAT = RecordFormat.of(SCHEMA, "manifest_file", null);

  private ManifestList() {}

  public static byte[] write(String uri, long snapshotId, long sequence, List<Manifest> manifests) {
    byte[] records =
        AvroFile.encode(
            out -> {
              for (Manifest manifest : manifests) {
                FORMAT.writer().write(toRecord(manifest), out);
              }
            });
    Map<String, String> properties =
        Map.of(
            "format-version", "2",
            "snapshot-id", Long.toString(snapshotId),
            "sequence-number", Long.toString(sequence));
    return AvroFile.write(
        uri, FORMAT.avroSchema(), properties, new Blocks().add(manifests.size(), records));
  }

  public static List<Manifest> read(byte[] file) {
    List<Manifest> manifests = new ArrayList<>();
    AvroFile.read(file, SCHEMA, record -> manifests.add(fromRecord(record)));
    return List.copyOf(manifests);
  }

  private static StructLike toRecord(Manifest m) {
    List<StructLike> partitions = new ArrayList<>(m.partitions().size());
    for (Bounds b : m.partitions()) {
      partitions.add(AvroFile.struct(b.hasNull(), b.hasNan(), wrap(b.lower()), wrap(b.upper())));
    }
    return AvroFile.struct(
        m.uri(),
        m.length(),
        m.specId(),
        m.deletes() ? 1 : 0,
        m.sequence(),
        m.minSequence(),
        m.snapshotId(),
        m.added().files(),
        m.existing().files(),
        m.deleted().files(),
        m.added().rows(),
        m.existing().rows(),
        m.deleted().rows(),
        partitions.isEmpty() ? null : partitions);
  }

  private static Manifest fromRecord(StructLike r) {
    List<?> partitions = Objects.requireNonNullElse(r.get(13, List.class), List.of());
    return new Manifest(
        r.get(0, String.class),
        r.get(1, Long.class),
        r.get(2, Integer.class),
        r.get(3, Integer.class) != 0,
        r.get(4, Long.class),
        r.get(5, Long.class),
        r.get(6, Long.class),
        new Count(r.get(7, Integer.class), r.get(10, Long.class)),
        new Count(r.get(8, Integer.class), r.get(11, Long.class)),
        new Count(r.get(9, Integer.class), r.get(12, Long.class)),
        partitions.stream().map(field -> bounds((StructLike) field)).toList());
  }

  private static Bounds bounds(StructLike r) {
    return new Bounds(
        r.get(0, Boolean.class),
        r.get(1, Boolean.class),
        ByteBuffers.toByteArray(r.get(2, ByteBuffer.class)),
        ByteBuffers.toByteArray(r.get(3, ByteBuffer.class)));
  }

  private static @Nullable ByteBuffer wrap(byte @Nullable [] bytes) {
    return bytes == null ? null : ByteBuffer.wrap(bytes);
  }
}
