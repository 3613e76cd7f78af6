package dev.firth.tables;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.GenericStatisticsFile;
import org.apache.iceberg.ImmutableGenericPartitionStatisticsFile;
import org.apache.iceberg.ReachableFileUtil;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.rest.RESTCatalog;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An engine that loads only the named snapshots fetches the others later, but nothing else. */
final class StatisticsFilesTest extends HistoryFixture {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSearchForOrphansKnowsThoseOfEveryRetainedVersion(boolean checkpointed) throws IOException {
    table = cluster.create(1);
    stream(1);
    List<String> files = analyze();
    stream(1);
    if (checkpointed) {
      tag("later");
      restartNodes();
    }

    try (RESTCatalog lazy = server.connect("lazy", Map.of("snapshot-loading-mode", "refs"))) {
      Table loaded = lazy.loadTable(TableIdentifier.of("fleet", "events"));
      assertThat(ReachableFileUtil.statisticsFilesLocations(loaded)).hasSameElementsAs(files);
    }
  }

  private List<String> analyze() {
    Table engine = engine();
    long id = engine.currentSnapshot().snapshotId();
    String ofTable = engine.location() + "/metadata/table.stats";
    String ofPartitions = engine.location() + "/metadata/partitions.stats";
    engine
        .updateStatistics()
        .setStatistics(new GenericStatisticsFile(id, ofTable, 100, 10, List.of()))
        .commit();
    engine
        .updatePartitionStatistics()
        .setPartitionStatistics(
            ImmutableGenericPartitionStatisticsFile.builder()
                .snapshotId(id)
                .path(ofPartitions)
                .fileSizeInBytes(100)
                .build())
        .commit();
    return List.of(ofTable, ofPartitions);
  }
}
