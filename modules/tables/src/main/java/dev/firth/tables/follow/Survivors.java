package dev.firth.tables.follow;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.firth.parquet.LogTimes;
import dev.firth.runtime.Json;
import dev.firth.tables.iceberg.Snap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What an erasure's root says of the logs whose flushed files have expired. From a bucket's floor
 * up to the root's own offset, each row either is in one of the root's files that a node wrote, or
 * its {@link FollowedCopy copies}, as it was logged, or has been erased.
 *
 * @param floors by bucket
 * @param starts by bucket. After a doubling by an earlier release, only the flushed files showed
 *     them.
 * @param marks some of the expired versions, oldest first
 */
public record Survivors(List<Long> floors, List<Long> starts, List<Mark> marks) {
  private static final String FIELD = "firth.survivors";

  /** A version's number and time, and where its buckets ended. */
  public record Mark(long sequence, long timeMs, List<Long> offsets) {
    long offset(int bucket) {
      return bucket < offsets.size() ? offsets.get(bucket) : 0;
    }
  }

  /** Null unless it is the summary of an erasure's root. */
  static @Nullable Survivors in(JsonNode summary) {
    return summary.path(FIELD).textValue() instanceof String json
        ? Json.read(json.getBytes(UTF_8), Survivors.class)
        : null;
  }

  public Snap stamp(Snap root) {
    return root.withSummary(Map.of(FIELD, new String(Json.write(this), UTF_8)));
  }

  long floor(int bucket) {
    return floors.get(bucket);
  }

  /** An offset below which every row was committed before a time. */
  long offsetAt(int bucket, long timeMs) {
    return marks.stream()
        .filter(mark -> mark.timeMs < timeMs)
        .mapToLong(mark -> mark.offset(bucket))
        .reduce(floor(bucket), Math::max);
  }

  /**
   * A row whose time was not kept counts as logged by the first mark that has it, or else by {@code
   * rootMs}.
   */
  LogTimes times(int bucket, long rootMs) {
    List<LogTimes> times = new ArrayList<>();
    long from = 0;
    for (Mark mark : marks) {
      if (mark.offset(bucket) > from) {
        times.add(LogTimes.of(from, mark.timeMs));
        from = mark.offset(bucket);
      }
    }
    times.add(LogTimes.of(from, rootMs));
    return LogTimes.union(times);
  }

  /** The time of the last mark before a time, or else that time itself. */
  long markedBefore(long timeMs) {
    return marks.stream().mapToLong(Mark::timeMs).filter(ms -> ms < timeMs).max().orElse(timeMs);
  }

  /** No file of this version or an earlier one has a row of the bucket at or above the offset. */
  long sequenceBefore(int bucket, long offset) {
    return marks.stream()
        .filter(mark -> mark.offset(bucket) <= offset)
        .mapToLong(Mark::sequence)
        .reduce(-1, Math::max);
  }
}
