package dev.firth.kafka;

import static dev.firth.kafka.Consumers.take;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Records' keys, and tables' keys. */
@Timeout(120)
class RecordKeysTest {
  @Test
  void aFieldDoesNotReplaceTheRecordsKey() throws Exception {
    try (KafkaCluster cluster = new KafkaCluster(1);
        var producer =
            new KafkaProducer<>(cluster.config(), new StringSerializer(), new StringSerializer())) {
      var rules =
          new HashMap<>(
              Map.of(
                  "firth.bucketing", "producer", "firth.bucket-key", "_key", "firth.buckets", "1"));
      cluster.createTable("test.strict", "_key string", rules);
      rules.put("firth.bad-rows", "rescue");
      cluster.createTable("test.rescuing", "_key string", rules);

      producer.send(record("test.rescuing", "other")).get();
      try (var consumer = Consumers.of("test.rescuing", cluster.config())) {
        consumer.seekToBeginning(consumer.assignment());
        assertThat(take(consumer, 1)).map(ConsumerRecord::key).containsExactly("mine");
      }
      assertThat(producer.send(record("test.strict", "mine")).get().offset()).isZero();
      assertThatThrownBy(producer.send(record("test.strict", "mint"))::get)
          .hasMessageContaining("different values");
    }
  }

  @Test
  void aRescueKeepsAnAbsentKeyApartFromAnEmptyOne() throws Exception {
    String topic = "test.rescuing";
    try (KafkaCluster cluster = new KafkaCluster(1);
        var producer =
            new KafkaProducer<>(cluster.config(), new StringSerializer(), new StringSerializer())) {
      cluster.createTable(
          topic,
          "_key string",
          Map.of(
              "firth.bucketing",
              "producer",
              "firth.bucket-key",
              "_key",
              "firth.buckets",
              "1",
              "firth.bad-rows",
              "rescue"));

      producer.send(new ProducerRecord<>(topic, "{}")).get();
      producer.send(new ProducerRecord<>(topic, "no JSON")).get();
      producer.send(new ProducerRecord<>(topic, null)).get();
      producer.send(new ProducerRecord<>(topic, "", "{}")).get();
      try (var consumer = Consumers.of(topic, cluster.config())) {
        assertThat(take(consumer, 4))
            .map(ConsumerRecord::key)
            .containsExactly(null, null, null, "");
      }
      assertThatThrownBy(producer.send(new ProducerRecord<>(topic, "", "no JSON"))::get)
          .hasMessageContaining("key is empty");
    }
  }

  @Test
  void onlyAProducersRecordLacksTheTablesKey() throws Exception {
    String topic = "test.keyed";
    try (KafkaCluster cluster = new KafkaCluster(1);
        var producer =
            new KafkaProducer<>(cluster.config(), new StringSerializer(), new StringSerializer())) {
      cluster.createTable(
          topic,
          "robot string",
          Map.of("firth.bucketing", "producer", "firth.bucket-key", "robot", "firth.buckets", "1"));

      producer.send(new ProducerRecord<>(topic, "{\"robot\": \"r1\"}")).get();
      cluster.write(topic, "{\"robot\": \"r2\", \"_timestamp\": \"2027-01-05T12:00:00Z\"}");
      try (var consumer = Consumers.of(topic, cluster.config())) {
        var records = take(consumer, 2);
        assertThat(records).map(ConsumerRecord::key).containsExactly(null, "r2");
        assertThat(records.getFirst().headers()).isEmpty();
      }
    }
  }

  private static ProducerRecord<String, String> record(String topic, String field) {
    return new ProducerRecord<>(topic, "mine", "{\"_key\":\"%s\"}".formatted(field));
  }
}
