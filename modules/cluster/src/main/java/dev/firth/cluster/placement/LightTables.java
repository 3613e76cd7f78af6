package dev.firth.cluster.placement;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.cluster.Context;
import dev.firth.cluster.Member;
import dev.firth.cluster.ingest.Ingest;
import dev.firth.cluster.ingest.OwnedBucket;
import dev.firth.cluster.ingest.OwnedTable;
import dev.firth.cluster.membership.Health;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Json;
import dev.firth.tables.StreamTable;
import dev.firth.wire.TableRef;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Gathers on one node each table that was spread for its number of buckets, and whose load has long
 * been light. It then has fewer and larger files, and a write of many keys has one owner. The node
 * that gathers a table is the owner of a bucket that the table's identity picks, so there is only
 * one, and different tables go to different nodes.
 */
final class LightTables {
  private static final String PARTS = "table-parts";
  private static final String SEND = "send-tables";
  private static final long REVIEW_MS = 30_000;

  /** About a fifth of two cores: 16 MB, or 2,000 small writes, a second. */
  private static final long LIGHT_LOAD = 16_000_000;

  /** A gathered table is left to the balancer again once it has this many times that load. */
  private static final int HEADROOM = 2;

  record Request(Member from, List<TableRef> tables) {}

  /**
   * What one node owns of a table.
   *
   * @param peak the highest load that those buckets have had together in the last 5 to 10 minutes
   * @param settled whether they have all been there for 5 minutes, and are free to move
   */
  record Part(Member owner, TableRef table, long peak, boolean settled) {}

  record Parts(List<Part> parts) {}

  private static final class Peak {
    long previous;
    long current;
  }

  private final Context context;
  private final Ingest ingest;
  private final Health health;
  private final Offers offers;
  private final Balancer.Moves moves;
  private final long lightLoad;
  private final Map<OwnedTable, Peak> peaks = new HashMap<>();
  private final Set<OwnedTable> gathered = new HashSet<>();
  private long windowStartMs;
  private long reviewedMs;

  LightTables(Context context, Ingest ingest, Health health, Offers offers, Balancer.Moves moves) {
    this.context = context;
    this.ingest = ingest;
    this.health = health;
    this.offers = offers;
    this.moves = moves;
    this.lightLoad = LIGHT_LOAD / context.loop().scale();
    this.windowStartMs = context.loop().nowMs();
    this.reviewedMs = windowStartMs;
    context
        .peers()
        .serve(PARTS, body -> completedFuture(Json.write(parts(Json.read(body, Request.class)))));
    context
        .peers()
        .serve(
            SEND,
            body -> {
              Futures.logFailure(send(Json.read(body, Request.class)), "Gathering a table");
              return completedFuture(new byte[0]);
            });
  }

  /** Whether a table stays here as a whole, even if that makes the nodes' loads uneven. */
  boolean gathered(OwnedTable table) {
    return gathered.contains(table);
  }

  /** Lets the balancer spread the gathered tables again, as this node is short of room. */
  void release() {
    gathered.clear();
  }

  /** Notes the tables' loads, and now and then gathers those that have stayed light. */
  void review(List<Member> healthy, Capacity.Report own) {
    long nowMs = context.loop().nowMs();
    List<OwnedTable> tables = ingest.tables().stream().filter(LightTables::mayGather).toList();
    measure(tables, nowMs);
    if (own.busy() > Capacity.HIGH) {
      release();
    }
    if (nowMs - reviewedMs < REVIEW_MS
        || own.busy() > Balancer.PACKED
        || own.pressed()
        || health.recovering()) {
      return;
    }
    reviewedMs = nowMs;
    List<TableRef> due = tables.stream().filter(this::due).map(t -> t.known().ref()).toList();
    if (!due.isEmpty()) {
      byte[] request = Json.write(new Request(context.self(), due));
      // A node that does not answer may own much of a table, so then none is gathered.
      Futures.on(
          Futures.map(
              healthy.stream().filter(member -> !context.isSelf(member)).toList(),
              member ->
                  context
                      .peers()
                      .call(member.url(), PARTS, request, Offers.TIMEOUT_MS)
                      .thenApply(body -> Json.read(body, Parts.class).parts())),
          answers -> gather(due, answers.stream().flatMap(List::stream).toList()),
          _ -> {});
    }
  }

