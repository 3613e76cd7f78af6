package dev.firth.server.api;

import static java.util.Objects.requireNonNullElse;

import dev.firth.runtime.Json;
import dev.firth.tables.StreamTable;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.Limits;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * How far a follower has read some buckets of a table.
 *
 * @param stamp that of the last answer that moved any offset
 * @param offsets the next offset of each bucket. Null stands for the bucket's first.
 */
record FollowerPosition(
    @Nullable String tableUuid, @Nullable String stamp, Map<Integer, @Nullable Long> offsets) {
  private static final int MAX_BYTES = 64 * Limits.BUCKETS;

  /** What a bucket's offset takes here, and in the copies that a read makes. */
  private static final long OFFSET_BYTES = 160;

  static FollowerPosition parse(byte[] json) {
    if (json.length > MAX_BYTES) {
      throw new FirthException(
          ErrorCode.TOO_LARGE, "A position may take at most " + MAX_BYTES + " bytes");
    }
    FollowerPosition position = Json.readRequest(json, FollowerPosition.class);
    if (position.offsets == null
        || position.offsets.isEmpty()
        || Collections.min(position.offsets.keySet()) < 0
        || position.offsets.values().stream().anyMatch(offset -> offset != null && offset < 0)) {
      throw new FirthException(
          ErrorCode.INVALID, "'offsets' must map buckets to offsets, as in {\"0\": 17}");
    }
    return position;
  }

  /** The memory that it takes while it is read from. */
  long bytes() {
    return OFFSET_BYTES * offsets.size();
  }

  int lastBucket() {
    return Collections.max(offsets.keySet());
  }

  /**
   * The offsets of the buckets whose turn has come. One that a doubling made waits until its keys'
   * earlier rows have been read from its parent.
   */
  Map<Integer, Long> readable(StreamTable table) {
    if (lastBucket() >= table.layout().buckets()) {
      throw new FirthException(ErrorCode.NOT_FOUND, table.ref() + " has no bucket " + lastBucket());
    }
    Map<Integer, Long> readable = new TreeMap<>();
    for (int bucket : offsets.keySet()) {
      if (!waits(table, bucket)) {
        readable.put(bucket, offset(table, bucket));
      }
    }
    return readable;
  }

  private boolean waits(StreamTable table, int bucket) {
    int parent = table.parent(bucket);
    return parent >= 0
        && ((offsets.containsKey(parent) && offset(table, parent) < table.start(bucket))
            || waits(table, parent));
  }

  private long offset(StreamTable table, int bucket) {
    return requireNonNullElse(offsets.get(bucket), table.start(bucket));
  }
}
