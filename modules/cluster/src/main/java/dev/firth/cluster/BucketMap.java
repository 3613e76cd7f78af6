package dev.firth.cluster;

import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Who owns each of a table's buckets, as the API shows it. */
public record BucketMap(UUID uuid, @Nullable String committer, List<Entry> buckets) {
  /** One bucket; {@code node} is a name, and {@code url} that node's HTTP address. */
  public record Entry(int bucket, long epoch, String node, String url, long committed) {}
}
