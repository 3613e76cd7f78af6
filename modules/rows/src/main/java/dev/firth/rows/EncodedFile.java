package dev.firth.rows;

import io.netty.buffer.ByteBuf;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.StructLike;

/** A finished Parquet file. Whoever receives it releases {@code bytes}. */
public record EncodedFile(
    ByteBuf bytes, PartitionSpec spec, StructLike partition, Metrics metrics) {
  /** The file's Iceberg entry, once it has a location. */
  public DataFile at(String uri) {
    DataFiles.Builder file =
        DataFiles.builder(spec)
            .withPath(uri)
            .withFormat(FileFormat.PARQUET)
            .withFileSizeInBytes(bytes.readableBytes())
            .withMetrics(metrics);
    return (spec.isPartitioned() ? file.withPartition(partition) : file).build();
  }
}
