package dev.firth.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.firth.runtime.ManualLoop;
import dev.firth.store.Listed;
import dev.firth.store.MemoryStore;
import io.netty.buffer.Unpooled;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Damage that cannot be given up by dropping its table. */
final class RefusedDropsTest {
  private final StoreDump left = GivenUpNodeTest.leftByAKilledNode(3);
  private final ManualLoop loop = new ManualLoop(2, left.lastModifiedMs());
  private final MemoryStore store = left.restore(loop::wallMs);

  @Test
  @ExpectedToFail(
      value = "A drop must read each bucket's record to close it",
      withExceptions = AssertionError.class)
  void aTableWithADamagedBucketRecordCanBeDropped() {
    corrupt("buckets/");

    assertDropped();
  }

  @Test
  @ExpectedToFail(
      value = "Without its node's record, a log that has a gap is not sealed",
      withExceptions = AssertionError.class)
  void soCanOneWhoseDeadOwnerHasADamagedRecordAndAGapInItsLog() {
    corrupt("nodes/");
    store.delete(List.of(keys("logs/").reversed().get(1))).join();

    assertDropped();
  }

  private void assertDropped() {
    LoneNode node = new LoneNode("heir", loop, store);
    loop.advance(15_000);

    assertThatCode(() -> node.catalog("DELETE namespaces/fleet/tables/second", ""))
        .as("the drop")
        .doesNotThrowAnyException();
  }

  private void corrupt(String prefix) {
    keys(prefix).forEach(key -> store.put(key, Unpooled.copiedBuffer("{\"for", UTF_8)).join());
  }

  private List<String> keys(String prefix) {
    return store.list(prefix, "").join().stream().map(Listed::key).toList();
  }
}
