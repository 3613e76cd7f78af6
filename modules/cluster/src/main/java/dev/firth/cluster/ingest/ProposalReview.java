package dev.firth.cluster.ingest;

import dev.firth.ids.Sighting;
import dev.firth.runtime.Futures;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * An owner's check of the writes in one {@link Proposal}. It never blocks: if a write needs a read
 * or an undecided outcome, it starts that work and reports the write as unknown. So one slow write
 * delays no other, and no coordinator waits for another while it holds a reserved ID.
 */
final class ProposalReview {
  private final OwnedTable table;
  private final Proposal proposal;
  private final Set<Integer> moved = new TreeSet<>();

  /** The IDs that this very part has claimed. Its coordinator logs each only once. */
  private final Set<String> claimed = new HashSet<>();

  private boolean doubled;

  ProposalReview(OwnedTable table, Proposal proposal) {
    this.table = table;
    this.proposal = proposal;
  }

  Promise trial() {
    List<Promise.Finding> findings = proposal.writes().stream().map(this::find).toList();
    return new Promise(0, 0, false, doubled, List.copyOf(moved), null, findings);
  }

  /**
   * Reserves the part, with the IDs that are at home here, if any write may be logged. An owner
   * whose window is full still takes it, and the coordinator asks for the room afterwards.
   * Otherwise a bundle would need room at all its owners in the same instant.
   */
  Promise promise(LocalPart part) {
    boolean full = !table.admission().hasRoomAfter(table, proposal);
    boolean heldBack = table.account().isHeldBack();
    List<Promise.Finding> findings = new ArrayList<>(proposal.writes().size());
    boolean reserved = false;
    for (Proposal.Write write : proposal.writes()) {
      Promise.Finding finding = find(write);
      findings.add(finding);
      if (!heldBack && !write.lookAhead() && finding.mayBeLogged()) {
        reserved = true;
        if (write.home() != Proposal.HOME_ELSEWHERE
            && table.bucket(write.home()) instanceof OwnedBucket home
            && claimed.add(write.id())) {
          home.holdId(write.id());
          part.claims.add(new LocalPart.Claim(home, write.id()));
        }
      }
    }
    if (reserved) {
      table.reservations.add(part, proposal.patienceMs());
    }
    return new Promise(
        reserved ? part.token : 0,
        part.stampMs - 1,
        full,
        doubled,
        List.copyOf(moved),
        null,
        findings);
  }

  private Promise.Finding find(Proposal.Write write) {
    if (table.isBehind(write.basis())) {
      var _ = table.reload();
      return Promise.Finding.UNKNOWN;
    }
    boolean known = true;
    List<Promise.Seen> seen = new ArrayList<>(0);
    for (int number : write.buckets()) {
      known &= look(number, write, seen);
    }
    if (!known && isUsed(write)) {
      return Promise.Finding.USED;
    }
    boolean current = table.takes(write.basis());
    if (known && !seen.isEmpty() && !seen.stream().allMatch(this::isDurableAndChecked)) {
      known = isOver(table.durability(write.id()));
    }
    return known
        ? new Promise.Finding(current ? Promise.State.READY : Promise.State.OUTDATED, seen)
        : Promise.Finding.UNKNOWN;
  }

  /** A repeat must not wait for the backlog that has been logged since its first try. */
  private boolean isDurableAndChecked(Promise.Seen seen) {
    return table.bucket(seen.bucket()) instanceof OwnedBucket bucket
        && bucket.isDurableAndChecked(seen);
  }

  private boolean isUsed(Proposal.Write write) {
    return write.home() != Proposal.HOME_ELSEWHERE
        && table.bucket(write.home()) instanceof OwnedBucket home
        && home.accepting()
        && home.ids().homed()
        && home.ids().find(write.id()) instanceof Sighting.LongAgo;
  }

  /** Adds what a bucket remembers of an ID, and tells whether that is known now. */
  private boolean look(int number, Proposal.Write write, List<Promise.Seen> seen) {
    String id = write.id();
    OwnedBucket bucket = table.bucket(number);
    if (bucket == null || !bucket.accepting()) {
      moved.add(number);
      return false;
    } else if (bucket.buckets() != proposal.buckets()) {
      doubled = true;
      return false;
    } else if (!claimed.contains(id) && !isOver(bucket.beforeLookUp(id))) {
      return false;
    }
    // Only the home can tell that an ID is new, unless an earlier release has stored it elsewhere.
    boolean decides = number == write.home() || !bucket.ids().homed();
    boolean asked = write.repeat() || proposal.thorough();
    Sighting sighting =
        decides ? bucket.ids().recall(id) : asked ? bucket.ids().find(id) : Sighting.NEVER;
    if (sighting instanceof Sighting.Pending pending) {
      Futures.on(pending.ready(), _ -> {}, error -> bucket.ids().lookupFailed(id, error));

      return false;
    } else if (!(sighting instanceof Sighting.Never)) {
      seen.add(bucket.describe(sighting));
      if (seen.getLast().awaitsCommit()) {
        var _ = table.reload();
      }
    }
    return true;
  }

  private static boolean isOver(@Nullable CompletableFuture<?> wait) {
    return wait == null || wait.state() == CompletableFuture.State.SUCCESS;
  }
}
