package dev.firth.node;

import static dev.firth.node.SampleStore.LOGGED;
import static dev.firth.node.SampleStore.TAGGED;
import static dev.firth.node.SampleStore.WIDENED;
import static dev.firth.node.SampleStore.WRITES;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.firth.runtime.Json;
import dev.firth.runtime.ManualLoop;
import dev.firth.store.Listed;
import dev.firth.store.Storage;
import dev.firth.tables.Head;
import dev.firth.tables.iceberg.Keys;
import dev.firth.wire.Answer;
import dev.firth.wire.Place;
import dev.firth.wire.Share;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.OffsetDateTime;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.Table;
import org.apache.iceberg.data.Record;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A node must find everything in the {@link SampleStore} as each release wrote it. Never write a
 * kept store again: if this fails, an upgrade would fail too. To keep a new release's, copy {@code
 * target/sample-store.jsonl}.
 */
@Tag("slow")
final class EarlierStoresTest {
  @ParameterizedTest
  @ValueSource(strings = {"0.1.0", "0.2.0", "0.3.0", "0.4.0", "0.5.0", "0.6.0"})
  void aNodeFindsEverythingThatAReleaseStored(String release) throws IOException {
    findEverything(
        StoreDump.read(Path.of("src/test/resources/stores", release + ".jsonl")),
        release.compareTo("0.4.0") >= 0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"0.1.0", "0.2.0", "0.3.0", "0.4.0", "0.5.0", "0.6.0"})
  void anOldImportOfAReleaseCommitsNoFileThatASearchForOrphansMayHavePicked(String release)
      throws IOException {
    StoreDump dump = StoreDump.read(Path.of("src/test/resources/stores", release + ".jsonl"));
    ManualLoop loop = new ManualLoop(2, dump.lastModifiedMs() + 4 * 24 * 3_600_000);
    var store = dump.restore(loop::wallMs);
    byte[] plan = store.get("imports/plans/open").join().orElseThrow().bytes();
    String folder = "/" + Json.read(plan, JsonNode.class).path("nonce").asText() + "/";
    List<String> orphans =
        store.list("tables/", "").join().stream()
            .map(Listed::key)
            .filter(key -> key.contains(folder))
            .toList();
    assertThat(orphans).anyMatch(key -> key.endsWith(".parquet"));
    LoneNode node = new LoneNode("upgraded", loop, store);

    finishImport(node);
    store.delete(orphans).join();
    loop.advance(10 * LoneNode.GRACE_MS);

    assertThat(numbers(current(node.load("history")))).containsExactlyInAnyOrder(100L, 101L, 102L);
  }

  /**
   * That release refuses a head of any format but 1, and serves the catalog though it cannot join.
   */
  @Test
  void noHeadIsLeftThatALateNodeOfTheFirstReleaseCouldChange() throws IOException {
    StoreDump dump = StoreDump.read(Path.of("src/test/resources/stores/0.1.0.jsonl"));
    ManualLoop loop = new ManualLoop(2, dump.lastModifiedMs());
    var store = dump.restore(loop::wallMs);
    var _ = new LoneNode("upgraded", loop, store);

    Storage storage = new Storage(loop, store);
    assertThat(loop.await(storage.list(Keys.HEADS)))
        .isNotEmpty()
        .map(head -> loop.await(storage.get(head.key())).orElseThrow().bytes())
        .allMatch(head -> Json.read(head, Head.class).format() > 1);
  }

  @Test
  void aNodeFindsEverythingThatThisCodeStores() throws IOException {
    StoreDump dump = SampleStore.write();
    dump.write(Path.of("target/sample-store.jsonl"));
    findEverything(dump, true);
  }

