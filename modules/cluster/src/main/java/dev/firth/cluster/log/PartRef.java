package dev.firth.cluster.log;

import java.util.Map;
import java.util.TreeMap;

/**
 * What another node needs to read a part with its true offsets.
 *
 * @param skipped for each bucket, the aborted rows that the stored offsets still count
 */
public record PartRef(PartId id, Map<Integer, Long> skipped) {
  /** The same part, once so many more rows before it have been aborted. */
  PartRef skipping(Map<Integer, Long> rows) {
    Map<Integer, Long> all = new TreeMap<>(skipped);
    rows.forEach((bucket, count) -> all.merge(bucket, count, Long::sum));
    return new PartRef(id, all);
  }
}
