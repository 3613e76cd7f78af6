package dev.firth.tables;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.firth.runtime.Json;
import dev.firth.runtime.api.ApiResponse;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the catalog makes of hand-written changes to a streaming table's definition. */
final class DefinitionRulesTest {
  private static final String TABLES = "v1/namespaces/fleet/tables";
  private static final String COLUMNS =
      """
      {"id": 1, "name": "k", "type": "string", "required": true},
      {"id": 2, "name": "n", "type": "int", "required": false},
      {"id": 3, "name": "s", "required": false, "type": {"type": "struct", "fields": [
        {"id": 6, "name": "x", "type": "long", "required": false}]}},
      {"id": 4, "name": "xs", "required": false, "type": {"type": "list",
        "element-id": 7, "element": "long", "element-required": false}},
      {"id": 5, "name": "m", "required": false, "type": {"type": "map", "key-id": 8, "key": "string",
        "value-id": 9, "value": "long", "value-required": false}}""";
  private static final String STREAMS =
      "{\"action\": \"set-properties\", \"updates\": {\"firth.bucket-key\": \"k\"}}";

  private final TestCluster cluster = new TestCluster(1, 1);

  @BeforeEach
  void createPlainTable() {
    cluster.create(1);
    assertThat(
            post(
                    TABLES,
                    "{\"name\": \"t\", \"schema\": {\"type\": \"struct\", \"fields\": [%s]}}"
                        .formatted(COLUMNS))
                .status())
        .isEqualTo(200);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "2 100 identity p",
        "2 2 identity p",
        "2 1000 identity p;1 1000 identity q",
        "2 1000 identity a-b;1 1001 identity a_x2Db",
        "3 1000 void p"
      })
  void aSpecThatNoFlushCouldWriteIsRefused(String fields) {
    commit(STREAMS);

    assertThat(refusal(spec(fields))).containsIgnoringCase("partition");
    commit(spec("2 1000 identity a-b;1 1001 identity other"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"\"element-id\":7", "\"value-id\":9"})
  void theMembersOfAListOrAMapKeepTheirIds(String member) {
    commit(STREAMS);

    assertThat(refusal(schema(text -> text.replace(member, member + "0")))).contains("a new ID");
  }

  @Test
  void noOtherColumnMayTakeANameOfTheKey() {
    commit(STREAMS);
    commit(schema(text -> text.replace("\"name\":\"k\"", "\"name\":\"robot\"")));

    assertThat(refusal(schema(text -> text.replace("\"name\":\"n\"", "\"name\":\"k\""))))
        .contains("bucket key has had");
  }

  @Test
  void aSchemaIdCannotComeToStandForOtherColumns() {
    commit(STREAMS);
    String first = backToCurrentSchema();
    commit(schema(text -> text.replace("\"name\":\"n\"", "\"name\":\"count\"")));
    int last = metadata().path("current-schema-id").asInt();
    commit(first);

    String other = schema(text -> text.replace("\"name\":\"n\"", "\"name\":\"number\""));
    assertThat(
            refusal(
                "{\"action\": \"remove-schemas\", \"schema-ids\": [%d]}, %s"
                    .formatted(last, other.replace("-1}", last + "}"))))
        .contains("cannot be removed");
  }

  @Test
  void aPartitionColumnThatWasDroppedBeforeTheStreamsBeganDoesNotFreezeTheTable() {
    commit(spec("2 1000 identity n"));
    commit("{\"action\": \"set-default-spec\", \"spec-id\": 0}");
    commit(schema(text -> text.replaceFirst("\\{\"id\":2,.*?},", "")));
    commit(STREAMS);

    commit(schema(text -> text.replace("\"name\":\"x\"", "\"name\":\"y\"")));
    assertThat(metadata().at("/properties/firth.revision").asText()).isEqualTo("2");
  }

  @Test
  void theRevisionRisesWithEachChangeOfSchemaOrSpecAndWithNothingElse() {
    commit(STREAMS);
    String first = backToCurrentSchema();
    List<String> seen = new ArrayList<>();
    for (String update :
        List.of(
            "{\"action\": \"set-properties\", \"updates\": {\"firth.revision\": \"9\"}}",
            schema(text -> text.replace("\"name\":\"n\"", "\"name\":\"count\"")),
            first,
            spec("2 1000 identity p"),
            "{\"action\": \"remove-properties\", \"removals\": [\"firth.revision\"]}")) {
      commit(update);
      seen.add(metadata().at("/properties/firth.revision").asText("1"));
    }

    assertThat(seen).containsExactly("1", "2", "3", "4", "4");
  }

  /** Each field is its source's ID, its own, its transform and its name. */
  private static String spec(String fields) {
    String json =
        Arrays.stream(fields.split(";", -1))
            .map(
                field ->
                    "{\"source-id\": %s, \"field-id\": %s, \"transform\": \"%s\", \"name\": \"%s\"}"
                        .formatted((Object[]) field.split(" ", -1)))
            .collect(Collectors.joining(","));
    return """
        {"action": "add-spec", "spec": {"spec-id": 0, "fields": [%s]}},
        {"action": "set-default-spec", "spec-id": -1}"""
        .formatted(json);
  }

  private String schema(UnaryOperator<String> change) {
    JsonNode table = metadata();
    JsonNode current =
        table
            .path("schemas")
            .valueStream()
            .filter(s -> s.path("schema-id").equals(table.path("current-schema-id")))
            .findAny()
            .orElseThrow();
    return """
        {"action": "add-schema", "schema": %s},
        {"action": "set-current-schema", "schema-id": -1}"""
        .formatted(change.apply(current.toString()));
  }

  private String backToCurrentSchema() {
    return "{\"action\": \"set-current-schema\", \"schema-id\": %s}"
        .formatted(metadata().path("current-schema-id"));
  }

  private JsonNode metadata() {
    return Json.read(cluster.node(0).call("GET", TABLES + "/t", Map.of()).body(), JsonNode.class)
        .path("metadata");
  }

  private void commit(String updates) {
    ApiResponse answer = update(updates);
    assertThat(answer.status())
        .as(new String(answer.body(), StandardCharsets.UTF_8))
        .isEqualTo(200);
  }

  private String refusal(String updates) {
    ApiResponse answer = update(updates);
    assertThat(answer.status()).isEqualTo(400);
    return new String(answer.body(), StandardCharsets.UTF_8);
  }

  private ApiResponse update(String updates) {
    return post(TABLES + "/t", "{\"requirements\": [], \"updates\": [%s]}".formatted(updates));
  }

  private ApiResponse post(String path, String json) {
    return cluster
        .node(0)
        .call("POST", path, Json.read(json.getBytes(StandardCharsets.UTF_8), JsonNode.class));
  }
}
