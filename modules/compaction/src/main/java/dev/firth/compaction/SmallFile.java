package dev.firth.compaction;

import dev.firth.tables.TableFiles.LiveFile;
import dev.firth.tables.rules.UpkeepRules.MaxAge;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.apache.iceberg.DataFile;

/**
 * A live file that a node wrote, and that is worth merging with others.
 *
 * @param wallMs when it was named
 * @param lowerMs its lower bound in the column of the table's retention, if that was asked for and
 *     it has one, or else {@link Long#MAX_VALUE}
 * @param upperMs likewise
 * @param partition its spec's ID and its partition's values
 * @param hash of the partition, spread evenly over all ints
 */
record SmallFile(
    LiveFile live, long wallMs, long lowerMs, long upperMs, List<Object> partition, int hash) {
  static SmallFile of(LiveFile live, long wallMs) {
    return of(live, wallMs, Optional.empty());
  }

  static SmallFile of(LiveFile live, long wallMs, Optional<MaxAge> retention) {
    DataFile file = live.file();
    List<Object> partition = new ArrayList<>(1 + file.partition().size());
    partition.add(file.specId());
    for (int i = 0; i < file.partition().size(); i++) {
      partition.add(file.partition().get(i, Object.class));
    }
    int hash = 0;
    for (Object value : partition) {
      hash = (hash + Objects.hashCode(value)) * 0x9E3779B1;
    }
    return new SmallFile(
        live.withoutMetrics(),
        wallMs,
        retention.map(age -> age.boundMs(file.lowerBounds())).orElse(Long.MAX_VALUE),
        retention.map(age -> age.boundMs(file.upperBounds())).orElse(Long.MAX_VALUE),
        partition,
        hash);
  }

  String uri() {
    return live.file().location();
  }

  long bytes() {
    return live.file().fileSizeInBytes();
  }
}
