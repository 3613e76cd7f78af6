package dev.firth.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.firth.runtime.Loop;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData.DescribeConfigsResource;
import org.apache.kafka.common.message.DescribeConfigsResponseData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.DescribeConfigsRequest;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.ProduceRequest;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Requests that name many topics or partitions. */
@Timeout(120)
class WideRequestsTest {
  /** How many connections a node has to its store. */
  private static final int STORE_CONNECTIONS = 1_024;

  private final KafkaCluster cluster;
  private final List<Socket> sockets = new ArrayList<>();
  private final Set<String> reading = ConcurrentHashMap.newKeySet();

  WideRequestsTest() throws Exception {
    cluster = new KafkaCluster(1);
  }

  @AfterEach
  void close() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
    cluster.close();
  }

  @Test
  void describeConfigsReadsFewTablesAtOnce() throws Exception {
    CompletableFuture<Integer> begunTogether = new CompletableFuture<>();
    Loop loop = cluster.loop(0);
    hangLookups(() -> loop.execute(() -> begunTogether.complete(reading.size())));
    Probes.send(connect(), describeConfigs(unknown(0, 2_000)));
    assertThat(begunTogether.get()).isBetween(1, 64);
  }

  @Test
  void describeConfigsAnswersForEveryTopicInOrder() throws Exception {
    cluster.createTable("test.known", "n int", Map.of("firth.bucketing", "producer"));
    List<String> names = new ArrayList<>(unknown(0, 1_999));
    names.add("test.known");
    var results =
        ((DescribeConfigsResponseData) Probes.ask(connect(), describeConfigs(names))).results();
    assertThat(results.stream().map(result -> result.resourceName())).isEqualTo(names);
    assertThat(results.subList(0, 1_999))
        .allMatch(result -> result.errorCode() == Errors.UNKNOWN_TOPIC_OR_PARTITION.code());
    assertThat(results.getLast().configs()).isNotEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "A Fetch looks up all of its topics at once",
      withExceptions = AssertionError.class)
  void fetchesLeaveConnectionsToTheStoreForTheLog() throws Exception {
    assertThat(fillsThePool(WideRequestsTest::fetch)).isFalse();
  }

  @Test
  @ExpectedToFail(
      value = "Metadata limits the lookups of a request, and not those of the node",
      withExceptions = AssertionError.class)
  void metadataLeavesConnectionsToTheStoreForTheLog() throws Exception {
    assertThat(fillsThePool(names -> new MetadataRequest.Builder(names, false).build((short) 9)))
        .isFalse();
  }

  @Test
  void aProduceMayNameEachPartitionOnce() throws Exception {
    assertThat(Probes.ask(connect(), produce(topic("t.a", 0, 1), topic("t.b", 0), topic("t.a", 2))))
        .isInstanceOf(ProduceResponseData.class);
    for (var twice :
        List.of(produce(topic("t.a", 0, 1, 0)), produce(topic("t.a", 0), topic("t.a", 0)))) {
      Socket socket = connect();
      assertThatThrownBy(() -> Probes.ask(socket, twice)).isInstanceOf(IOException.class);
    }
  }

  /** Sixteen requests would do. More follow, because a busy node may turn some away. */
  private boolean fillsThePool(Function<List<String>, AbstractRequest> request) throws Exception {
    hangLookups(() -> {});
    for (int i = 0; i < 800 && reading.size() < STORE_CONNECTIONS; i++) {
      Probes.send(connect(), request.apply(unknown(64 * i, 64 * (i + 1))));
      Thread.sleep(Math.min(i, 75));
    }
    return reading.size() >= STORE_CONNECTIONS;
  }

  private void hangLookups(Runnable afterEach) {
    cluster.hangGets(
        key -> {
          if (!key.contains("unknown")) {
            return false;
          }
          reading.add(key);
          afterEach.run();
          return true;
        });
  }

  private Socket connect() throws IOException {
    sockets.add(new Socket(InetAddress.getLoopbackAddress(), cluster.kafkaPort(0)));
    return sockets.getLast();
  }

  private static List<String> unknown(int from, int to) {
    return IntStream.range(from, to).mapToObj(i -> "test.unknown" + i).toList();
  }

  private static AbstractRequest describeConfigs(List<String> names) {
    var data = new DescribeConfigsRequestData();
    byte type = ConfigResource.Type.TOPIC.id();
    for (String name : names) {
      data.resources()
          .add(new DescribeConfigsResource().setResourceType(type).setResourceName(name));
    }
    return new DescribeConfigsRequest(data, (short) 4);
  }

  private static AbstractRequest fetch(List<String> names) {
    var data = new FetchRequestData();
    var partitions = List.of(new FetchPartition().setPartitionMaxBytes(1_000));
    for (String name : names) {
      data.topics().add(new FetchTopic().setTopic(name).setPartitions(partitions));
    }
    return new FetchRequest(data, (short) 12);
  }

  private static AbstractRequest produce(TopicProduceData... topics) {
    var data = new ProduceRequestData().setAcks((short) -1);
    data.topicData().addAll(List.of(topics));
    return new ProduceRequest(data, (short) 9);
  }

  private static TopicProduceData topic(String name, int... partitions) {
    return new TopicProduceData()
        .setName(name)
        .setPartitionData(
            IntStream.of(partitions)
                .mapToObj(i -> new PartitionProduceData().setIndex(i))
                .toList());
  }
}
