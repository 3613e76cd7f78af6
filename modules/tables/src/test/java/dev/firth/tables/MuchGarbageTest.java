package dev.firth.tables;

import static dev.firth.tables.TestCluster.GRACE_MS;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.firth.runtime.Json;
import dev.firth.tables.iceberg.Keys;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class MuchGarbageTest {
  @Test
  void theCollectorTakesUpManyNotesInLittleMoreTimeThanAFew() {
    TestCluster cluster = new TestCluster(1, 1);
    StreamTable table =
        cluster.create(
            1, "firth.recent-snapshots", "2", "history.expire.max-snapshot-age-ms", "1000");
    cluster.trickle(table, 500);
    String folder = Keys.meta(table.ref().uuid());
    assertThat(cluster.store.keys(folder)).filteredOn(this::isNote).hasSizeGreaterThan(200);

    cluster.node(0).tables.start();
    cluster.loop.advance(40_000);

    assertThat(cluster.store.keys(folder)).filteredOn(this::isNote).hasSizeLessThan(5);
    Reachable.checkNothingIsMissing(cluster);
  }

  private boolean isNote(String key) {
    return key.endsWith(Keys.RELEASED);
  }

  @Test
  void aQuarterOfAMillionFilesAreCollectedAPartAtATime() {
    TestCluster cluster = new TestCluster(1, 1);
    StreamTable table = cluster.create(1);
    cluster.trickle(table, 3);
    List<String> live = cluster.store.keys(table.dataPrefix());
    for (int note = 0; note < 10; note++) {
      List<String> keys = new ArrayList<>(live);
      for (int i = 0; i < 25_000; i++) {
        keys.add(table.dataPrefix() + note + "-" + i);
        cluster.store.putNow(keys.getLast(), new byte[0]);
      }
      cluster.loop.await(cluster.node(0).tables.files().discard(table.ref(), keys));
    }

    cluster.node(0).tables.start();
    cluster.loop.advance(GRACE_MS / 2);
    assertThat(cluster.store.keys(Keys.meta(table.ref().uuid())))
        .filteredOn(key -> key.endsWith(Keys.TRASH))
        .map(key -> cluster.loop.await(cluster.store.get(key)).orElseThrow().bytes())
        .map(bytes -> Json.read(bytes, JsonNode.class).path("files").size())
        .isNotEmpty()
        .allMatch(files -> files <= 125_000);
    cluster.loop.advance(3 * GRACE_MS);

    assertThat(cluster.store.keys(table.dataPrefix())).isEqualTo(live);
    Reachable.checkNothingIsMissing(cluster);
  }
}
