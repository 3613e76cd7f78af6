package dev.firth.kafka;

import static dev.firth.kafka.Consumers.take;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.firth.runtime.Json;
import java.net.InetAddress;
import java.net.Socket;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicCollection;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.UnknownTopicIdException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Kafka's Java clients against running nodes. */
@Timeout(120)
class ConsumerTest {
  private static KafkaCluster cluster;

  @BeforeAll
  static void start() throws Exception {
    cluster = new KafkaCluster(2);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void aRecordsOwnFieldDoesNotPassForItsRescuedValue() throws Exception {
    String topic = "test.lookalike";
    String value = "{\"n\": 17, \"_bad_row\": \"eA==\"}";
    try (KafkaCluster own = new KafkaCluster(1);
        var producer =
            new KafkaProducer<>(own.config(), new StringSerializer(), new StringSerializer())) {
      own.createTable(
          topic, "n int", Map.of("firth.bucketing", "producer", "firth.bad-rows", "rescue"));
      producer.send(new ProducerRecord<>(topic, value)).get();
      try (var consumer = Consumers.of(topic, own.config())) {
        assertThat(Consumers.take(consumer, 1).getFirst().value()).isEqualTo(value);
      }
    }
  }

  @Test
  void aRescuedRecordKeepsItsValueWhenThatColumnIsRenamed() throws Exception {
    String topic = "test.renamed";
    try (KafkaCluster own = new KafkaCluster(1);
        var producer =
            new KafkaProducer<>(own.config(), new StringSerializer(), new StringSerializer())) {
      own.createTable(
          topic, "n int", Map.of("firth.bucketing", "producer", "firth.bad-rows", "rescue"));
      producer.send(new ProducerRecord<>(topic, "torn")).get();
      String path = "/iceberg/v1/namespaces/test/tables/renamed";
      JsonNode table = Json.MAPPER.readTree(own.send("GET", path, "")).path("metadata");
      String schema = table.path("schemas").path(table.path("schemas").size() - 1).toString();
      own.send(
          "POST",
          path,
          """
          {"requirements": [], "updates": [
            {"action": "add-schema", "schema": %s},
            {"action": "set-current-schema", "schema-id": -1}]}"""
              .formatted(schema.replace("_bad_row", "earlier")));
      assertThat(own.send("GET", path, "")).contains("earlier");
      producer.send(new ProducerRecord<>(topic, "also torn")).get();
      try (var consumer = Consumers.of(topic, own.config())) {
        assertThat(Consumers.take(consumer, 2))
            .extracting(record -> record.value())
            .containsExactly("torn", "also torn");
      }
    }
  }

  @Test
  void readsEveryBucketInOrderWithTheBucketKeyAsText() throws Exception {
    cluster.createTable(
        "t.many",
        "robot long not null, _key int",
        Map.of("firth.bucket-key", "robot", "firth.buckets", "32"));
    try (var consumer =
        Consumers.of(
            "t.many", cluster.config("max.partition.fetch.bytes", 300, "fetch.max.bytes", 2_000))) {
      cluster.write(
          "t.many",
          IntStream.range(0, 1_000)
              .mapToObj("{\"robot\": %d, \"_key\": 7}\n"::formatted)
              .collect(Collectors.joining()));
      var records = take(consumer, 1_000);

      long[] next = new long[32];
      for (var record : records) {
        assertThat(record.offset()).isEqualTo(next[record.partition()]++);
        assertThat(record.value()).isEqualTo("{\"robot\":%s,\"_key\":7}", record.key());
      }
      assertThat(records).extracting(ConsumerRecord::key).doesNotHaveDuplicates().hasSize(1_000);
      assertThat(consumer.endOffsets(consumer.assignment()))
          .hasSize(32)
          .allSatisfy((partition, end) -> assertThat(end).isEqualTo(next[partition.partition()]));
    }
  }

  @Test
  void givesBackThePartsOfRecords() throws Exception {
    cluster.createTable(
        "t.raw",
        "n int",
        Map.of("firth.bucketing", "producer", "firth.kafka.value", "raw", "firth.buckets", "1"));
    cluster.write(
        "t.raw",
        """
        {"_key": "aw==", "_value": "dg==", "_timestamp": "2020-01-01T00:00:01Z", "_headers": [{"key": "h", "value": "MQ=="}, {"key": "h"}]}
        {"_tombstone": true, "_timestamp": "2020-01-01T00:00:03Z"}
        {"n": 5}
        """);
    try (var consumer =
        Consumers.of("t.raw", cluster.config("isolation.level", "read_committed"))) {
      var records = take(consumer, 3);
      long startMs = Instant.parse("2020-01-01T00:00:00Z").toEpochMilli();
      var partition = new TopicPartition("t.raw", 0);

      assertThat(records).extracting(ConsumerRecord::key).containsExactly("k", null, null);
      assertThat(records).extracting(ConsumerRecord::value).containsExactly("v", null, "{\"n\":5}");
      assertThat(records)
          .extracting(ConsumerRecord::timestamp)
          .startsWith(startMs + 1_000, startMs + 3_000);
      assertThat(records.getFirst().headers())
          .containsExactly(new RecordHeader("h", new byte[] {'1'}), new RecordHeader("h", null));
      assertThat(
              consumer.offsetsForTimes(Map.of(partition, startMs + 3_001)).get(partition).offset())
          .isEqualTo(2);
      assertThat(consumer.beginningOffsets(List.of(partition))).containsEntry(partition, 0L);
    }
  }

  @Test
  void getsARecordThatIsLargerThanItsLimitsAndAnErrorBeyondTheEnd() throws Exception {
    cluster.createTable(
        "t.large",
        "robot string not null, text string",
        Map.of("firth.bucket-key", "robot", "firth.buckets", "1"));
    String large = "{\"robot\":\"r\",\"text\":\"%s\"}".formatted("x".repeat(9 << 20));
    String small = "{\"robot\":\"r\",\"text\":null}";
    cluster.write("t.large", String.join("\n", small, large, small));
    try (var consumer = Consumers.of("t.large", cluster.config("fetch.max.bytes", 1_000))) {
      assertThat(take(consumer, 3))
          .extracting(record -> record.value().length())
          .containsExactly(small.length(), large.length(), small.length());

      consumer.seek(new TopicPartition("t.large", 0), 4);
      assertThatThrownBy(() -> take(consumer, 1)).isInstanceOf(OffsetOutOfRangeException.class);
    }
  }

  @Test
  void connectionsKeepNoCopiesOfAWideSchema() throws Exception {
    String columns =
        IntStream.range(0, 2_000).mapToObj("c%d long"::formatted).collect(Collectors.joining(","));
    cluster.createTable("t.wide", columns, Map.of("firth.bucket-key", "c0", "firth.buckets", "1"));
    cluster.write("t.wide", "{\"c0\": 1}");
    var topic = new FetchRequestData.FetchTopic().setTopic("t.wide");
    topic.partitions().add(new FetchRequestData.FetchPartition().setPartitionMaxBytes(1 << 20));
    var fetch = new FetchRequest(new FetchRequestData().setTopics(List.of(topic)), (short) 12);
    List<Socket> sockets = new ArrayList<>();

    long before = Probes.liveHeapBytes();
    for (int served = 0; served < 200; ) {
      sockets.add(new Socket(InetAddress.getLoopbackAddress(), cluster.kafkaPort(0)));
      var answer = (FetchResponseData) Probes.ask(sockets.getLast(), fetch);
      served +=
          answer.responses().getFirst().partitions().getFirst().records().sizeInBytes() > 0 ? 1 : 0;
    }

    assertThat(Probes.liveHeapBytes() - before).isLessThan(200 * 150_000);
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  @Test
  void aConnectionPastTheNodesLimitIsClosedAtOnce() throws Exception {
    try (var full = new KafkaCluster(1, null, 0);
        var socket = new Socket(InetAddress.getLoopbackAddress(), full.kafkaPort(0))) {
      socket.setSoTimeout(60_000);
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }
  }

  @Test
  void adminToolsSeeStreamingTablesAsTopics() throws Exception {
    cluster.createTable("t.listed", "robot string not null", Map.of("firth.bucket-key", "robot"));
    cluster.createTable("t.plain", "robot string", Map.of());
    try (Admin admin = Admin.create(cluster.config())) {
      var topic = admin.describeTopics(List.of("t.listed")).allTopicNames().get().get("t.listed");
      var resource = new ConfigResource(ConfigResource.Type.TOPIC, "t.listed");

      assertThat(admin.listTopics().names().get()).contains("t.listed").doesNotContain("t.plain");
      assertThat(topic.partitions()).hasSize(4);
      assertThat(admin.describeCluster().nodes().get())
          .extracting(broker -> broker.port())
          .isNotEmpty()
          .isSubsetOf(cluster.kafkaPort(0), cluster.kafkaPort(1));
      assertThat(
              admin
                  .describeTopics(TopicCollection.ofTopicIds(List.of(topic.topicId())))
                  .allTopicIds()
                  .get()
                  .get(topic.topicId())
                  .name())
          .isEqualTo("t.listed");
      assertThat(
              admin
                  .describeConfigs(List.of(resource))
                  .all()
                  .get()
                  .get(resource)
                  .get("cleanup.policy")
                  .value())
          .isEqualTo("delete");
      assertThatThrownBy(() -> admin.describeTopics(List.of("nameless")).allTopicNames().get())
          .hasCauseInstanceOf(UnknownTopicOrPartitionException.class);
      assertThatThrownBy(
              () ->
                  admin
                      .describeTopics(TopicCollection.ofTopicIds(List.of(Uuid.randomUuid())))
                      .allTopicIds()
                      .get())
          .hasCauseInstanceOf(UnknownTopicIdException.class);
    }
  }
}
