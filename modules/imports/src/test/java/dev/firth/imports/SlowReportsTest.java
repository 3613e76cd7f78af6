package dev.firth.imports;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.firth.rows.RowSchema;
import dev.firth.rows.TextRows;
import dev.firth.runtime.Futures;
import dev.firth.runtime.ManualLoop;
import dev.firth.store.Listed;
import dev.firth.store.MemoryStore;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Reports that take minutes, and are sent to one node after another. */
class SlowReportsTest {
  private static final Schema SCHEMA =
      new Schema(Types.NestedField.optional(1, "n", Types.LongType.get()));
  private static final String REPORT = "PUT night/parts/0";
  private static final String HAND_IN = "POST night/parts/0/files";
  private static final String WAIT = "?wait_ms=10000";

  private final ManualLoop loop = new ManualLoop(0);
  private final MemoryStore store = new MemoryStore(loop::wallMs);
  private final List<TestNode> nodes =
      IntStream.range(0, 3).mapToObj(_ -> new TestNode(loop, store)).toList();
  private final TestNode a = nodes.get(0);
  private final TestNode b = nodes.get(1);
  private JsonNode attempt;

  @BeforeEach
  void plan() {
    a.ask("PUT night", ImportsTest.creating(1));
    attempt = a.ask("POST night/parts/0/attempts");
  }

  @Test
  void everyNodeTellsTheProgressAndOnlyOneDoesTheWork() {
    nodes.forEach(node -> node.store.forwardReadMs = 20_000);
    Report report = report(write(1_000));

    List<Integer> checked = new ArrayList<>();
    JsonNode answer;
    do {
      answer = nodes.get(checked.size() % 3).ask(REPORT + WAIT, report);
      checked.add(answer.path("checked").asInt(1_000));
    } while (answer.has("copied"));

    assertThat(answer.path("accepted").asBoolean()).isTrue();
    assertThat(checked).isSorted().contains(0, 256, 512, 768);
    assertThat(b.store.copies + nodes.get(2).store.copies).isZero();
    assertThat(a.store.copies).isEqualTo(1_000);
  }

  @Test
  void aReportThatIsSentToAllNodesAtOnceIsDoneOnce() {
    Report report = report(write(100));

    List<JsonNode> answers = loop.await(Futures.map(nodes, node -> node.start(REPORT, report)));

    assertThat(answers).allMatch(answer -> answer.path("accepted").asBoolean());
    assertThat(nodes.stream().mapToInt(node -> node.store.copies).sum()).isEqualTo(100);
  }

  @Test
  void anotherNodeGoesOnWhereADeadOneStopped() {
    Report report = report(write(2_000));
    var _ = a.start(REPORT, report);
    while (keys("/_imported/").size() < 1_000) {
      loop.advance(10);
    }
    a.store.dead = true;
    loop.advance(1_000);
    long made = keys("/_imported/").stream().filter(key -> key.endsWith(".parquet")).count();

    assertThat(b.ask(REPORT, report).path("accepted").asBoolean()).isTrue();

    assertThat(b.store.copies).isPositive().isEqualTo(2_000 - made);
    assertThat(b.ask("POST night/commit").path("rows").asInt()).isEqualTo(2_000);
  }

  @Test
  void filesThatWereHandedInAreNeitherReadNorCopiedAgain() {
    List<String> files = write(30);
    assertThat(a.ask(HAND_IN, report(files.subList(0, 20))).path("files").asInt()).isEqualTo(20);
    assertThat(a.ask("GET night").path("missing")).hasSize(1);

    assertThat(b.ask(REPORT, report(files)).path("accepted").asBoolean()).isTrue();

    assertThat(b.store.copies).isEqualTo(10);
    assertThat(b.store.forwardReads).isEqualTo(10);
    assertThat(b.ask("POST night/commit").path("rows").asInt()).isEqualTo(30);
  }

  @Test
  void aFileThatWasWrittenAgainOrLeftOutAfterItWasHandedInCountsAsReported() {
    List<String> files = write(3);
    a.ask(HAND_IN, report(files));
    write(files.get(0), 5);

    b.ask(REPORT, report(files.subList(0, 2)));

    assertThat(b.store.copies).isEqualTo(1);
    assertThat(b.ask("POST night/commit").path("rows").asInt()).isEqualTo(6);
    loop.advance(3 * TestNode.GRACE_MS);
    assertThat(keys("/_import")).as("two copies and the manifest").hasSize(3);
  }

  @Test
  void pagesThatWereVouchedForAreStillCheckedForAReportThatAsksForIt() {
    List<String> files = write(1);
    byte[] bytes = store.get(key(files.getFirst())).join().orElseThrow().bytes().clone();
    bytes[4] ^= 0x7f;
    store.put(key(files.getFirst()), Unpooled.wrappedBuffer(bytes)).join();
    a.ask(
        HAND_IN, new Report(attempt.path("attempt").asText(), files, Map.of(), null, null, false));

    assertThatThrownBy(() -> b.ask(REPORT, report(files))).hasMessageContaining(files.getFirst());
  }

  @Test
  void aRefusalReachesAWorkerThatHasMovedOnAndThenItsMendedReportIsTaken() {
    a.store.forwardReadMs = 15_000;
    List<String> files = write(2);
    Report report = new Report(attempt.path("attempt").asText(), files, Map.of(), 3L, null, null);
    assertThat(a.ask(REPORT + WAIT, report).has("copied")).isTrue();
    loop.advance(20_000);

    assertThatThrownBy(() -> b.ask(REPORT + WAIT, report)).hasMessageContaining("have 3 rows");
    assertThat(b.store.forwardReads).isZero();

    write(files.getFirst(), 2);
    assertThat(b.ask(REPORT + WAIT, report).path("accepted").asBoolean()).isTrue();
  }

  @Test
  void aCorruptClaimHoldsNothingUp() {
    List<String> files = write(2);
    a.ask(HAND_IN, report(files));
    store.put(keys(".claim").getFirst(), Unpooled.wrappedBuffer(new byte[] {'{', 0})).join();

    assertThat(b.ask(REPORT, report(files)).path("accepted").asBoolean()).isTrue();
    assertThat(b.store.copies).isZero();
  }

  private Report report(List<String> files) {
    return new Report(attempt.path("attempt").asText(), files, Map.of(), null, null, null);
  }

  private List<String> write(int count) {
    return IntStream.range(0, count)
        .mapToObj(n -> write(attempt.path("location").asText() + "/" + n + ".parquet", 1))
        .toList();
  }

  private String write(String uri, int count) {
    TextRows rows = new TextRows(RowSchema.unkeyed(SCHEMA, PartitionSpec.unpartitioned()));
    IntStream.range(0, count).forEach(n -> rows.addCells(List.of("n"), List.of("" + n), 1));
    store.put(key(uri), rows.encode(UnpooledByteBufAllocator.DEFAULT).getFirst().bytes()).join();
    return uri;
  }

  private String key(String uri) {
    return uri.substring(store.root().length());
  }

  private List<String> keys(String part) {
    List<String> all = new ArrayList<>();
    List<Listed> page;
    do {
      page = store.list("tables/", all.isEmpty() ? "" : all.getLast()).join();
      page.forEach(object -> all.add(object.key()));
    } while (!page.isEmpty());
    return all.stream().filter(key -> key.contains(part)).toList();
  }
}
