package dev.firth.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import dev.firth.cluster.follow.Stamps;
import dev.firth.runtime.Json;
import dev.firth.tables.StreamTable;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.Limits;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * How far a follower has read some buckets of a table.
 *
 * @param stamp that of the last answer that moved any offset
 * @param buckets how many the table had when the follower last heard. A follower that gives it says
 *     that these are all the offsets under its stamp.
 * @param offsets the next offset of each bucket. Null stands for the bucket's first.
 */
record FollowerPosition(
    @Nullable String tableUuid,
    @Nullable String stamp,
    @Nullable Integer buckets,
    Map<Integer, @Nullable Long> offsets) {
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

  /** That of a read of one bucket. It has no offset if it starts at 'earliest' or 'latest'. */
  static FollowerPosition of(Map<String, String> query, int bucket) {
    String offset = query.getOrDefault("offset", "");
    return new FollowerPosition(
        query.get("table_uuid"),
        query.get("stamp"),
        null,
        offset.matches("[0-9]{1,18}") ? Map.of(bucket, Long.parseLong(offset)) : Map.of());
  }

  /**
   * For a position whose stamp or buckets a restore has undone. It holds if the backup has every
   * row before it. Otherwise the error gives the position to go on from: each bucket goes back only
   * as far as it must, since a start by time would skip rows in those that were behind.
   */
  void requireInBackup(Stamps stamps, String undone, StreamTable table) {
    List<Long> ends =
        stamps
            .keptBelow(undone, table)
            .orElseThrow(
                () ->
                    wentBack(
                        "Follow the table anew, from the time of the backup or, if you were behind it in any bucket, from that of the oldest row that you had not handled"));
    int count = ends.size();
    if (buckets == null && !IntStream.range(0, count).allMatch(offsets::containsKey)) {
      // The answer's stamp would also vouch for the follower's offsets in the other buckets.
      throw wentBack(
          "To learn where to go on, POST all your offsets under this stamp to /api/tables/%s/rows, with the last Firth-Buckets as 'buckets'"
              .formatted(table.ref().name()));
    }
    Map<Integer, @Nullable Long> kept = new TreeMap<>();
    for (var next : new TreeMap<>(offsets).entrySet()) {
      // The restore may have undone the doubling that made the bucket. One of the same number
      // that has been made since starts elsewhere.
      int bucket = next.getKey() % count;
      long end = ends.get(bucket);
      Long offset = next.getValue();
      if (next.getKey() < count) {
        kept.put(bucket, offset == null ? null : Math.min(offset, end));
      } else if (!kept.containsKey(bucket)) {
        kept.put(bucket, end);
      }
    }
    if (!kept.equals(offsets)) {
      int heard = Math.min(count, requireNonNullElse(buckets, count));
      var resumed = new FollowerPosition(table.ref().uuid().toString(), stamps.now(), heard, kept);
      throw wentBack(
          "To skip no row, go on from this position: " + new String(Json.write(resumed), UTF_8));
    }
  }

  /** The stamp for an answer. Only one to all of a follower's offsets can name an earlier epoch. */
  String stampAfter(TableRead.Result found, Stamps stamps) {
    if (buckets == null) {
      return stamps.now();
    }
    Map<Integer, Long> next = new TreeMap<>();
    offsets.keySet().forEach(bucket -> next.put(bucket, offset(found.table(), bucket)));
    found.pages().forEach((bucket, page) -> next.put(bucket, page.next()));
    return stamps.now(found.table().ref().uuid(), next);
  }

  static FirthException wentBack(String advice) {
    return new FirthException(
        ErrorCode.CONFLICT,
        "The cluster has gone back to a copy from before this position, whose offsets may now hold other rows. "
            + advice);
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
