package dev.firth.kafka;

import static dev.firth.kafka.Consumers.take;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.firth.runtime.Json;
import dev.firth.store.MemoryStore;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
          .containsExactly(strict.beginningOffsets(Set.of(PARTITION)).get(PARTITION) + 2);
      assertThatThrownBy(() -> take(strict, 1)).isInstanceOf(LogTruncationException.class);
      for (var each : List.of(classic, newer, alone)) {
        assertThat(take(each, 1).getFirst().value()).isEqualTo(value(10));
      }
    }
  }

  @Test
  void aBareOffsetSkipsNoRowWhicheverPastItIsFrom() throws Exception {
    try (KafkaCluster cluster = new KafkaCluster(1)) {
      cluster.createTable(TOPIC, "n int", Map.of("firth.bucket-key", "n", "firth.buckets", "1"));
      long inBackup = write(cluster, 0, 1);
      write(cluster, 1, 3);
      cluster.awaitCommitted(TOPIC, 0, 3);
      MemoryStore monday = cluster.backUp();
      long undone = write(cluster, 3, 5);

      cluster.restore(monday);
      long refilled = write(cluster, 10, 14);
      write(cluster, 14, 16);

      assertThat(firstFrom(cluster, inBackup)).isEqualTo(value(1));
      assertThat(firstFrom(cluster, undone)).isEqualTo(value(10));
      assertThat(firstFrom(cluster, refilled)).isEqualTo(value(14));

      cluster.awaitCommitted(TOPIC, 0, 9);
      MemoryStore tuesday = cluster.backUp();
      long undoneToo = write(cluster, 16, 18);
      cluster.restore(tuesday);
      write(cluster, 20, 25);

      assertThat(firstFrom(cluster, undone)).isEqualTo(value(10));
      assertThat(firstFrom(cluster, refilled)).isEqualTo(value(14));
      assertThat(firstFrom(cluster, undoneToo)).isEqualTo(value(20));
    }
  }

  @Test
  void producersConsumersAndGroupsAgreeOnOffsetsAfterARestore() throws Exception {
    try (KafkaCluster cluster = new KafkaCluster(1)) {
      cluster.createTable(
          TOPIC, "n int", Map.of("firth.bucketing", "producer", "firth.buckets", "1"));
      cluster.restore(cluster.backUp());
      try (var producer =
              new KafkaProducer<>(
                  cluster.config(), new StringSerializer(), new StringSerializer());
          var consumer = consumer(cluster, "alone", "classic", "earliest")) {
        long offset = producer.send(new ProducerRecord<>(TOPIC, value(0))).get().offset();
        consumer.assign(List.of(PARTITION));
        var record = take(consumer, 1).getFirst();
        consumer.commitSync();

        assertThat(List.of(offset, record.offset()))
            .containsOnly((long) record.leaderEpoch().orElseThrow() << 32);
        assertThat(consumer.beginningOffsets(Set.of(PARTITION))).containsValue(offset);
        assertThat(consumer.offsetsForTimes(Map.of(PARTITION, 0L)).get(PARTITION).offset())
            .isEqualTo(offset);
        assertThat(consumer.endOffsets(Set.of(PARTITION))).containsValue(offset + 1);
        assertThat(consumer.currentLag(PARTITION)).hasValue(0);
        assertThat(consumer.committed(Set.of(PARTITION)).get(PARTITION).offset())
            .isEqualTo(offset + 1);
      }
    }
  }

  @Test
  void aConsumerOfALaterTableReadsAllOfTheOneThatComesBack() throws Exception {
    try (KafkaCluster cluster = new KafkaCluster(1);
        var running = consumer(cluster, "running", "classic", "earliest")) {
      var properties = Map.of("firth.bucket-key", "n", "firth.buckets", "1");
      cluster.createTable(TOPIC, "n int", properties);
      write(cluster, 0, 3);
      MemoryStore backup = cluster.backUp();
      cluster.send("DELETE", "/iceberg/v1/namespaces/test/tables/restored", "");
      cluster.createTable(TOPIC, "n int", properties);
      long saved = write(cluster, 10, 12);
      running.assign(List.of(PARTITION));
      assertThat(take(running, 2)).hasSize(2);

      cluster.restore(backup);
      write(cluster, 20, 21);

      assertThat(firstFrom(cluster, saved)).isEqualTo(value(0));
      assertThat(take(running, 1).getFirst().value()).isEqualTo(value(0));
    }
  }

  @ParameterizedTest
  @CsvSource({"classic,false", "consumer,false", "classic,true"})
  void aGroupThatTheBackupLacksSkipsNoRowThatIsKept(String protocol, boolean expires)
      throws Exception {
    try (KafkaCluster cluster = new KafkaCluster(1)) {
      cluster.createTable(TOPIC, "n int", Map.of("firth.bucket-key", "n", "firth.buckets", "1"));
      for (int n = 0; n < 3; n++) {
        write(cluster, n, n + 1);
        cluster.awaitCommitted(TOPIC, 0, n + 1);
      }
      if (expires) {
        expireAllButTheLastVersion(cluster);
      }
      cluster.restore(cluster.backUp());
      long end = write(cluster, 3, 4);

      try (var member = consumer(cluster, "lost", protocol, "latest")) {
        long earliest = member.beginningOffsets(Set.of(PARTITION)).get(PARTITION);
        member.subscribe(List.of(TOPIC));

        assertThat(end - earliest < 4).as("whether rows have expired").isEqualTo(expires);
        assertThat(take(member, 1).getFirst().offset()).isEqualTo(earliest);
      }
    }
  }

  private static void expireAllButTheLastVersion(KafkaCluster cluster) throws Exception {
    String path = "/iceberg/v1/namespaces/test/tables/restored";
    JsonNode table = Json.MAPPER.readTree(cluster.send("GET", path, "")).path("metadata");
    List<JsonNode> earlier =
        table
            .path("snapshots")
            .valueStream()
            .map(one -> one.path("snapshot-id"))
            .filter(id -> !id.equals(table.path("current-snapshot-id")))
            .toList();
    cluster.send(
        "POST",
        path,
        """
        {"requirements": [], "updates": [{"action": "remove-snapshots", "snapshot-ids": %s}]}"""
            .formatted(earlier));
  }

  /** As when the store's clock was set back, or a snapshot from before a restore is not marked. */
  @Test
  void anOffsetOfALaterEpochIsAnErrorThatResetsNothing() throws Exception {
    try (KafkaCluster cluster = new KafkaCluster(1);
        var bare = consumer(cluster, "bare", "classic", "latest")) {
      cluster.createTable(TOPIC, "n int", Map.of("firth.bucket-key", "n", "firth.buckets", "1"));
      long later = write(cluster, 0, 3) + (1L << 32);
      bare.assign(List.of(PARTITION));
      bare.seek(PARTITION, later);

      assertThatThrownBy(() -> pollUntilMoved(bare, later)).hasMessageContaining("error code 44");
      assertThat(bare.position(PARTITION)).isEqualTo(later);
    }
  }

  private static void pollUntilMoved(KafkaConsumer<String, String> consumer, long from) {
    while (consumer.position(PARTITION) == from) {
      consumer.poll(Duration.ofMillis(100));
    }
  }

  /** Returns the offset that a consumer has once it has read these rows. */
  private static long write(KafkaCluster cluster, int from, int to) throws Exception {
    cluster.write(
        TOPIC, IntStream.range(from, to).mapToObj(RestoreTest::value).collect(joining("\n")));
    try (var consumer = Consumers.open(cluster.config())) {
      return consumer.endOffsets(Set.of(PARTITION)).get(PARTITION);
    }
  }

  /** What a program that has kept only an offset gets first, by a seek and by a commit alike. */
  private static String firstFrom(KafkaCluster cluster, long offset) {
    try (var sought = Consumers.of(TOPIC, cluster.config());
        var committed = consumer(cluster, UUID.randomUUID().toString(), "classic", "none")) {
      sought.seek(PARTITION, offset);
      committed.commitSync(Map.of(PARTITION, new OffsetAndMetadata(offset)));
      committed.assign(List.of(PARTITION));
      String first = take(sought, 1).getFirst().value();
      assertThat(take(committed, 1).getFirst().value()).isEqualTo(first);
      return first;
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
