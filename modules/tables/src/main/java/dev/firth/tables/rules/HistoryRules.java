package dev.firth.tables.rules;

import static java.util.Objects.requireNonNull;

import dev.firth.tables.iceberg.Ancestry;
import dev.firth.tables.iceberg.Metadata;
import dev.firth.tables.iceberg.Snap;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.iceberg.MetadataUpdate;

/** What an engine's commit may not do to a table's snapshots, branches and tags. */
final class HistoryRules {
  /** The tag by which a user says that a rollback means this very snapshot. */
  private static final String ROLLBACK_TAG = "firth_rollback";

  private HistoryRules() {}

  static void check(Metadata before, List<MetadataUpdate> updates, Metadata after) {
    refuseLostNames(before, updates, after);
    refuseCutOff(before, after);
    refuseUntrueStates(before, after);
    refuseRollbackIntoGap(before, after);
    refuseRepublishing(before, after);
  }

  /**
   * A staged write expires with the version that published it. Only that version keeps it from
   * being published again.
   */
  static Metadata withoutSpentSources(Metadata before, Metadata after) {
    Set<Long> main = before.lineage();
    Set<Long> retained = after.snapshotIds();
    Set<Long> spent = new HashSet<>();
    for (Snap snap : before.snapshots()) {
      if (main.contains(snap.id()) && !retained.contains(snap.id())) {
        Writers.source(snap).ifPresent(spent::add);
      }
    }
    spent.removeAll(new Ancestry(after).withAncestors(after.referenced()));
    return retained.removeAll(spent) ? after.retain(retained) : after;
  }

  /**
   * Keeps the parent of each oldest snapshot that an expiry leaves. When it cleans up by reach,
   * Iceberg's Java library would take a snapshot with another parent for expired, and delete the
   * manifest list that its readers have.
   */
  static Metadata withParentsSpared(Metadata before, Metadata after, long nowMs) {
    Ancestry earlier = new Ancestry(before);
    Stream<Snap> spared =
        Gap.rootsLost(before, after).stream()
            .map(gap -> requireNonNull(earlier.get(gap.after().parent())))
            .distinct()
            .map(parent -> parent.expiredAt(nowMs));
    return after.withSnapshots(
        Stream.concat(spared, after.snapshots().stream())
            .sorted(Comparator.comparingLong(Snap::sequence))
            .toList());
  }

  /**
   * Iceberg removes a snapshot's branches and tags with it. An expiry states no requirement, so one
   * that was planned before they were set would take them unawares.
   */
  private static void refuseLostNames(
      Metadata before, List<MetadataUpdate> updates, Metadata after) {
    Set<String> lost = new HashSet<>();
    before.refs().fieldNames().forEachRemaining(lost::add);
    lost.removeIf(after.refs()::has);
    for (MetadataUpdate update : updates) {
      if (update instanceof MetadataUpdate.RemoveSnapshotRef removal) {
        lost.remove(removal.name());
      }
    }
    if (!lost.isEmpty()) {
      throw new FirthException(
          ErrorCode.CONFLICT,
          "This would expire the snapshot that '%s' names. Load the table again"
              .formatted(lost.iterator().next()));
    }
  }

  /** Older versions would be left on no branch, and a read from one of them would be short. */
  private static void refuseCutOff(Metadata before, Metadata after) {
    Set<Long> cutOff = new Ancestry(after).cutOff();
    Set<Long> lineage = before.lineage();
    for (Snap snap : after.snapshots()) {
      if (cutOff.contains(snap.id()) && lineage.contains(snap.id()) && !snap.synthetic()) {
        throw new FirthException(
            ErrorCode.INVALID,
            "This would cut snapshot %d off from its branch. Expire the older snapshots too, or tag the newest of them."
                .formatted(snap.id()));
      }
    }
  }

  /**
   * An engine looks among the ancestors to see whether a staged write has been published. A tag can
   * keep one that was, after a root has taken its place there.
   */
  private static void refuseRepublishing(Metadata before, Metadata after) {
    Ancestry ancestry = new Ancestry(before);
    Set<Long> lineage = before.lineage();
    long rootSequence =
        before.snapshots().stream()
            .filter(snap -> snap.isRoot() && lineage.contains(snap.id()))
            .mapToLong(Snap::sequence)
            .max()
            .orElse(0);
    Set<Long> published = new HashSet<>();
    for (Metadata.Became entry : before.log()) {
      if (ancestry.get(entry.snapshotId()) instanceof Snap snap
          && snap.sequence() <= rootSequence) {
        published.add(snap.id());
        Writers.source(snap).ifPresent(published::add);
      }
    }
    for (Snap snap : after.snapshots()) {
      if (snap.sequence() > before.sequence()
          && Writers.source(snap).filter(published::contains).isPresent()) {
        throw new FirthException(
            ErrorCode.INVALID, "That snapshot has been published, in a version that has expired");
      }
    }
  }

  /**
   * For a rollback by time, an engine picks the last ancestor before that time and sends only its
   * ID. If the versions after that one were thinned out, the time may have meant any of them.
   */
  private static void refuseRollbackIntoGap(Metadata before, Metadata after) {
    Snap target = after.current().orElse(null);
    if (target == null
        || before.refs().path(ROLLBACK_TAG).path("snapshot-id").asLong() == target.id()) {
      return;
    }
    Set<Long> lineage = before.lineage();
    for (Snap next : before.snapshots()) {
      if (lineage.contains(next.id())
          && Objects.equals(next.parent(), target.id())
          && next.synthetic()
          && next.appends()
          && next.sequence() > target.sequence() + 1) {
        throw new FirthException(
            ErrorCode.INVALID,
            "The versions after snapshot %d have been thinned out, so a rollback by time may mean a later one. Choose another snapshot, or tag this one as %s to roll back to it"
                .formatted(target.id(), ROLLBACK_TAG));
      }
    }
  }

  private static void refuseUntrueStates(Metadata before, Metadata after) {
    Ancestry ancestry = new Ancestry(before);
    Set<Long> used = after.referenced();
    for (Snap snap : after.snapshots()) {
      if (ancestry.get(snap.id()) == null && snap.parent() != null) {
        used.add(snap.parent());
      }
    }
    used.removeAll(before.referenced());
    for (long id : used) {
      if (ancestry.get(id) instanceof Snap snap && ancestry.neverWas(snap)) {
        throw new FirthException(
            ErrorCode.INVALID,
            "Snapshot %d stands for versions that have expired, and has the rows of none of them. Choose one from the table's history"
                .formatted(id));
      }
    }
  }
}