  private void measure(List<OwnedTable> tables, long nowMs) {
    peaks.keySet().retainAll(new HashSet<>(tables));
    gathered.retainAll(peaks.keySet());
    if (nowMs - windowStartMs >= Balancer.LIGHT_MS) {
      windowStartMs = nowMs;
      for (Peak peak : peaks.values()) {
        peak.previous = peak.current;
        peak.current = 0;
      }
    }
    for (OwnedTable table : tables) {
      long load = BucketLoad.total(loads(table.buckets()));
      Peak peak = peaks.computeIfAbsent(table, _ -> new Peak());
      peak.current = Math.max(peak.current, load);
      if (load > HEADROOM * lightLoad) {
        gathered.remove(table);
      }
    }
  }

  private static boolean mayGather(OwnedTable table) {
    StreamTable outline = table.known().outline();
    return outline.spread() && outline.minOwners() == 1 && !table.buckets().isEmpty();
  }

  /** Whether this node is the one to gather a table, and its own part does not rule that out. */
  private boolean due(OwnedTable table) {
    TableRef ref = table.known().ref();
    int buckets = table.known().buckets();
    Part own = part(table);
    return ingest.holds(ref, Math.floorMod(ref.uuid().hashCode(), buckets))
        && (table.buckets().size() < buckets || !gathered(table))
        && own.settled()
        && own.peak() <= lightLoad;
  }

  /** Takes at most one light table's load, and the next review sees what that has done. */
  private void gather(List<TableRef> due, List<Part> parts) {
    long room = lightLoad;
    Map<Member, List<TableRef>> wanted = new LinkedHashMap<>();
    for (TableRef ref : due) {
      List<Part> others = parts.stream().filter(part -> part.table().equals(ref)).toList();
      long more = others.stream().mapToLong(Part::peak).sum();
      if (ingest.table(ref).orElse(null) instanceof OwnedTable table
          && others.stream().allMatch(Part::settled)
          && part(table).peak() + more <= lightLoad
          && more <= room) {
        room -= more;
        gathered.add(table);
        others.forEach(p -> wanted.computeIfAbsent(p.owner(), _ -> new ArrayList<>()).add(ref));
      }
    }
    wanted.forEach(
        (owner, tables) -> {
          byte[] request = Json.write(new Request(context.self(), tables));
          var _ = context.peers().call(owner.url(), SEND, request, Offers.TIMEOUT_MS);
        });
  }

  private Parts parts(Request request) {
    return new Parts(owned(request).stream().map(this::part).toList());
  }

  private Part part(OwnedTable table) {
    long nowMs = context.loop().nowMs();
    boolean settled =
        mayGather(table)
            && !table.known().outline().doubling()
            && !table.flusher().stuck()
            && table.respite().isOver()
            && table.buckets().stream()
                .allMatch(b -> b.accepting() && nowMs - b.adoptedMs() >= Balancer.LIGHT_MS);
    long peak = peaks.get(table) instanceof Peak p ? Math.max(p.previous, p.current) : 0;
    return new Part(context.self(), table.known().ref(), peak, settled);
  }

  private CompletableFuture<Void> send(Request request) {
    Member to = request.from();
    List<OwnedBucket> buckets =
        owned(request).stream()
            .filter(table -> part(table).settled())
            .flatMap(table -> table.buckets().stream())
            .toList();
    return offers
        .insist(to, loads(buckets))
        .thenCompose(
            taken ->
                taken
                    ? moves.moveOnTicks(buckets, to, to.name() + " could carry their whole tables")
                    : Futures.done());
  }

  private List<OwnedTable> owned(Request request) {
    return request.tables().stream()
        .flatMap(ref -> ingest.table(ref).stream())
        .filter(table -> !table.buckets().isEmpty())
        .toList();
  }

  private List<BucketLoad> loads(List<OwnedBucket> buckets) {
    return buckets.stream().map(offers.demand()::of).toList();
  }
}
