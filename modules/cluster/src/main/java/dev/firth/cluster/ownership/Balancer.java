package dev.firth.cluster.ownership;

import static java.util.Comparator.comparingDouble;
import static java.util.Comparator.comparingLong;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.cluster.Context;
import dev.firth.cluster.Member;
import dev.firth.cluster.Usage;
import dev.firth.cluster.ingest.Ingest;
import dev.firth.cluster.ingest.OwnedBucket;
import dev.firth.cluster.membership.Health;
import dev.firth.runtime.Futures;
import dev.firth.wire.Timeouts;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Sheds load from this node when it is clearly fuller than a sample of the others. Each node
 * decides only for itself. A move must leave its target emptier than the source was, by a margin,
 * and what has just moved stays put, so buckets do not flap.
 */
public final class Balancer {
  private static final long PAUSE_MS = 1_500;
  private static final int SAMPLE = 8;
  private static final double TOLERANCE = 1.15;

  /**
   * Once nothing has changed for a while, a node near the tolerance is not to cross it by chance.
   */
  private static final double TOLERANCE_AT_REST = 1.25;

  private static final long REST_MS = 25_000;

  /** Below this load, about a hundred small writes a second, balance is not worth a move. */
  private static final long MIN_LOAD = 1_000_000;

  /** How long a bucket's load is measured before it may move. */
  private static final long SETTLE_MS = 5_000;

  /** The time in which a node should work off what it holds back: a third of the 15 s. */
  private static final long CATCH_UP_S = Timeouts.HANDOFF_MS / 3_000;

  /** A handoff's backlog appears at one look, and may still be arriving at the next. */
  private static final int LOSING_LOOKS = 3;

  /** Buckets that move together. See {@link Placement#group}. */
  private record Unit(List<OwnedBucket> buckets, long load) {
    Unit(List<OwnedBucket> buckets) {
      // A full node's load shows only what it can take. The rest is waiting.
      this(
          buckets, buckets.stream().mapToLong(b -> b.load() + b.heldBackCost() / CATCH_UP_S).sum());
    }
  }

  /** This node and some others, emptiest first, and how full they would all be if even. */
  private record Survey(Capacity own, List<Capacity> others, double even) {
    static Survey of(List<Capacity> ownFirst) {
      double load = ownFirst.stream().mapToLong(Capacity::load).sum();
      return new Survey(
          ownFirst.getFirst(),
          ownFirst.stream().skip(1).sorted(comparingDouble(node -> node.fullness(0))).toList(),
          load / ownFirst.stream().mapToDouble(Capacity::most).sum());
    }

    double meanOwnedLoad() {
      return Stream.concat(Stream.of(own), others.stream())
          .mapToLong(Capacity::ownedLoad)
          .average()
          .orElseThrow();
    }

    long fairLoad(Capacity node) {
      return (long) (even * node.most());
    }
  }

  private final Context context;
  private final Ingest ingest;
  private final Health health;
  private final Mover mover;
  private long lastLoad;
  private boolean moving;
  private long heldBack;

  /** How many recent looks have found a backlog that had not clearly shrunk. */
  private int losingLooks;

  private List<Integer> lastCounts = List.of();
  private long changedAtMs;

  public Balancer(Context context, Ingest ingest, Health health, Mover mover) {
    this.context = context;
    this.ingest = ingest;
    this.health = health;
    this.mover = mover;
  }

  public void start() {
    long pauseMs = PAUSE_MS + context.loop().random().nextLong(PAUSE_MS);
    context.life().every(pauseMs, () -> Futures.logFailure(look(), "Balancing"));
  }

