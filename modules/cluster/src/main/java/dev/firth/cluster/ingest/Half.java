package dev.firth.cluster.ingest;

import dev.firth.rows.RowSchema;
import dev.firth.rows.StreamLayout;
import dev.firth.wire.Share;
import java.util.HashMap;
import java.util.Map;

/**
 * The keys of a bucket that came of a doubling. A share that was split under an earlier N is told
 * by its rows: if all of them belong here, it is the very share that today's N would have given. No
 * share can have been split under a later N, which nobody learns before this bucket is closed.
 */
final class Half {
  private final int buckets;
  private final Map<Integer, RowSchema> schemas = new HashMap<>(2);

  Half(int buckets) {
    this.buckets = buckets;
  }

  int buckets() {
    return buckets;
  }

  void forgetSchemas() {
    schemas.clear();
  }

  boolean hasAll(StreamLayout layout, Share share) {
    return schemas
        .computeIfAbsent(share.schemaId(), id -> RowSchema.of(layout.withBuckets(buckets), id))
        .allIn(share.rows(), share.rowCount(), share.bucket());
  }
}
