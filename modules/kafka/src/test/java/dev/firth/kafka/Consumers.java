package dev.firth.kafka;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;

/** Kafka's own consumer, with text for keys and values. */
final class Consumers {
  private Consumers() {}

  /** One that reads all of a topic from its start, without a group, and fails on a bad offset. */
  static KafkaConsumer<String, String> of(String topic, Map<String, Object> config) {
    var consumer = open(config);
    consumer.assign(
        consumer.partitionsFor(topic).stream()
            .map(info -> new TopicPartition(topic, info.partition()))
            .toList());
    consumer.assignment().forEach(partition -> consumer.seek(partition, 0));
    return consumer;
  }

  static KafkaConsumer<String, String> open(Map<String, Object> config) {
    config.putIfAbsent("auto.offset.reset", "none");
    return new KafkaConsumer<>(config, new StringDeserializer(), new StringDeserializer());
  }

  /** Polls until there are so many records. The test's timeout ends a wait in vain. */
  static List<ConsumerRecord<String, String>> take(
      KafkaConsumer<String, String> consumer, int count) {
    List<ConsumerRecord<String, String>> records = new ArrayList<>();
    while (records.size() < count) {
      consumer.poll(Duration.ofMillis(100)).forEach(records::add);
    }
    return records;
  }
}
