package dev.firth.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.firth.client.BulkImport;
import dev.firth.client.ClientSettings;
import dev.firth.client.FirthClient;
import dev.firth.client.ImportPlan;
import dev.firth.client.ImportStatus;
import dev.firth.client.PartReport;
import dev.firth.client.Rows;
import dev.firth.client.TableWriter;
import dev.firth.client.Trust;
import dev.firth.client.UsedIds;
import dev.firth.client.WriteResult;
import dev.firth.server.auth.Tokens;
import dev.firth.wire.Answer;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The Java client against whole nodes, over TLS. */
@Timeout(60)
class JavaClientTest {
  private static final Tokens TOKENS = new Tokens("a secret that is long enough for a test");
  private static TestCluster cluster;
  private static FirthClient client;

  /** One value of a type, in Java and in JSON. */
  private record Sample(String type, Object value, String json) {}

  record Pose(double east, Double north) {}

  record Event(String robotId, Pose pose, float[] ranges, Map<String, Long> counts) {}

  @BeforeAll
  static void start() throws Exception {
    cluster = new TestCluster(2, TOKENS);
    client = cluster.client(0, TOKENS.forNode());
  }

  @AfterAll
  static void stop() {
    client.close();
    cluster.close();
  }

  @Test
  void aTableTakesAnImportsFingerprintOnce() {
    client.catalog().createTable("t.shards", "k string", null, Map.of());
    importShards("first", 1, "monday");
    importShards("second", 1, "tuesday");

    assertThatThrownBy(() -> importShards("third", 2, "monday"))
        .hasMessageContaining("the same inputs or fingerprint");
  }

  private static void importShards(String id, int parts, String fingerprint) {
    BulkImport bulk = client.bulkImport(id);
    ImportPlan plan =
        ImportPlan.into("t.shards", parts).withNewFiles().withFingerprint(fingerprint);
    bulk.plan(plan)
        .missing()
        .forEach(
            part -> bulk.report(bulk.attempt(part), PartReport.of(List.of()).withExpectedRows(0)));
    assertThat(bulk.commit().state()).isEqualTo(ImportStatus.State.COMMITTED);
  }

  @Test
  void everyTypeOfKeyIsEncodedAndHashedAsTheNodeDoesIt() throws Exception {
    UUID uuid = UUID.fromString("f79c3e09-677c-4bbd-a479-3f349cb785e7");
    String time = "1969-07-20T20:17:40.000001";
    List<Sample> keys =
        List.of(
            new Sample("int", -7, "-7"),
            new Sample("long", Long.MIN_VALUE, "" + Long.MIN_VALUE),
            new Sample("decimal(30,4)", new BigDecimal("-1e22"), "-10000000000000000000000.00"),
            new Sample("date", LocalDate.parse("1969-07-20"), "\"1969-07-20\""),
            new Sample("time", LocalTime.parse("20:17:40.5"), "\"20:17:40.5\""),
            new Sample("timestamp", LocalDateTime.parse(time), "\"" + time + "\""),
            new Sample("timestamptz", Instant.parse(time + "999Z"), "\"" + time + "Z\""),
            new Sample("string", "röbot 🤖", "\"röbot 🤖\""),
            new Sample("uuid", uuid, "\"" + uuid + "\""),
            new Sample("fixed(3)", new byte[] {0, -1, 1}, "\"AP8B\""),
            new Sample("binary", new byte[] {0, -1, 1}, "\"AP8B\""));
    for (Sample key : keys) {
      TableWriter table = create("key_" + keys.indexOf(key), "k " + key.type(), "k", 13);

      assertSameRow(table, Map.of("k", key.value()), "{\"k\": " + key.json() + "}");
      String id = table.write(List.of(Map.of("k", key.value()))).join().id();
      String path = "/api/tables/" + table.layout().table().name() + "/written";
      String question = "{\"key\": %s, \"ids\": [\"%s\"]}".formatted(key.json(), id);
      assertThat(cluster.sendAsNode("POST", path, question).text())
          .as(key.type())
          .contains("[true]");
    }
  }

  @Test
  void formerNamesStillWorkOnceTheClientKnowsTheNewOnes() throws Exception {
    TableWriter table =
        create("renamed", "robot_id string, pose struct<east double, north double>", "robot_id", 1);
    cluster.changeSchema(
        "java",
        "renamed",
        schema -> {
          ((ObjectNode) schema.at("/fields/0")).put("name", "robot");
          ((ObjectNode) schema.at("/fields/1/type/fields/0")).put("name", "x");
        });
    table.write(List.of(Map.of("robot", "new"))).join();

    assertSameRow(
        table,
        Map.of("robot_id", "old", "pose", new Pose(1.5, null)),
        "{\"robot\": \"old\", \"pose\": {\"x\": 1.5}}");
    assertThatThrownBy(() -> table.write(List.of(Map.of("robot", "a", "robot_id", "b"))))
        .hasMessage("Row 1, column 'robot': it is given twice");
  }

