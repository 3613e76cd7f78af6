package dev.firth.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A table of one bucket is doubled under Kafka's Java clients. */
@Timeout(120)
class DoublingTest {
  private static final String TOPIC = "test.doubled";

  @Test
  void aProducerHearsOfADoublingWithItsNextBatches() throws Exception {
    try (KafkaCluster cluster = new KafkaCluster(1);
        var producer = writeAndDouble(cluster)) {
      while (producer.partitionsFor(TOPIC).size() < 2) {
        offsetOfNext(producer, 0);
      }
      assertThat(offsetOfNext(producer, 1)).isEqualTo(1);
    }
  }

  @Test
  @ExpectedToFail(
      value = "A record that was given its partition before the doubling stays in the parent",
      withExceptions = AssertionError.class)
  void offsetsOrderTheRecordsOfAKeyThatMovesLate() throws Exception {
    try (KafkaCluster cluster = new KafkaCluster(1);
        var producer = writeAndDouble(cluster)) {
      assertThat(offsetOfNext(producer, 0)).isLessThan(offsetOfNext(producer, 1));
    }
  }

  @Test
  @ExpectedToFail(
      value = "A Fetch does not say who reads a new partition's parent, or how far",
      withExceptions = AssertionError.class)
  void aConsumerGetsAKeysRecordsInOrder() throws Exception {
    try (KafkaCluster cluster = new KafkaCluster(1);
        var producer = writeAndDouble(cluster)) {
      offsetOfNext(producer, 1);
      try (var consumer = Consumers.of(TOPIC, cluster.config())) {
        consumer.seekToBeginning(consumer.assignment());
        consumer.pause(List.of(new TopicPartition(TOPIC, 0)));
        assertThat(consumer.poll(Duration.ofSeconds(60))).isEmpty();
      }
    }
  }

  private static KafkaProducer<String, String> writeAndDouble(KafkaCluster cluster)
      throws Exception {
    cluster.createTable(
        TOPIC, "n int", Map.of("firth.bucketing", "producer", "firth.buckets", "1"));
    var producer =
        new KafkaProducer<>(cluster.config(), new StringSerializer(), new StringSerializer());
    offsetOfNext(producer, 0);
    cluster.send(
        "POST",
        "/iceberg/v1/namespaces/test/tables/doubled",
        """
        {"requirements": [], "updates": [{"action": "set-properties", "updates": {"firth.buckets": "2"}}]}
        """);
    return producer;
  }

  @CanIgnoreReturnValue
  private static long offsetOfNext(KafkaProducer<String, String> producer, int partition)
      throws Exception {
    return producer.send(new ProducerRecord<>(TOPIC, partition, "key", "{}")).get().offset();
  }
}
