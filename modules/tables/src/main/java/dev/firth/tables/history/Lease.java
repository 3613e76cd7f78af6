package dev.firth.tables.history;

import dev.firth.tables.head.Ancestry;
import dev.firth.tables.head.Metadata;
import dev.firth.tables.head.Snap;
import dev.firth.tables.rules.Expiry;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The snapshots at which one consumer of a table may resume. Thinning leaves them as they are until
 * they reach the table's age limit.
 *
 * @param seen the latest versions that its polls were answered with, oldest first
 * @param position the snapshot that it has reported reading up to, if it reports any
 */
public record Lease(List<Long> seen, @Nullable Long position) {
  static final Lease EMPTY = new Lease(List.of(), null);

  public Lease {
    seen = List.copyOf(seen);
  }

  /** With one more version seen, and without the oldest beyond the limit. */
  public Lease withSeen(long snapshotId, int limit) {
    if (seen.contains(snapshotId)) {
      return this;
    }
    Stream<Long> latest = seen.stream().skip(Math.max(0, seen.size() + 1 - limit));
    return new Lease(Stream.concat(latest, Stream.of(snapshotId)).toList(), position);
  }

  public Lease withPosition(long snapshotId) {
    return new Lease(seen, snapshotId);
  }

  /**
   * Adds the snapshots of some leases to those that a table keeps anyway.
   *
   * @param successors how many snapshots to keep after a position, where the next batch may end
   */
  static Expiry.Kept keep(
      Collection<Lease> leases, Metadata metadata, Expiry.Kept kept, int successors) {
    Set<Long> lineage = metadata.lineage();
    // Starting at a snapshot that is kept anyway, a lease never changes where the root goes.
    List<Long> eligible =
        metadata.snapshots().stream()
            .filter(snap -> lineage.contains(snap.id()) && snap.expiredMs().isEmpty())
            .filter(snap -> snap.timestampMs() >= kept.horizonMs())
            .map(Snap::id)
            .dropWhile(id -> !kept.all().contains(id))
            .toList();
    Ancestry ancestry = new Ancestry(metadata);
    Set<Long> leased = new HashSet<>();
    for (Lease lease : leases) {
      for (long id : lease.seen) {
        // Flink remembers the version that it saw, and Spark the last append up to that one.
        leased.add(id);
        Snap snap = ancestry.get(id);
        while (snap != null && !snap.appends()) {
          snap = ancestry.get(snap.parent());
        }
        if (snap != null) {
          leased.add(snap.id());
        }
      }
      eligible.stream()
          .dropWhile(id -> !id.equals(lease.position))
          .limit(1L + successors)
          .forEach(leased::add);
    }
    leased.retainAll(Set.copyOf(eligible));
    return kept.withLasting(leased);
  }
}
