package dev.firth.cluster.placement;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.cluster.Context;
import dev.firth.cluster.Member;
import dev.firth.cluster.ingest.Ingest;
import dev.firth.cluster.membership.Health;
import dev.firth.cluster.placement.Capacity.Report;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Json;
import dev.firth.runtime.Timing;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * How nodes learn of each other's room, and reserve it. A node counts what it has agreed to take as
 * its load at once, so those that have buckets to place at the same moment do not all fill it.
 */
public final class Offers {
  private static final String OFFER = "offer";

  /** A node that cannot answer so promptly has no room anyway. */
  static final long TIMEOUT_MS = 2 * Timing.TRIP_MS;

  /**
   * Asks an incarnation to take buckets, or with none, only how it is doing.
   *
   * @param mostLoad it says no if its load, without these, is higher
   */
  record Offer(String incarnation, List<BucketLoad> buckets, long mostLoad) {}

  /** {@code report} is null if the node can take nothing at all. */
  record Reply(boolean accepted, @Nullable Report report) {}

  private final Context context;
  private final Ingest ingest;
  private final Health health;
  private final Demand demand;

  public Offers(Context context, Ingest ingest, Health health) {
    this.context = context;
    this.ingest = ingest;
    this.health = health;
    this.demand = new Demand(context, ingest);
    context
        .peers()
        .serve(OFFER, body -> completedFuture(Json.write(consider(Json.read(body, Offer.class)))));
  }

  public Demand demand() {
    return demand;
  }

  /** What those of these nodes say of themselves that are well and answer. */
  CompletableFuture<List<Report>> survey(List<Member> members) {
    return Futures.both(
        health.survey(members),
        Futures.map(members, member -> offer(member, List.of(), 0)),
        (peers, replies) -> {
          List<Member> well = peers.stream().map(Health.Peer::member).toList();
          return completedFuture(
              replies.stream()
                  .flatMap(reply -> Optional.ofNullable(reply.report()).stream())
                  .filter(report -> well.contains(report.member()))
                  .toList());
        });
  }

  /** Reserves room on a node, unless it has taken on more than {@code slack} since its report. */
  CompletableFuture<Reply> reserve(Report node, List<BucketLoad> buckets, long slack) {
    return offer(node.member(), buckets, node.load() + slack);
  }

  /** Reserves room on a node however full it is, if it is well and forwarded writes reach it. */
  CompletableFuture<Boolean> insist(Member member, List<BucketLoad> buckets) {
    return Futures.both(
        health.survey(List.of(member)),
        context.peers().canForward(member.url()),
        (well, reached) ->
            well.isEmpty() || !reached
                ? completedFuture(false)
                : offer(member, buckets, Long.MAX_VALUE).thenApply(Reply::accepted));
  }

  private CompletableFuture<Reply> offer(Member member, List<BucketLoad> buckets, long mostLoad) {
    byte[] request = Json.write(new Offer(member.id(), buckets, mostLoad));
    return context
        .peers()
        .call(member.url(), OFFER, request, TIMEOUT_MS)
        .handle(
            (body, error) -> error == null ? Json.read(body, Reply.class) : new Reply(false, null));
  }

  private Reply consider(Offer offer) {
    if (!offer.incarnation().equals(context.self().id())
        || context.life().over()
        || ingest.draining()) {
      return new Reply(false, null);
    }
    boolean accepted = demand.report().load() <= offer.mostLoad();
    if (accepted) {
      demand.expect(offer.buckets());
    }
    return new Reply(accepted, demand.report());
  }
}
