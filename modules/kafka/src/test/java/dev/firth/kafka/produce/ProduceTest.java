package dev.firth.kafka.produce;

import static dev.firth.kafka.Probes.RETRIED;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.firth.kafka.KafkaCluster;
import dev.firth.kafka.Probes;
import dev.firth.runtime.Crc;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.CreateTopicsOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.InvalidConfigurationException;
import org.apache.kafka.common.errors.InvalidPartitionsException;
import org.apache.kafka.common.errors.InvalidTopicException;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.ApiVersionsRequest;
import org.apache.kafka.common.requests.ProduceRequest;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Batches that are built by hand, as stock clients send them only after failures. */
@Timeout(120)
class ProduceTest {
  private static final short VERSION = 9;
  private static final Map<String, String> BY_PRODUCER = Map.of("firth.bucketing", "producer");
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
  void batchesAreJudgedByTheirSequenceAndEpochOnEitherNode() throws Exception {
    String topic = "test.sequences";
    cluster.createTable(topic, "n int", BY_PRODUCER);

    assertThat(offsetOf(0, topic, batch(0, 0, "{}", "{}"))).isEqualTo(0);
    assertThat(offsetOf(1, topic, batch(0, 2, "{}"))).isEqualTo(2);
    for (int node : List.of(0, 1)) {
      assertThat(offsetOf(node, topic, batch(0, 2, "{}"))).isEqualTo(2);
      assertThat(errorOf(node, topic, batch(0, 2, "{ }"))).isEqualTo(Errors.INVALID_RECORD);
      assertThat(errorOf(node, topic, batch(0, 1, "{}"))).isEqualTo(Errors.INVALID_RECORD);
      for (var gap : List.of(batch(0, 4, "{}"), batch(0, 2, "{}", "{}"), batch(1, 3, "{}"))) {
        assertThat(errorOf(node, topic, gap)).isEqualTo(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER);
      }
    }
    assertThat(offsetOf(0, topic, batch(1, 0, "{ }"))).isEqualTo(3);
    assertThat(errorOf(1, topic, batch(0, 3, "{}"))).isEqualTo(Errors.INVALID_PRODUCER_EPOCH);
    assertThat(offsetOf(1, topic, batch(1, 1, "{}"))).isEqualTo(4);
  }

  /** As KafkaJS does after a restore. */
  @Test
  void aProducerThatGivesUpABatchAfterAGapGoesOnUnderItsNumbers() throws Exception {
    String topic = "test.gap";
    cluster.createTable(topic, "n int", BY_PRODUCER);
    assertThat(offsetOf(0, topic, batch(0, 0, "{}"))).isEqualTo(0);

    for (int node : List.of(0, 1)) {
      assertThat(errorOf(node, topic, batch(0, 5, "{}")))
          .isEqualTo(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER);
    }
    assertThat(offsetOf(1, topic, batch(0, 5, "{ }"))).isEqualTo(1);
    assertThat(offsetOf(0, topic, batch(0, 5, "{ }"))).isEqualTo(1);
    assertThat(offsetOf(0, topic, batch(0, 6, "{}"))).isEqualTo(2);
    assertThat(errorOf(0, topic, batch(0, 1, "{}"))).isEqualTo(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER);
  }

  @Test
  void anEpochThatBeginsWithLoggedRecordsIsRefused() throws Exception {
    String topic = "test.renumbered";
    cluster.createTable(topic, "n int", BY_PRODUCER);
    for (int n = 0; n < 50; n += 10) {
      assertThat(offsetOf(0, topic, batch(0, n, numbered(n, n + 10)))).isEqualTo(n);
    }

    for (int node : List.of(0, 1)) {
      for (String[] again :
          List.of(
              numbered(0, 10),
              numbered(40, 50),
              numbered(29, 30),
              numbered(45, 10_000),
              new String[] {"{\"n\":49}", "no JSON"})) {
        assertThat(errorOf(node, topic, batch(1 + node, 0, again)))
            .isEqualTo(Errors.UNKNOWN_SERVER_ERROR);
      }
    }
    assertThat(offsetOf(0, topic, batch(3, 0, numbered(50, 10_000)))).isEqualTo(50);
    assertThat(offsetOf(1, topic, batch(3, 0, numbered(50, 10_000)))).isEqualTo(50);
  }

