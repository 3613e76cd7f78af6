package dev.firth.cluster.ingest;

import dev.firth.cluster.Writes;
import dev.firth.cluster.log.LogWriter;
import dev.firth.runtime.Loop;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Gathers the parts of one {@linkplain LogWriter#beatFrom beat}'s bundles, from all coordinators
 * and tables. Once the last has come, they are logged at the end of one segment, which closes.
 *
 * <p>So no part waits for a segment to close, and no write of one key lies behind an undecided part
 * in its own segment. See journal/decisions/bundles-on-a-common-beat.md.
 */
final class PartGathering {
  /** How long a beat's first proposal may keep the segment open for rows that do not come. */
  private static final long PATIENCE_MS = Writes.SEGMENT_MS;

  private final Loop loop;
  private final LogWriter log;
  private final Set<LocalPart> awaited = new HashSet<>();
  private final Set<Reservations> held = new LinkedHashSet<>();
  private Loop.Timer timer = () -> {};

  PartGathering(Loop loop, LogWriter log) {
    this.loop = loop;
    this.log = log;
  }

  void await(LocalPart part) {
    if (awaited.isEmpty()) {
      timer = loop.schedule(PATIENCE_MS, this::release);
      log.holdOpen();
    }
    awaited.add(part);
  }

  /** Has a part's table log it with the rest of its beat's, or the next's if it is late. */
  void hold(LocalPart part) {
    held.add(part.table.reservations);
    awaited.remove(part);
    if (awaited.isEmpty()) {
      release();
    }
  }

  void forget(LocalPart part) {
    if (awaited.remove(part) && awaited.isEmpty()) {
      release();
    }
  }

  private void release() {
    timer.cancel();
    awaited.clear();
    List<Reservations> tables = List.copyOf(held);
    held.clear();
    tables.forEach(Reservations::advance);
    log.letClose(!tables.isEmpty());
  }
}
