package dev.firth.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.firth.runtime.Json;
import dev.firth.runtime.ManualLoop;
import dev.firth.runtime.api.Access;
import dev.firth.runtime.api.ApiRequest;
import dev.firth.store.Level;
import dev.firth.store.Listed;
import dev.firth.store.MemoryStore;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node meets the members that an earlier release left on the roster. */
@ParameterizedClass
@ValueSource(strings = {"0.1.0", "0.2.0", "0.3.0", "0.4.0", "0.5.0"})
final class UpgradeTest {
  private static final String SET_PROPERTY =
      """
      {"requirements": [], "updates": [{"action": "set-properties", "updates": {"a": "b"}}]}""";

  private final ManualLoop loop;
  private final MemoryStore store;
  private final String oldRecord;

  UpgradeTest(String release) throws IOException {
    StoreDump dump = StoreDump.read(Path.of("src/test/resources/stores", release + ".jsonl"));
    loop = new ManualLoop(2, dump.lastModifiedMs());
    store = dump.restore(loop::wallMs);
    oldRecord = "nodes/" + read("roster").at("/members/0/id").asText();
    assertThat(read(oldRecord).path("state").asText()).isEqualTo("LIVE");
  }

  /** An owner's heartbeats are 0.4 s apart, and a spare's 4 s. */
  @ParameterizedTest
  @ValueSource(longs = {400, 4_000})
  void itRefusesToStartAndWritesNothingWhileOneOfThemRuns(long beatMs) {
    beat(beatMs);
    Map<String, String> before = allButTheOldRecord();
    Node node =
        new Node(
            new Environment(
                loop, store, loop, store, new NoPeers(), new UnpooledByteBufAllocator(false)),
            new NodeSettings(
                "new", "new", "new", 64 << 20, 1 << 20, 16 << 20, Map.of(), LoneNode.GRACE_MS));

    CompletableFuture<Void> started = node.start();
    for (int round = 0; round < 30; round++) {
      var _ = node.catalog().handle(post("v1/namespaces/fleet/tables/events", SET_PROPERTY));
      var _ = node.imports().handle(post("open/abort", ""));
      loop.advance(1_000);
    }

    assertThatThrownBy(() -> started.getNow(null)).hasMessageContaining("runs an earlier release");
    assertThat(allButTheOldRecord()).isEqualTo(before);
    assertThat(read(oldRecord).path("state").asText()).isEqualTo("LIVE");
  }

  @Test
  void itChangesNoTableIfOneOfThemJoinsAtTheLastMoment() {
    loop.schedule(
        1_000,
        () -> {
          ObjectNode roster = read("roster");
          ObjectNode late = read(oldRecord);
          roster
              .withArrayProperty("members")
              .add(late.withObjectProperty("member").put("id", "late"));
          advance("nodes/late", late);
          advance("roster", roster);
          beat("nodes/late", 400);
        });
    ObjectNode head = read("catalog/tables/fleet/events");

    assertThatThrownBy(() -> new LoneNode("new", loop, store))
        .hasMessageContaining("runs an earlier release");

    assertThat(read("catalog/tables/fleet/events")).isEqualTo(head);
    assertThat(read(oldRecord).path("state").asText()).isEqualTo("LIVE");
  }

  /** Earlier releases read rosters and heads up to format 5. Up to 0.3.0 they read no log of 3. */
  @Test
  void itFencesThoseThatAreSilentAndLeavesNothingThatTheyWouldActOn() {
    LoneNode node = new LoneNode("new", loop, store);
    assertThat(read(oldRecord).path("state").asText()).isNotEqualTo("LIVE");
    assertThat(formats("roster")).containsExactly(Level.ofThisRelease());
    assertThat(formats("catalog/tables/")).containsOnly(6);

    loop.advance(15_000);
    node.write("events", "late", SampleStore.row(0));
    loop.advance(15_000);
    assertThat(read(oldRecord).path("format").asInt()).isEqualTo(3);
    assertThat(formats("holdings/")).containsOnly(3);
    assertThat(formats("buckets/")).contains(Level.ofThisRelease());
  }

  /** The collector of write IDs counts on that, where it cannot read a table's head. */
  @Test
  void itMarksEveryBucketRecordThoughNoNodeAdoptsIt() {
    String idle = "buckets/00000000-0000-0000-0000-000000000001/0";
    ObjectNode record = read(store.list("buckets/", "").join().getFirst().key());
    advance(idle, record.put("epoch", 7).putNull("owner"));

    var _ = new LoneNode("new", loop, store);

    assertThat(read("at-least/" + idle).path("counter").asLong()).isEqualTo(7);
  }

  private void beat(long everyMs) {
    beat(oldRecord, everyMs);
  }

  private void beat(String key, long everyMs) {
    advance(key, read(key));
    loop.schedule(everyMs, () -> beat(key, everyMs));
  }

  private void advance(String key, ObjectNode record) {
    record.put("counter", record.path("counter").asLong() + 1).remove("crc32c");
    store.put(key, Unpooled.wrappedBuffer(Json.write(record))).join();
  }

  private ObjectNode read(String key) {
    return Json.read(store.get(key).join().orElseThrow().bytes(), ObjectNode.class);
  }

  private List<Integer> formats(String prefix) {
    return store.list(prefix, "").join().stream()
        .map(o -> read(o.key()).path("format").asInt())
        .toList();
  }

  private Map<String, String> allButTheOldRecord() {
    return store.list("", "").join().stream()
        .map(Listed::key)
        .filter(key -> !key.equals(oldRecord))
        .collect(toMap(key -> key, key -> store.get(key).join().orElseThrow().etag()));
  }

  private static ApiRequest post(String path, String body) {
    return new ApiRequest(
        "POST", List.of(path.split("/")), Map.of(), Map.of(), body.getBytes(UTF_8), Access.OPEN);
  }
}
