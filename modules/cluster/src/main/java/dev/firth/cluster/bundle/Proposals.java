package dev.firth.cluster.bundle;

import static java.util.Objects.requireNonNull;

import dev.firth.cluster.FlowLimits;
import dev.firth.cluster.Member;
import dev.firth.cluster.ingest.Promise;
import dev.firth.cluster.ingest.Proposal;
import dev.firth.rows.BucketRows;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The writes that may go into one bundle, by owner, and what each owner has answered. */
final class Proposals {
  /** One owner's side. */
  static final class ToOwner {
    final Member owner;
    final List<Proposal.Write> writes = new ArrayList<>();
    private @Nullable PendingWrite last;
    int pieces;
    long bytes;

    /** Null if the owner has not answered. */
    @Nullable Promise promise;

    /** Whether the owner still had its buckets after its promise. Null until that is asked. */
    @Nullable CompletableFuture<Boolean> confirmed;

    private ToOwner(Member owner) {
      this.owner = owner;
    }

    long cost() {
      return bytes + (long) pieces * FlowLimits.PIECE_COST;
    }
  }

  /** A write's place in one owner's proposal. */
  record Place(ToOwner side, int index) {}

  record Proposed(PendingWrite write, List<Place> places) {
    /** Has the write remember where its owners have found its ID for good. */
    void noteStored() {
      for (Place place : places) {
        if (place.side().promise instanceof Promise promise && promise.refusal() == null) {
          for (Promise.Seen seen : promise.findings().get(place.index()).seen()) {
            if (!seen.awaitsCommit()) {
              write.stored.put(seen.bucket(), new PendingWrite.Stored(seen, place.side().owner));
            }
          }
        }
      }
    }

    /** Whether it will add no rows, whatever else its owners find. */
    boolean isUsed() {
      return !write.stored.isEmpty() || findings().anyMatch(Promise.Finding::isUsed);
    }

    private Stream<Promise.Finding> findings() {
      return places.stream()
          .flatMap(
              place ->
                  place.side().promise instanceof Promise promise && promise.refusal() == null
                      ? Stream.of(promise.findings().get(place.index()))
                      : Stream.empty());
    }

    /** Whether every owner has had all that it needs to judge the write. */
    boolean isJudged() {
      return findings().filter(Promise.Finding::isJudged).count() == places.size();
    }
  }

  final List<Proposed> writes = new ArrayList<>();
  long cost;
  long bytes;
  private final Map<Member, ToOwner> sides = new LinkedHashMap<>();

  /** Adds a write that has been split, and whose owners have been found. */
  void add(PendingWrite write) {
    SplitWrite split = requireNonNull(write.split);
    Member home = null;
    for (int i = 0; i < split.pieces().size(); i++) {
      home =
          split.pieces().get(i).bucket() == split.home() ? write.owners.get(i).orElse(null) : home;
    }
    List<Place> places = new ArrayList<>();
    for (int i = 0; i < split.pieces().size(); i++) {
      BucketRows piece = split.pieces().get(i);
      if (!(write.owners.get(i).orElse(null) instanceof Member owner)) {
        continue;
      }
      ToOwner side = sides.computeIfAbsent(owner, ToOwner::new);
      if (side.last != write) {
        side.last = write;
        places.add(new Place(side, side.writes.size()));
        int itsHome = owner.equals(home) ? split.home() : Proposal.HOME_ELSEWHERE;
        side.writes.add(
            new Proposal.Write(
                write.id(),
                write.sent.basis(),
                new ArrayList<>(),
                itsHome,
                write.isRepeat,
                write.state == PendingWrite.State.LOOKING));
      }
      side.writes.getLast().buckets().add(piece.bucket());
      side.pieces++;
      side.bytes += piece.bytes().remaining();
    }
    writes.add(new Proposed(write, places));
    cost += split.cost();
    bytes += split.whole().remaining();
  }

  Collection<ToOwner> sides() {
    return sides.values();
  }
}