  /** Writes that have no digests cannot be compared, so their repeats are refused. */
  private static void findEverything(StoreDump dump, boolean hasDigests) {
    ManualLoop loop = new ManualLoop(2, dump.lastModifiedMs() + 3_600_000);
    LoneNode node = new LoneNode("upgraded", loop, dump.restore(loop::wallMs));
    assertThat(node.catalog("GET namespaces/fleet", "").at("/properties/owner").asText())
        .isEqualTo("depot");
    assertThat(node.catalog("GET namespaces/fleet/tables", "").findValuesAsText("name"))
        .containsExactly("events", "history");
    expectEvents(node, LOGGED);

    loop.advance(15_000);
    expectEvents(node, WRITES);
    expectRepeats(node, hasDigests ? 0 : WRITES, WRITES);
    assertThat(node.write("events", SampleStore.id(WRITES), SampleStore.row(WRITES)).duplicate())
        .isFalse();

    // Every collector gets its turns at the store, and must leave all that matters.
    loop.advance(30 * LoneNode.GRACE_MS);
    expectRepeats(node, hasDigests ? 0 : WRITES, WRITES + 1);
    finishImport(node);
    loop.advance(10 * LoneNode.GRACE_MS);
    expectEvents(node, WRITES + 1);
    assertThat(numbers(current(node.load("history")))).containsExactly(100L, 101L, 102L);
  }

  private static void expectEvents(LoneNode node, int writes) {
    Table table = node.load("events");
    List<Record> rows = current(table);
    assertThat(numbers(rows)).isEqualTo(below(writes));
    rows.forEach(EarlierStoresTest::expectValues);
    rows.stream()
        .collect(Collectors.groupingBy(row -> row.getField("_bucket")))
        .forEach(
            (_, bucket) -> assertThat(column(bucket, "_offset")).isEqualTo(below(bucket.size())));
    assertThat(numbers(LoneNode.rows(table, table.snapshot("early").snapshotId())))
        .isEqualTo(below(TAGGED));
    assertThat(table.snapshots()).hasSizeGreaterThanOrEqualTo(LOGGED / 2);
    for (Snapshot version : table.snapshots()) {
      assertThat(numbers(LoneNode.rows(table, version.snapshotId())))
          .isEqualTo(below(Integer.parseInt(version.summary().get("total-records"))));
    }
  }

  private static void expectValues(Record row) {
    long n = (Long) row.getField("n");
    assertThat(row.getField("robot")).isEqualTo("r" + n % 5);
    assertThat(row.getField("ts"))
        .isEqualTo(OffsetDateTime.parse("2023-11-1" + n % 2 + "T12:00:00Z"));
    assertThat(row.getField("price")).isEqualTo(new BigDecimal(n + ".25"));
    assertThat(row.getField("path")).isEqualTo(Arrays.asList(n + 0.5, null));
    assertThat(row.getField("added")).isEqualTo(n < WIDENED ? null : "é" + n);
  }

  private static void expectRepeats(LoneNode node, int refused, int writes) {
    for (int n = 0; n < refused; n++) {
      Share repeat = node.share("events", SampleStore.id(n), Place.ALONE, SampleStore.row(n));
      assertThat(node.loop.await(node.submit(repeat)))
          .as(SampleStore.id(n))
          .isInstanceOfSatisfying(
              Answer.Refusal.class,
              refusal -> assertThat(refusal.message()).contains("cannot be compared"));
    }
    for (int n = refused; n < writes; n++) {
      assertThat(node.write("events", SampleStore.id(n), SampleStore.row(n)).duplicate())
          .as(SampleStore.id(n))
          .isTrue();
    }
  }

  private static void finishImport(LoneNode node) {
    assertThat(node.imports("POST done/commit", "").path("rows").asInt()).isEqualTo(1);
    assertThat(numbers(current(node.load("history")))).containsExactly(100L);
    assertThat(node.imports("POST open/parts/1/attempts", "").path("input").asText())
        .isEqualTo("b");
    assertThat(node.work("open", 0, -1)).as("a second attempt at the reported part").isFalse();
    assertThat(node.work("open", 1, 102)).isTrue();
    assertThat(node.imports("POST open/commit", "").path("rows").asInt()).isEqualTo(2);
  }

  private static List<Record> current(Table table) {
    return LoneNode.rows(table, table.currentSnapshot().snapshotId());
  }

  private static List<Long> numbers(List<Record> rows) {
    return column(rows, "n");
  }

  private static List<Long> column(List<Record> rows, String name) {
    return rows.stream().map(row -> (Long) row.getField(name)).sorted().toList();
  }

  private static List<Long> below(int end) {
    return LongStream.range(0, end).boxed().toList();
  }
}
