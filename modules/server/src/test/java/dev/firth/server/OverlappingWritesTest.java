package dev.firth.server;

import static dev.firth.server.TestCluster.row;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.firth.wire.BucketHash;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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
  void pipelinedWritesAreAnsweredInTheOrderOfTheirOffsets() throws Exception {
    String uuid =
        cluster
            .send(0, "GET", "/iceberg/v1/namespaces/a/tables/t", "")
            .json()
            .at("/metadata/table-uuid")
            .asText();
    cluster.createTable("a.other", 1);
    CompletableFuture<Void> secondBucket = new CompletableFuture<>();
    CompletableFuture<Void> held = cluster.holdSwaps("buckets/" + uuid + "/1", secondBucket);

    send(request("w@1:1", rowIn(0) + rowIn(1), "keep-alive") + request("w@0:2", rowIn(0), "close"));
    held.get();
    // The second write has had time to pass the first once several later ones are acknowledged.
    for (int n = 0; n < 5; n++) {
      assertThat(cluster.write(0, "a.other", "w:" + n, row("r", 1)).status()).isEqualTo(200);
    }
    secondBucket.complete(null);

    assertThat(Pattern.compile("\"bucket\":0,[^}]*\"offset\":(\\d+)").matcher(answers()).results())
        .map(offset -> offset.group(1))
        .containsExactly("0", "1");
  }

  /** Among them are large, bad and repeated writes, and some that add columns. */
  @ParameterizedTest
  @CsvSource({"0, false", "1, false", "0, true", "1, true"})
  void soAreWritesOfEveryKindThroughChangesOfTheTable(int node, boolean doubling) throws Exception {
    cluster.start("node-1");
    cluster.set("a", "t", "firth.unknown-fields", "add");
    socket.close();
    socket = new Socket(InetAddress.getLoopbackAddress(), cluster.port(node));
    FutureTask<String> answers = new FutureTask<>(this::answers);
    Thread.startVirtualThread(answers);
    Random random = new Random(1);

    for (int n = 0; n < 300; n++) {
      String rows =
          random
              .ints(random.nextInt(8) == 0 ? 6 : 1, 0, 4)
              .mapToObj(key -> row("r" + key, 1))
              .collect(joining());
      if (n % 70 == 30) {
        rows = rows.replace("value", "added" + n);
      }
      String request =
          request("w" + n % 3 + ":" + n, rows.repeat(n % 50 == 0 ? 10_000 : 1), "keep-alive");
      send(request.repeat(n % 11 == 0 ? 2 : 1));
      if (n % 23 == 0) {
        send(request("bad:" + n, "{}", "keep-alive"));
      }
      if (doubling && n == 150) {
        cluster.set("a", "t", "firth.buckets", "4");
      }
    }
    send(request("w:300", row("r", 1), "close"));

    Map<Integer, Integer> ends = new HashMap<>();
    List<String> bodies =
        Pattern.compile("\\{\"id\":\"w.*}")
            .matcher(answers.get())
            .results()
            .map(MatchResult::group)
            .toList();
    assertThat(bodies).hasSize(329).noneMatch(body -> body.contains("\"retry\":false"));
    for (String body : bodies) {
      for (JsonNode part : new TestCluster.Reply(200, body).json().path("parts")) {
        if (!part.get("duplicate").asBoolean()) {
          int offset = part.get("offset").asInt();
          Integer end = ends.put(part.get("bucket").asInt(), offset + part.get("rows").asInt());
          assertThat(offset).as(body).isGreaterThanOrEqualTo(end == null ? 0 : end);
        }
      }
    }
    assertThat(ends).isNotEmpty();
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
