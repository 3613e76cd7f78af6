package dev.firth.cluster.placement;

import static java.util.Comparator.comparingLong;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.toSet;

import dev.firth.cluster.Context;
import dev.firth.cluster.Member;
import dev.firth.cluster.ingest.Ingest;
import dev.firth.cluster.ingest.OwnedBucket;
import dev.firth.cluster.ingest.OwnedTable;
import dev.firth.cluster.membership.Health;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Json;
import dev.firth.wire.TableRef;
import dev.firth.wire.Timeouts;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps each table on as many nodes as its property {@code firth.min-owners} asks for. A
 * {@linkplain Placement#requiredOwners required owner} that has none of the table is given buckets
 * by those that have several, and the balancer leaves it at least one. No such move takes an
 * owner's last bucket, so owners need not agree on a plan, and nothing moves back and forth.
 */
final class MinOwners {
  private static final String LACKS = "lacks-tables";
  private static final long REVIEW_MS = 2_000;

  record Tables(List<TableRef> tables) {}

  private final Context context;
  private final Ingest ingest;
  private final Health health;
  private final Offers offers;
  private final Balancer.Moves moves;

  private boolean reviewing;
  private long reviewedMs;

  MinOwners(Context context, Ingest ingest, Health health, Offers offers, Balancer.Moves moves) {
    this.context = context;
    this.ingest = ingest;
    this.health = health;
    this.offers = offers;
    this.moves = moves;
    this.reviewedMs = context.loop().nowMs();
    context
        .peers()
        .serve(LACKS, body -> completedFuture(Json.write(lacking(Json.read(body, Tables.class)))));
  }

  /** The lightest bucket of each table of which this node is a required owner. */
  Set<OwnedBucket> kept() {
    List<Member> healthy = health.healthy();
    return ingest.tables().stream()
        .filter(table -> required(table, healthy).stream().anyMatch(context::isSelf))
        .flatMap(table -> lightestFirst(table).stream().limit(1))
        .collect(toSet());
  }

  /** Asks the required owners of this node's tables which they lack, and gives them buckets. */
  void review(List<Member> healthy) {
    long nowMs = context.loop().nowMs();
    if (reviewing || nowMs - reviewedMs < REVIEW_MS || health.recovering()) {
      return;
    }
    reviewedMs = nowMs;
    Map<Member, List<TableRef>> questions = new LinkedHashMap<>();
    for (OwnedTable table : ingest.tables()) {
      for (Member owner : required(table, healthy)) {
        if (!context.isSelf(owner) && table.buckets().size() > 1) {
          questions.computeIfAbsent(owner, _ -> new ArrayList<>()).add(table.known().ref());
        }
      }
    }
    if (questions.isEmpty()) {
      return;
    }
    reviewing = true;
    Map<TableRef, List<Member>> lacking = new LinkedHashMap<>();
    CompletableFuture<Void> filled =
        Futures.each(questions.entrySet(), each -> ask(each.getKey(), each.getValue(), lacking))
            .thenCompose(_ -> fill(lacking, healthy));
    Futures.logFailure(
        Futures.within(context.loop(), Timeouts.HANDOFF_MS, "A move", filled)
            .whenComplete((_, _) -> reviewing = false),
        "Spreading a table");
  }

  /** A node that does not answer is asked again at the next review. */
  private CompletableFuture<Void> ask(
      Member owner, List<TableRef> tables, Map<TableRef, List<Member>> lacking) {
    return context
        .peers()
        .call(owner.url(), LACKS, Json.write(new Tables(tables)), Offers.TIMEOUT_MS)
        .handle(
            (body, error) ->
                error == null ? Json.read(body, Tables.class).tables() : List.<TableRef>of())
        .thenAccept(
            refs ->
                refs.forEach(
                    ref -> lacking.computeIfAbsent(ref, _ -> new ArrayList<>()).add(owner)));
  }

  private CompletableFuture<Void> fill(Map<TableRef, List<Member>> lacking, List<Member> healthy) {
    Map<Member, List<OwnedBucket>> plan = new LinkedHashMap<>();
    lacking.forEach(
        (ref, nodes) ->
            ingest
                .table(ref)
                .filter(table -> !table.known().outline().doubling() && !table.flusher().stuck())
                .ifPresent(table -> deal(table, nodes, healthy, plan)));
    return Futures.each(plan.entrySet(), parcel -> give(parcel.getKey(), parcel.getValue()));
  }

  /** Each node gets the buckets that it would have in a new table, or else any one. */
  private void deal(
      OwnedTable table,
      List<Member> nodes,
      List<Member> healthy,
      Map<Member, List<OwnedBucket>> plan) {
    List<Member> first = Placement.firstOwners(table.known().outline(), healthy);
    Map<Member, List<OwnedBucket>> dealt = new LinkedHashMap<>();
    ArrayDeque<OwnedBucket> rest = new ArrayDeque<>();
    for (OwnedBucket bucket : lightestFirst(table).stream().skip(1).toList()) {
      Member to = first.get(bucket.number() % first.size());
      (nodes.contains(to) ? dealt.computeIfAbsent(to, _ -> new ArrayList<>()) : rest).add(bucket);
    }
    for (Member to : nodes) {
      if (!rest.isEmpty()) {
        dealt.computeIfAbsent(to, _ -> List.of(rest.remove()));
      }
    }
    dealt.forEach(
        (to, buckets) -> plan.computeIfAbsent(to, _ -> new ArrayList<>()).addAll(buckets));
  }

  private CompletableFuture<Void> give(Member to, List<OwnedBucket> buckets) {
    return offers
        .insist(to, buckets.stream().map(offers.demand()::of).toList())
        .thenCompose(
            taken ->
                taken
                    ? moves.moveOnTicks(buckets, to, to.name() + " was needed for firth.min-owners")
                    : Futures.done());
  }

  private Tables lacking(Tables asked) {
    return new Tables(
        asked.tables().stream()
            .filter(ref -> ingest.table(ref).map(table -> table.buckets().isEmpty()).orElse(true))
            .toList());
  }

  private static List<Member> required(OwnedTable table, List<Member> healthy) {
    return Placement.requiredOwners(table.known().outline(), healthy);
  }

  private List<OwnedBucket> lightestFirst(OwnedTable table) {
    return table.buckets().stream()
        .filter(OwnedBucket::accepting)
        .sorted(comparingLong(bucket -> offers.demand().of(bucket).load()))
        .toList();
  }
}
