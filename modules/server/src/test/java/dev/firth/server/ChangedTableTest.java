package dev.firth.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.firth.client.FirthClient;
import dev.firth.client.Rows;
import dev.firth.client.RowsBuilder;
import dev.firth.client.TableLayout;
import dev.firth.client.TableWriter;
import dev.firth.client.UsedIds;
import dev.firth.client.WriteResult;
import dev.firth.wire.Answer;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.Place;
import dev.firth.wire.RowWriter;
import dev.firth.wire.Share;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Writes that were made for one definition of a table arrive under another. */
final class ChangedTableTest {
  private static final List<String> ROBOTS =
      IntStream.range(0, 40).mapToObj(n -> "robot-" + n).toList();

  private static TestCluster cluster;
  private static int tables;

  private final String name = "t" + ++tables;
  private final String table = "changed." + name;
  private FirthClient client;
  private TableWriter writer;

  @BeforeAll
  static void start() throws Exception {
    cluster = new TestCluster(2, null);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @BeforeEach
  void create() {
    cluster.createTable(table, 4);
    client = cluster.client(1, null);
    writer = client.table(table);
  }

  @AfterEach
  void close() {
    try {
      client.close();
    } catch (FirthException _) {
      // The test has looked at the write that failed.
    }
  }

  @Test
  void encodedRowsOfAnOldSchemaAreTakenUnlessTheyHaveAValueForALostColumn() throws Exception {
    Rows repeated = encodedOnly(Map.of("robot", "a", "value", 1));
    Rows withValue = encodedOnly(Map.of("robot", "a", "value", 2));
    Rows without = encodedOnly(Map.of("robot", "a"));
    writer.write("w:1", repeated).join();
    dropValue();

    assertThat(writer.write("w:1", repeated).join().duplicateRows()).isOne();
    assertThatThrownBy(writer.write("w:2", withValue)::join)
        .hasMessageContaining("Column 'value' of schema")
        .hasMessageContaining("has been dropped");
    assertThat(writer.write("w:3", without).join().duplicateRows()).isZero();
    assertThat(UsedIds.of(writer, "a", List.of("w:1", "w:2", "w:3")))
        .containsExactly(true, false, true);
  }

  @Test
  void aWriteIsNotTurnedBackForChangesOfColumnsThatItLeavesOut() throws Exception {
    Rows rows = writer.encode(ROBOTS.stream().map(robot -> Map.of("robot", robot)).toList());
    Rows.Source once =
        new Rows.Source() {
          @Override
          public Rows encode(TableLayout layout) {
            throw new FirthException(ErrorCode.TOO_LARGE, "It was turned back");
          }

          @Override
          public long bytes() {
            return 0;
          }
        };
    cluster.addColumn("changed", name, "speed");
    dropValue();

    var written = writer.write(new Rows(rows.layout(), rows.parts(), rows.order(), once)).join();

    assertThat(written.parts().stream().mapToInt(Answer.Ack::rows).sum()).isEqualTo(ROBOTS.size());
  }

  @Test
  void aWriteThatNoLongerFitsIsADuplicateOrElseRefusedWhole() throws Exception {
    List<Map<String, Object>> rows =
        ROBOTS.stream().map(robot -> Map.<String, Object>of("robot", robot, "value", 7)).toList();
    Rows all = writer.encode(rows);
    String json =
        ROBOTS.stream().map(robot -> TestCluster.row(robot, 7)).collect(Collectors.joining());
    for (String id : List.of("java:1", "http:1")) {
      writer.write(id, all).join();
    }
    dropValue();

    assertThat(writer.write("java:1", all).join().duplicateRows()).isEqualTo(ROBOTS.size());
    assertThatThrownBy(writer.write("java:2", all)::join).hasMessageContaining("no such column");
    assertThat(cluster.write(0, table, "http:1", json).status()).isEqualTo(200);
    assertThat(cluster.write(0, table, "http:2", json).code()).isEqualTo("invalid");
    for (String robot : ROBOTS) {
      assertThat(UsedIds.of(writer, robot, List.of("java:1", "http:1", "java:2", "http:2")))
          .containsExactly(true, true, false, false);
    }
  }

  @Test
  void otherRowsThatNoLongerFitAddNothingThoughSomeOfThemAreARepeat() throws Exception {
    Map<Integer, String> byBucket = new TreeMap<>();
    ROBOTS.forEach(robot -> byBucket.put(writer.layout().bucketOf(robot), robot));
    List<String> robots = List.copyOf(byBucket.values());
    String same = robots.get(0);
    String changed = robots.get(1);
    String added = robots.get(2);
    for (String id : List.of(same + ":1", same + ":2")) {
      writer.write(id, List.of(valued(same, 7), valued(changed, 7))).join();
    }
    Rows other = writer.encode(List.of(valued(same, 7), valued(changed, 8), valued(added, 8)));
    String json =
        TestCluster.row(same, 7) + TestCluster.row(changed, 8) + TestCluster.row(added, 8);
    dropValue();

    assertThatThrownBy(writer.write(same + ":1", other)::join).hasMessageContaining("other rows");
    assertThat(cluster.write(0, table, same + ":2", json).code()).isEqualTo("id_reused");

    assertThat(UsedIds.of(writer, added, List.of(same + ":1", same + ":2")))
        .containsExactly(false, false);
  }

  private static Map<String, Object> valued(String robot, int value) {
    return Map.of("robot", robot, "value", value);
  }

  @Test
  void pipelinedWritesKeepTheirOrderThroughChanges() throws Exception {
    List<CompletableFuture<WriteResult>> writes = new ArrayList<>();
    for (int change = 0; change < 4; change++) {
      String column = "c" + change;
      int id = 100 + change;
      for (int n = 0; n < 200; n++) {
        writes.add(
            writer.write(
                ROBOTS.stream().map(robot -> Map.of("robot", robot, "value", 1)).toList()));
      }
      cluster.changeSchema(
          "changed",
          name,
          schema ->
              schema
                  .withArrayProperty("fields")
                  .addObject()
                  .put("id", id)
                  .put("name", column)
                  .put("type", "int")
                  .put("required", false));
    }

    Map<Integer, Long> next = new HashMap<>();
    for (CompletableFuture<WriteResult> write : writes) {
      for (Answer.Ack part : write.join().parts()) {
        assertThat(part.offset()).isEqualTo(next.getOrDefault(part.bucket(), 0L));
        next.put(part.bucket(), part.offset() + part.rows());
      }
    }
  }

  @Test
  void everyWayInMeetsANewSpecsLimitsButARepeatStaysADuplicate() throws Exception {
    String huge = "r".repeat(2_000);
    Rows encoded = encodedOnly(Map.of("robot", huge));
    try (FlightWriter flight = new FlightWriter(cluster, 1, null, table, "robot")) {
      flight.send("old", huge);
      assertThat(flight.read().has("parts")).isTrue();
      writer.write("old", encoded).join();
      update(
          """
          {"action": "add-spec", "spec": {"spec-id": 1, "fields": [
            {"source-id": 1, "field-id": 1000, "name": "p", "transform": "identity"}]}},
          {"action": "set-default-spec", "spec-id": -1}""");

      String json = "{\"robot\": \"%s\"}".formatted(huge);
      for (int node = 0; node < 2; node++) {
        assertThat(cluster.write(node, table, "new", json).text()).contains("partition value");
        assertThat(
                cluster.write(node, table, "old", json).json().at("/parts/0/duplicate").asBoolean())
            .isTrue();
      }
      flight.send("new", huge);
      assertThat(flight.read().at("/error/message").asText()).contains("partition value");
      flight.send("old", huge);
      assertThat(flight.read().at("/parts/0/duplicate").asBoolean()).isTrue();
    }
    assertThatThrownBy(writer.write("new", encoded)::join).hasMessageContaining("partition value");
    assertThat(writer.write("old", encoded).join().duplicateRows()).isOne();
  }

  @Test
  void aRepeatIsADuplicateThoughTwoOfItsNamesNowMeanOneColumn() throws Exception {
    cluster.changeSchema(
        "changed",
        name,
        schema ->
            schema
                .withArrayProperty("fields")
                .addObject()
                .put("id", 100)
                .put("name", "other")
                .put("type", "long")
                .put("required", false));
    String json = "{\"robot\": \"a\", \"value\": 1, \"other\": 2}";
    assertThat(cluster.write(1, table, "w:1", json).status()).isEqualTo(200);
    dropValue();
    cluster.changeSchema(
        "changed", name, schema -> ((ObjectNode) schema.at("/fields/3")).put("name", "value"));

    assertThat(cluster.write(1, table, "w:1", json).json().at("/parts/0/duplicate").asBoolean())
        .isTrue();
    assertThat(cluster.write(1, table, "w:2", json).text()).contains("given twice");
  }

  @Test
  void aRepeatIsADuplicateThoughItsWriterKnewItsNameAsAFormerOne() throws Exception {
    cluster.addColumn("changed", name, "note");
    cluster.changeSchema(
        "changed", name, schema -> ((ObjectNode) schema.at("/fields/4")).put("name", "old"));
    writer.reloadLayout();
    cluster.changeSchema(
        "changed",
        name,
        schema ->
            schema
                .withArrayProperty("fields")
                .addObject()
                .put("id", 101)
                .put("name", "note")
                .put("type", "string")
                .put("required", false));
    var rows = ROBOTS.stream().map(robot -> Map.of("robot", robot, "note", "x")).toList();
    try (FirthClient other = cluster.client(1, null)) {
      other.table(table).write("w:1", rows).join();
    }

    assertThat(writer.write("w:1", rows).join().duplicateRows()).isEqualTo(rows.size());
    assertThatThrownBy(writer.write("w:1", List.of(Map.of("robot", ROBOTS.getFirst())))::join)
        .hasMessageContaining("other rows");
  }

  @Test
  void aFormerNameWorksAfterItsRenameWasUndone() throws Exception {
    assertThat(cluster.write(1, table, "w:1", TestCluster.row("a", 1)).status()).isEqualTo(200);
    int first = writer.layout().schemaId();
    cluster.changeSchema(
        "changed", name, schema -> ((ObjectNode) schema.at("/fields/1")).put("name", "speed"));
    update("{\"action\": \"set-current-schema\", \"schema-id\": %d}".formatted(first));

    assertThat(cluster.write(1, table, "w:2", "{\"robot\": \"a\", \"speed\": 2}").status())
        .isEqualTo(200);
  }

  @Test
  void aSchemaThatIsNotYetCurrentTakesNoRowsThatTheCurrentOneWouldCut() throws Exception {
    cluster.changeSchema(
        "changed",
        name,
        schema ->
            schema
                .withArrayProperty("fields")
                .addObject()
                .put("id", 100)
                .put("name", "n")
                .put("type", "int")
                .put("required", false));
    ObjectNode described =
        (ObjectNode) cluster.sendAsNode("GET", "/api/tables/" + table, "").json();
    update(
        "{\"action\": \"add-schema\", \"schema\": %s}"
            .formatted(
                described
                    .get("schema")
                    .toString()
                    .replaceFirst("(\"id\":100,.*?)\"int\"", "$1\"long\"")));
    RowWriter row = new RowWriter(16);
    int bitmap = row.putBitmap(3);
    row.setPresent(bitmap, 0);
    row.putString("a");
    row.setPresent(bitmap, 2);
    row.putLong(5_000_000_001L);
    Share share =
        new Share(
            writer.layout().table(),
            writer.layout().bucketOf("a"),
            "w:1",
            Place.ALONE,
            described.get("schema_id").asInt() + 1,
            1,
            row.bytes());

    assertThat(BareShares.send(cluster, share))
        .isInstanceOfSatisfying(
            Answer.Refusal.class,
            refusal -> assertThat(refusal.code()).isEqualTo(ErrorCode.CONFLICT));
    update("{\"action\": \"set-current-schema\", \"schema-id\": %d}".formatted(share.schemaId()));
    assertThat(BareShares.send(cluster, share)).isInstanceOf(Answer.Ack.class);
  }

  @Test
  void openWritersTakeANewColumnAtOnce() throws Exception {
    RowsBuilder builder = new RowsBuilder(writer.layout()).add(Map.of("robot", "a"));
    try (FlightWriter flight = new FlightWriter(cluster, 1, null, table, "robot", "note")) {
      for (int n = 0; n < 5; n++) {
        flight.send("early:" + n, "a");
        assertThat(flight.read().at("/error/code").asText()).isEqualTo("invalid");
      }
      cluster.addColumn("changed", name, "note");

      flight.send("late", "a");
      assertThat(flight.read().has("parts")).isTrue();
    }
    builder.add(Map.of("robot", "a", "note", "new"));
    assertThat(writer.write(builder.build()).join().parts().getFirst().rows()).isEqualTo(2);
  }

  @Test
  void aSpreadShareThatWasMadeBeforeADoublingIsTaken() throws Exception {
    Rows rows =
        writer.encode(ROBOTS.stream().map(r -> Map.<String, Object>of("robot", r)).toList());
    Rows.Part part = rows.parts().getFirst();
    update("{\"action\": \"set-properties\", \"updates\": {\"firth.buckets\": \"8\"}}");

    Answer answer =
        BareShares.send(
            cluster,
            new Share(
                    rows.layout().table(),
                    0,
                    "w:1",
                    Place.ALONE,
                    rows.layout().schemaId(),
                    part.rowCount(),
                    part.bytes())
                .asSpread());

    assertThat(((Answer.Ack) answer).parts().stream().mapToInt(Answer.Ack::rows).sum())
        .isEqualTo(ROBOTS.size());
  }

  private Rows encodedOnly(Map<String, Object> row) {
    Rows rows = writer.encode(List.of(row));
    return Rows.encoded(rows.layout(), rows.parts());
  }

  private void dropValue() throws Exception {
    cluster.changeSchema("changed", name, schema -> schema.withArrayProperty("fields").remove(1));
  }

  private void update(String updates) throws Exception {
    String body = "{\"requirements\": [], \"updates\": [%s]}".formatted(updates);
    assertThat(
            cluster
                .sendAsNode("POST", "/iceberg/v1/namespaces/changed/tables/" + name, body)
                .status())
        .isEqualTo(200);
  }
}
