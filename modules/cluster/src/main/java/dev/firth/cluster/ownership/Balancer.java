package dev.firth.cluster.ownership;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.cluster.Context;
import dev.firth.cluster.KnownTable;
import dev.firth.cluster.Member;
import dev.firth.cluster.ingest.Ingest;
import dev.firth.cluster.ingest.OwnedBucket;
import dev.firth.cluster.membership.Health;
import dev.firth.runtime.Futures;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Sheds load from this node when it carries clearly more than a sample of the others. Each node
 * decides only for itself. A move must leave its target lighter than the source was, by a margin,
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

  private record Peer(Member member, long load) {}

  /** Buckets that move together: a quiet table, or the same-numbered buckets of spread ones. */
  private record Unit(List<OwnedBucket> buckets, long load) {
    Unit(List<OwnedBucket> buckets) {
      this(buckets, buckets.stream().mapToLong(OwnedBucket::load).sum());
    }
  }

  private final Context context;
  private final Ingest ingest;
  private final Health health;
  private final Mover mover;
  private long lastLoad;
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
    context.life().repeat(pauseMs, "Balancing", this::balance);
  }

  private CompletableFuture<Void> balance() {
    boolean recovering = health.recovering();
    boolean steady = Math.abs(ingest.load() - lastLoad) <= lastLoad * (TOLERANCE - 1);
    lastLoad = ingest.load();
    List<Integer> counts = List.of(health.healthy().size(), ingest.buckets().size());
    if (!steady || !counts.equals(lastCounts)) {
      lastCounts = counts;
      changedAtMs = context.loop().nowMs();
    }
    // The others' figures are a second older than ours, so while load climbs each seems the
    // busiest.
    if (ingest.load() < MIN_LOAD / context.loop().scale()
        || !steady
        || ingest.draining()
        || recovering
        || ingest.backlog().behind()) {
      return Futures.done();
    }
    return health
        .sample(SAMPLE)
        .thenCompose(
            peers ->
                shed(
                    peers.stream()
                        .map(peer -> new Peer(peer.member(), peer.progress().load()))
                        .sorted(Comparator.comparingLong(Peer::load))
                        .toList()));
  }

  private CompletableFuture<Void> shed(List<Peer> lightestFirst) {
    long own = ingest.load();
    long mean =
        (own + lightestFirst.stream().mapToLong(Peer::load).sum()) / (lightestFirst.size() + 1);
    boolean starved = !lightestFirst.isEmpty() && lightestFirst.getFirst().load() < mean / 2;
    boolean atRest = context.loop().nowMs() - changedAtMs > REST_MS;
    if (own <= mean * (starved ? 1.05 : atRest ? TOLERANCE_AT_REST : TOLERANCE)) {
      return Futures.done();
    }
    List<Unit> units = units(mean);
    List<CompletableFuture<Void>> moves = new ArrayList<>();
    // A little past the mean is allowed, since units are lumpy, but never up to our own load.
    long ceiling = Math.min(mean + mean / 12, (own + mean) / 2);
    long excess = own - mean;
    for (Peer peer : lightestFirst) {
      Unit parcel = take(units, Math.min(excess + mean / 24, ceiling - peer.load()), mean / 50);
      excess -= parcel.load();
      if (parcel.load() > 0) {
        moves.add(give(parcel, peer.member(), ceiling, 0));
      }
    }
    return moves.isEmpty() && own > mean * TOLERANCE
        ? makeRoom(lightestFirst, mean)
        : Futures.each(moves, move -> move);
  }

  /**
   * Parts hot buckets that no peer has room for. One goes to a peer whose own hot buckets leave
   * room, and that peer then sheds light ones. So it need never move on.
   */
  private CompletableFuture<Void> makeRoom(List<Peer> peers, long mean) {
    long lightLoad = mean / 4;
    List<OwnedBucket> hot =
        movable().stream()
            .filter(bucket -> bucket.load() >= lightLoad)
            .sorted(Comparator.comparingLong(OwnedBucket::load))
            .toList();
    if (hot.size() < 2 || new Unit(hot).load() <= mean * TOLERANCE) {
      return Futures.done();
    }
    Member peer = peers.get(context.loop().random().nextInt(peers.size())).member();
    return give(new Unit(List.of(hot.getFirst())), peer, mean, lightLoad);
  }

  /** A node that shares do not reach has the least load of all, and would accept every offer. */
  private CompletableFuture<Void> give(Unit parcel, Member to, long ceiling, long lightLoad) {
    return context
        .peers()
        .canForward(to.url())
        .thenCompose(
            can ->
                can ? mover.offer(to, parcel.load(), ceiling, lightLoad) : completedFuture(false))
        .thenCompose(
            willing ->
                willing
                    ? mover.move(
                        parcel.buckets(), _ -> Optional.of(to), to.name() + " had less load")
                    : Futures.done());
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

  /** What may move, heaviest first. A unit too heavy for any one node is split into its buckets. */
  private List<Unit> units(long mean) {
    Map<Object, List<OwnedBucket>> groups = new LinkedHashMap<>();
    for (OwnedBucket bucket : movable()) {
      KnownTable table = bucket.table().known();
      boolean spread = Placement.spreads(table.buckets());
      Object group = spread ? bucket.number() : table.ref();
      groups.computeIfAbsent(group, _ -> new ArrayList<>()).add(bucket);
    }
    return groups.values().stream()
        .map(Unit::new)
        .flatMap(
            unit ->
                unit.load() > mean * TOLERANCE
                    ? unit.buckets().stream().map(bucket -> new Unit(List.of(bucket)))
                    : Stream.of(unit))
        .sorted(Comparator.comparingLong(Unit::load).reversed())
        .collect(Collectors.toCollection(ArrayList::new));
  }
}
