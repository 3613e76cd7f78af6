package dev.firth.cluster.bundle;

import static java.util.Objects.requireNonNull;

import dev.firth.cluster.ingest.OwnedTable;
import dev.firth.cluster.ingest.Promise;
import dev.firth.cluster.ingest.Repeats;
import dev.firth.ids.Digest;
import dev.firth.rows.BucketRows;
import dev.firth.rows.SortedRows;
import dev.firth.rows.StreamLayout;
import dev.firth.wire.Answer;
import dev.firth.wire.Share;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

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
    boolean whole = seen.values().stream().anyMatch(Promise.Seen::coversWholeWrite);

    List<BucketRows> pieces =
        requireNonNull(write.split).pieces().stream().filter(p -> p.rowCount() > 0).toList();
    Repeats.Verdict verdict = whole ? compareWhole(write, digests) : Repeats.Verdict.OTHER_ROWS;
    if (verdict != Repeats.Verdict.RETRY) {
      // An earlier release's write is a retry whatever else has had its ID in other buckets.
      Map<Integer, Promise.Seen> earlier = ofEarlierRelease(pieces, seen, whole);
      if (earlier.size() == pieces.size()) {
        verdict = compareByBucket(write, earlier);
      } else if (!whole) {
        verdict = compareByBucket(write, seen);
      }
    }
    if (verdict == null) {
      return Ruling.LATER;
    } else if (verdict != Repeats.Verdict.RETRY) {
      return new Ruling.Refuse(Repeats.refusal(verdict, write.id(), table.known(), digests));
    }
    if (seen.values().stream().anyMatch(Promise.Seen::awaitsCommit)) {
      return Ruling.LATER;
    }
    List<BucketRows> stored = pieces.stream().filter(p -> seen.containsKey(p.bucket())).toList();
    if (stored.size() == pieces.size()) {
      return new Ruling.Duplicate(acks(write, stored, seen));
    }
    if (!whole && write.isRepeat) {
      // A client up to release 0.2.0 has left the write in part.
      return outdated
          ? new Ruling.Refuse(table.outdated())
          : new Ruling.Log(acks(write, stored, seen));
    }
    // Its other buckets were not asked, or answered just before the first try settled there.
    write.isRepeat = true;
    return Ruling.LATER;
  }

  /** A sighting without a digest is of release 0.1.0, unless the home has spared it the read. */
  private static Map<Integer, Promise.Seen> ofEarlierRelease(
      List<BucketRows> pieces, Map<Integer, Promise.Seen> seen, boolean whole) {
    Map<Integer, Promise.Seen> found = new TreeMap<>();
    for (BucketRows piece : pieces) {
      if (seen.get(piece.bucket()) instanceof Promise.Seen each
          && !each.coversWholeWrite()
          && !(whole && each.digests().isEmpty())) {
        found.put(piece.bucket(), each);
      }
    }
    return found;
  }

  private Repeats.Verdict compareWhole(PendingWrite write, List<Digest> digests) {
    Share whole = write.sorted.with(requireNonNull(write.split).whole());
    List<Digest> ofWhole = digests.stream().filter(d -> d.kind() != Digest.Kind.CRC32C).toList();
    return table.repeats().compare(layout(), whole, whole, ofWhole);
  }

  /** For digests of earlier releases. It gives null while rows are being looked for. */
  private Repeats.@Nullable Verdict compareByBucket(
      PendingWrite write, Map<Integer, Promise.Seen> seen) {
    Map<Integer, Map<Integer, List<Share>>> splits = new TreeMap<>();
    Repeats.Verdict worst = Repeats.Verdict.RETRY;
    Map<Integer, Share> withoutDigest = new TreeMap<>();
    for (Promise.Seen each : seen.values()) {
      int buckets =
          each.digests().isEmpty()
              ? table.known().current().firstBuckets()
              : each.digests().getFirst().buckets();
      int under = buckets == 0 ? requireNonNull(write.split).buckets() : buckets;
      List<Share> forms =
          splits.computeIfAbsent(under, _ -> split(write, under)).get(each.bucket() % under);
      if (forms != null && each.digests().isEmpty()) {
        withoutDigest.put(each.bucket() % under, forms.getFirst());
        continue;
      }
      Repeats.Verdict verdict =
          forms == null
              ? Repeats.Verdict.OTHER_ROWS
              : table
                  .repeats()
                  .compare(layout(), forms.getFirst(), forms.getLast(), each.digests());
      worst = verdict.compareTo(worst) > 0 ? verdict : worst;
    }
    if (withoutDigest.isEmpty()) {
      return worst;
    }
    CompletableFuture<Boolean> found = table.hasRowsOf(List.copyOf(withoutDigest.values()));
    if (found.state() != CompletableFuture.State.SUCCESS) {
      return null;
    }
    return found.resultNow() ? worst : Repeats.Verdict.NOT_FOUND;
  }

  /** For each bucket under an N, its rows as they were sent and with their maps in order. */
  private Map<Integer, List<Share>> split(PendingWrite write, int buckets) {
    Map<Integer, List<Share>> forms = new TreeMap<>();
    for (Share form : List.of(write.sent, write.sorted)) {
      SortedRows.of(table.schemaUnder(buckets, form.schemaId()), form.rows(), form.rowCount())
          .parts()
          .forEach(
              part ->
                  forms
                      .computeIfAbsent(part.bucket(), _ -> new ArrayList<>())
                      .add(form.part(part.bucket(), part.rowCount(), part.bytes())));
    }
    return forms;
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
                    write.owners.get(requireNonNull(write.split).pieces().indexOf(piece)).url()))
        // The halves of a bucket that has been split since have one answer between them.
        .distinct()
        .toList();
  }

  private StreamLayout layout() {
    return table.known().current().layout();
  }
}