  @Test
  void recordsAndNestedValuesAreEncodedAsTheNodeDoesIt() throws Exception {
    String columns =
        """
        robot_id string, docked boolean, pose struct<east double not null, north double>,
        ranges list<float not null>, counts map<string, long>, tags list<list<string>>""";
    TableWriter table = create("nested", columns, "robot_id", 4);

    assertSameRow(
        table,
        new Event("r", new Pose(1.5, null), new float[] {0.5f, 2}, Map.of("a", 1L)),
        """
        {"robot_id": "r", "pose": {"east": 1.5}, "ranges": [0.5, 2], "counts": {"a": 1}}""");
    assertSameRow(
        table,
        Map.of("robot_id", "r", "docked", true, "tags", Arrays.asList(null, List.of("", "x"))),
        """
        {"robot_id": "r", "docked": true, "tags": [null, ["", "x"]]}""");
    assertThatThrownBy(
            () -> table.write(List.of(Map.of("robot_id", "r", "ranges", List.of(1, "")))))
        .hasMessageStartingWith("Row 1, column 'ranges[1]': expected");
  }

  @Test
  void largeWriteOfManyKeysBecomesVisibleAndIsKnownAfterwards() {
    TableWriter table = create("large", "k int, payload binary", "k", 8);
    byte[] payload = new byte[100_000];
    var rows =
        Stream.iterate(0, k -> k + 1).limit(200).map(k -> Map.of("k", k, "payload", payload));

    WriteResult written = table.write("gateway:1", rows.toList()).join();
    table.awaitVisible(written, Duration.ofSeconds(30));

    JsonNode buckets = client.api().get("/api/tables/java.large/buckets");
    assertThat(buckets.path("buckets").findValues("committed").stream().map(JsonNode::asInt))
        .containsExactlyElementsOf(written.parts().stream().map(Answer.Ack::rows).toList());
    assertThat(written.parts().stream().mapToInt(Answer.Ack::rows).sum()).isEqualTo(200);
    assertThat(UsedIds.of(table, 5, List.of("gateway:1", "gateway:2")))
        .containsExactly(true, false);
  }

  @Test
  void writtenComparesRowsAndWritesNothing() {
    TableWriter table = create("compared", "k int, n int", "k", 8);
    table.write("5:0", List.of(Map.of("k", 5, "n", 0))).join();
    table.write("5:1", List.of(Map.of("k", 5, "n", -1))).join();
    Map<String, Rows> spool = new LinkedHashMap<>();
    for (int n = 0; n < 3; n++) {
      spool.put("5:" + n, table.encode(List.of(Map.of("k", 5, "n", n))));
    }

    assertThat(table.written(5, spool)).containsExactly(true, false, false);
    assertThat(UsedIds.of(table, 5, List.of("5:1", "5:2"))).containsExactly(true, false);
  }

  @Test
  void writerNeverMovesToANewTableOfItsName() {
    FirthClient robot = cluster.client(1, TOKENS.forNode());
    create("again", "k int", "k", 1);
    TableWriter old = robot.table("java.again");
    client.catalog().dropTable("java.again");
    create("again", "k int", "k", 1);

    assertThatThrownBy(() -> old.write(List.of(Map.of("k", 1))).join())
        .hasMessageContaining("dropped");
    WriteResult first = robot.table("java.again").write(List.of(Map.of("k", 1))).join();

    assertThat(first.parts().getFirst().offset()).isEqualTo(10_000_000_000L);
    assertThatThrownBy(robot::close).hasMessageContaining("A write failed");
  }

  @Test
  void nodeWithAnUntrustedCertificateIsRefusedAtOnce() throws Exception {
    var other = Trust.certificatesIn(TestCluster.newAuthority().toTempRootCertPem().toPath());
    try (FirthClient wary = FirthClient.connect(ClientSettings.of(cluster.url(0)).withTls(other))) {
      assertThatThrownBy(() -> wary.table("java.any")).hasMessageContaining("PKIX");
    }
  }

  private static TableWriter create(String name, String columns, String key, int buckets) {
    client.catalog().createTable("java." + name, columns, key, buckets);
    return client.table("java." + name);
  }

  /** A node takes a repeat for a duplicate only if it has the same bucket and the same bytes. */
  private static void assertSameRow(TableWriter table, Object row, String json) throws Exception {
    String id = table.write(List.of(row)).join().id();

    String name = table.layout().table().toString();
    var reply = cluster.write(1, name, id, json, "Authorization", "Bearer " + TOKENS.forNode());

    assertThat(reply.json().at("/parts/0/duplicate").asBoolean()).as(reply.text()).isTrue();
  }
}
