package dev.firth.cluster.ingest;

import dev.firth.wire.Answer;
import dev.firth.wire.Place;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Chooses, of the shares that some owners have gathered, the writes that can be settled now. */
public final class Candidates {
  /** One split of one write. */
  public record Key(long token, String id) {}

  /**
   * What an owner says of a share that it has gathered.
   *
   * @param count how many shares the write has
   * @param after the ticket of the share that it still waits for, if any
   * @param cost of logging it, which is 0 unless its ID is new
   * @param refusal why the whole write must be refused
   */
  public record Candidate(
      Key write,
      int count,
      int bucket,
      long ticket,
      long after,
      long cost,
      Answer.@Nullable Refusal refusal) {}

  /** A write whose shares are all there, by their owners. It is logged unless it is refused. */
  public record Chosen(Map<String, List<Candidate>> shares, Answer.@Nullable Refusal refusal) {}

  private record Ticket(String owner, long ticket) {}

  private record Use(int bucket, String id) {}

  private final long costLimit;
  private final List<Chosen> chosen = new ArrayList<>();
  private final Queue<Map<String, List<Candidate>>> untried = new ArrayDeque<>();
  private final Map<Ticket, List<Map<String, List<Candidate>>>> waiting = new HashMap<>();
  private final Set<Ticket> passed = new HashSet<>();
  private final Set<Use> used = new HashSet<>();
  private final Map<String, Long> costs = new HashMap<>();

  private Candidates(long costLimit) {
    this.costLimit = costLimit;
  }

  /**
   * The writes in an order in which each comes after those that it follows in any bucket.
   *
   * @param costLimit an owner that has been given this much to log gets no more
   */
  public static List<Chosen> choose(Map<String, List<Candidate>> byOwner, long costLimit) {
    Map<Key, Map<String, List<Candidate>>> writes = new LinkedHashMap<>();
    byOwner.forEach(
        (owner, shares) ->
            shares.forEach(
                share ->
                    writes
                        .computeIfAbsent(share.write(), _ -> new LinkedHashMap<>())
                        .computeIfAbsent(owner, _ -> new ArrayList<>())
                        .add(share)));
    Candidates choice = new Candidates(costLimit);
    writes.values().stream().filter(Candidates::isComplete).forEach(choice.untried::add);
    while (!choice.untried.isEmpty()) {
      choice.consider(choice.untried.remove());
    }
    return choice.chosen;
  }

  /** Two owners may speak for a bucket that has changed hands, and then neither is believed. */
  private static boolean isComplete(Map<String, List<Candidate>> write) {
    List<Candidate> all = flat(write);
    return all.stream().allMatch(share -> share.count() == all.size())
        && all.stream().map(Candidate::bucket).distinct().count() == all.size();
  }

  private void consider(Map<String, List<Candidate>> write) {
    for (var owner : write.entrySet()) {
      if (costs.getOrDefault(owner.getKey(), 0L) >= costLimit) {
        return;
      }
      for (Candidate share : owner.getValue()) {
        Ticket before = new Ticket(owner.getKey(), share.after());
        if (share.after() != Place.NO_TICKET && !passed.contains(before)) {
          waiting.computeIfAbsent(before, _ -> new ArrayList<>()).add(write);
          return;
        }
        // Another try of this write has been chosen, of which this will be a repeat.
        if (share.cost() > 0 && used.contains(useOf(share))) {
          return;
        }
      }
    }
    Answer.Refusal refusal =
        flat(write).stream()
            .map(Candidate::refusal)
            .filter(Objects::nonNull)
            .reduce((worst, next) -> worst.code().retry() ? next : worst)
            .orElse(null);
    chosen.add(new Chosen(write, refusal));
    if (passes(refusal)) {
      write.forEach((owner, shares) -> shares.forEach(share -> pass(owner, share)));
    }
  }

  /** Whether the shares that follow a write with this outcome may go on. */
  static boolean passes(Answer.@Nullable Refusal refusal) {
    return refusal == null || !refusal.code().retry();
  }

  private void pass(String owner, Candidate share) {
    Ticket ticket = new Ticket(owner, share.ticket());
    passed.add(ticket);
    used.add(useOf(share));
    costs.merge(owner, share.cost(), Long::sum);
    untried.addAll(waiting.getOrDefault(ticket, List.of()));
    waiting.remove(ticket);
  }

  private static Use useOf(Candidate share) {
    return new Use(share.bucket(), share.write().id());
  }

  private static List<Candidate> flat(Map<String, List<Candidate>> write) {
    return write.values().stream().flatMap(List::stream).toList();
  }
}
