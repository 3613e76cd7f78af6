package dev.firth.tables.manifest;

import dev.firth.tables.manifest.Manifest.Bounds;
import java.util.List;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.PartitionSpec;

/**
 * New files of one partition spec, encoded as a manifest holds them. An owner encodes them once,
 * and a committer joins those of many owners into a manifest without decoding them.
 *
 * @param bytes the size of the files
 */
public record Entries(
    int specId, List<byte[]> files, long rows, long bytes, List<Bounds> partitions) {

  public static Entries of(PartitionSpec spec, List<DataFile> files) {
    RecordFormat format = EntryFormat.of(spec);
    PartitionRanges ranges = new PartitionRanges(spec);
    files.forEach(file -> ranges.add(file.partition()));
    return new Entries(
        spec.specId(),
        files.stream().map(file -> EntryFormat.encodeFile(format, file)).toList(),
        files.stream().mapToLong(DataFile::recordCount).sum(),
        files.stream().mapToLong(DataFile::fileSizeInBytes).sum(),
        ranges.bounds());
  }
}
