package dev.firth.server;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.firth.client.FirthClient;
import dev.firth.client.Rows;
import dev.firth.client.TableWriter;
import dev.firth.client.UsedIds;
import dev.firth.client.WriteResult;
import dev.firth.wire.RowWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The same rows under the same ID are a duplicate, however their sender has spelled them. */
@Timeout(120)
class TrueRetriesTest {
  /** Halfway between two floats. Its text is nearer to the odd one. */
  private static final double TIE = 1 + 0x1p-24;

  private static TestCluster cluster;
  private static FirthClient client;

  @BeforeAll
  static void start() throws Exception {
    cluster = new TestCluster(1, null);
    client = cluster.client(0, null);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 20_000})
  void mapsInAnyOrder(int entries) throws Exception {
    String name = "t.maps" + entries;
    create(name, "v list<map<string, map<int, double>>>");
    List<String> pairs =
        IntStream.range(0, entries)
            .mapToObj(
                n -> "\"k" + n + "\": " + (n == 1 ? null : "{\"2\": null, \"-1\": " + n + "}"))
            .toList();
    String first = pairs.stream().collect(joining(",", "[{", "}]"));
    String reversed = pairs.reversed().stream().collect(joining(",", "[{", "}]"));

    assertThat(post(name, first)).isEqualTo("new");
    assertThat(post(name, reversed.replace("\"2\": null, \"-1\": 0", "\"-1\": 0, \"2\": null")))
        .isEqualTo("duplicate");
    assertThat(post(name, reversed.replace("\"-1\": 0}", "\"-1\": 7}"))).isEqualTo("id_reused");
  }

  @Test
  void nansOfEitherSign() throws Exception {
    TableWriter table = create("t.nans", "v double");
    RowWriter raw = new RowWriter(32);
    int bitmap = raw.putBitmap(2);
    raw.setPresent(bitmap, 0);
    raw.setPresent(bitmap, 1);
    raw.putString("r");
    raw.putLong(0xFFF8L << 48);
    table.write("w:1", Rows.encoded(table.layout(), 0, 1, raw.bytes())).join();
    table.write("w:2", row(Double.longBitsToDouble(0x7FF8_0000_0000_0001L))).join();

    assertThat(post("t.nans", "\"NaN\"")).isEqualTo("duplicate");
    assertThat(table.write("w:2", row(Double.NaN)).join().duplicateRows()).isOne();
  }

  @Test
  void jsonAfterADoubleThatLayBetweenTwoFloats() throws Exception {
    create("t.ties", "v float").write("w:1", row(TIE)).join();

    assertThat(post("t.ties", Double.toString(TIE))).isEqualTo("duplicate");
    assertThat(post("t.ties", "1.0000001")).isEqualTo("id_reused");
  }

  @Test
  void theSameJsonAfterItsFloatWasWidened() throws Exception {
    create("t.widened", "v float");
    assertThat(post("t.widened", Double.toString(TIE))).isEqualTo("new");
    cluster.changeSchema(
        "t", "widened", schema -> ((ObjectNode) schema.at("/fields/1")).put("type", "double"));
    assertThat(cluster.send(0, "GET", "/api/tables/t.widened", "").text()).contains("double");

    assertThat(post("t.widened", Double.toString(TIE))).isEqualTo("duplicate");
  }

  @Test
  void aDoubleThatLiesBetweenTwoFloatsAfterItsJson() throws Exception {
    TableWriter table = create("t.mixed", "v float");
    post("t.mixed", Double.toString(TIE));

    assertThat(table.write("w:1", row(TIE)).join().duplicateRows()).isOne();
    assertThatThrownBy(table.write("w:1", row(1.0))::join).hasMessageContaining("other rows");
  }

  @Test
  void theSameJsonAfterItsDoubleCameBackAsAFloat() throws Exception {
    writeADoubleAndMakeItAFloat("narrowed");

    assertThat(post("t.narrowed", "0.1")).isEqualTo("duplicate");
    assertThat(post("t.narrowed", "0.10000000001")).isNotIn("duplicate", "new");
  }

  @Test
  void aClientsRepeatAfterItsDoubleCameBackAsAFloat() throws Exception {
    writeADoubleAndMakeItAFloat("rounded");

    try (FirthClient later = cluster.client(0, null)) {
      assertThat(later.table("t.rounded").write("w:1", row(0.1)).join().duplicateRows()).isOne();
    }
  }

  @Test
  @ExpectedToFail(
      value = "The table keeps a digest of the double, whose digits the float lacks",
      withExceptions = AssertionError.class)
  void anEncodedFloatAfterItsDouble() throws Exception {
    writeADoubleAndMakeItAFloat("encoded");
    TableWriter table = cluster.client(0, null).table("t.encoded");

    var repeat = table.write("w:1", Rows.encoded(table.layout(), 0, 1, encoded(List.of("r"))));

    assertThat(repeat.handle((_, refusal) -> refusal).join()).isNull();
  }

  @Test
  @ExpectedToFail(
      value = "The digest covers an order of rows that the new grouping has lost",
      withExceptions = AssertionError.class)
  void rowsThatTheSenderGroupedAnewAfterADoubling() throws Exception {
    assertThat(repeatGroupedAnew("grouped").handle((_, refusal) -> refusal).join()).isNull();
  }

  @Test
  void theirRefusalSaysToKeepTheId() throws Exception {
    assertThat(repeatGroupedAnew("advised").handle((_, refusal) -> refusal).join())
        .hasMessageContaining("keep the ID");
  }

  private CompletableFuture<WriteResult> repeatGroupedAnew(String name) throws Exception {
    List<String> robots = IntStream.range(0, 20).mapToObj(n -> "r" + n).toList();
    TableWriter first = create("t." + name, "v float");
    first.write("w:1", Rows.encoded(first.layout(), 0, 20, encoded(robots))).join();
    cluster.set("t", name, "firth.buckets", "2");
    TableWriter table = cluster.client(0, null).table("t." + name);
    List<Rows.Part> parts = new ArrayList<>();
    robots.stream()
        .collect(groupingBy(table.layout()::bucketOf))
        .forEach((bucket, own) -> parts.add(new Rows.Part(bucket, own.size(), encoded(own))));
    return table.write("w:1", Rows.encoded(table.layout(), parts));
  }

  /** A row for each robot, with the float 0.1. */
  private static ByteBuffer encoded(List<String> robots) {
    RowWriter rows = new RowWriter(256);
    for (String robot : robots) {
      int bitmap = rows.putBitmap(2);
      rows.setPresent(bitmap, 0);
      rows.setPresent(bitmap, 1);
      rows.putString(robot);
      rows.putFloat(0.1f);
    }
    return rows.bytes();
  }

  @Test
  void aLargeRepeatOfManyKeysDoesNotHoldUpItsOwnComparison() throws Exception {
    client.catalog().createTable("t.large", "robot string not null, v double", "robot", 4);
    client.table("t.large").write("w:1", rows(40_000, Math.PI)).join();
    makeItAFloat("large");
    FirthClient later = cluster.client(0, null);

    var repeat = later.table("t.large").write("w:1", rows(40_000, Math.PI));

    assertThat(repeat.get(45, TimeUnit.SECONDS).duplicateRows()).isEqualTo(40_000);
    later.close();
  }

  @Test
  void repeatsOfManyKeysThatAreComparedAgainEndInOrderAndAddNothing() throws Exception {
    client.catalog().createTable("t.spool", "robot string not null, v double", "robot", 4);
    client.table("t.spool").write("w:1", rows(8, Math.PI)).join();
    client.table("t.spool").write("r0:2", rows(1, Math.PI)).join();
    makeItAFloat("spool");
    FirthClient later = cluster.client(0, null);
    TableWriter table = later.table("t.spool");

    var repeat = table.write("w:1", rows(8, Math.PI));
    var wider = table.write("r0:2", rows(8, Math.PI));
    var other = table.write("w:1", rows(8, Math.nextUp(Math.PI)));
    table.write("w:3", rows(8, 0)).join();

    assertThat(repeat.getNow(null).duplicateRows()).isEqualTo(8);
    assertThat(List.of(wider, other)).allMatch(CompletableFuture::isCompletedExceptionally);
    for (int robot = 1; robot < 8; robot++) {
      if (table.layout().bucketOf("r" + robot) != table.layout().bucketOf("r0")) {
        assertThat(UsedIds.of(table, "r" + robot, List.of("r0:2"))).containsExactly(false);
      }
    }
    assertThatThrownBy(later::close).hasMessageContaining("2 writes failed");
  }

  private static List<Map<String, Object>> rows(int robots, double value) {
    return IntStream.range(0, robots)
        .mapToObj(n -> Map.<String, Object>of("robot", "r" + n, "v", value))
        .toList();
  }

  private static void writeADoubleAndMakeItAFloat(String table) throws Exception {
    create("t." + table, "v double");
    assertThat(post("t." + table, "0.1")).isEqualTo("new");
    makeItAFloat(table);
  }

  private static void makeItAFloat(String table) throws Exception {
    cluster.changeSchema(
        "t",
        table,
        schema -> ((ObjectNode) schema.at("/fields/1")).put("id", 100).put("type", "float"));
  }

  @Test
  void aWriteThatOnlyTheLastReleaseWouldHaveStoredAlikeIsNone() throws Exception {
    create("t.paths", "v list<list<struct<a int>>>");
    cluster.set("t", "paths", "firth.unknown-fields", "rescue");
    assertThat(post("t.paths", "[[{}]], \"_rescued\": \"{\\\"v[0].u\\\":1}\"")).isEqualTo("new");

    assertThat(post("t.paths", "[[{\"u\":1}]]")).isEqualTo("id_reused");
  }

  @Test
  void aWriteThatANewColumnTakesPastTheLimit() throws Exception {
    create("t.full", "v list<long>, a int, b int, c int, d int, e int, f int");
    // The bitmap, the key, the count and the list's own bitmap bring it to exactly 32 MiB.
    int count = 4_129_768;
    String robot = "r".repeat((32 << 20) - 6 - count / 8 * 65);
    String body = "{\"robot\": \"" + robot + "\", \"v\": [" + "0,".repeat(count - 1) + "0]}";
    assertThat(untilFinal("t.full", "w:1", body).status()).isEqualTo(200);
    cluster.addColumn("t", "full", "ninth");

    assertThat(untilFinal("t.full", "w:1", body).text()).contains("\"duplicate\":true");
    assertThat(untilFinal("t.full", "w:2", body).code()).isEqualTo("too_large");
  }

  private static TestCluster.Reply untilFinal(String table, String id, String body)
      throws Exception {
    TestCluster.Reply reply;
    do {
      reply = cluster.write(0, table, id, body);
    } while (reply.json().at("/error/retry").asBoolean());
    return reply;
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 7})
  void otherRowsUnderTheIdOfEmptyOnesAddNoColumn(int rows) throws Exception {
    String name = "t.empty" + rows;
    create(name, "a int");
    cluster.set("t", "empty" + rows, "firth.unknown-fields", "add");
    assertThat(cluster.write(0, name, "w:1", "{\"robot\": \"\"}\n".repeat(rows)).status())
        .isEqualTo(200);

    assertThat(post(name, "1")).isEqualTo("invalid");
    assertThat(cluster.send(0, "GET", "/api/tables/" + name, "").text()).doesNotContain("\"v\"");
  }

  @Test
  void anIdThatHttpWouldTrimIsRefused() {
    TableWriter table = create("t.blanks", "v int");

    for (String id : List.of("w:1 ", "\tw:1")) {
      assertThatThrownBy(() -> table.write(id, row(1))).hasMessageContaining("begin or end");
    }
  }

  private static TableWriter create(String name, String column) {
    client.catalog().createTable(name, "robot string not null, " + column, "robot", 1);
    return client.table(name);
  }

  private static List<Object> row(Object value) {
    return List.of(Map.of("robot", "r", "v", value));
  }

  private static String post(String table, String value) throws Exception {
    TestCluster.Reply reply =
        cluster.write(0, table, "w:1", "{\"robot\": \"r\", \"v\": " + value + "}");
    if (reply.status() != 200) {
      return reply.code();
    }
    return reply.json().at("/parts/0/duplicate").asBoolean() ? "duplicate" : "new";
  }
}
