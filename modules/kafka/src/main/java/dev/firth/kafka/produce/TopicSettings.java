package dev.firth.kafka.produce;

import dev.firth.rows.KafkaColumns;
import dev.firth.tables.rules.UpkeepRules;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.apache.iceberg.TableProperties;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopicConfig;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.TimestampType;

/**
 * Turns a new topic's settings into a table's properties. A setting that decides which records are
 * kept, or what they hold, is obeyed or refused. Kafka's others are about its own files and
 * replicas, and mean nothing here. A name that is neither is refused, as Kafka does.
 */
final class TopicSettings {
  private static final long NO_LIMIT = -1;

  /** About a broker's files and replicas, its compaction, or the size of a request. */
  private static final Set<String> WITHOUT_EFFECT =
      Set.of(
          "compression.gzip.level",
          "compression.lz4.level",
          "compression.type",
          "compression.zstd.level",
          "delete.retention.ms",
          "file.delete.delay.ms",
          "flush.messages",
          "flush.ms",
          "follower.replication.throttled.replicas",
          "index.interval.bytes",
          "leader.replication.throttled.replicas",
          "local.retention.bytes",
          "local.retention.ms",
          "max.compaction.lag.ms",
          "max.message.bytes",
          "message.downconversion.enable",
          "message.format.version",
          "min.cleanable.dirty.ratio",
          "min.compaction.lag.ms",
          "min.insync.replicas",
          "preallocate",
          "remote.log.copy.disable",
          "remote.log.delete.on.disable",
          "remote.storage.enable",
          "segment.bytes",
          "segment.index.bytes",
          "segment.jitter.ms",
          "segment.ms",
          "unclean.leader.election.enable");

  private TopicSettings() {}

  static Map<String, String> asProperties(Iterable<CreatableTopicConfig> settings) {
    Map<String, String> properties = Map.of();
    Map<String, String> firths = new HashMap<>();
    boolean deletes = true;
    for (CreatableTopicConfig setting : settings) {
      String name = setting.name();
      String value = setting.value();
      require(value != null, name + " needs a value");
      switch (name) {
        case TopicConfig.RETENTION_MS_CONFIG -> properties = retention(number(name, value));
        case TopicConfig.RETENTION_BYTES_CONFIG ->
            require(
                number(name, value) == NO_LIMIT,
                "Firth has no retention by size. Give retention.ms in place of retention.bytes");
        case TopicConfig.CLEANUP_POLICY_CONFIG -> deletes = deletes(value);
        case TopicConfig.MESSAGE_TIMESTAMP_TYPE_CONFIG ->
            require(
                value.strip().equals(TimestampType.CREATE_TIME.name),
                "Records keep their producer's timestamp, so " + name + " must be CreateTime");
        case TopicConfig.MESSAGE_TIMESTAMP_BEFORE_MAX_MS_CONFIG,
            TopicConfig.MESSAGE_TIMESTAMP_AFTER_MAX_MS_CONFIG,
            "message.timestamp.difference.max.ms" ->
            require(
                number(name, value) == Long.MAX_VALUE,
                "Firth takes records with any timestamp, so leave out " + name);
        case String _ when name.startsWith("firth.") -> firths.put(name, value);
        default ->
            require(
                WITHOUT_EFFECT.contains(name),
                "A topic has no setting '%s'. Check its spelling, or set it as a property with firth table alter"
                    .formatted(name));
      }
    }
    Map<String, String> all = new HashMap<>(deletes ? properties : retention(NO_LIMIT));
    all.putAll(firths);
    return all;
  }

  /** A policy is a list, and an empty one deletes nothing, whatever the retention is. */
  private static boolean deletes(String policy) {
    if (policy.isBlank()) {
      return false;
    }
    for (String one : policy.split(",", -1)) {
      require(
          one.strip().equals(TopicConfig.CLEANUP_POLICY_DELETE),
          "Firth has no compacted topics, so cleanup.policy must be 'delete' or empty, not '%s'"
              .formatted(policy));
    }
    return true;
  }

  /** Consumers read a table's history and queries read its rows, so both get the limit. */
  private static Map<String, String> retention(long ms) {
    if (ms == NO_LIMIT) {
      return Map.of(TableProperties.MAX_SNAPSHOT_AGE_MS, Long.toString(Long.MAX_VALUE));
    }
    require(ms > 0, "retention.ms must be above 0, or -1 to keep records for ever");
    return Map.of(
        TableProperties.MAX_SNAPSHOT_AGE_MS, Long.toString(ms),
        UpkeepRules.RETENTION_MS, Long.toString(ms),
        UpkeepRules.RETENTION_COLUMN, KafkaColumns.TIMESTAMP);
  }

  private static long number(String name, String value) {
    try {
      return Long.parseLong(value.strip());
    } catch (NumberFormatException _) {
      throw new ProduceException(
          Errors.INVALID_CONFIG, "%s must be a whole number, not '%s'".formatted(name, value));
    }
  }

  private static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw new ProduceException(Errors.INVALID_CONFIG, otherwise);
    }
  }
}