  private CompletableFuture<Void> look() {
    boolean steady = Math.abs(ingest.load() - lastLoad) <= lastLoad * (TOLERANCE - 1);
    lastLoad = ingest.load();
    long before = heldBack;
    heldBack = ingest.buckets().stream().mapToLong(OwnedBucket::heldBackCost).sum();
    boolean losing = heldBack > ingest.load() / 4 && heldBack * TOLERANCE > before;
    losingLooks = losing ? losingLooks + 1 : heldBack == 0 ? 0 : losingLooks / 2;
    List<Integer> counts = List.of(health.healthy().size(), ingest.buckets().size());
    if (!steady || !counts.equals(lastCounts)) {
      lastCounts = counts;
      changedAtMs = context.loop().nowMs();
    }
    if (ingest.load() < MIN_LOAD / context.loop().scale() || ingest.draining()) {
      return Futures.done();
    }
    // The others' figures are a second older than ours, so while load climbs each seems the
    // fullest. A node that is catching up is left to do so: a move would only add a backlog.
    boolean mayMove = overloaded() || (steady && heldBack == 0 && !health.recovering());
    return health.sample(SAMPLE).thenCompose(peers -> act(peers, mayMove));
  }

  /** Whether the node is falling behind, or has for some time had no room for a burst. */
  private boolean overloaded() {
    return fallingBehind() || (heldBack == 0 && ingest.usage().busy() > Usage.FULL);
  }

  /** A backlog of seconds of the node's whole load will not go in time, whatever its trend. */
  private boolean fallingBehind() {
    return losingLooks >= LOSING_LOOKS || heldBack > 2 * ingest.load();
  }

  private CompletableFuture<Void> act(List<Health.Peer> peers, boolean mayMove) {
    Stream<Capacity.Report> own =
        Stream.of(new Capacity.Report(context.self(), ingest.load(), ingest.usage()));
    Survey survey =
        Survey.of(
            Capacity.of(Stream.concat(own, peers.stream().map(Capacity.Report::of)).toList()));
    ingest
        .backlog()
        .sharedFlushes()
        .setHelpers(
            survey.others().stream()
                .filter(node -> node.fullness(0) < Usage.SHORT_OF_ROOM)
                .limit(SAMPLE / 2)
                .map(Capacity::member)
                .toList());
    if (!mayMove || moving || peers.isEmpty()) {
      return Futures.done();
    }
    moving = true;
    return Futures.done().thenCompose(_ -> shed(survey)).whenComplete((_, _) -> moving = false);
  }

  private CompletableFuture<Void> shed(Survey survey) {
    long own = survey.own().load();
    long fair = survey.fairLoad(survey.own());
    boolean starved = survey.others().getFirst().fullness(0) < survey.even() / 2;
    boolean atRest = context.loop().nowMs() - changedAtMs > REST_MS;
    double tolerance = starved ? 1.05 : atRest ? TOLERANCE_AT_REST : TOLERANCE;
    // CPU figures are noisy, and a move stops its buckets for a second or two. So a node that copes
    // sheds only if its load alone says the same.
    boolean uneven =
        own > fair * tolerance
            && (overloaded() || ingest.load() > survey.meanOwnedLoad() * tolerance);
    if (!uneven && !fallingBehind()) {
      return Futures.done();
    }
    List<Unit> units = units(fair);
    List<CompletableFuture<Void>> moves = new ArrayList<>();
    // A little past even is allowed, since units are lumpy, but never up to our own fullness.
    double fullest =
        Math.min(survey.even() * 13 / 12, (survey.own().fullness(0) + survey.even()) / 2);
    long excess = Math.max(0, own - fair);
    if (fallingBehind()) {
      // With senders waiting, any room is better than none.
      excess += heldBack / CATCH_UP_S;
      fullest = (Usage.SHORT_OF_ROOM + Usage.FULL) / 2;
    } else {
      // Among nodes that are all nearly full, moves would only add their backlogs.
      fullest = Math.min(fullest, Usage.SHORT_OF_ROOM);
    }
    for (Capacity peer : survey.others()) {
      long ceiling = (long) (fullest * peer.most());
      long ownedCeiling = ceiling - peer.otherLoad();
      long room =
          Math.min(ceiling - peer.load(), Mover.largestStep(peer.ownedLoad(), ownedCeiling));
      Unit parcel = take(units, Math.min(excess + fair / 24, room), fair / 50);
      excess -= parcel.load();
      if (parcel.load() > 0) {
        moves.add(give(parcel, peer.member(), ownedCeiling, 0));
      }
    }
    if (moves.isEmpty()
        ? own > fair * TOLERANCE || fallingBehind()
        : losingLooks > 2 * LOSING_LOOKS) {
      moves.add(moveHotBucket(survey));
    }
    return Futures.each(moves, move -> move);
  }

