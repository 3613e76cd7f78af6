package dev.firth.tables.manifest;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.firth.tables.manifest.Manifest.Bounds;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.DecoderFactory;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.PartitionSpec;
import org.jspecify.annotations.Nullable;

/**
 * New files of one partition spec, encoded as a manifest holds them. An owner encodes them once,
 * and a committer joins those of many owners into a manifest without decoding them.
 *
 * @param records the files as Avro byte strings, compressed if there are more than a few. A file
 *     then takes about 40 bytes, where a {@link DataFile} takes kilobytes.
 * @param bytes the size of the files
 * @param location where the entries are, if they are on the store. There are then no records, so a
 *     node that does not know this field fails, and cannot commit the rows without their files.
 */
public record Entries(
    int specId,
    int files,
    byte[] records,
    long rows,
    long bytes,
    List<Bounds> partitions,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Location location) {
  /** Starting a compressor costs more than it saves on so few files. */
  private static final int UNCOMPRESSED_FILES = 4;

  /** So many bytes of stored entries make a manifest. */
  private static final int RUN_BYTES = 3 << 20;

  /** An object on the store, and about its size. */
  public record Location(String key, int length) {}

  public static Entries of(PartitionSpec spec, List<DataFile> files) {
    RecordFormat format = EntryFormat.of(spec);
    PartitionRanges ranges = new PartitionRanges(spec);
    files.forEach(file -> ranges.add(file.partition()));
    byte[] records =
        AvroFile.encode(
            out -> {
              for (DataFile file : files) {
                out.writeBytes(EntryFormat.encodeFile(format, file));
              }
            });
    return new Entries(
        spec.specId(),
        files.size(),
        files.size() > UNCOMPRESSED_FILES ? Blocks.deflate(records) : records,
        files.stream().mapToLong(DataFile::recordCount).sum(),
        files.stream().mapToLong(DataFile::fileSizeInBytes).sum(),
        ranges.bounds(),
        null);
  }

  /** What stands for entries of one spec that are stored there. */
  public static Entries at(Location location, List<Entries> stored) {
    return new Entries(
        stored.getFirst().specId,
        stored.stream().mapToInt(Entries::files).sum(),
        new byte[0],
        stored.stream().mapToLong(Entries::rows).sum(),
        stored.stream().mapToLong(Entries::bytes).sum(),
        List.of(),
        location);
  }

  public boolean inStore() {
    return location != null;
  }

  public long memoryBytes() {
    return records.length + Bounds.bytes(partitions);
  }

  /** Splits entries into runs that each make one manifest: of one spec, and not over full. */
  public static List<List<Entries>> split(List<Entries> all) {
    List<List<Entries>> runs = new ArrayList<>();
    Map<Integer, List<Entries>> bySpec = new LinkedHashMap<>();
    all.forEach(some -> bySpec.computeIfAbsent(some.specId, _ -> new ArrayList<>()).add(some));
    for (List<Entries> ofSpec : bySpec.values()) {
      int room = 0;
      long bytes = 0;
      for (Entries some : ofSpec) {
        if (room <= 0 || bytes >= RUN_BYTES) {
          runs.add(new ArrayList<>());
          room = Manifest.FULL_FILES;
          bytes = 0;
        }
        runs.getLast().add(some);
        room -= some.files;
        bytes += some.location == null ? 0 : some.location.length;
      }
    }
    return runs;
  }

  /** The files as objects, for the rare caller that needs more than to commit them. */
  public List<DataFile> decode(PartitionSpec spec) {
    ManifestBuilder.Built built = new ManifestBuilder(spec, 0).add(this).build("");
    List<DataFile> decoded = new ArrayList<>();
    EntryFormat.read(built.file(), built.manifest(), spec, entry -> decoded.add(entry.file()));
    return decoded;
  }

  void forEach(Consumer<byte[]> action) {
    byte[] plain = files > UNCOMPRESSED_FILES ? Blocks.inflate(records) : records;
    BinaryDecoder in = DecoderFactory.get().binaryDecoder(plain, null);
    try {
      for (int i = 0; i < files; i++) {
        action.accept(in.readBytes(null).array());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
