package dev.firth.cli;

import dev.firth.rows.StreamLayout;
import dev.firth.rows.WriteRules;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The table properties that have an option of their own, and can also be given with --set. */
final class StreamProperties {
  private StreamProperties() {}

  /** Those of --set, with the key and the number of buckets where they are given. */
  static Map<String, String> join(
      Map<String, String> set, @Nullable String key, @Nullable Integer buckets) {
    Map<String, String> all = new TreeMap<>(set);
    add(all, "--key", StreamLayout.KEY_PROPERTY, key);
    add(all, "--buckets", StreamLayout.BUCKETS_PROPERTY, buckets);
    return all;
  }

  /** As {@link #join}, for a table that has no key but the one given here. */
  static Map<String, String> ofNewTable(
      Map<String, String> set, @Nullable String key, @Nullable Integer buckets) {
    Map<String, String> all = join(set, key, buckets);
    if (buckets != null && !StreamLayout.takesStreams(all)) {
      throw new IllegalArgumentException("--buckets needs --key");
    }
    return all;
  }

  /** Those of --set, with the two that --kafka stands for if it is given. */
  static Map<String, String> withKafka(Map<String, String> set, @Nullable String values) {
    Map<String, String> all = new TreeMap<>(set);
    if (values != null) {
      add(all, "--kafka", WriteRules.KAFKA_VALUE, values);
      add(all, "--kafka, which sets", WriteRules.BUCKETING, WriteRules.BY_PRODUCER);
    }
    return all;
  }

  private static void add(
      Map<String, String> all, String option, String name, @Nullable Object value) {
    String other = value == null ? null : all.put(name, value.toString());
    if (other != null && !other.equals(String.valueOf(value))) {
      throw new IllegalArgumentException(
          "%s %s contradicts --set %s=%s".formatted(option, value, name, other));
    }
  }
}
