package dev.firth.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.Socket;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A search gives the first record whose timestamp is at or after the time, as in Kafka. */
@Timeout(120)
class SearchByTimeTest {
  private static final long NONE = -1;
  private static final long HOUR_MS = 3_600_000;
  private static final String BY_N =
      """
      {"spec-id": 0, "fields": [{"name": "n", "transform": "identity", "source-id": 1, "field-id": 1000}]}""";
  private KafkaCluster cluster;

  @BeforeEach
  void start() throws Exception {
    cluster = new KafkaCluster(1);
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void findsTheFirstRecordAtOrAfterTheTime() throws Exception {
    assertThat(search(-2_000, -1_000, -1_500, -2, -1, 0, -1, 1)).isEqualTo(5);
    assertThat(search(1, 2)).isEqualTo(0);
    assertThat(search(-2, -1)).isEqualTo(NONE);
  }

  /** librdkafka asks for the highest timestamp in a version that has no such search. */
  @Test
  void aTimeWithAMeaningThatThisVersionLacksIsRefused() throws Exception {
    var partition = new ListOffsetsPartition().setTimestamp(ListOffsetsRequest.MAX_TIMESTAMP);
    var topic = new ListOffsetsTopic().setName(create()).setPartitions(List.of(partition));
    var request =
        ListOffsetsRequest.Builder.forConsumer(true, IsolationLevel.READ_UNCOMMITTED)
            .setTargetTimes(List.of(topic))
            .build((short) 6);

    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), cluster.kafkaPort(0))) {
      var answer = (ListOffsetsResponseData) Probes.ask(socket, request);

      assertThat(answer.topics().getFirst().partitions().getFirst().errorCode())
          .isEqualTo(Errors.UNSUPPORTED_VERSION.code());
    }
  }

  @Test
  void passesOverABacklog() throws Exception {
    assertThat(search(-HOUR_MS, -1, 0)).isEqualTo(2);
    assertThat(search(-HOUR_MS, -HOUR_MS)).isEqualTo(NONE);
  }

  @Test
  void findsRecordsWhoseTimestampsAreFarFromWhenTheyWereWritten() throws Exception {
    long nowMs = System.currentTimeMillis();
    String topic = create();
    long[] hours = {-9, -7, 5, -8, 9};
    for (int i = 0; i < hours.length; i++) {
      write(topic, nowMs, hours[i] * HOUR_MS);
      cluster.awaitCommitted(topic, 0, i + 1);
    }

    assertThat(LongStream.of(-9, -8, 0, 5, 6, 10).map(at -> offsetAt(topic, nowMs + at * HOUR_MS)))
        .containsExactly(0L, 1L, 2L, 2L, 4L, NONE);
  }

  /** The rows go to several files of one flush, and the writes follow each other within it. */
  @ParameterizedTest
  @ValueSource(strings = {"firth.bucket-key=n", "firth.bucketing=producer"})
  void aRowWithoutATimestampHasTheTimeOfItsWriteInMemoryAndInFiles(String property)
      throws Exception {
    String topic = newName();
    String[] setting = property.split("=", -1);
    try (var client = cluster.connect(null)) {
      client
          .catalog()
          .createTable(topic, "n int", BY_N, Map.of(setting[0], setting[1], "firth.buckets", "1"));
    }
    List<Long> timesMs = new ArrayList<>();
    try (var live = Consumers.of(topic, cluster.config())) {
      for (int write = 0; write < 6; write++) {
        long beforeMs = cluster.loop(0).wallMs();
        cluster.write(topic, "{\"n\": %d}\n{\"n\": 7}".formatted(write % 2));
        long afterMs = cluster.loop(0).wallMs();
        Consumers.take(live, 2).forEach(record -> timesMs.add(record.timestamp()));
        assertThat(timesMs.getLast()).isBetween(beforeMs, afterMs);
      }
    }
    cluster.awaitCommitted(topic, 0, timesMs.size());

    cluster.restore(cluster.backUp());

    try (var replay = Consumers.of(topic, cluster.config())) {
      var records = Consumers.take(replay, timesMs.size());
      assertThat(records).map(ConsumerRecord::timestamp).isEqualTo(timesMs);
      for (long timeMs : timesMs) {
        assertThat(offsetAt(topic, timeMs))
            .isEqualTo(records.get(timesMs.indexOf(timeMs)).offset());
      }
      assertThat(offsetAt(topic, timesMs.getLast() + 1)).isEqualTo(NONE);
    }
  }

  private static String newName() {
    return "t.t" + UUID.randomUUID().toString().replace("-", "");
  }

  private long search(long... stampedAfterMs) throws Exception {
    long timeMs = System.currentTimeMillis();
    String topic = create();
    write(topic, timeMs, stampedAfterMs);
    return offsetAt(topic, timeMs);
  }

  private String create() {
    String topic = newName();
    cluster.createTable(
        topic, "text string", Map.of("firth.bucketing", "producer", "firth.buckets", "1"));
    return topic;
  }

  /** The records are so large that a search takes several pages. */
  private void write(String topic, long timeMs, long... stampedAfterMs) throws Exception {
    cluster.write(
        topic,
        LongStream.of(stampedAfterMs)
            .mapToObj(afterMs -> Instant.ofEpochMilli(timeMs + afterMs))
            .map(
                at ->
                    "{\"text\": \"%s\", \"_timestamp\": \"%s\"}".formatted("x".repeat(100_000), at))
            .collect(Collectors.joining("\n")));
  }

  private long offsetAt(String topic, long timeMs) {
    var partition = new TopicPartition(topic, 0);
    try (var consumer = Consumers.open(cluster.config())) {
      var found = consumer.offsetsForTimes(Map.of(partition, timeMs)).get(partition);
      return found == null ? NONE : found.offset();
    }
  }
}
