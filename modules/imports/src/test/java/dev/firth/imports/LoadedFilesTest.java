package dev.firth.imports;

import static dev.firth.imports.Jobs.json;
import static dev.firth.imports.Jobs.refused;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.firth.runtime.Json;
import dev.firth.store.Checksums;
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.iceberg.SchemaParser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A table remembers the files that it has loaded, and a commit does not add one again unasked. */
class LoadedFilesTest {
  private static final String STREAMS = ", 'properties': {'firth.bucket-key': 'day'}";

  private final Jobs jobs = new Jobs();
  private final TestNode node = jobs.node;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'s3://lake/a'",
        "['s3://lake/c', 's3://lake/a']",
        "{'uri': 's3://lake/a', 'etag': 'other'}",
        "[{'start': 0, 'file': {'uri': '/latest/a', 'resolved': 's3://lake/a'}}]"
      })
  void anOverlapIsRefusedByNameUnlessItIsAskedFor(String input) {
    jobs.create(STREAMS);
    jobs.load("monday", "'inputs': [['s3://lake/a', 's3://lake/b']]", "mon");

    refused(() -> jobs.load("tuesday", "'inputs': [" + input + "]", "tue"), "s3://lake/a");
    jobs.load("wednesday", "'inputs': ['s3://lake/d']", "wed");
    assertThat(jobs.rows()).isEqualTo(2);
    node.ask("POST tuesday/commit?append=true");
    assertThat(jobs.rows()).isEqualTo(3);
  }

  @Test
  void theRecordOutlastsASearchForOrphansButNotAPurge() {
    jobs.create("");
    jobs.load("monday", "'inputs': ['s3://lake/a']", "mon");

    jobs.store.delete(jobs.keys("tables/.*(?<!parquet|avro|metadata.json)")).join();

    assertThat(ask("'s3://lake/b', 's3://lake/a'").path("loaded")).hasToString("[1]");
    node.catalog("DELETE", "/fleet/tables/history?purgeRequested=true", json("{}"));
    node.tables.start();
    jobs.loop.advance(4 * TestNode.GRACE_MS);
    assertThat(jobs.keys(".*/_loaded/.*")).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"s3, s3a", "s3a, s3", "s3n, s3a"})
  void anObjectIsOneFileUnderEachOfItsSchemes(String first, String second) {
    jobs.create("");
    jobs.load("first", "'inputs': ['%s://lake/a']".formatted(first), "mon");

    String again = "'inputs': [{'uri': '%s://lake/a'}]".formatted(second);
    refused(() -> jobs.load("again", again, "mon"), "s3://lake/a");
    assertThat(ask("'gs://lake/a', '%s://lake/a'".formatted(second)).path("loaded"))
        .hasToString("[1]");
    assertThat(jobs.rows()).isOne();
  }

  @ParameterizedTest
  @ValueSource(strings = {"'inputs': [17]", "'fingerprint': 'night 42'"})
  void aPlanThatNamesNoFilesCountsAsOne(String fields) {
    jobs.create("");
    jobs.load("first", fields, "mon");

    refused(() -> jobs.load("again", fields, "mon"), "the same inputs or fingerprint");
    jobs.load("next", fields.replace("17", "18").replace("42", "43"), "tue");
    assertThat(jobs.rows()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void ofTwoImportsThatRaceOnTwoNodesBothCommitOnlyWithoutAnOverlap(boolean overlap) {
    jobs.create("");
    TestNode other = new TestNode(jobs.loop, jobs.store);
    jobs.prepare("one", "'inputs': [['/a', '/b']]", "mon");
    jobs.prepare("two", "'inputs': [['/c', '%s']]".formatted(overlap ? "/b" : "/d"), "tue");
    // It has checked its files against a table that has had none.
    CompletableFuture<Void> pause = node.store.holdWrites("catalog/");
    CompletableFuture<JsonNode> slow = node.start("POST one/commit", "");
    jobs.loop.advance(3_000);

    other.ask("POST two/commit");
    pause.complete(null);

    if (overlap) {
      refused(() -> jobs.loop.await(slow), "/b");
    } else {
      jobs.loop.await(slow);
    }
    assertThat(jobs.rows()).isEqualTo(overlap ? 1 : 2);
    assertThat(ask("'/a', '/c'").path("loaded")).hasToString(overlap ? "[1]" : "[0,1]");
  }

  @Test
  void aTableThatAnImportMadeTakesMoreOnlyIfThePlanSaysHow() {
    jobs.load("first", "'inputs': ['/a'], 'schema': " + SchemaParser.toJson(Jobs.SCHEMA), "mon");

    refused(() -> jobs.load("silent", "", "tue"), "was made by import first");
    refused(() -> jobs.load("old", "'new_files': true, 'inputs': ['/a']", "tue"), "/a");
    jobs.load("new", "'new_files': true, 'inputs': ['/b']", "tue");
    jobs.load("more", "'append': true", "wed");
    assertThat(jobs.rows()).isEqualTo(3);
  }

  @Test
  void aPlanForNewFilesMustNameSome() {
    jobs.create("");

    refused(() -> jobs.load("a", "'new_files': true, 'inputs': ['in/a']", "mon"), "absolute paths");
    refused(() -> jobs.load("b", "'new_files': true", "mon"), "absolute paths");
    jobs.load("c", "'new_files': true, 'fingerprint': 'monday'", "mon");
    assertThat(jobs.rows()).isOne();
  }

  @ParameterizedTest
  @ValueSource(strings = {"['/a', 'in/b']", "[{'uri': '/a'}, 'in/b']"})
  void aPlanForNewFilesMayNotMixInARelativePath(String input) {
    jobs.create("");

    refused(() -> jobs.load("a", "'new_files': true, 'inputs': [" + input + "]", "mon"), "in/b");
  }

  @Test
  void noPlanThatReliesOnItsInputsMayMixInARelativePath() {
    jobs.create("");

    refused(() -> jobs.load("a", "'inputs': [['/a', 'in/b']]", "mon"), "in/b");
    jobs.load("b", "'inputs': [['/a', 'in/b']], 'append': true", "mon");
  }

  @Test
  void anEarlierReleasesPlanWithMixedInputsCanBeSentAgain() {
    jobs.create("");
    String plan = "{'table': 'fleet.history', 'parts': 1, 'inputs': [['/a', '%s']]%s}";
    node.ask("PUT old", json(plan.formatted("in/b", ", 'append': true")));
    String key = "imports/plans/old";
    ObjectNode old = Json.read(jobs.store.get(key).join().orElseThrow().bytes(), ObjectNode.class);
    old.remove(List.of(Checksums.JSON_FIELD, "safe_defaults"));
    old.withObject("/request").remove("append");
    jobs.store.put(key, Unpooled.wrappedBuffer(Json.write(old))).join();
    TestNode upgraded = new TestNode(jobs.loop, jobs.store);

    JsonNode again = upgraded.ask("PUT old", json(plan.formatted("in/b", "")));

    assertThat(again.path("state").asText()).isEqualTo("open");
    refused(() -> upgraded.ask("PUT old", json(plan.formatted("/in/b", ""))), "other inputs");
    refused(() -> upgraded.ask("PUT new", json(plan.formatted("in/b", ""))), "in/b");
    refused(() -> upgraded.ask("POST old/amend", json("{'inputs': [['/a', 'in/c']]}")), "in/c");
  }

  @Test
  void aPlanThatNamesNothingIsRepeatedOnlyOnRequest() {
    jobs.create(STREAMS);
    jobs.load("first", "", "mon");

    refused(() -> jobs.load("again", "", "mon"), "append");
    node.ask("POST again/commit?append=true");

    assertThat(jobs.rows()).isEqualTo(2);
  }

  @Test
  void aPlanOfAnEarlierReleaseKeepsItsDefaults() {
    jobs.create(STREAMS);
    jobs.load("first", "", "mon");
    node.ask("PUT old", json("{'table': 'fleet.history', 'parts': 1}"));
    String key = "imports/plans/old";
    ObjectNode plan = Json.read(jobs.store.get(key).join().orElseThrow().bytes(), ObjectNode.class);
    plan.remove(List.of(Checksums.JSON_FIELD, "safe_defaults"));
    jobs.store.put(key, Unpooled.wrappedBuffer(Json.write(plan))).join();
    TestNode upgraded = new TestNode(jobs.loop, jobs.store);

    JsonNode attempt = upgraded.ask("POST old/parts/0/attempts").path("attempt");
    upgraded.ask("PUT old/parts/0", Map.of("attempt", attempt, "files", List.of()));

    assertThat(upgraded.ask("POST old/commit").path("state").asText()).isEqualTo("committed");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, SentFiles.MOST_AT_ONCE})
  void aFileThatWasSentAsWritesIsKnownByItsAlias(int sent) {
    jobs.create(STREAMS);
    List<String> aliases = IntStream.range(0, sent).mapToObj(Integer::toString).toList();
    node.ask("POST fleet.history/sent-files", Map.of("aliases", aliases));

    String files = "{'uri': '/a', 'aliases': ['x']}, {'uri': '/b', 'aliases': ['0']}";
    assertThat(ask(files).path("changed")).hasToString("[1]");
  }

  @Test
  void anAliasThatArrivesAfterThePlanRefusesTheCommitUnlessItIsShared() {
    String inputs = "'inputs': [{'uri': '/%s/a', '%s': ['x']}]";
    jobs.create("");
    jobs.prepare("moved", inputs.formatted("day=2", "aliases"), "tue");
    jobs.load("first", inputs.formatted("day=1", "shared_aliases"), "mon");

    refused(() -> node.ask("POST moved/commit"), "by another path");
    jobs.load("twin", inputs.formatted("day=3", "shared_aliases"), "wed");
    assertThat(jobs.rows()).isEqualTo(2);
  }

  @Test
  void anExplicitFalseGuardsAStreamingTable() {
    jobs.create(STREAMS);
    jobs.load("first", "'append': false", "mon");

    refused(() -> jobs.load("again", "'append': false", "mon"), "has been loaded before");
  }

  @Test
  void theLatestVersionOfAFileIsTheOneThatCounts() {
    jobs.create("");
    jobs.load("first", "'inputs': [[{'uri': '/a', 'size': 1}, {'uri': '/b', 'etag': 'x'}]]", "mon");
    String now = "'/c', {'uri': '/a', 'size': 2}, {'uri': '/b', 'etag': 'x', 'modified_ms': 9}";
    assertThat(ask(now).path("changed")).hasToString("[1]");

    jobs.load("again", "'append': true, 'inputs': [{'uri': '/a', 'size': 2}]", "mon");

    assertThat(ask(now).path("changed")).hasToString("[]");
    assertThat(ask(now).path("loaded")).hasToString("[1,2]");
  }

  @Test
  void anAbortedImportAndADroppedTableLeaveNothingToRemember() {
    jobs.create("");
    jobs.prepare("given-up", "'inputs': ['/a']", "mon");
    node.ask("POST given-up/abort");
    jobs.load("first", "'inputs': ['/a']", "mon");

    node.table("DELETE");
    jobs.create("");

    jobs.load("second", "'inputs': ['/a']", "mon");
    assertThat(jobs.rows()).isOne();
  }

  @Test
  void manySmallImportsLeaveFewObjects() {
    jobs.create("");
    for (int i = 0; i < 20; i++) {
      jobs.load("i" + i, "'inputs': ['/f%d']".formatted(i), "mon");
    }
    jobs.loop.advance(5_000);

    assertThat(jobs.keys(".*/_loaded/.*")).hasSizeBetween(2, 5);
    assertThat(ask("'/f0', '/f7', '/f19', '/f20'").path("loaded")).hasToString("[0,1,2]");
  }

  @ParameterizedTest
  @CsvSource({"json, true", "json, false", "run, true", "run, false"})
  void aDamagedRecordIsNotTakenForAnEmptyOne(String kind, boolean lost) {
    jobs.create("");
    jobs.load("first", "'inputs': ['/a']", "mon");
    String key = jobs.keys(".*/_loaded/.*" + kind).getFirst();
    byte[] bytes = jobs.store.get(key).join().orElseThrow().bytes().clone();
    bytes[11] ^= 1;
    (lost ? jobs.store.delete(List.of(key)) : jobs.store.put(key, Unpooled.wrappedBuffer(bytes)))
        .join();

    refused(() -> jobs.load("again", "'inputs': ['/a']", "mon"), key);
    assertThat(jobs.rows()).isOne();
  }

  @Test
  void theFilesThatThePreviousReleaseLoadedAreFoundThroughItsClaims() {
    jobs.create(STREAMS);
    jobs.load("first", "'inputs': [[{'file': {'uri': '/a', 'size': 1}}]]", "mon");
    jobs.load("second", "'inputs': ['/b']", "mon");
    jobs.prepare("given-up", "'inputs': ['/c']", "mon");
    node.ask("POST given-up/abort");
    jobs.prepare("next", "'inputs': ['/d']", "tue");
    jobs.prepare("again", "'inputs': ['/b']", "tue");
    TestNode upgraded = upgraded("first", "second", "given-up");

    refused(() -> upgraded.ask("POST again/commit"), "/b");
    upgraded.ask("POST next/commit");

    assertThat(ask(upgraded, "'/a', '/b', '/c', '/d'").path("loaded")).hasToString("[0,1,3]");
  }

  @Test
  void soAreThoseOfARetryWhoseClaimStayedWithAnAbortedImport() {
    jobs.create("");
    jobs.prepare("killed", "'inputs': [['/a', '/b']]", "mon");
    jobs.load("retry", "'inputs': ['/a']", "mon");
    node.ask("POST killed/abort");

    assertThat(ask(upgraded("killed"), "'/a', '/b'").path("loaded")).hasToString("[0]");
  }

  @Test
  void soAreThoseOfReleasesThatMadeNoClaims() {
    jobs.create("");
    jobs.load("first", "'inputs': ['/a']", "mon");

    assertThat(ask(upgraded(), "'/a', '/b'").path("loaded")).hasToString("[0]");
  }

  @Test
  void aFileThatAnEarlierReleaseMayHaveLoadedThroughALinkIsNotTakenForNew() {
    String file = "{'uri': '%s', 'size': 9, 'modified_ms': %d}";
    jobs.create("");
    jobs.load("first", "'inputs': [" + file.formatted("/latest/a", 1) + "]", "mon");

    TestNode upgraded = upgraded("first");
    String others = file.formatted("/mon/a", 1) + ", " + file.formatted("/tue/a", 2);

    assertThat(ask(upgraded, others).path("loaded")).hasToString("[0]");
    assertThat(ask(upgraded, others).path("changed")).hasToString("[0]");
    assertThat(ask(upgraded, others + ", " + file.formatted("/latest/a", 1)).path("loaded"))
        .as("while the loaded file is still there")
        .hasToString("[2]");
  }

  /** A new node on the store as an earlier release would have left it, with these claims. */
  private TestNode upgraded(String... claims) {
    jobs.loop.advance(5_000);
    node.stop();
    String headKey = "catalog/tables/fleet/history";
    ObjectNode head =
        Json.read(jobs.store.get(headKey).join().orElseThrow().bytes(), ObjectNode.class);
    head.remove(Checksums.JSON_FIELD);
    head.withObjectProperty("table").remove("imported");
    jobs.store.put(headKey, Unpooled.wrappedBuffer(Json.write(head))).join();
    jobs.store.delete(jobs.keys(".*/_loaded/.*")).join();
    for (String id : claims) {
      byte[] claim = Json.write(Map.of("format", 1, "id", id));
      String key = "imports/loads/" + head.at("/table/uuid").asText() + "/" + id;
      jobs.store.put(key, Unpooled.wrappedBuffer(claim)).join();
    }

    return new TestNode(jobs.loop, jobs.store);
  }

  private JsonNode ask(String files) {
    return ask(node, files);
  }

  private static JsonNode ask(TestNode asked, String files) {
    return asked.ask("POST fleet.history/loaded-files", json("{'files': [" + files + "]}"));
  }
}
