package dev.firth.tables;

import static dev.firth.tables.TestCluster.EVENTS;
import static dev.firth.tables.TestCluster.GRACE_MS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.runtime.Json;
import dev.firth.runtime.api.Access;
import dev.firth.runtime.api.ApiRequest;
import dev.firth.tables.iceberg.Keys;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Files go only on the word of today's head, and after a grace period by the store's clock. */
final class DeletersTest {
  private static final String[] NO_HISTORY = {
    "firth.recent-snapshots", "1", "history.expire.max-snapshot-age-ms", "1"
  };

  private final TestCluster cluster = new TestCluster(1, 1);

  @Test
  void aPurgeWhoseSwapLostIsNotCarriedOutAfterAPlainDrop() {
    StreamTable table = cluster.create(1);
    cluster.trickle(table, 2);
    cluster.store.refuse = key -> key.startsWith(Keys.HEADS);
    assertThat(drop(true)).isGreaterThanOrEqualTo(500);
    assertThat(cluster.store.keys(Keys.PURGES)).isNotEmpty();
    cluster.store.refuse = _ -> false;

    assertThat(drop(false)).isEqualTo(204);
    restart();
    cluster.loop.advance(4 * GRACE_MS);

    assertThat(cluster.store.keys(table.dataPrefix())).hasSize(2);
    assertThat(cluster.store.keys(Keys.PURGES)).isEmpty();
  }

  @Test
  void aPurgeOutlivesANewTableOfItsNameAndIsThenForgotten() {
    StreamTable first = cluster.create(1);
    cluster.trickle(first, 2);
    drop(true);
    cluster.ends.clear();
    cluster.trickle(cluster.create(1), 2);
    var _ = cluster.read();
    restart();
    cluster.loop.advance(4 * GRACE_MS);

    Reachable.checkNothingElseIsLeft(cluster);
    byte[] head = cluster.store.memory.get(Keys.head(EVENTS)).join().orElseThrow().bytes();
    assertThat(Json.read(head, Head.class).deletesIn()).doesNotContain(first.ref().uuid());
  }

  @Test
  void aTableThatIsRestoredWithinItsGracePeriodIsNotPurged() {
    StreamTable table = cluster.create(1);
    cluster.trickle(table, 2);
    Map<String, byte[]> backup = backUp();
    drop(true);
    restart();
    cluster.loop.advance(GRACE_MS / 2);

    restore(backup);
    cluster.trickle(table, 3);
    cluster.loop.advance(4 * GRACE_MS);

    Reachable.checkNothingIsMissing(cluster);
    assertThat(cluster.store.keys(Keys.PURGES)).isEmpty();
  }

  @Test
  void trashThatIsLeftFromAfterABackupSparesTheRestoredVersion() {
    StreamTable table = cluster.create(1, NO_HISTORY);
    cluster.trickle(table, 4);
    Map<String, byte[]> backup = backUp();
    UpkeepTest.compact(cluster, table, UpkeepTest.live(cluster));
    cluster.trickle(table, 3);
    restart();
    cluster.loop.advance(GRACE_MS * 3 / 4);
    assertThat(cluster.store.keys("tables/")).anyMatch(key -> key.endsWith(Keys.TRASH));

    restore(backup);
    cluster.ends.clear();
    cluster.trickle(table, 30);
    cluster.loop.advance(6 * GRACE_MS);

    assertThat(cluster.store.keys("tables/")).noneMatch(key -> key.endsWith(Keys.TRASH));
    Reachable.checkNothingIsMissing(cluster);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNodesClockThatStepsAheadDoesNotShortenTheGracePeriod(boolean purged) {
    StreamTable table = cluster.create(1, NO_HISTORY);
    cluster.trickle(table, 4);
    List<String> loaded = cluster.store.keys(table.dataPrefix());
    long loadedMs = cluster.loop.nowMs();
    if (purged) {
      drop(true);
    } else {
      UpkeepTest.compact(cluster, table, UpkeepTest.live(cluster));
      cluster.trickle(table, 3);
    }
    restart();
    cluster.loop.advance(GRACE_MS / 2);

    cluster.stepNodesClocks(3_600_000);
    cluster.loop.advance(loadedMs + GRACE_MS - cluster.loop.nowMs());
    assertThat(cluster.store.keys("tables/")).containsAll(loaded);
    cluster.loop.advance(3 * GRACE_MS);
    assertThat(cluster.store.keys("tables/")).doesNotContainAnyElementsOf(loaded);
  }

  private int drop(boolean purge) {
    List<String> path = List.of("v1", "namespaces", "fleet", "tables", "events");
    Map<String, String> query = Map.of("purgeRequested", Boolean.toString(purge));
    return cluster
        .node(0)
        .handle(new ApiRequest("DELETE", path, query, Map.of(), new byte[0], Access.OPEN))
        .status();
  }

  private Map<String, byte[]> backUp() {
    Map<String, byte[]> objects = new HashMap<>();
    for (String key : Set.copyOf(cluster.store.keys(""))) {
      objects.put(key, cluster.store.memory.get(key).join().orElseThrow().bytes());
    }
    return objects;
  }

  /** Copies a backup over the store while no node runs, and deletes nothing. */
  private void restore(Map<String, byte[]> backup) {
    cluster.node(0).tables.stop();
    cluster.loop.advance(5_000);
    cluster.store.memory.delete(List.copyOf(backup.keySet())).join();
    backup.forEach(cluster.store::putNow);
    restart();
  }

  private void restart() {
    cluster.node(0).tables.stop();
    cluster.nodes.set(0, new TestNode(cluster, 0));
    cluster.node(0).tables.start();
  }
}