  /**
   * Moves a bucket that no peer has room for, to a peer that will then shed its light ones. That is
   * done to part two hot buckets, or to give one that fills this machine a faster one.
   */
  private CompletableFuture<Void> moveHotBucket(Survey survey) {
    long fair = survey.fairLoad(survey.own());
    long lightLoad = fair / 4;
    List<OwnedBucket> hot =
        movable().stream()
            .filter(bucket -> bucket.load() >= lightLoad)
            .sorted(comparingLong(OwnedBucket::load))
            .toList();
    if (new Unit(hot).load() <= fair * TOLERANCE) {
      return Futures.done();
    }
    Unit lightest = new Unit(List.of(hot.getFirst()));
    List<Capacity> others = survey.others();
    if (hot.size() > 1) {
      Capacity peer = others.get(context.loop().random().nextInt(others.size()));
      return give(lightest, peer.member(), survey.fairLoad(peer), lightLoad);
    }
    Capacity fastest = Collections.max(others, comparingDouble(Capacity::most));
    // A move adds seconds to the backlog, so a node that is gaining on it keeps the bucket.
    boolean worthIt =
        losingLooks > LOSING_LOOKS && fastest.most() > survey.own().most() * TOLERANCE;
    return worthIt
        ? give(lightest, fastest.member(), lightest.load() + fair / 2, lightLoad)
        : Futures.done();
  }

  /** A node that shares do not reach has the least load of all, and would accept every offer. */
  private CompletableFuture<Void> give(Unit parcel, Member to, long ceiling, long lightLoad) {
    return context
        .peers()
        .canForward(to.url())
        .thenCompose(
            can ->
                can ? mover.offer(to, parcel.load(), ceiling, lightLoad) : completedFuture(false))
        .thenCompose(willing -> willing ? mover.moveOnTicks(parcel.buckets(), to) : Futures.done());
  }

  /** Removes the heaviest units that fit the room, leaving those too light to be worth a move. */
  private static Unit take(List<Unit> heaviestFirst, long room, long minLoad) {
    List<OwnedBucket> taken = new ArrayList<>();
    long left = room;
    for (Iterator<Unit> units = heaviestFirst.iterator(); units.hasNext() && left >= minLoad; ) {
      Unit unit = units.next();
      if (unit.load() <= left && unit.load() >= minLoad / 4) {
        taken.addAll(unit.buckets());
        left -= unit.load();
        units.remove();
      }
    }
    return new Unit(taken);
  }

  private List<OwnedBucket> movable() {
    long nowMs = context.loop().nowMs();
    return ingest.buckets().stream()
        .filter(bucket -> bucket.accepting() && nowMs - bucket.adoptedMs() >= SETTLE_MS)
        .toList();
  }

  /**
   * What may move, heaviest first. Splitting a unit makes its robots' writes take a detour, so only
   * a node that is overloaded splits one, and only if a peer is unlikely to have room for it.
   */
  private List<Unit> units(long fair) {
    Map<Object, List<OwnedBucket>> groups = new LinkedHashMap<>();
    for (OwnedBucket bucket : movable()) {
      groups.computeIfAbsent(Placement.group(bucket), _ -> new ArrayList<>()).add(bucket);
    }
    return groups.values().stream()
        .map(Unit::new)
        .flatMap(
            unit ->
                overloaded() && unit.load() > fair / SAMPLE
                    ? unit.buckets().stream().map(bucket -> new Unit(List.of(bucket)))
                    : Stream.of(unit))
        .sorted(comparingLong(Unit::load).reversed())
        .collect(Collectors.toCollection(ArrayList::new));
  }
}
