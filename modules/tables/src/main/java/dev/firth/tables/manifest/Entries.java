package dev.firth.tables.manifest;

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

/**
 * New files of one partition spec, encoded as a manifest holds them. An owner encodes them once,
 * and a committer joins those of many owners into a manifest without decoding them.
 *
 * @param records the files as Avro byte strings, compressed if there are more than a few. A file
 *     then takes about 40 bytes, where a {@link DataFile} takes kilobytes.
 * @param bytes the size of the files
 */
public record Entries(
    int specId, int files, byte[] records, long rows, long bytes, List<Bounds> partitions) {
  /** Starting a compressor costs more than it saves on so few files. */
  private static final int UNCOMPRESSED_FILES = 4;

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
        ranges.bounds());
  }

  /** Splits entries into runs that each make one manifest: of one spec, and not over full. */
  public static List<List<Entries>> split(List<Entries> all) {
    List<List<Entries>> runs = new ArrayList<>();
    Map<Integer, List<Entries>> bySpec = new LinkedHashMap<>();
    all.forEach(some -> bySpec.computeIfAbsent(some.specId, _ -> new ArrayList<>()).add(some));
    for (List<Entries> ofSpec : bySpec.values()) {
      int room = 0;
      for (Entries some : ofSpec) {
        if (room <= 0) {
          runs.add(new ArrayList<>());
          room = Manifest.FULL_FILES;
        }
        runs.getLast().add(some);
        room -= some.files;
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
