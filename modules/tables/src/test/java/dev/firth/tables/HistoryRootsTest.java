package dev.firth.tables;

import static dev.firth.tables.TestCluster.GRACE_MS;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.firth.runtime.Json;
import dev.firth.tables.head.Keys;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.iceberg.Snapshot;
import org.junit.jupiter.api.Test;

/** No reader is given a history that lacks its beginning. */
final class HistoryRootsTest extends HistoryFixture {
  @Test
  void historyThatAnEarlierReleaseThinnedIsMendedBeforeItIsFirstLoaded() {
    table = cluster.create(1);
    stream(20);
    engine().updateProperties().set("a", "b").commit();
    leaveOnlyVersions(Set.of(1L, 9L, 18L, 19L, 20L));

    assertThat(planned(cluster.read().newIncrementalAppendScan())).hasSize(20);
    assertThat(cluster.read().refs()).as("what makes old engines careful").hasSize(2);
    checkEveryStart();
  }

  @Test
  void historyThatCannotBeMendedIsNotServed() {
    table = cluster.create(1);
    stream(3);
    Snapshot oldest = cluster.read().currentSnapshot();
    stream(1);
    engine().updateProperties().set("a", "b").commit();
    leaveOnlyVersions(Set.of(3L, 4L));
    String list = oldest.manifestListLocation().substring(cluster.store.root().length());
    cluster.store.memory.delete(List.of(list)).join();

    assertThat(cluster.node(0).load(Map.of()).status()).isEqualTo(503);
  }

  @Test
  void anEnginesExpiryAndTheRootsThatItNeedsAreOneChange() {
    table = cluster.create(1);
    stream(3);
    long tagged = tag("early");
    stream(3);
    long counter = headCounter();

    engine().expireSnapshots().expireOlderThan(Long.MAX_VALUE).commit();

    assertThat(headCounter()).isEqualTo(counter + 1);
    assertThat(planned(cluster.read().newIncrementalAppendScan())).hasSize(6);
    assertThat(planned(cluster.read().newIncrementalAppendScan().toSnapshot(tagged))).hasSize(3);
    collect();
    Reachable.checkNothingElseIsLeft(cluster);
  }

  @Test
  void anIdleTablesHistoryIsMendedByTheCollectorsFirstPass() {
    table = cluster.create(1, "gc.enabled", "false");
    stream(20);
    engine().updateProperties().set("a", "b").commit();
    leaveOnlyVersions(Set.of(1L, 9L, 19L, 20L));

    cluster.node(0).tables.start();
    cluster.loop.advance(GRACE_MS / 4 + 1_000);
    long mended = headCounter();

    checkEveryStart();
    assertThat(headCounter()).as("no load had to mend it").isEqualTo(mended);
    assertThat(planned(cluster.read().newIncrementalAppendScan())).hasSize(20);
  }

  /** Edits the checkpoint, and starts the nodes again so that none remembers it. */
  private void leaveOnlyVersions(Set<Long> numbers) {
    JsonNode head = Json.read(stored(Keys.head(TestCluster.EVENTS)), JsonNode.class);
    String key = head.at("/table/history/checkpoint").asText();
    ObjectNode metadata = Json.read(stored(key), ObjectNode.class);
    ArrayNode snapshots = metadata.withArray("snapshots");
    snapshots.removeIf(snapshot -> !numbers.contains(snapshot.get("sequence-number").asLong()));
    List<JsonNode> ids = snapshots.findValues("snapshot-id");
    metadata.withArray("snapshot-log").removeIf(entry -> !ids.contains(entry.get("snapshot-id")));
    metadata.remove("crc32c");
    cluster.store.memory.delete(List.of(key)).join();
    cluster.store.putNow(key, Json.write(metadata));
    cluster.nodes.set(0, new TestNode(cluster, 0));
  }
}
