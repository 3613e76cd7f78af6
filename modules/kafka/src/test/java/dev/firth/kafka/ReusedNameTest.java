package dev.firth.kafka;

import static dev.firth.kafka.Consumers.take;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Kafka's Java clients live through a table's drop, and go on in the next one of its name. */
@Timeout(180)
class ReusedNameTest {
  private static final String TOPIC = "test.reused";

  @ParameterizedTest
  @CsvSource({"classic,true", "consumer,false"})
  void noConsumerGoesOnAtAnOldOffset(String protocol, boolean purge) throws Exception {
    try (KafkaCluster cluster = new KafkaCluster(1);
        var producer =
            new KafkaProducer<>(cluster.config(), new StringSerializer(), new StringSerializer());
        var member =
            Consumers.open(
                cluster.config(
                    "group.id",
                    "g",
                    "group.protocol",
                    protocol,
                    "auto.offset.reset",
                    "earliest"))) {
      List<String> old = createAndFill(cluster, producer, 0, 5);
      member.subscribe(List.of(TOPIC));
      assertThat(take(member, 5)).map(ConsumerRecord::value).isEqualTo(old);

      cluster.send(
          "DELETE", "/iceberg/v1/namespaces/test/tables/reused?purgeRequested=" + purge, "");
      List<String> values = createAndFill(cluster, producer, 100, 120);

      assertThat(take(member, 20)).map(ConsumerRecord::value).isEqualTo(values);
      try (var alone = Consumers.of(TOPIC, cluster.config())) {
        assertThat(take(alone, 20)).map(ConsumerRecord::value).isEqualTo(values);
        alone.seek(new TopicPartition(TOPIC, 0), 5);
        assertThatThrownBy(() -> take(alone, 1)).isInstanceOf(OffsetOutOfRangeException.class);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"classic", "consumer"})
  void aMembersCommitOfAnOldOffsetFailsAsAfterARebalance(String protocol) throws Exception {
    try (KafkaCluster cluster = new KafkaCluster(1);
        var producer =
            new KafkaProducer<>(cluster.config(), new StringSerializer(), new StringSerializer());
        var member = memberWithoutCommits(cluster, protocol)) {
      List<String> values = readAndReplace(cluster, producer, member);

      var old = Map.of(new TopicPartition(TOPIC, 0), new OffsetAndMetadata(5));
      assertThatThrownBy(() -> member.commitSync(old)).isInstanceOf(CommitFailedException.class);
      assertThat(take(member, 20)).map(ConsumerRecord::value).containsAll(values);
    }
  }

  private static KafkaConsumer<String, String> memberWithoutCommits(
      KafkaCluster cluster, String protocol) {
    var config = cluster.config("group.id", "g", "group.protocol", protocol);
    config.putAll(Map.of("auto.offset.reset", "earliest", "enable.auto.commit", false));
    return Consumers.open(config);
  }

  private static List<String> readAndReplace(
      KafkaCluster cluster,
      KafkaProducer<String, String> producer,
      KafkaConsumer<String, String> member)
      throws Exception {
    List<String> old = createAndFill(cluster, producer, 0, 5);
    member.subscribe(List.of(TOPIC));
    assertThat(take(member, 5)).map(ConsumerRecord::value).isEqualTo(old);
    cluster.send("DELETE", "/iceberg/v1/namespaces/test/tables/reused?purgeRequested=true", "");
    return createAndFill(cluster, producer, 100, 120);
  }

  private static List<String> createAndFill(
      KafkaCluster cluster, KafkaProducer<String, String> producer, int from, int to) {
    cluster.createTable(
        TOPIC, "n int", Map.of("firth.bucketing", "producer", "firth.buckets", "1"));
    List<String> values = IntStream.range(from, to).mapToObj("{\"n\":%d}"::formatted).toList();
    var sent =
        values.stream().map(each -> producer.send(new ProducerRecord<>(TOPIC, each))).toList();
    assertThat(sent).allSatisfy(answer -> assertThat(answer.get().hasOffset()).isTrue());
    return values;
  }
}