  /** Each batch must be answered within the 4 s after which a node asks for a retry. */
  @Test
  @Tag("timed")
  void aRecordIsNotDoubledThoughANewLeaderHasTakenManyBatchesSince() throws Exception {
    String topic = "test.led";
    try (KafkaCluster single = new KafkaCluster(1);
        Socket first = connect(single, 0);
        Socket second = connect(single, 0);
        Socket third = connect(single, 0)) {
      single.createTable(topic, "n int", BY_PRODUCER);
      List<Socket> leaders = List.of(first, second, first, third);
      assertThat(send(first, topic, batch(0, 0, numbered(0, 1))).baseOffset()).isZero();
      // A retry would tell the node that the earlier answers were heard.
      for (int n = 1; n < 40; n++) {
        var answer = sendOnce(leaders.get(n / 10), topic, batch(0, n, numbered(n, n + 1)));
        assertThat(Errors.forCode(answer.errorCode()))
            .as(answer.errorMessage())
            .isEqualTo(Errors.NONE);
        assertThat(answer.baseOffset()).isEqualTo(n);
      }
      for (int n : List.of(5, 9, 15, 19, 25, 29, 35, 39)) {
        assertThat(send(third, topic, batch(n, 0, numbered(n, n + 1))).errorMessage())
            .contains("may be stored");
      }
      assertThat(send(third, topic, batch(40, 0, numbered(40, 41))).baseOffset()).isEqualTo(40);
    }
  }

  /** As KafkaJS does with concurrent sends. A doubling makes the node ask for one retry. */
  @Test
  @ExpectedToFail(
      value = "A client that numbers a retry anew has itself put later records first",
      withExceptions = AssertionError.class)
  void recordsKeepTheirOrderThoughAClientNumbersThemAsItSendsThem() throws Exception {
    String topic = "test.concurrent";
    cluster.createTable(
        topic, "n int", Map.of("firth.bucketing", "producer", "firth.buckets", "2"));
    try (Socket socket = connect(0)) {
      var _ = send(socket, topic, batch(0, 0, "{}"));
      update(
          "concurrent",
          "'action': 'set-properties', 'updates': {'firth.buckets': '4', 'firth.kafka.may-reorder': '4'}");
      int n = 1;
      while (sendOnce(socket, topic, batch(0, n, numbered(n, n + 1))).errorCode() == 0) {
        n++;
      }
      long later = send(socket, topic, batch(0, n, numbered(n + 1, n + 2))).baseOffset();
      long earlier = send(socket, topic, batch(0, n + 1, numbered(n, n + 1))).baseOffset();
      assertThat(earlier).isNotNegative().isLessThan(later);
    }
  }

  @Test
  void otherRecordsNeverPassForARetryThoughTheLastIsTheSame() throws Exception {
    String topic = "test.reused";
    cluster.createTable(topic, "n int", BY_PRODUCER);
    assertThat(offsetOf(0, topic, batch(0, 0, "{}", "{}"))).isEqualTo(0);

    List<MemoryRecords> sameDigest =
        Stream.of(numbered(0, 2_000))
            .map(first -> batch(0, 0, first, "{}"))
            .filter(other -> digestOf(other) == digestOf(batch(0, 0, "{}", "{}")))
            .toList();
    assertThat(sameDigest).isNotEmpty();
    for (MemoryRecords other : sameDigest) {
      assertThat(errorOf(0, topic, other)).isEqualTo(Errors.INVALID_RECORD);
      assertThat(errorOf(1, topic, other)).isEqualTo(Errors.INVALID_RECORD);
    }
  }

  private static long digestOf(MemoryRecords sent) {
    Batch batch = Batch.parse(sent.buffer());
    return new Records(batch, batch.body()).digest();
  }

