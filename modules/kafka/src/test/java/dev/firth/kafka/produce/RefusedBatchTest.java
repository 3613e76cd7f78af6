package dev.firth.kafka.produce;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.firth.kafka.KafkaCluster;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** After a final refusal, a producer sends all its unanswered batches under new numbers. */
@Timeout(120)
class RefusedBatchTest {
  private static final String TOPIC = "test.refused";

  @Test
  void aBadRecordDoesNotDoubleASlowBatchBeforeIt() throws Exception {
    try (KafkaCluster cluster = new KafkaCluster(1);
        var producer =
            new KafkaProducer<>(cluster.config(), new StringSerializer(), new StringSerializer())) {
      cluster.createTable(TOPIC, "n int", Map.of("firth.bucketing", "producer"));
      assertThat(producer.send(record("{}")).get().offset()).isEqualTo(0);

      CompletableFuture<Void> released = new CompletableFuture<>();
      CompletableFuture<Void> stored = cluster.delayLogUntil(released);
      var slow = producer.send(record("{}"));
      stored.get();
      var bad = producer.send(record("not JSON"));
      while (!hasRetried(producer)) {
        Thread.sleep(20);
      }
      released.complete(null);

      assertThatThrownBy(bad::get).hasCauseInstanceOf(InvalidRecordException.class);
      assertThat(slow.get().offset()).isEqualTo(1);
      assertThat(producer.send(record("{}")).get().offset()).isEqualTo(2);
    }
  }

  /** Records with one value are equal, and must not be taken for repeats. */
  private static ProducerRecord<String, String> record(String value) {
    return new ProducerRecord<>(TOPIC, 0, 1_000L, "key", value);
  }

  private static boolean hasRetried(KafkaProducer<?, ?> producer) {
    return producer.metrics().values().stream()
        .filter(metric -> metric.metricName().name().equals("record-retry-total"))
        .anyMatch(metric -> (double) metric.metricValue() > 0);
  }
}
