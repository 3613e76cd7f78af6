package dev.firth.tables.commit;

import dev.firth.tables.Flush;
import dev.firth.tables.iceberg.Progress;
import dev.firth.tables.manifest.Entries;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * The flushes of one version.
 *
 * @param from the offsets that they continue. A head with any others must not take them.
 * @param to how far the table is with them
 */
record Cut(UUID table, List<Long> from, List<Flush> flushes, Progress to) {
  Stream<Entries> files() {
    return flushes.stream().flatMap(flush -> flush.files().stream());
  }
}
