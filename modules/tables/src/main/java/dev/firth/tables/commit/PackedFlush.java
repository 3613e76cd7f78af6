package dev.firth.tables.commit;

import dev.firth.tables.Definition;
import dev.firth.tables.Flush;
import dev.firth.tables.manifest.Entries;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.apache.iceberg.DataFile;

/** A {@link Flush} whose files are encoded as a manifest will hold them. */
public record PackedFlush(
    List<Flush.Range> ranges, List<Entries> files, long oldestAckMs, long throughMs) {

  static PackedFlush of(Flush flush, Definition table) {
    List<Entries> files = new ArrayList<>();
    flush.files().stream()
        .collect(Collectors.groupingBy(DataFile::specId, TreeMap::new, Collectors.toList()))
        .forEach((specId, ofSpec) -> files.add(Entries.of(table.spec(specId), ofSpec)));
    return new PackedFlush(flush.ranges(), files, flush.oldestAckMs(), flush.throughMs());
  }

  boolean continues(List<Long> offsets) {
    return ranges.stream().allMatch(range -> offsets.get(range.bucket()) == range.from());
  }

  boolean isBelow(List<Long> offsets) {
    return ranges.stream().allMatch(range -> offsets.get(range.bucket()) >= range.to());
  }
}
