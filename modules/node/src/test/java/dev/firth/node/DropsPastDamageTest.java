package dev.firth.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.cluster.NodeStatus;
import dev.firth.cluster.log.Segment;
import dev.firth.cluster.membership.NodeRecord;
import dev.firth.cluster.membership.Progress;
import dev.firth.runtime.Json;
import dev.firth.runtime.ManualLoop;
import dev.firth.store.Listed;
import dev.firth.store.MemoryStore;
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.Table;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The damaged object is one that a drop itself reads. */
final class DropsPastDamageTest {
  private final StoreDump left = GivenUpNodeTest.leftByAKilledNode(3);
  private final ManualLoop loop = new ManualLoop(2, left.lastModifiedMs());
  private final MemoryStore store = left.restore(loop::wallMs);
  private final String log = Segment.prefix(Segment.writer(list("logs/").getFirst()));

  @ParameterizedTest
  @ValueSource(strings = {"", "?purgeRequested=true"})
  void damagedBucketRecordsAreGivenUpWithTheirTables(String query) {
    corrupt("buckets/");

    assertGivenUp(query);
  }

  @Test
  void soIsADeadOwnerWithADamagedRecordAndAGapInItsLog() {
    corrupt("nodes/");
    long last = Segment.slot(list(log).getLast());
    store.delete(List.of(list(log).reversed().get(1).key())).join();

    assertGivenUp("");

    // If the gap is a lost segment, its writer has passed it.
    assertThat(list(log)).map(Segment::slot).containsExactly(last - 1, last + 1);
  }

  @Test
  void aTableThatIsKeptNamesASegmentThatTheDropHasSealedAndResumesWithIt() {
    Map<String, byte[]> records = backUp(list("nodes/"));
    Map<String, byte[]> segment = backUp(List.of(list(log).reversed().get(1)));
    corrupt("nodes/");
    store.delete(List.copyOf(segment.keySet())).join();
    LoneNode node = new LoneNode("heir", loop, store);
    loop.advance(15_000);
    node.catalog("DELETE namespaces/fleet/tables/first", "");

    // As if its last heartbeat had named its whole log.
    NodeRecord old = Json.read(records.values().iterator().next(), NodeRecord.class);
    Progress whole = old.progress().reaching(Segment.slot(list(log).getLast()));
    put(
        NodeRecord.key(old.member().id()),
        Json.write(
            new NodeRecord(old.format(), old.counter(), "", old.member(), old.state(), whole)));
    loop.advance(30_000);
    assertThat(node.damage()).map(NodeStatus.Damage::object).hasSameElementsAs(segment.keySet());

    segment.forEach(this::put);
    loop.advance(30_000);
    Table kept = node.load("second");
    assertThat(LoneNode.rows(kept, kept.currentSnapshot().snapshotId())).hasSize(4);
  }

  private Map<String, byte[]> backUp(List<Listed> objects) {
    return objects.stream()
        .collect(toMap(Listed::key, it -> store.get(it.key()).join().orElseThrow().bytes()));
  }

  private void put(String key, byte[] bytes) {
    store.put(key, Unpooled.wrappedBuffer(bytes)).join();
  }

  private void assertGivenUp(String query) {
    LoneNode node = new LoneNode("heir", loop, store);
    loop.advance(15_000);

    node.catalog("DELETE namespaces/fleet/tables/first" + query, "");
    node.catalog("DELETE namespaces/fleet/tables/second" + query, "");
    loop.advance(4 * LoneNode.GRACE_MS);

    assertThat(node.damage()).map(NodeStatus.Damage::object).isEmpty();
    assertThat(list(log)).isNotEmpty().allMatch(Segment::isSeal);
  }

  private void corrupt(String prefix) {
    list(prefix).forEach(it -> store.put(it.key(), Unpooled.copiedBuffer("{\"for", UTF_8)).join());
  }

  private List<Listed> list(String prefix) {
    return store.list(prefix, "").join();
  }
}
