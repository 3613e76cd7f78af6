package dev.firth.server;

import static dev.firth.runtime.api.Access.Scope.ADMIN;
import static dev.firth.runtime.api.Access.Scope.IMPORT;
import static dev.firth.runtime.api.Access.Scope.READ;
import static dev.firth.runtime.api.Access.Scope.WRITE;
import static dev.firth.server.TestCluster.row;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.nimbusds.jwt.PlainJWT;
import com.nimbusds.jwt.SignedJWT;
import dev.firth.client.FirthClient;
import dev.firth.client.Rows;
import dev.firth.client.TableWriter;
import dev.firth.node.NodeSettings;
import dev.firth.runtime.Futures;
import dev.firth.runtime.api.Access.Scope;
import dev.firth.server.TestCluster.Reply;
import dev.firth.server.auth.Tokens;
import dev.firth.server.net.Connections;
import dev.firth.server.net.NodeDialer;
import dev.firth.server.net.Threads;
import dev.firth.server.net.Tls;
import dev.firth.server.peer.NettyPeers;
import dev.firth.wire.Answer;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.Frames;
import dev.firth.wire.Place;
import dev.firth.wire.Share;
import dev.firth.wire.TableName;
import dev.firth.wire.TableRef;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The table has one bucket, so one of the two nodes forwards whatever it lets in. */
@Timeout(60)
@Tag("slow")
class SecurityTest {
  private static final Tokens TOKENS = new Tokens("a secret that is long enough for a test");
  private static final String TABLE = "fleet.events";
  private static TestCluster cluster;

