package dev.firth.server;

import static dev.firth.server.TestCluster.row;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.wire.BucketHash;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Two HTTP writes are under way at once, and the later one is handled first. */
@Timeout(120)
class OverlappingWritesTest {
  private static final String TABLE = "/api/tables/a.t";

  private TestCluster cluster;
  private Socket socket;

  @BeforeEach
  void start() throws Exception {
    cluster = new TestCluster(1, null);
    cluster.createTable("a.t", 2);
    socket = new Socket(InetAddress.getLoopbackAddress(), cluster.port(0));
  }

  @AfterEach
  void stop() throws IOException {
    socket.close();
    cluster.close();
  }

  @Test
  @ExpectedToFail(
      value = "Answers leave in the order of the requests, but the writes are not ordered",
      withExceptions = AssertionError.class)
  void pipelinedWritesAreAnsweredInTheOrderOfTheirOffsets() throws Exception {
    String uuid =
        cluster
            .send(0, "GET", "/iceberg/v1/namespaces/a/tables/t", "")
            .json()
            .at("/metadata/table-uuid")
            .asText();
    CompletableFuture<Void> secondBucket = new CompletableFuture<>();
    CompletableFuture<Void> held = cluster.holdSwaps("buckets/" + uuid + "/1", secondBucket);

    send(request("w@1:1", rowIn(0) + rowIn(1), "keep-alive") + request("w@0:2", rowIn(0), "close"));
    held.get();
    // A node that kept the order would not log the second write yet, so this wait has an end.
    for (int tries = 0; tries < 500 && !isInFirstBucket("w@0:2"); tries++) {
      Thread.sleep(20);
    }
    secondBucket.complete(null);

    assertThat(Pattern.compile("\"bucket\":0,[^}]*\"offset\":(\\d+)").matcher(answers()).results())
        .map(offset -> offset.group(1))
        .containsExactly("0", "1");
  }

  @Test
  @ExpectedToFail(
      value = "No refusal is recorded, and each try is judged by the table as it then is",
      withExceptions = AssertionError.class)
  void aWriteThatWasRefusedForGoodIsNotStoredByAnEarlierTry() throws Exception {
    String row = "{\"robot\": \"r\", \"note\": \"n\"}";
    send(request("w:1", row + "\n", "close").stripTrailing());
    assertThat(cluster.write(0, "a.t", "w:1", row).code()).isEqualTo("invalid");
    cluster.addColumn("a", "t", "note");

    send("\n");

    assertThat(answers()).startsWith("HTTP/1.1 400");
  }

  private boolean isInFirstBucket(String id) throws Exception {
    String question = "{\"bucket\": 0, \"ids\": [\"" + id + "\"]}";
    return cluster.send(0, "POST", TABLE + "/written", question).text().contains("[true]");
  }

  private static String rowIn(int bucket) {
    return IntStream.range(0, 100)
        .mapToObj(n -> "r" + n)
        .filter(robot -> BucketHash.bucket(BucketHash.ofString(robot), 2) == bucket)
        .map(robot -> row(robot, 1))
        .findFirst()
        .orElseThrow();
  }

  private static String request(String id, String body, String connection) {
    return String.join(
        "\r\n",
        "POST " + TABLE + "/writes HTTP/1.1",
        "Host: localhost",
        "Connection: " + connection,
        "Idempotency-Key: " + id,
        "Content-Type: application/x-ndjson",
        "Content-Length: " + body.length(),
        "",
        body);
  }

  private void send(String text) throws IOException {
    socket.getOutputStream().write(text.getBytes(UTF_8));
  }

  private String answers() throws IOException {
    return new String(socket.getInputStream().readAllBytes(), UTF_8);
  }
}
