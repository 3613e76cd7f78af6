package dev.firth.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.cluster.NodeStatus;
import dev.firth.cluster.log.Segment;
import dev.firth.runtime.ManualLoop;
import dev.firth.store.Listed;
import dev.firth.store.MemoryStore;
import io.netty.buffer.Unpooled;
import java.util.List;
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
