package dev.firth.kafka.group;

import static dev.firth.kafka.group.Requests.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.kafka.KafkaCluster;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.OffsetCommitRequest;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Commits of clients that are no members, which reach the coordinator through either node. */
@Timeout(120)
class LateCommitsTest {
  private static final short VERSION = 9;
  private static KafkaCluster cluster;
  private static Admin admin;

  @BeforeAll
  static void start() throws Exception {
    cluster = KafkaCluster.behindOneAddress(2);
    cluster.createTable(TABLE, "n int", Map.of("firth.bucket-key", "n", "firth.buckets", "8"));
    admin = Admin.create(cluster.config());
  }

  @AfterAll
  static void stop() {
    admin.close();
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource({"0, 0, 0", "1, 0, 1", "2, 1, 0", "3, 1, 1"})
  void aLateCommitUndoesNothingAndARewindIsTaken(int partition, int firstNode, int nextNode)
      throws Exception {
    try (Socket abandoned = connect(firstNode)) {
      assertThat(commit(abandoned, partition, 5)).isTrue();
      try (Socket next = connect(nextNode)) {
        assertThat(commit(next, partition, 9)).isTrue();
        boolean taken = commit(abandoned, partition, 7);
        assertThat(offset(partition)).isEqualTo(9);
        assertThat(taken).isFalse();
      }
    }
    // A connection that is only a moment newer than the last commit may be closed too.
    for (boolean taken = false; !taken; ) {
      try (Socket socket = connect(nextNode)) {
        taken = commit(socket, partition, 2);
      }
    }
    assertThat(offset(partition)).isEqualTo(2);
  }

  @Test
  void javasClientsRewindOverConnectionsThatAreOlderThanTheLastCommit() throws Exception {
    TopicPartition partition = new TopicPartition(TABLE, 4);
    try (var consumer =
        new KafkaConsumer<>(
            cluster.config("group.id", Requests.GROUP),
            new StringDeserializer(),
            new StringDeserializer())) {
      for (long offset : List.of(8L, 6L)) {
        consumer.commitSync(Map.of(partition, new OffsetAndMetadata(offset)));
        assertThat(offset(4)).isEqualTo(offset);
        var earlier = Map.of(partition, new OffsetAndMetadata(offset - 1));
        admin.alterConsumerGroupOffsets(Requests.GROUP, earlier).all().get();
        assertThat(offset(4)).isEqualTo(offset - 1);
      }
    }
  }

  private static long offset(int partition) throws Exception {
    var offsets = admin.listConsumerGroupOffsets(Requests.GROUP).partitionsToOffsetAndMetadata();
    return offsets.get().get(new TopicPartition(TABLE, partition)).offset();
  }

  private static Socket connect(int node) throws IOException {
    return new Socket(InetAddress.getLoopbackAddress(), cluster.kafkaPort(node));
  }

  /** Sends the commit until it is taken. Returns false if the node closes the connection. */
  private static boolean commit(Socket socket, int partition, long offset) throws IOException {
    RequestHeader header = new RequestHeader(ApiKeys.OFFSET_COMMIT, VERSION, "test", 1);
    ByteBuffer bytes =
        new OffsetCommitRequest(Requests.commit(partition, offset), VERSION)
            .serializeWithHeader(header);
    DataOutputStream out = new DataOutputStream(socket.getOutputStream());
    DataInputStream in = new DataInputStream(socket.getInputStream());
    try {
      Errors error;
      do {
        out.writeInt(bytes.remaining());
        out.write(bytes.array(), bytes.arrayOffset(), bytes.remaining());
        ByteBuffer reply = ByteBuffer.wrap(in.readNBytes(in.readInt()));
        error = Requests.error(AbstractResponse.parseResponse(reply, header).data());
      } while (error != Errors.NONE);
      return true;
    } catch (EOFException closed) {
      return false;
    }
  }
}
