package dev.firth.tables.rules;

import dev.firth.tables.head.Ancestry;
import dev.firth.tables.head.Metadata;
import dev.firth.tables.head.Snap;
import java.util.Set;
import java.util.function.Predicate;

/** Only the current version's bounds are mended, so other snapshots may have some that mislead. */
public final class OldEntries {
  private OldEntries() {}

  /**
   * Whether an engine's commit may bring such entries to the main branch: by a rollback, or by
   * publishing an old snapshot or one that was built on it.
   *
   * @param mendedAt the table's last number when it was mended, or 0 if it had no older snapshot
   */
  public static boolean mayReturn(Metadata before, Metadata after, long mendedAt) {
    if (mendedAt == 0) {
      return false;
    }
    Set<Long> earlier = before.lineage();
    Set<Long> lineage = after.lineage();
    if (before.current().filter(tip -> !lineage.contains(tip.id())).isPresent()) {
      return true;
    }
    Ancestry ancestry = new Ancestry(after);
    // A synthetic snapshot has the number of the last one that it stands for.
    Predicate<Long> old =
        id ->
            !(ancestry.get(id) instanceof Snap snap)
                || snap.sequence() <= mendedAt
                || snap.synthetic();
    return after.snapshots().stream()
        .filter(snap -> lineage.contains(snap.id()) && !earlier.contains(snap.id()))
        .anyMatch(snap -> old.test(snap.id()) || Writers.source(snap).filter(old).isPresent());
  }
}
