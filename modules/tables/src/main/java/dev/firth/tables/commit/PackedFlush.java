package dev.firth.tables.commit;

import dev.firth.tables.Definition;
import dev.firth.tables.Flush;
import dev.firth.tables.manifest.Entries;
import java.util.List;

/** A {@link Flush} whose files are encoded as a manifest will hold them. */
public record PackedFlush(
    List<Flush.Range> ranges, List<Entries> files, long oldestAckMs, long throughMs) {

  static PackedFlush of(Flush flush, Definition table) {
    // An unknown spec fails here, where it cannot fail the other owners' flushes too.
    flush.files().forEach(entries -> table.spec(entries.specId()));
    return new PackedFlush(flush.ranges(), flush.files(), flush.oldestAckMs(), flush.throughMs());
  }

  boolean continues(List<Long> offsets) {
    return ranges.stream().allMatch(range -> offsets.get(range.bucket()) == range.from());
  }

  boolean isBelow(List<Long> offsets) {
    return ranges.stream().allMatch(range -> offsets.get(range.bucket()) >= range.to());
  }
}