  @BeforeAll
  static void start() throws Exception {
    cluster = new TestCluster(2, TOKENS);
    cluster.createTable(TABLE, 1);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          READ WRITE EVOLVE IMPORT ADMIN | GET    | /api/tables/fleet.events                   |
          READ WRITE EVOLVE IMPORT ADMIN | GET    | /api/tables/fleet.events/buckets           |
          READ ADMIN              | GET    | /api/tables/fleet.events/offsets           |
          READ ADMIN              | GET    | /api/tables/fleet.events/buckets/0/rows?offset=latest |
          READ WRITE ADMIN        | POST   | /api/tables/fleet.events/written           | {"bucket": 0, "ids": ["a"]}
          READ ADMIN              | GET    | /iceberg/v1/namespaces/fleet/tables/events |
          ADMIN                   | POST   | /iceberg/v1/namespaces/fleet/tables/events | {"requirements": [], "updates": []}
          ADMIN                   | DELETE | /iceberg/v1/namespaces/fleet/tables/absent |
          ADMIN                   | POST   | /iceberg/v1/namespaces                     | {"namespace": ["more"]}
          IMPORT ADMIN            | PUT    | /api/imports/night                         | {"table": "fleet.events", "parts": 1}
          ADMIN                   | GET    | /api/access                                |
          ADMIN                   | PUT    | /api/access/revocations/key/stolen         |
          ADMIN                   | PUT    | /api/access/rates/key/greedy               | {"bytes_per_second": 1}
          READ ADMIN              | GET    | /api/status                                |
          READ ADMIN              | GET    | /api/cluster                               |
          READ ADMIN              | GET    | /metrics                                   |
          """)
  void eachCallNeedsItsScopeOnItsTable(
      String allowed, String method, String path, @Nullable String json) throws Exception {
    String body = json == null ? "" : json;
    assertThat(cluster.send(0, method, path, body).status()).isEqualTo(401);
    assertThat(call(token(ADMIN, "other.*"), method, path, body).status()).isEqualTo(403);
    for (Scope scope : Scope.values()) {
      int status = call(token(scope, "*"), method, path, body).status();
      assertThat(status)
          .as("%s", scope)
          .isIn(allowed.contains(scope.name()) ? List.of(200, 201, 404) : List.of(403));
    }
  }

  @Test
  void aTokenSeesOnlyItsOwnNamespacesAndOnlyAReaderTheirProperties() throws Exception {
    String all = "/iceberg/v1/namespaces";
    for (String levels : List.of("\"hr\"", "\"hr\", \"pay\"", "\"hr\", \"leave\"")) {
      String body = "{\"namespace\": [" + levels + "], \"properties\": {\"note\": \"secret\"}}";
      assertThat(call(token(ADMIN, "*"), "POST", all, body).status()).isEqualTo(200);
    }
    String robot = token(WRITE, TABLE);
    assertThat(call(robot, "GET", all, "").text()).contains("fleet").doesNotContain("hr");
    for (String path : List.of("/hr", "/hr%1Fpay", "/hr/tables", "?parent=hr")) {
      assertThat(call(robot, "GET", all + path, "").status()).as(path).isEqualTo(404);
    }
    assertThat(call(token(WRITE, "*"), "GET", all + "/hr", "").text())
        .contains("hr")
        .doesNotContain("secret");

    String clerk = token(READ, "hr.pay.slips");
    assertThat(call(clerk, "GET", all + "?parent=hr", "").text())
        .contains("pay")
        .doesNotContain("leave");
    assertThat(call(clerk, "GET", all + "/hr", "").text()).contains("hr").doesNotContain("secret");
    assertThat(call(clerk, "GET", all + "/hr%1Fpay", "").text()).contains("secret");
    assertThat(call(token(READ, "hr.*"), "GET", all + "/hr%1Fleave", "").text()).contains("secret");
  }

  @Test
  void aTablesUuidDoesNotOpenItToTheReaderOfAnother() throws Exception {
    cluster.createTable("open.events", 1);
    String uuid =
        call(token(READ, TABLE), "GET", "/api/tables/" + TABLE, "").json().path("uuid").asText();
    String path = "/api/tables/open.events/buckets/0/rows?offset=latest";

    assertThat(call(token(READ, "open.*"), "GET", path, "").status()).isEqualTo(200);
    assertThat(call(token(READ, "open.*"), "GET", path + "&table_uuid=" + uuid, "").status())
        .isEqualTo(404);
  }

  @Test
  void onlyAnAdminOfEverythingMayDrainOrFinishAnUpgrade() throws Exception {
    for (String token :
        List.of(token(READ, "*"), token(WRITE, "*"), token(IMPORT, "*"), token(ADMIN, "fleet.*"))) {
      assertThat(call(token, "POST", "/api/drain", "").status()).isEqualTo(403);
      assertThat(call(token, "POST", "/api/upgrade/finish", "").status()).isEqualTo(403);
    }
    assertThat(call(token(READ, "fleet.*"), "GET", "/api/upgrade", "").status()).isEqualTo(403);
    assertThat(call(token(READ, "*"), "GET", "/api/upgrade", "").status()).isEqualTo(200);
    assertThat(call(token(ADMIN, "*"), "POST", "/api/upgrade/finish", "").status()).isEqualTo(200);
  }

  @Test
  void listsOnlyTheTokensTablesAndNeedsNoTokenForProbes() throws Exception {
    assertThat(call(token(READ, "fleet.*"), "GET", "/api/tables", "").text()).contains(TABLE);
    assertThat(call(token(READ, "flee.*"), "GET", "/api/tables", "").text()).doesNotContain(TABLE);
    for (String path : List.of("/health", "/ready", "/")) {
      assertThat(cluster.send(0, "GET", path, "").status()).isEqualTo(200);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void writingNeedsTheWriteScopeOnTheTable(int node) throws Exception {
    assertThat(outcomes(node, token(WRITE, TABLE), "w", "r")).containsOnly("written");
    assertThat(outcomes(node, token(ADMIN, "fleet.*"), "w", "r")).containsOnly("written");
    for (String token :
        List.of(token(READ, "*"), token(IMPORT, "*"), token(WRITE, "fleet.event"))) {
      assertThat(outcomes(node, token, "w", "r")).allMatch(outcome -> outcome.contains("scope"));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aRobotWritesOnlyItsOwnRowsUnderItsOwnIds(int node) throws Exception {
    String token = TOKENS.mint(Set.of(WRITE), List.of("*"), "r1", Instant.now().plusSeconds(600));

    assertThat(outcomes(node, token, "r1", "r1")).containsOnly("written");
    assertThat(outcomes(node, token, "r1", "r2"))
        .allMatch(outcome -> outcome.contains("only rows"));
    assertThat(outcomes(node, token, "r12", "r1"))
        .allMatch(outcome -> outcome.contains("write IDs"));
    assertThat(
            cluster.write(node, TABLE, "r1:1", row("r1", 1) + row("r2", 1), bearer(token)).status())
        .isEqualTo(403);
    assertThat(
            call(
                    token,
                    "POST",
                    "/api/tables/fleet.events/written",
                    "{\"bucket\": 0, \"ids\": [\"r2:1\"]}")
                .status())
        .isEqualTo(403);
  }

  @Test
  void refusesExpiredUnsignedAndWronglySignedTokens() throws Exception {
    String expired = TOKENS.mint(Set.of(ADMIN), List.of("*"), null, Instant.now().minusSeconds(2));
    String unsigned =
        new PlainJWT(SignedJWT.parse(token(ADMIN, "*")).getJWTClaimsSet()).serialize();
    String foreign = new Tokens("another cluster's secret, as long as ours").forNode();

    for (String token : List.of(expired, unsigned, foreign, "nonsense")) {
      assertThat(outcomes(0, token, "w", "r"))
          .allMatch(outcome -> outcome.contains("The token ") && !outcome.contains(token));
      assertThat(call(token, "GET", "/iceberg/v1/config", "").json().at("/error/code").asInt())
          .isEqualTo(401);
      assertThat(cluster.upgrade(Frames.PROTOCOL, token)).isEqualTo(401);
    }
  }

  @Test
  void theRepeatOfACommitIsNotCalledRefusedOnceItsTokenHasLapsed() throws Exception {
    String revoked = token(ADMIN, "*");
    String expired = TOKENS.mint(Set.of(ADMIN), List.of("*"), null, Instant.now().minusSeconds(2));
    String key = UUID.randomUUID().toString();
    assertThat(commit(revoked, key).status()).isEqualTo(200);
    String rule = "/api/access/revocations/id/" + Tokens.identityOf(revoked).id();
    assertThat(call(token(ADMIN, "*"), "PUT", rule, "").status()).isEqualTo(200);

    for (String token : List.of(revoked, expired)) {
      Reply repeat = commit(token, key);
      assertThat(repeat.status()).isEqualTo(500);
      assertThat(repeat.text()).contains("CommitStateUnknownException", "The token");
      assertThat(commit(token, "no key").status()).isEqualTo(401);
    }
    assertThat(commit(token(Scope.READ, "*"), UUID.randomUUID().toString()).status())
        .isEqualTo(403);
  }

  private static Reply commit(String token, String key) throws Exception {
    return cluster.send(
        0,
        "POST",
        "/iceberg/v1/namespaces/fleet/tables/events",
        "{\"requirements\": [], \"updates\": []}",
        "Authorization",
        "Bearer " + token,
        "Idempotency-Key",
        key);
  }

  @Test
  void aTokenStopsWorkingOnOpenStreamsWhenItExpires() throws Exception {
    outcomes(0, token(WRITE, "*"), "warm", "r");
    Instant expiry = Instant.now().plusSeconds(5);
    String token = TOKENS.mint(Set.of(WRITE), List.of("*"), null, expiry);
    try (FirthClient client = cluster.client(0, token);
        FlightWriter flight = new FlightWriter(cluster, 0, token, TABLE, "robot")) {
      TableWriter writer = client.table(TABLE);
      writer.write(List.of(Map.of("robot", "r"))).join();
      flight.send("early:1", "r");
      assertThat(flight.read().has("parts")).isTrue();
      assertThat(cluster.write(0, TABLE, "early:2", row("r", 1), bearer(token)).status())
          .isEqualTo(200);

      Thread.sleep(Math.max(0, expiry.toEpochMilli() - System.currentTimeMillis()));
      flight.send("late:1", "r");

      assertThatThrownBy(flight::read).hasMessageContaining("expired");
      assertThat(cluster.write(0, TABLE, "late:2", row("r", 1), bearer(token)).status())
          .isEqualTo(401);
      var late = writer.write(List.of(Map.of("robot", "r")));
      assertThatThrownBy(late::join).hasMessageMatching("(?i).*expired.*");
      assertThatThrownBy(client::flush).hasMessageMatching("(?i).*expired.*");
    }
  }

  @Test
  void aTokenThatIsRevokedOnOneNodeStopsWorkingOnAnothersOpenStreams() throws Exception {
    String token = token(WRITE, "*");
    try (FirthClient client = cluster.client(1, token);
        FlightWriter flight = new FlightWriter(cluster, 1, token, TABLE, "robot")) {
      TableWriter writer = client.table(TABLE);
      writer.write(List.of(Map.of("robot", "r"))).join();
      flight.send("trusted:1", "r");
      assertThat(flight.read().has("parts")).isTrue();

      String rule = "/api/access/revocations/id/" + Tokens.identityOf(token).id();
      assertThat(call(token(ADMIN, "*"), "PUT", rule, "").status()).isEqualTo(200);
      while (cluster.send(1, "GET", "/api/tables", "", bearer(token)).status() != 401) {
        Thread.sleep(20);
      }

      flight.send("revoked:1", "r");
      assertThatThrownBy(flight::read).hasMessageContaining("revoked");
      var late = writer.write(List.of(Map.of("robot", "r")));
      assertThatThrownBy(late::join).hasMessageContaining("revoked");
      assertThatThrownBy(client::flush).hasMessageContaining("revoked");
    }
    assertThat(outcomes(1, token(WRITE, "*"), "w", "r")).containsOnly("written");
  }

  @Test
  void aKeyOverItsRateIsRefusedOverHttpAndSlowedOnStreams() throws Exception {
    String robot = "s".repeat(200);
    String token = TOKENS.mint(Set.of(WRITE), List.of("*"), robot, Instant.now().plusSeconds(600));
    limit(robot, 1);
    assertThat(cluster.write(0, TABLE, robot + ":1", row(robot, 1), bearer(token)).status())
        .isEqualTo(200);
    Reply refused = cluster.write(0, TABLE, robot + ":2", row(robot, 2), bearer(token));
    assertThat(refused.status()).isEqualTo(429);
    assertThat(refused.text()).contains("is limited to 1 bytes a second");
    assertThat(outcomes(0, token(WRITE, "*"), "w", "r")).containsOnly("written");

    // Each stream sends 40 kB. Even with a burst from both nodes, that takes a second.
    limit(robot, 10_000);
    long startMs = System.currentTimeMillis();
    try (FirthClient client = cluster.client(0, token)) {
      TableWriter writer = client.table(TABLE);
      var acks =
          IntStream.range(0, 200)
              .mapToObj(n -> writer.write(robot + "/java:" + n, List.of(Map.of("robot", robot))))
              .toList();
      assertThat(acks.stream().map(ack -> ack.join().parts().getFirst().offset()).toList())
          .doesNotHaveDuplicates();
    }
    long javaMs = System.currentTimeMillis();
    try (FlightWriter flight = new FlightWriter(cluster, 0, token, TABLE, "robot")) {
      for (int n = 0; n < 200; n++) {
        flight.send(robot + "/flight:" + n, robot);
      }
      for (int n = 0; n < 200; n++) {
        assertThat(flight.read().has("parts")).isTrue();
      }
    }
    assertThat(List.of(javaMs - startMs, System.currentTimeMillis() - javaMs))
        .allMatch(ms -> ms > 900);
  }

  @ParameterizedTest
  @ValueSource(strings = {"http", "gzip", "flight", "stream", "packed"})
  void anInvalidWriteCountsTowardTheRateAtOnce(String way) throws Exception {
    String token = TOKENS.mint(Set.of(WRITE), List.of("*"), way, Instant.now().plusSeconds(600));
    String junk = "x".repeat(1_000);
    limit(way, 1);
    switch (way) {
      case "flight" -> {
        try (FlightWriter flight = new FlightWriter(cluster, 0, token, TABLE, "robot")) {
          flight.send(way + ":1", junk, null);
          assertThat(flight.read().at("/error/code").asText()).isEqualTo("invalid");
        }
      }
      // A client would send the write again if it lost patience, and then wait for the rate.
      case "stream", "packed" -> {
        ByteBuffer frame = way.equals("stream") ? invalidShare(way + ":1") : damagedZstd();
        assertThat(refusalOf(frame, token)).isEqualTo(ErrorCode.INVALID);
        assertThat(refusalOf(frame, token)).isEqualTo(ErrorCode.OVERLOADED);
      }
      default -> {
        String[] headers = {
          "Authorization",
          "Bearer " + token,
          "Content-Encoding",
          way.equals("gzip") ? way : "identity"
        };
        assertThat(cluster.write(0, TABLE, way + ":1", junk, headers).status()).isEqualTo(400);
      }
    }

    assertThat(cluster.write(0, TABLE, way + ":2", junk, bearer(token)).status()).isEqualTo(429);
    assertThat(cluster.write(0, "fleet.none", way + ":2", junk, bearer(token)).status())
        .as("refused before any work, such as finding its table")
        .isEqualTo(429);
  }

  @Test
  void anInvalidWriteThatIsHeldBackIsRefusedOnceTheRateAllows() throws Exception {
    String token = TOKENS.mint(Set.of(WRITE), List.of("*"), "held", Instant.now().plusSeconds(600));
    limit("held", 1_000);
    try (FirthClient client = cluster.client(0, token)) {
      TableWriter writer = client.table(TABLE);
      long startNs = System.nanoTime();
      for (int node = 0; node < 2; node++) {
        assertThat(cluster.write(node, TABLE, "held:1", "x".repeat(3_000), bearer(token)).status())
            .isEqualTo(400);
      }

      var _ =
          writer.write("held:2", Rows.encoded(writer.layout(), 0, 1, ByteBuffer.allocate(2_000)));

      assertThatThrownBy(client::flush).hasMessageContaining("Row 1");
      assertThat(Duration.ofNanos(System.nanoTime() - startNs))
          .isGreaterThan(Duration.ofSeconds(2));
    }
  }

  @Test
  void aWriteForADroppedColumnIsRefusedThoughItTakesItsWholeRate() throws Exception {
    cluster.createTable("fleet.narrowed", 1);
    cluster.addColumn("fleet", "narrowed", "note");
    cluster.changeSchema(
        "fleet",
        "narrowed",
        schema ->
            schema.findParents("name").stream()
                .filter(field -> field.path("name").asText().equals("note"))
                .forEach(field -> ((ObjectNode) field).put("id", 101).put("name", "other")));
    String token = TOKENS.mint(Set.of(WRITE), List.of("*"), "old", Instant.now().plusSeconds(600));
    limit("old", 1);
    String row =
        TestCluster.row("old", 1).replace("}", ", \"note\": \"" + "x".repeat(1_000) + "\"}");

    assertThat(cluster.write(0, "fleet.narrowed", "old:1", row, bearer(token)).status())
        .isEqualTo(400);
  }

  @Test
  void aFrameIsExpandedOnlyForATokenThatMayWrite() throws Exception {
    assertThat(refusalOf(damagedZstd(), token(READ, "*"))).isEqualTo(ErrorCode.FORBIDDEN);
  }

  @Test
  void noTokenCanPutALineBreakIntoARefusal() {
    assertThatThrownBy(() -> token(READ, "a.b\nINFO forged")).hasMessageContaining("control");
  }

  private static ByteBuffer invalidShare(String id) throws Exception {
    String uuid = cluster.sendAsNode("GET", "/api/tables/" + TABLE, "").json().get("uuid").asText();
    TableRef table = new TableRef(UUID.fromString(uuid), TableName.parse(TABLE));
    ByteBuffer frame = ByteBuffer.allocate(Frames.HEAD_BYTES + 1_000);
    Frames.putHead(
        frame, 1, new Share(table, 0, id, Place.ALONE, 0, 1, ByteBuffer.allocate(1_000)));
    return frame.put(new byte[1_000]).flip();
  }

  private static ByteBuffer damagedZstd() {
    ByteBuffer frame = ByteBuffer.allocate(Frames.LENGTH_BYTES + 1_000).putInt(1_000);
    return frame.put(Frames.COMPRESSED).putInt(1).put(Frames.ZSTD).clear();
  }

  /** Sends a frame once, on a new stream to node 0. */
  private static ErrorCode refusalOf(ByteBuffer frame, String token) throws IOException {
    try (Socket socket = cluster.askToUpgrade(Frames.PROTOCOL, token)) {
      DataInputStream in = new DataInputStream(socket.getInputStream());
      StringBuilder head = new StringBuilder();
      while (head.indexOf("\r\n\r\n") < 0) {
        head.append((char) in.readUnsignedByte());
      }
      assertThat(head).startsWith("HTTP/1.1 101");
      Channels.newChannel(socket.getOutputStream()).write(frame.duplicate());
      ByteBuffer answer;
      do {
        answer = ByteBuffer.wrap(in.readNBytes(in.readInt()));
      } while (Frames.tag(answer) == Frames.PING_TAG);
      return ((Answer.Refusal) Frames.getAnswer(answer, "")).code();
    }
  }

  @Test
  void metricsCountTheWritesOfEachWayIn() throws Exception {
    String robot = TOKENS.mint(Set.of(WRITE), List.of("*"), "r1", Instant.now().plusSeconds(600));
    String refused =
        "firth_refused_writes_total{code=\"forbidden\",retry=\"false\",table=\"" + TABLE + "\"}";
    for (int node = 0; node < 2; node++) {
      double refusals = total(refused);
      double acks = total("firth_write_ack_seconds_count");

      outcomes(node, robot, "r1", "r2");
      outcomes(node, robot, "r1", "r1");

      assertThat(total(refused)).isEqualTo(refusals + 3);
      // A client that loses patience sends again, and is acknowledged twice.
      assertThat(total("firth_write_ack_seconds_count")).isGreaterThanOrEqualTo(acks + 3);
    }
    while (total("firth_write_visible_seconds_sum") == 0) {
      Thread.sleep(20);
    }
    assertThat(total("firth_store_requests_total{operation=\"putIf\",outcome=\"ok\"}"))
        .isPositive();
  }

  private static double total(String series) throws Exception {
    String[] reader = bearer(token(READ, "*"));
    return (cluster.send(0, "GET", "/metrics", "", reader).text()
            + cluster.send(1, "GET", "/metrics", "", reader).text())
        .lines()
        .filter(line -> line.startsWith(series + " "))
        .mapToDouble(line -> Double.parseDouble(line.substring(series.length())))
        .sum();
  }

  /** Tells both nodes, so that there is nothing to wait for. */
  private static void limit(String key, int bytesPerSecond) throws Exception {
    String body = "{\"bytes_per_second\": " + bytesPerSecond + "}";
    for (int node = 0; node < 2; node++) {
      assertThat(
              cluster
                  .send(
                      node, "PUT", "/api/access/rates/key/" + key, body, bearer(token(ADMIN, "*")))
                  .status())
          .isEqualTo(200);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {Frames.PEER_PROTOCOL, NettyPeers.PROTOCOL})
  void evenAnAdminIsNoNode(String protocol) throws Exception {
    assertThat(cluster.upgrade(protocol, TOKENS.forNode())).isEqualTo(101);
    assertThat(cluster.upgrade(protocol, token(ADMIN, "*"))).isEqualTo(403);
  }

  @Test
  void aNodeDialsOnlyACertificateThatItTrustsForThatHost() throws Exception {
    Tls stranger = TestCluster.tlsFor(TestCluster.newAuthority());

    dial(cluster.tls, cluster.url(0));
    assertThatThrownBy(() -> dial(stranger, cluster.url(0))).hasMessageContaining("Cannot reach");
    assertThatThrownBy(() -> dial(cluster.tls, "https://localhost:" + cluster.port(0)))
        .hasMessageContaining("Cannot reach");
  }

  @Test
  void speaksNoPlainText() {
    URI plain = URI.create("http://127.0.0.1:" + cluster.port(0) + "/health");

    assertThatThrownBy(() -> plain.toURL().openStream().close()).isInstanceOf(IOException.class);
  }

  @Test
  void listensBeyondLoopbackOnlyWithTlsAndTokensOrWhenToldToRunOpen() {
    assertThatThrownBy(() -> exposed(null, TOKENS, false))
        .hasMessageContaining("--run-open-to-anyone");
    assertThatThrownBy(() -> exposed(cluster.tls, null, false))
        .hasMessageContaining("--run-open-to-anyone");
    assertThat(exposed(cluster.tls, TOKENS, false).runOpen()).isFalse();
    assertThat(exposed(null, null, true).runOpen()).isTrue();
  }

  private static ServerSettings exposed(@Nullable Tls tls, @Nullable Tokens tokens, boolean open) {
    InetSocketAddress any = new InetSocketAddress(0);
    return new ServerSettings(
        new NodeSettings("", "", "", 0, 0, 0, Map.of(), 0),
        any,
        any,
        0,
        new Connections.Limits(0, 0),
        tls,
        tokens,
        open);
  }

  private static void dial(Tls tls, String url) {
    try (Threads threads = new Threads()) {
      NodeDialer dialer = new NodeDialer(threads.protocol(), tls, TOKENS, cluster.member());
      Futures.enter(threads.protocol(), () -> dialer.dial(url, Frames.PATH, NettyPeers.PROTOCOL))
          .join();
    }
  }

  /** What becomes of a write over HTTP, Flight and the stream protocol: "written", or why not. */
  private static List<String> outcomes(int node, String token, String writer, String robot)
      throws Exception {
    String run = writer + "/" + UUID.randomUUID();
    return List.of(
        cluster
            .write(node, TABLE, run + ":1", row(robot, 1), bearer(token))
            .json()
            .at("/error/message")
            .asText("written"),
        overFlight(node, token, run + ":2", robot),
        overStream(node, token, run + ":3", robot));
  }

  private static String overFlight(int node, String token, String id, String robot) {
    try (FlightWriter writer = new FlightWriter(cluster, node, token, TABLE, "robot")) {
      writer.send(id, robot);
      return writer.read().at("/error/message").asText("written");
    } catch (Exception e) {
      return e.getMessage();
    }
  }

  private static String overStream(int node, String token, String id, String robot) {
    try (FirthClient client = cluster.client(node, token)) {
      client.table(TABLE).write(id, List.of(Map.of("robot", robot))).join();
      return "written";
    } catch (RuntimeException e) {
      return e.getMessage();
    }
  }

  private static Reply call(String token, String method, String path, String body)
      throws Exception {
    return cluster.send(0, method, path, body, bearer(token));
  }

  private static String[] bearer(String token) {
    return new String[] {"Authorization", "Bearer " + token};
  }

  @Test
  void onlyTokensWithTheScopeAddColumns() throws Exception {
    cluster.createTable("fleet.growing", 1);
    cluster.sendAsNode(
        "POST",
        "/iceberg/v1/namespaces/fleet/tables/growing",
        """
        {"requirements": [], "updates": [{"action": "set-properties",
          "updates": {"firth.unknown-fields": "add", "firth.bad-rows": "rescue"}}]}
        """);
    Instant expiry = Instant.now().plusSeconds(600);
    String plain = "Bearer " + TOKENS.mint(Set.of(WRITE), List.of("*"), "r1", expiry);
    String evolving =
        "Bearer " + TOKENS.mint(Set.of(WRITE, Scope.EVOLVE), List.of("*"), "r1", expiry);
    String rows = "{\"robot\": \"r1\", \"fresh\": 1}\ntorn";

    var without = cluster.write(1, "fleet.growing", "r1:1", rows, "Authorization", plain);
    var foreign =
        cluster.write(
            1, "fleet.growing", "r1:2", rows.replace("r1", "r2"), "Authorization", evolving);
    String before = cluster.sendAsNode("GET", "/api/tables/fleet.growing", "").text();
    var with = cluster.write(1, "fleet.growing", "r1:3", rows, "Authorization", evolving);
    var retry = cluster.write(0, "fleet.growing", "r1:1", rows, "Authorization", evolving);
    String slow = "g".repeat(200);
    limit(slow, 1);
    String[] limited = bearer(TOKENS.mint(Set.of(WRITE, Scope.EVOLVE), List.of("*"), slow, expiry));
    cluster.write(0, "fleet.growing", slow + ":1", row(slow, 1), limited);
    String belated = "{\"robot\": \"%s\", \"belated\": 1}".formatted(slow);
    var overRate = cluster.write(0, "fleet.growing", slow + ":2", belated, limited);

    assertThat(without.json().findValuesAsText("row")).containsExactly("1", "2");
    assertThat(foreign.status()).isEqualTo(403);
    assertThat(before).doesNotContain("fresh");
    assertThat(overRate.status()).isEqualTo(429);
    assertThat(cluster.sendAsNode("GET", "/api/tables/fleet.growing", "").text())
        .doesNotContain("belated");
    assertThat(with.json().findValuesAsText("row")).containsExactly("2");
    assertThat(retry.json().findValuesAsText("duplicate")).containsExactly("true");
    String reader = "Bearer " + token(Scope.READ, "*");
    assertThat(cluster.send(1, "GET", "/metrics", "", "Authorization", reader).text())
        .contains("firth_rescued_rows_total{table=\"fleet.growing\"} 3");
  }

  private static String token(Scope scope, String tables) {
    return TOKENS.mint(Set.of(scope), List.of(tables), null, Instant.now().plusSeconds(600));
  }
}