  @ParameterizedTest
  @ValueSource(strings = {"apache-kafka-java", "librdkafka"})
  void noClientStoresAnAcknowledgedRecordAgainInANewEpoch(String software) throws Exception {
    assertThat(answersToEqualRecords(software)).containsOnly(Errors.UNKNOWN_SERVER_ERROR);
  }

  @Test
  @ExpectedToFail(
      value = "A new record has the same bytes as one whose answer librdkafka has ignored",
      withExceptions = AssertionError.class)
  void aNewRecordOfLibrdkafkaIsStoredThoughItEqualsARecentOne() throws Exception {
    assertThat(answersToEqualRecords("librdkafka")).containsOnly(Errors.NONE);
  }

  @Test
  @ExpectedToFail(
      value = "Java's producer too may send a logged record again in a new epoch",
      withExceptions = AssertionError.class)
  void aNewRecordOfJavasProducerIsStoredThoughItEqualsARecentOne() throws Exception {
    assertThat(answersToEqualRecords("apache-kafka-java")).containsOnly(Errors.NONE);
  }

  /** Each answer is to an epoch's first batch, which has a record that was just acknowledged. */
  private static List<Errors> answersToEqualRecords(String software) throws Exception {
    try (KafkaCluster single = new KafkaCluster(1);
        Socket socket = new Socket(InetAddress.getLoopbackAddress(), single.kafkaPort(0))) {
      String topic = "test.equal";
      single.createTable(topic, "n int", BY_PRODUCER);
      var hello =
          new ApiVersionsRequestData()
              .setClientSoftwareName(software)
              .setClientSoftwareVersion("1");
      var _ = Probes.ask(socket, new ApiVersionsRequest(hello, (short) 3));

      assertThat(send(socket, topic, batch(0, 0, "{}")).errorCode()).isZero();
      assertThat(send(socket, topic, batch(0, 1, "no JSON")).errorMessage()).contains("JSON");
      var afterRefusal = send(socket, topic, batch(1, 0, "{}"));

      // A request times out with its first record, and the others come back.
      assertThat(send(socket, topic, batch(2, 0, "{ }", "{ }", "{ }")).errorCode()).isZero();
      var allEqual = send(socket, topic, batch(3, 0, "{ }", "{ }"));
      assertThat(send(socket, topic, batch(4, 0, numbered(0, 2))).errorCode()).isZero();
      var rest = send(socket, topic, batch(5, 0, numbered(1, 2)));
      return Stream.of(afterRefusal, allEqual, rest)
          .map(answer -> Errors.forCode(answer.errorCode()))
          .toList();
    }
  }

  @Test
  void anUnknownProducerStartsAnywhereOnceNoEarlierBatchCanFollow() throws Exception {
    String topic = "test.unknown";
    cluster.createTable(topic, "n int", BY_PRODUCER);
    try (Socket socket = connect(0)) {
      assertThat(Errors.forCode(sendOnce(socket, topic, batch(0, 8, "{}")).errorCode()))
          .isIn(RETRIED);
      assertThat(send(socket, topic, batch(0, 7, "{}")).baseOffset()).isEqualTo(0);
      assertThat(send(socket, topic, batch(0, 8, "{}")).baseOffset()).isEqualTo(1);
    }
  }

  private static String[] numbered(int from, int to) {
    return IntStream.range(from, to).mapToObj("{\"n\":%d}"::formatted).toArray(String[]::new);
  }

  /** A producer would answer the refusal by sending its first batch again under a new number. */
  @Test
  void nothingIsRefusedForGoodWhileAnEarlierAnswerMayBeUnderWay() throws Exception {
    String topic = "test.overtaken";
    cluster.createTable(topic, "n int", BY_PRODUCER);
    assertThat(offsetOf(0, topic, batch(0, 0, "{}"))).isEqualTo(0);

    for (var refused :
        List.of(
            Map.entry(batch(0, 1, "no JSON"), Errors.INVALID_RECORD),
            Map.entry(batch(0, 2, "{}"), Errors.OUT_OF_ORDER_SEQUENCE_NUMBER))) {
      try (Socket socket = connect(1)) {
        assertThat(Errors.forCode(sendOnce(socket, topic, refused.getKey()).errorCode()))
            .isIn(RETRIED);
        assertThat(send(socket, topic, refused.getKey()).errorCode())
            .isEqualTo(refused.getValue().code());
      }
    }
  }

