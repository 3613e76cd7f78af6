package dev.firth.tables;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.tables.iceberg.Keys;
import dev.firth.tables.latest.LatestTables;
import java.util.List;
import org.junit.jupiter.api.Test;

/** After a drop without a purge, users open the metadata file whose name sorts last. */
final class LastMetadataTest extends HistoryFixture {
  @Test
  void itIsNotThatOfTheLatestRows() {
    table = cluster.create(1, LatestRows.PROPERTY, "_offset");
    stream(2);
    LatestTables latest = cluster.node(0).tables.latest();
    LatestTables.Source source = cluster.loop.await(latest.read(TestCluster.EVENTS)).orElseThrow();
    cluster.loop.await(latest.publish(source, List.of()));

    cluster.node(0).call("DELETE", "v1/namespaces/fleet/tables/events", "");

    List<String> names =
        cluster.store.keys(Keys.table(table.ref().uuid())).stream()
            .map(key -> key.substring(key.lastIndexOf('/')))
            .filter(name -> name.endsWith(Keys.METADATA))
            .sorted()
            .toList();
    assertThat(names).anyMatch(name -> name.contains(".latest"));
    assertThat(names.getLast()).doesNotContain(".latest");
  }
}
