package dev.firth.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junitpioneer.jupiter.ExpectedToFail;

@Tag("slow")
@Timeout(240)
class UnreachableLeaderTest {
  private static final String TOPIC = "t.spread";

  @Test
  @ExpectedToFail(
      value = "An owner leads its partitions for as long as the other nodes find it well",
      withExceptions = AssertionError.class)
  void recordsAreTakenInTimeThoughTheirOwnerCannotBeReached() throws Exception {
    try (KafkaCluster cluster = KafkaCluster.withOneReachable(2)) {
      cluster.createTable(
          TOPIC,
          "n int",
          Map.of(
              "firth.bucketing",
              "producer",
              "firth.kafka.value",
              "json",
              "firth.buckets",
              "16",
              "firth.min-owners",
              "2"));

      // On a busy machine, a bucket may change hands and so let one record through.
      for (int taken = 0; taken < 5; ) {
        cluster.write(TOPIC, "{}");
        var producer =
            new KafkaProducer<>(cluster.config(), new StringSerializer(), new StringSerializer());
        try {
          Optional<PartitionInfo> cutOff =
              producer.partitionsFor(TOPIC).stream()
                  .filter(partition -> partition.leader().port() != cluster.kafkaPort(0))
                  .findAny();
          if (cutOff.isPresent()) {
            assertThat(
                    producer.send(new ProducerRecord<>(TOPIC, cutOff.get().partition(), "k", "{}")))
                .succeedsWithin(Duration.ofSeconds(15));
            taken++;
          }
        } finally {
          producer.close(Duration.ZERO);
        }
      }
    }
  }
}