  @Test
  void aRetryGetsItsOffsetThoughItsRecordsNoLongerFit() throws Exception {
    String topic = "test.changed";
    cluster.createTable(
        topic, "n int", Map.of("firth.bucketing", "producer", "firth.kafka.value", "raw"));
    assertThat(offsetOf(0, topic, batch(0, 0, "one"))).isEqualTo(0);
    assertThat(offsetOf(0, topic, batch(0, 1, "two"))).isEqualTo(1);

    update("changed", "'action': 'set-properties', 'updates': {'firth.kafka.value': 'json'}");

    for (int node : List.of(0, 1)) {
      assertThat(offsetOf(node, topic, batch(0, 1, "two"))).isEqualTo(1);
      assertThat(send(node, topic, batch(0, 2, "{}", "three")).errorMessage())
          .contains("Row 2", "not one JSON object", "firth.kafka.value=raw");
    }
    assertThat(offsetOf(0, topic, batch(0, 2, "{}"))).isEqualTo(2);
  }

  @Test
  void aRecordIsRescuedOnlyIfAllOfItCanBeKept() throws Exception {
    String topic = "test.rescued";
    cluster.createTable(
        topic,
        "n int, _key string",
        Map.of("firth.bucketing", "producer", "firth.bad-rows", "rescue"));
    byte[] text = "{}".getBytes(UTF_8);
    byte[] noText = {(byte) 200};
    Header[] oddHeader = {new RecordHeader("~~", text)};

    for (var bad :
        Map.of(
                "_key", one(new SimpleRecord(1_000, noText, text)),
                "_timestamp", one(new SimpleRecord(Long.MAX_VALUE / 5, text, text)),
                "_headers", withoutText(one(new SimpleRecord(1_000, text, text, oddHeader))))
            .entrySet()) {
      assertThat(send(0, topic, bad.getValue()).errorMessage()).contains(bad.getKey());
    }
    assertThat(offsetOf(0, topic, one(new SimpleRecord(1_000, text, noText)))).isEqualTo(0);
  }

  private static MemoryRecords one(SimpleRecord record) {
    return MemoryRecords.withIdempotentRecords(Compression.NONE, 42, (short) 0, 0, record);
  }

  /** Puts a byte that UTF-8 lacks in the last header's key, which Java's client cannot do. */
  private static MemoryRecords withoutText(MemoryRecords batch) {
    ByteBuffer bytes = batch.buffer();
    bytes.put(bytes.limit() - 4, (byte) 255);
    bytes.putInt(17, Crc.of(bytes.slice(21, bytes.limit() - 21)));
    return batch;
  }

