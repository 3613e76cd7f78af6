package dev.firth.server;

import static dev.firth.server.TestCluster.row;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.firth.server.TestCluster.Reply;
import dev.firth.tables.iceberg.Keys;
import dev.firth.wire.Limits;
import dev.firth.wire.TableName;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.net.InetAddress;
import java.net.Socket;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.iceberg.IcebergBuild;
import org.apache.iceberg.rest.RESTUtil;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class HttpTest {
  private static final AtomicInteger TABLES = new AtomicInteger();
  private static TestCluster cluster;

  private final String name = "t" + TABLES.incrementAndGet();
  private final String table = "fleet." + name;

  @BeforeAll
  static void start() throws Exception {
    cluster = new TestCluster(2, null);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @BeforeEach
  void createTable() {
    cluster.createTable(table, 4);
  }

  @Test
  void takesAllThreeMediaTypesOnAnyNode() throws Exception {
    String array = "[" + row("r", 2) + "," + row("r", 3) + "]";
    List<Reply> replies =
        List.of(
            cluster.write(0, table, "w:1", row("r", 1)),
            cluster.write(
                1, table, "w:2", array, "Content-Type", "Application/JSON; charset=utf-8"),
            cluster.send(
                0,
                "POST",
                "/api/tables/" + table + "/writes",
                FlightWriter.ipcStream("r"),
                "Idempotency-Key",
                "w:3",
                "Content-Type",
                "application/vnd.apache.arrow.stream"));

    assertThat(replies)
        .extracting(reply -> reply.json().at("/parts/0/offset").asInt(-1))
        .containsExactly(0, 1, 3);
  }

  @Test
  void tellsASpaceFromAPlusInANameAsEachClientWritesThem() throws Exception {
    for (String other : List.of("a b", "a+b")) {
      cluster.createTable("fleet." + other, other.equals("a b") ? 1 : 2);
    }

    String java = IcebergBuild.fullVersion();
    assertThat(bucketsOf(RESTUtil.encodeString("a b"), java)).isEqualTo(1);
    assertThat(bucketsOf(RESTUtil.encodeString("a+b"), java)).isEqualTo(2);
    assertThat(bucketsOf("a%20b", "another")).isEqualTo(1);
    assertThat(bucketsOf("a+b", "another")).isEqualTo(2);
  }

  private static int bucketsOf(String segment, String client) throws Exception {
    String path = "/iceberg/v1/namespaces/fleet/tables/" + segment;
    Reply reply = cluster.send(0, "GET", path, "", "X-Client-Version", client);
    return reply.json().at("/metadata/properties/firth.buckets").asInt();
  }

  @Test
  void answersARetryAsADuplicateAndRefusesOtherRowsUnderItsId() throws Exception {
    cluster.write(0, table, "w:1", row("r", 1));

    assertThat(
            cluster.write(1, table, "w:1", row("r", 1)).json().at("/parts/0/duplicate").asBoolean())
        .isTrue();
    assertThat(cluster.write(1, table, "w:1", row("r", 2)).code()).isEqualTo("id_reused");
  }

  @Test
  void checksALargeWriteWholeBeforeItSplitsIt() throws Exception {
    String rows = IntStream.range(0, 20_000).mapToObj(i -> row("r" + i, i)).collect(joining());

    Reply bad = cluster.write(0, table, "w:1", rows + "{\"robot\": \"r\", \"value\": \"high\"}");
    JsonNode parts = cluster.write(0, table, "w:2", rows).json().get("parts");

    assertThat(bad.status()).isEqualTo(400);
    assertThat(bad.json().at("/error/message").asText())
        .containsPattern("2000[01]")
        .contains("value");
    assertThat(parts).hasSize(4).allMatch(part -> part.get("offset").asInt() == 0);
    assertThat(parts.valueStream().mapToInt(part -> part.get("rows").asInt()).sum())
        .isEqualTo(20_000);
  }

  @Test
  void takesANewColumnAtOnce() throws Exception {
    String body = "{\"robot\": \"r\", \"note\": \"new\"}";
    assertThat(cluster.write(1, table, "w:1", body).status()).isEqualTo(400);

    cluster.addColumn("fleet", name, "note");

    assertThat(cluster.write(1, table, "w:1", body).status()).isEqualTo(200);
  }

  @Test
  void writesToTheNewTableOnceANameIsUsedAgain() throws Exception {
    cluster.write(1, table, "w:1", row("r", 1));
    cluster.send(0, "DELETE", "/iceberg/v1/namespaces/fleet/tables/" + name, "");
    cluster.createTable(table, 4);

    assertThat(cluster.write(1, table, "w:2", row("r", 2)).text())
        .contains("\"offset\":10000000000");
  }

  @Test
  void saysWhichIdsAreWritten() throws Exception {
    cluster.write(0, table, "r:2", row("r", 1));
    String path = "/api/tables/" + table + "/written";

    assertThat(
            cluster.send(1, "POST", path, "{\"key\": \"r\", \"ids\": [\"r:1\", \"r:2\"]}").text())
        .isEqualTo("{\"written\":[false,true]}");
    cluster.write(0, table, "w@1:1", row("r", 2));
    cluster.write(0, table, "w@2:1", row("r", 3));
    String ofManyHomes = "{\"ids\": [\"w@2:1\", \"w@1:2\", \"r:2\", \"w@3:1\", \"w@1:1\"]}";
    assertThat(cluster.send(1, "POST", path, ofManyHomes).text())
        .isEqualTo("{\"written\":[true,false,true,false,true]}");
    assertThat(cluster.send(1, "POST", path, "{\"bucket\": 4, \"ids\": []}").status())
        .isEqualTo(400);
    assertThat(cluster.send(1, "POST", path, "{\"bucket\": 0, \"ids\": [null]}").status())
        .isEqualTo(400);
  }

  @Test
  void comparesAWriteWithoutTakingIt() throws Exception {
    cluster.write(0, table, "r:1", row("r", 1));

    assertThat(compare("r:1", row("r", 1))).isEqualTo(200);
    assertThat(compare("r:1", row("r", 2))).isEqualTo(422);
    assertThat(compare("r:2", row("r", 2))).isEqualTo(404);
    assertThat(cluster.write(0, table, "r:2", row("r", 3)).text()).contains("\"offset\":1");
  }

  private int compare(String id, String body) throws Exception {
    String path = "/api/tables/" + table + "/writes?compare=true";
    return cluster
        .send(1, "POST", path, body, "Idempotency-Key", id, "Content-Type", "application/x-ndjson")
        .status();
  }

  @Test
  void refusesWhatIsNoWrite() throws Exception {
    String body = row("r", 1);

    assertThat(cluster.write(0, "fleet.absent", "w:1", body).status()).isEqualTo(404);
    assertThat(cluster.write(0, "..%2F..%2Froster.x", "w:1", body).status()).isIn(400, 404);
    assertThat(cluster.write(0, "nodot", "w:1", body).status()).isEqualTo(400);
    assertThat(cluster.write(0, table, "x".repeat(257), body).status()).isEqualTo(413);
    assertThat(cluster.write(0, table, "w:1", body, "Content-Type", "text/csv").status())
        .isEqualTo(415);
    assertThat(cluster.write(0, table, "w:1", body, "Content-Encoding", "br").status())
        .isEqualTo(415);
    assertThat(
            cluster
                .send(
                    0,
                    "POST",
                    "/api/tables/" + table + "/writes",
                    body,
                    "Content-Type",
                    "application/json")
                .text())
        .contains("Idempotency-Key");
    assertThat(exchange("GET /%zz HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n"))
        .startsWith("HTTP/1.1 400");
    assertThat(exchange("not http\r\n\r\n")).startsWith("HTTP/1.1 400");
  }

  @Test
  void refusesAnOversizedBodyBeforeItIsSent() throws Exception {
    assertThat(exchange(head("w:1", Limits.WRITE_BYTES + 1))).startsWith("HTTP/1.1 413");
  }

  @Test
  void shedsLargeBodiesWhileMemoryIsFullUntilTheUploadThatHoldsItHasStalled() throws Exception {
    String large = row("r", 1) + " ".repeat(14 << 20);
    try (Socket hog = connect()) {
      hog.getOutputStream()
          .write((head("w:0", Limits.WRITE_BYTES) + " ".repeat(30 << 20)).getBytes(UTF_8));
      cluster.awaitBodyBytes(bytes -> bytes >= 30 << 20);

      assertThat(cluster.write(0, table, "w:1", large).status()).isEqualTo(429);
      assertThat(cluster.write(0, table, "w:2", row("r", 2)).status()).isEqualTo(200);

      int status = 429;
      for (int tries = 0; status == 429 && tries < 20; tries++) {
        hog.getOutputStream().write(' ');
        Thread.sleep(500);
        status = cluster.write(0, table, "w:1", large).status();
      }

      assertThat(status).isEqualTo(200);
      assertThat(hog.getInputStream().read()).isEqualTo(-1);
    }
    cluster.awaitBodyBytes(bytes -> bytes == 0);
  }

  @Test
  void refusesAnUploadAtItsStartWhileTheRoomIsPromisedToAnother() throws Exception {
    String body = row("r", 1) + " ".repeat(24 << 20);
    String expecting = "Expect: 100-continue\r\n\r\n";
    try (Socket first = connect();
        Socket second = connect()) {
      first
          .getOutputStream()
          .write((head("w:1", body.length()).strip() + "\r\n" + expecting).getBytes(UTF_8));
      assertThat(new String(first.getInputStream().readNBytes(12), UTF_8)).endsWith("100");
      second
          .getOutputStream()
          .write((head("w:2", body.length()).strip() + "\r\n" + expecting).getBytes(UTF_8));

      assertThat(new String(second.getInputStream().readNBytes(12), UTF_8)).endsWith("429");
      assertThat(cluster.write(0, table, "w:3", row("r", 3)).status()).isEqualTo(200);
    }
    cluster.awaitBodyBytes(bytes -> bytes == 0);
  }

  @Test
  void logsNothingOfConnectionsThatAreResetAsTheyUpgrade() throws Exception {
    PrintStream usual = System.err;
    ByteArrayOutputStream log = new ByteArrayOutputStream();
    System.setErr(new PrintStream(log, true, UTF_8));
    try {
      for (int n = 0; n < 600; n++) {
        try (Socket socket = connect()) {
          socket.setSoLinger(true, 0);
          String request =
              "GET /api/stream HTTP/1.1\r\nHost: localhost\r\nUpgrade: firth/3\r\n\r\n";
          socket.getOutputStream().write(request.getBytes(UTF_8));
          LockSupport.parkNanos(n * 1_000L);
        }
      }
      assertThat(cluster.write(0, table, "w:1", row("r", 1)).status()).isEqualTo(200);
    } finally {
      System.setErr(usual);
    }

    assertThat(log.toString(UTF_8)).doesNotContain("reset by peer");
  }

  @Test
  void countsHeadersThatArriveOnlyInPart() throws Exception {
    try (Socket slow = connect()) {
      String lines = ("Note: " + "n".repeat(1000) + "\r\n").repeat(20);
      slow.getOutputStream().write(("GET /api/tables HTTP/1.1\r\n" + lines).getBytes(UTF_8));
      cluster.awaitBodyBytes(bytes -> bytes >= 20_000);
    }
    cluster.awaitBodyBytes(bytes -> bytes == 0);
  }

  @Test
  void countsParsedQuestionsAndPositionsWhileTheyWaitForTheStore() throws Exception {
    String offsets =
        IntStream.range(0, 5000).mapToObj(n -> "\"" + n + "\":0").collect(Collectors.joining(","));
    Map<String, String> bodies =
        Map.of(
            "written", "{\"key\": \"r\", \"ids\": [" + "\"a\",".repeat(9999) + "\"a\"]}",
            "rows", "{\"offsets\": {" + offsets + "}}");
    for (Map.Entry<String, String> body : bodies.entrySet()) {
      CompletableFuture<Void> store = new CompletableFuture<>();
      // No node can have this table in a cache.
      var _ = cluster.holdReads(Keys.head(TableName.parse("fleet.awaited")), store);
      String path = "/api/tables/fleet.awaited/" + body.getKey();
      var reply = new FutureTask<>(() -> cluster.send(0, "POST", path, body.getValue()));
      Thread.startVirtualThread(reply);

      cluster.awaitBodyBytes(bytes -> bytes > 600_000);

      store.complete(null);
      assertThat(reply.get().status()).isEqualTo(404);
      cluster.awaitBodyBytes(bytes -> bytes == 0);
    }
  }

  @Test
  void refusesAWriteThatDoesNotSayWhereItsBodyEnds() throws Exception {
    for (String version : List.of("HTTP/1.0", "HTTP/1.1")) {
      String head = head("unsized:1", 0).replace("Content-Length: 0\r\n", "");

      assertThat(exchange(head.replace("HTTP/1.1", version) + row("r", 1)))
          .startsWith("HTTP/1.1 400")
          .contains("needs the header Content-Length");
    }
  }

  @Test
  void answersPipelinedRequestsInOrder() throws Exception {
    String body = row("r", 1);
    String slow = head("é:1", body.length()) + body;
    String quick = "GET /absent HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n";

    assertThat(exchange(slow + quick))
        .containsSubsequence("HTTP/1.1 200", "\"é:1\"", "HTTP/1.1 404");
  }

  @Test
  void refusesOtherSitesPages() throws Exception {
    String rebound =
        "GET /api/tables HTTP/1.1\r\nHost: 127.0.0.1.other.example:80\r\nConnection: close\r\n\r\n";

    assertThat(
            cluster.write(0, table, "w:1", row("r", 1), "Origin", "http://other.example").status())
        .isEqualTo(403);
    assertThat(cluster.send(0, "POST", "/api/drain", "", "Origin", "null").status()).isEqualTo(403);
    assertThat(exchange(rebound)).startsWith("HTTP/1.1 403");
    assertThat(cluster.write(0, table, "w:1", row("r", 1), "Origin", cluster.url(0)).text())
        .contains("\"duplicate\":false");
  }

  @Test
  void showsTheWholeClusterFromOneNode() throws Exception {
    cluster.write(0, table, "w:1", row("r", 1));

    JsonNode status = cluster.send(1, "GET", "/api/cluster?filter=" + table, "").json();

    assertThat(status.get("nodes").findValuesAsText("state")).containsExactly("ready", "ready");
    assertThat(status.at("/tables/0/name").asText()).startsWith(table);
    assertThat(status.at("/tables/0/buckets")).isNotEmpty();
    assertThat(cluster.send(0, "GET", "/metrics", "").text())
        .contains(
            "\nfirth_oldest_invisible_write_seconds ",
            "\nfirth_writes_total ",
            "\nfirth_ready 1.0");
  }

  private String head(String id, int length) {
    return """
        POST /api/tables/%s/writes HTTP/1.1\r
        Host: localhost\r
        Idempotency-Key: %s\r
        Content-Type: application/x-ndjson\r
        Content-Length: %d\r
        \r
        """
        .formatted(table, id, length);
  }

  /** Sends raw text, and reads until the node ends the connection. */
  private static String exchange(String request) throws IOException {
    try (Socket socket = connect()) {
      socket.getOutputStream().write(request.getBytes(UTF_8));
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }

  private static Socket connect() throws IOException {
    Socket socket = new Socket(InetAddress.ofLiteral("127.0.0.1"), cluster.port(0));
    socket.setSoTimeout(20_000);
    return socket;
  }
}
