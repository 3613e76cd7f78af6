package dev.firth.cli.table;

import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;

import java.util.Map;
import java.util.Set;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableScan;
import org.apache.iceberg.util.SnapshotUtil;

/**
 * A table for scanning one version by that version's columns. Iceberg's library looks a filter's
 * names up in the specs' schema, which it leaves as today's if the version is the latest.
 */
public final class TableAtVersion extends BaseTable {
  private static final long serialVersionUID = 1L;

  private final Schema columns;
  private final Set<Integer> specIds;

  private TableAtVersion(BaseTable table, long snapshotId) {
    super(table.operations(), table.name(), _ -> {});
    columns = SnapshotUtil.schemaFor(table, snapshotId);
    specIds =
        table.snapshot(snapshotId).allManifests(table.io()).stream()
            .map(ManifestFile::partitionSpecId)
            .collect(toSet());
  }

  public static TableScan scan(BaseTable table, long snapshotId) {
    return new TableAtVersion(table, snapshotId).newScan().useSnapshot(snapshotId);
  }

  /** Only those of the version's files: a later spec may not fit the version's columns. */
  @Override
  public Map<Integer, PartitionSpec> specs() {
    return super.specs().values().stream()
        .filter(spec -> specIds.contains(spec.specId()))
        .collect(toMap(PartitionSpec::specId, spec -> spec.toUnbound().bind(columns, true)));
  }
}