  @Test
  void refusalsNameTheSettingThatWouldHelp() throws Exception {
    String topic = "test.keyed";
    cluster.createTable(topic, "n int", Map.of("firth.bucket-key", "n"));
    MemoryRecords idempotent = batch(0, 0, "{\"n\":1}", "{\"n\":2}", "{\"n\":3}");
    assertThat(send(0, topic, idempotent).errorMessage()).contains("firth.bucketing=producer");

    update("keyed", "'action': 'set-properties', 'updates': {'firth.bucketing': 'producer'}");

    assertThat(offsetOf(0, topic, idempotent)).isEqualTo(0);
    assertThat(offsetOf(1, topic, idempotent)).isEqualTo(0);
    assertThat(send(0, topic, batch(0, 3, "{}")).errorMessage()).contains("must not be null");
    var plain = MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(new byte[1]));
    assertThat(send(0, topic, plain).errorMessage())
        .contains("enable.idempotence=true", "firth.write-ids=optional");
    assertThat(errorOf(0, "test.none", idempotent)).isEqualTo(Errors.UNKNOWN_TOPIC_OR_PARTITION);
    assertThatThrownBy(
            () -> update("keyed", "'action': 'remove-properties', 'removals': ['firth.bucketing']"))
        .hasMessageContaining("cannot unset firth.bucketing");
    assertThatThrownBy(() -> cluster.createTable("test.odd", "_timestamp long", BY_PRODUCER))
        .hasMessageContaining("reserved for Kafka's records");
  }

  @Test
  void anAdminClientCreatesTopics() throws Exception {
    try (Admin admin = Admin.create(cluster.config())) {
      NewTopic topic = new NewTopic("made.here.topic", 3, (short) 3);
      var checkOnly = new CreateTopicsOptions().validateOnly(true);
      admin.createTopics(List.of(topic), checkOnly).all().get();
      admin.createTopics(List.of(topic)).all().get();

      assertThat(offsetOf(0, topic.name(), batch(0, 0, "any bytes"))).isEqualTo(0);
      assertThat(cluster.send("GET", "/api/tables/" + topic.name(), "")).contains("\"buckets\":3");
      assertThatThrownBy(() -> admin.createTopics(List.of(topic), checkOnly).all().get())
          .hasCauseInstanceOf(TopicExistsException.class);
      Map.of(
              topic,
              TopicExistsException.class,
              new NewTopic("plain", 1, (short) 1),
              InvalidTopicException.class,
              new NewTopic("made.many", 1025, (short) 1),
              InvalidPartitionsException.class,
              new NewTopic("made.log", 1, (short) 1).configs(Map.of("cleanup.policy", "compact")),
              InvalidConfigurationException.class)
          .forEach(
              (refused, why) ->
                  assertThatThrownBy(() -> admin.createTopics(List.of(refused)).all().get())
                      .hasCauseInstanceOf(why));
    }
  }

  private static void update(String table, String fields) throws Exception {
    String body = "{'requirements': [], 'updates': [{" + fields + "}]}";
    cluster.send("POST", "/iceberg/v1/namespaces/test/tables/" + table, body.replace('\'', '"'));
  }

  private static MemoryRecords batch(int epoch, int sequence, String... values) {
    SimpleRecord[] records =
        Stream.of(values)
            .map(value -> new SimpleRecord(1_000, value.getBytes(UTF_8)))
            .toArray(SimpleRecord[]::new);
    return MemoryRecords.withIdempotentRecords(
        Compression.NONE, 42, (short) epoch, sequence, records);
  }

  private static long offsetOf(int node, String topic, MemoryRecords batch) throws IOException {
    PartitionProduceResponse answer = send(node, topic, batch);
    assertThat(answer.errorCode()).as(answer.toString()).isZero();
    return answer.baseOffset();
  }

  private static Errors errorOf(int node, String topic, MemoryRecords batch) throws IOException {
    return Errors.forCode(send(node, topic, batch).errorCode());
  }

  /** Sends the batch to partition 1, on a new connection, until its outcome is known. */
  private static PartitionProduceResponse send(int node, String topic, MemoryRecords batch)
      throws IOException {
    try (Socket socket = connect(node)) {
      return send(socket, topic, batch);
    }
  }

  private static PartitionProduceResponse send(Socket socket, String topic, MemoryRecords batch)
      throws IOException {
    PartitionProduceResponse answer = sendOnce(socket, topic, batch);
    return RETRIED.contains(Errors.forCode(answer.errorCode()))
        ? send(socket, topic, batch)
        : answer;
  }

  private static Socket connect(int node) throws IOException {
    return connect(cluster, node);
  }

  private static Socket connect(KafkaCluster to, int node) throws IOException {
    return new Socket(InetAddress.getLoopbackAddress(), to.kafkaPort(node));
  }

  private static PartitionProduceResponse sendOnce(Socket socket, String topic, MemoryRecords batch)
      throws IOException {
    ProduceRequestData request = new ProduceRequestData().setAcks((short) -1);
    var partition = new PartitionProduceData().setIndex(1).setRecords(batch);
    request
        .topicData()
        .add(new TopicProduceData().setName(topic).setPartitionData(List.of(partition)));
    var response = (ProduceResponseData) Probes.ask(socket, new ProduceRequest(request, VERSION));
    return response.responses().iterator().next().partitionResponses().getFirst();
  }
}
