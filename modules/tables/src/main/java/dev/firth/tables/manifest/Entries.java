package dev.firth.tables.manifest;

import dev.firth.tables.manifest.Manifest.Bounds;
import dev.firth.tables.manifest.Manifest.Count;
import java.util.List;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.PartitionSpec;

/**
 * Encoded entries of new files in one partition spec. An owner encodes them once, and a committer
 * joins those of many owners into a manifest without decoding them.
 *
 * @param bytes the size of the files
 */
public record Entries(
    int specId, byte[] records, Count count, long bytes, List<Bounds> partitions) {

  public static Entries of(PartitionSpec spec, List<DataFile> files) {
    ManifestBuilder builder = new ManifestBuilder(spec);
    files.forEach(file -> builder.add(Entry.added(file)));
    return builder.entries();
  }
}
