package dev.firth.kafka;

import static dev.firth.kafka.Consumers.take;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.firth.store.MemoryStore;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Kafka's Java clients run through the restore of a backup, whose offsets are then refilled. */
@Timeout(180)
class RestoreTest {
  private static final String TOPIC = "test.restored";
  private static final TopicPartition PARTITION = new TopicPartition(TOPIC, 0);

  @Test
  void noClientGoesOnFromAnUndonePast() throws Exception {
    try (KafkaCluster cluster = new KafkaCluster(1);
        var producer =
            new KafkaProducer<>(cluster.config(), new StringSerializer(), new StringSerializer());
        var classic = consumer(cluster, "classic", "classic", "earliest");
        var newer = consumer(cluster, "newer", "consumer", "earliest");
        var alone = consumer(cluster, "alone", "classic", "earliest");
        var strict = consumer(cluster, "strict", "classic", "none")) {
      cluster.createTable(
          TOPIC, "n int", Map.of("firth.bucketing", "producer", "firth.buckets", "1"));
      send(producer, 0, 2);
      List.of(classic, newer).forEach(member -> member.subscribe(List.of(TOPIC)));
      List.of(alone, strict).forEach(each -> each.assign(List.of(PARTITION)));
      strict.seek(PARTITION, 0);
      var all = List.of(classic, newer, alone, strict);
      for (var each : all) {
        assertThat(take(each, 2)).hasSize(2);
        each.commitSync();
      }
      cluster.awaitCommitted(TOPIC, 0, 2);
      MemoryStore backup = cluster.backUp();
      send(producer, 2, 5);
      all.forEach(each -> assertThat(take(each, 3)).hasSize(3));

      cluster.restore(backup);

      assertThatThrownBy(() -> send(producer, 9, 10)).hasMessageContaining("restore of a backup");
      send(producer, 10, 20);
      strict.commitSync(Map.of(PARTITION, new OffsetAndMetadata(5, Optional.of(0), "")));
      assertThat(strict.committed(Set.of(PARTITION)).values())
          .map(OffsetAndMetadata::offset)
          .containsExactly(2L);
      assertThatThrownBy(() -> take(strict, 1)).isInstanceOf(LogTruncationException.class);
      for (var each : List.of(classic, newer, alone)) {
        assertThat(take(each, 1).getFirst().value()).isEqualTo(value(10));
      }
    }
  }

  @Test
  @ExpectedToFail(
      value = "An offset without its leader epoch does not say which past it is from",
      withExceptions = AssertionError.class)
  void aBareOffsetFromAnUndonePastSkipsNoRow() throws Exception {
    try (KafkaCluster cluster = new KafkaCluster(1)) {
      cluster.createTable(TOPIC, "n int", Map.of("firth.bucket-key", "n", "firth.buckets", "1"));
      MemoryStore backup = cluster.backUp();
      cluster.write(TOPIC, value(0));
      cluster.restore(backup);
      cluster.write(TOPIC, value(10) + "\n" + value(11));

      try (var consumer = Consumers.of(TOPIC, cluster.config())) {
        consumer.seek(PARTITION, 1);
        assertThat(take(consumer, 1).getFirst().value()).isEqualTo(value(10));
      }
    }
  }

  private static KafkaConsumer<String, String> consumer(
      KafkaCluster cluster, String group, String protocol, String reset) {
    var config = cluster.config("group.id", group, "group.protocol", protocol);
    config.putAll(Map.of("auto.offset.reset", reset, "enable.auto.commit", false));
    return Consumers.open(config);
  }

  private static void send(KafkaProducer<String, String> producer, int from, int to)
      throws Exception {
    for (int n = from; n < to; n++) {
      producer.send(new ProducerRecord<>(TOPIC, value(n))).get();
    }
  }

  private static String value(int n) {
    return "{\"n\":%d}".formatted(n);
  }
}
