package dev.firth.cluster.bundle;

import static java.util.Objects.requireNonNull;

import dev.firth.cluster.ingest.OwnedTable;
import dev.firth.cluster.ingest.Promise;
import dev.firth.cluster.ingest.Repeats;
import dev.firth.ids.Digest;
import dev.firth.rows.BucketRows;
import dev.firth.rows.StreamLayout;
import dev.firth.wire.Answer;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Combines the owners' answers to a proposal, and decides whether a write is new, is a duplicate,
 * or reuses an ID for different rows.
 */
final class Judge {
  private final OwnedTable table;

  Judge(OwnedTable table) {
    this.table = table;
  }

  Ruling rule(PendingWrite write, List<Promise.Finding> findings) {
    Map<Integer, Promise.Seen> seen = new TreeMap<>();
    write.stored.forEach((bucket, stored) -> seen.put(bucket, stored.seen()));
    boolean outdated = false;
    for (Promise.Finding finding : findings) {
      if (!finding.isJudged()) {
        return Ruling.LATER;
      }
      outdated |= finding.state() == Promise.State.OUTDATED;
      finding.seen().forEach(each -> seen.put(each.bucket(), each));
    }
    if (seen.isEmpty()) {
      return outdated ? new Ruling.Refuse(table.outdated()) : Ruling.NEW;
    }
    List<Digest> digests =
        seen.values().stream().flatMap(each -> each.digests().stream()).distinct().toList();
    if (Repeats.needsNewer(layout(), digests)) {
      var _ = table.reload();
      return Ruling.LATER;
    }
    SplitWrite split = requireNonNull(write.split);
    Repeats.Verdict verdict =
        table.repeats().compare(layout(), write.sorted.with(split.whole()), digests);
    if (verdict != Repeats.Verdict.RETRY) {
      return new Ruling.Refuse(Repeats.refusal(verdict, write.id(), table.known(), digests));
    }
    if (seen.values().stream().anyMatch(Promise.Seen::awaitsCommit)) {
      return Ruling.LATER;
    }
    List<BucketRows> pieces = split.pieces().stream().filter(p -> p.rowCount() > 0).toList();
    if (pieces.stream().allMatch(piece -> seen.containsKey(piece.bucket()))) {
      return new Ruling.Duplicate(acks(write, pieces, seen));
    }
    // Its other buckets were not asked, or answered just before the first try settled there.
    write.isRepeat = true;
    return Ruling.LATER;
  }

  /** The first try's own answer if this is that very sending, and else one for a duplicate. */
  private static List<Answer.Ack> acks(
      PendingWrite write, List<BucketRows> pieces, Map<Integer, Promise.Seen> seen) {
    int stub = write.sent.place().stub();
    boolean lostAnswer =
        pieces.stream()
            .allMatch(p -> Repeats.wasSentAs(requireNonNull(seen.get(p.bucket())), stub));
    return pieces.stream()
        .map(
            piece ->
                Repeats.ack(
                    requireNonNull(seen.get(piece.bucket())),
                    piece.rowCount(),
                    lostAnswer,
                    requireNonNull(write.stored.get(piece.bucket())).owner().url()))
        // The halves of a bucket that has been split since have one answer between them.
        .distinct()
        .toList();
  }

  private StreamLayout layout() {
    return table.known().current().layout();
  }
}
