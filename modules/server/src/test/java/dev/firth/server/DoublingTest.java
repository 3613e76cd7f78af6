package dev.firth.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.firth.client.FirthClient;
import dev.firth.client.TableLayout;
import dev.firth.client.TableWriter;
import dev.firth.client.UsedIds;
import dev.firth.client.WriteResult;
import dev.firth.wire.Answer;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Doubling a table's buckets on whole nodes, with the Java client. */
@Timeout(90)
@Tag("slow")
class DoublingTest {
  private static final String COLUMNS =
      "flag boolean, tags list<string>, pose struct<x double, id uuid>, counts map<string, decimal(9,2)>, mac fixed(3), robot string, n int";
  private static final List<String> ROBOTS = IntStream.range(0, 24).mapToObj(n -> "r" + n).toList();

  private static TestCluster cluster;

  @BeforeAll
  static void start() throws Exception {
    cluster = new TestCluster(2, null);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void aPipelineOfWritesWithManyKeysCrossesTwoDoublingsInOrderAndOnce() throws Exception {
    try (FirthClient client = cluster.client(0, null);
        FirthClient late = cluster.client(1, null)) {
      client.catalog().createTable("twice.live", COLUMNS, "robot", 2);
      TableWriter table = client.table("twice.live");
      TableWriter stale = late.table("twice.live");
      List<CompletableFuture<WriteResult>> results = new ArrayList<>();
      for (int buckets : List.of(4, 8)) {
        var doubled = CompletableFuture.supplyAsync(() -> setBuckets("live", buckets));
        for (int after = 0; after < 50; after += doubled.isDone() ? 1 : 0) {
          results.add(table.write("w:" + results.size(), rows(results.size())));
          Thread.sleep(5);
        }
        assertThat(doubled.join().status()).isEqualTo(200);
      }
      client.flush();

      Map<Integer, Long> ends = new HashMap<>();
      for (CompletableFuture<WriteResult> result : results) {
        List<Answer.Ack> acks = result.getNow(null).parts();
        assertThat(acks.stream().mapToInt(Answer.Ack::rows).sum()).isEqualTo(ROBOTS.size());
        for (Answer.Ack ack : acks.stream().filter(a -> a.offset() >= 0).toList()) {
          assertThat(ack.offset()).isGreaterThanOrEqualTo(ends.getOrDefault(ack.bucket(), 0L));
          ends.put(ack.bucket(), ack.offset() + ack.rows());
        }
      }
      assertThat(ends).hasSize(8);

      // This writer still takes the table to have two buckets.
      String last = "w:" + (results.size() - 1);
      assertThat(stale.write("w:0", rows(0)).join().duplicateRows()).isEqualTo(ROBOTS.size());
      assertThat(stale.write(last, rows(results.size() - 1)).join().duplicateRows())
          .isEqualTo(ROBOTS.size());
      table.awaitVisible(results.getLast().join(), Duration.ofSeconds(30));
      var metadata =
          cluster
              .sendAsNode("GET", "/iceberg/v1/namespaces/twice/tables/live?snapshots=refs", "")
              .json();
      assertThat(metadata.findValues("total-records").stream().mapToLong(n -> n.asLong()).max())
          .hasValue((long) results.size() * ROBOTS.size());
    }
  }

  @Test
  void aQuestionAboutABucketOfAnEarlierNIsRefusedAndTheClientAsksAgain() throws Exception {
    try (FirthClient client = cluster.client(0, null);
        FirthClient late = cluster.client(1, null)) {
      client.catalog().createTable("twice.asked", COLUMNS, "robot", 1);
      TableWriter stale = late.table("twice.asked");
      assertThat(setBuckets("asked", 4).text()).contains("except to double it from 1 to 2");
      setBuckets("asked", 2);
      TableWriter table = client.table("twice.asked");
      TableLayout layout = table.layout();
      String upper = ROBOTS.stream().filter(r -> layout.bucketOf(r) == 1).findAny().orElseThrow();
      table.write("w:1", List.of(Map.of("robot", upper))).join();

      String question = "{\"bucket\": 0, \"ids\": [\"w:1\"]}";
      assertThat(cluster.sendAsNode("POST", "/api/tables/twice.asked/written", question).text())
          .contains("now has 2 buckets");
      assertThat(UsedIds.of(stale, upper, List.of("w:1", "w:2"))).containsExactly(true, false);
    }
  }

  @Test
  void otherRowsUnderAnIdFromBeforeADoublingAreRefusedAndRetriesAreNot() throws Exception {
    try (FirthClient client = cluster.client(0, null);
        FirthClient late = cluster.client(1, null)) {
      client.catalog().createTable("twice.reset", COLUMNS, "robot", 3);
      TableWriter table = client.table("twice.reset");
      // Each pair of robots is parted by the first doubling, by the second, or not at all.
      Map<String, List<String>> writes = new HashMap<>();
      for (String robot : ROBOTS) {
        writes.put("pair-" + robot, List.of("r0", robot));
        writes.put(robot + ":1", List.of(robot));
      }
      writes.put("crowd", Stream.concat(ROBOTS.stream(), ROBOTS.reversed().stream()).toList());
      writes.forEach((id, robots) -> table.write(id, rowsOf(robots, 1)).join());
      for (int buckets : List.of(6, 12)) {
        assertThat(setBuckets("reset", buckets).status()).isEqualTo(200);
        for (var write : writes.entrySet()) {
          String id = write.getKey();
          List<String> robots = write.getValue();
          assertThat(table.write(id, rowsOf(robots, 1)).join().duplicateRows())
              .isEqualTo(robots.size());
          assertThat(post(id, robots, 1).status()).isEqualTo(200);
          assertThatThrownBy(table.write(id, rowsOf(robots, 2))::join)
              .hasMessageContaining("was used for other rows");
          assertThat(post(id, robots, 2).text()).contains("id_reused");
        }
        assertThatThrownBy(client::flush).hasMessageContaining("writes failed");
        table.write("all:" + buckets, rowsOf(ROBOTS, 1)).join();
      }
      assertThat(late.table("twice.reset").write("all:6", rowsOf(ROBOTS, 1)).join().duplicateRows())
          .isEqualTo(ROBOTS.size());
    }
  }

  @Test
  void aPartedBatchIsComparedWholeOnAFlightStreamAndInANewerSchema() throws Exception {
    cluster.createTable("twice.flown", 1);
    String[] robots = ROBOTS.toArray(String[]::new);
    try (FlightWriter writer = new FlightWriter(cluster, 0, null, "twice.flown", "robot")) {
      writer.send("w:1", robots);
      assertThat(writer.read().at("/parts/0/rows").asInt()).isEqualTo(robots.length);
    }
    setBuckets("flown", 2);
    setBuckets("flown", 4);
    cluster.addColumn("twice", "flown", "note");
    try (FlightWriter writer = new FlightWriter(cluster, 1, null, "twice.flown", "robot")) {
      writer.send("w:1", robots);
      writer.send("w:1", ROBOTS.reversed().toArray(String[]::new));
      writer.send("w:2", robots);

      JsonNode retried = writer.read().get("parts");
      assertThat(retried.findValuesAsText("duplicate")).containsOnly("true");
      assertThat(retried.findValues("rows").stream().mapToInt(JsonNode::asInt).sum())
          .isEqualTo(robots.length);
      assertThat(writer.read().at("/error/code").asText()).isEqualTo("id_reused");
      assertThat(writer.read().findValuesAsText("duplicate")).hasSize(4).containsOnly("false");
    }
  }

  private static List<Map<String, Object>> rowsOf(List<String> robots, int n) {
    return robots.stream().map(robot -> Map.<String, Object>of("robot", robot, "n", n)).toList();
  }

  private static TestCluster.Reply post(String id, List<String> robots, int n) throws Exception {
    List<String> rows =
        robots.stream().map(r -> "{\"robot\": \"%s\", \"n\": %d}".formatted(r, n)).toList();
    return cluster.write(0, "twice.reset", id, String.join("\n", rows));
  }

  private static List<Map<String, Object>> rows(int n) {
    Map<String, Object> nested =
        Map.of(
            "flag", true,
            "tags", Arrays.asList("a", null, "ccc"),
            "pose", Map.of("id", new UUID(n, 1)),
            "counts", Map.of("k", BigDecimal.TEN),
            "mac", new byte[3]);
    List<Map<String, Object>> rows = new ArrayList<>();
    for (String robot : ROBOTS) {
      Map<String, Object> row = new HashMap<>(rows.size() % 3 == 0 ? Map.of() : nested);
      row.putAll(Map.of("robot", robot, "n", n));
      rows.add(row);
    }
    return rows;
  }

  private static TestCluster.Reply setBuckets(String table, int buckets) {
    String change =
        """
        {"requirements": [], "updates": [{"action": "set-properties", "updates": {"firth.buckets": "%d"}}]}
        """;
    try {
      return cluster.sendAsNode(
          "POST", "/iceberg/v1/namespaces/twice/tables/" + table, change.formatted(buckets));
    } catch (Exception e) {
      throw new AssertionError(e);
    }
  }
}
