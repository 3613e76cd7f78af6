package dev.firth.cli.table;

import static java.util.stream.Collectors.toMap;

import java.util.Map;
import org.apache.iceberg.BaseTable;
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

  private TableAtVersion(BaseTable table, long snapshotId) {
    super(table.operations(), table.name(), _ -> {});
    columns = SnapshotUtil.schemaFor(table, snapshotId);
  }

  public static TableScan scan(BaseTable table, long snapshotId) {
    return new TableAtVersion(table, snapshotId).newScan().useSnapshot(snapshotId);
  }

  /** A later spec may have a column that the version lacks, but none of its files has that spec. */
  @Override
  public Map<Integer, PartitionSpec> specs() {
    return super.specs().values().stream()
        .collect(toMap(PartitionSpec::specId, spec -> spec.toUnbound().bind(columns, true)));
  }
}
