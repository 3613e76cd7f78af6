package dev.firth.cluster.ownership;

import static java.util.Comparator.comparing;
import static java.util.Comparator.comparingDouble;
import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import dev.firth.cluster.Member;
import dev.firth.cluster.Usage;
import dev.firth.cluster.membership.Health;
import dev.firth.wire.TableRef;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Which nodes get the buckets of one that has died or is leaving, by their room. Each of its heirs
 * makes the plan from the same log and about the same figures, so they mostly agree.
 *
 * <p>Buckets that belong together stay together if they fit. If it can be, a node is given only
 * half of its room: it needs the rest for their backlog, and for whatever another plan gives it
 * meanwhile.
 */
final class Successors {
  /** A bucket and its load. See {@link Placement#group} for what it belongs with. */
  record Bucket(TableRef table, int number, Object group, long load) {}

  private record Key(TableRef table, int number) {}

  private static final class Candidate {
    final Capacity capacity;
    long given;

    Candidate(Capacity capacity) {
      this.capacity = capacity;
    }

    boolean fits(long load) {
      return 2 * given + load <= capacity.most() * Usage.FULL - capacity.load();
    }
  }

  /** Enough to share one node's load and to find a fast machine, in a cluster of any size. */
  private static final int CANDIDATES = 32;

  private final List<Candidate> candidates;
  private final List<Member> answered;
  private int turn;
  private final Map<Key, Member> chosen = new HashMap<>();

  Successors(List<Bucket> buckets, List<Capacity> nodes) {
    candidates = nodes.stream().map(Candidate::new).toList();
    answered = nodes.stream().map(Capacity::member).sorted(comparing(Member::name)).toList();
    if (!candidates.isEmpty()) {
      buckets.stream()
          .sorted(comparingLong(Bucket::load).reversed())
          .collect(groupingBy(Bucket::group, LinkedHashMap::new, toList()))
          .values()
          .stream()
          .filter(group -> load(group) > 0)
          .sorted(comparingLong(Successors::load).reversed())
          .forEach(this::place);
    }
  }

  /** Plans for a node's buckets, among nodes that everybody who plans for it draws alike. */
  static CompletableFuture<Successors> plan(Health health, Member leaving, List<Bucket> buckets) {
    List<Member> asked =
        health.healthy().stream()
            .filter(member -> !member.url().equals(leaving.url()))
            .sorted(comparingLong(member -> Placement.score(member, leaving.id())))
            .limit(CANDIDATES)
            .toList();
    return health
        .survey(asked)
        .thenApply(
            peers ->
                new Successors(
                    buckets, Capacity.of(peers.stream().map(Capacity.Report::of).toList())));
  }

  /** Shares out a node's load among its buckets, in proportion to what each has in its log. */
  static List<Bucket> apportion(long load, List<Bucket> logged) {
    double rate = (double) load / Math.max(1, load(logged));
    return logged.stream()
        .map(b -> new Bucket(b.table(), b.number(), b.group(), (long) (b.load() * rate)))
        .toList();
  }

  /** The node for a bucket, unless none has answered. An idle one is placed as a new one is. */
  Optional<Member> of(TableRef table, int buckets, int bucket) {
    return Optional.ofNullable(chosen.get(new Key(table, bucket)))
        .or(
            () ->
                answered.isEmpty()
                    ? Optional.empty()
                    : Optional.of(Placement.choose(table, buckets, bucket, answered)));
  }

  private void place(List<Bucket> heaviestFirst) {
    Optional<Candidate> whole = nextWithRoom(2 * load(heaviestFirst));
    for (Bucket bucket : heaviestFirst) {
      Candidate to =
          whole
              .or(() -> nextWithRoom(2 * bucket.load()))
              .or(() -> nextWithRoom(bucket.load()))
              .orElseGet(() -> emptiest(bucket.load()));
      to.given += bucket.load();
      chosen.put(new Key(bucket.table(), bucket.number()), to.capacity.member());
    }
  }

  /**
   * Nodes take turns in this plan's own order. If all plans chose the emptiest, the buckets of
   * nodes that die together would meet there.
   */
  private Optional<Candidate> nextWithRoom(long load) {
    for (int tried = 0; tried < candidates.size(); tried++) {
      Candidate next = candidates.get(turn++ % candidates.size());
      if (next.fits(load)) {
        return Optional.of(next);
      }
    }
    return Optional.empty();
  }

  private Candidate emptiest(long load) {
    return Collections.min(candidates, comparingDouble(c -> c.capacity.fullness(c.given + load)));
  }

  private static long load(List<Bucket> buckets) {
    return buckets.stream().mapToLong(Bucket::load).sum();
  }
}
