package dev.firth.cluster.recovery;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.cluster.Context;
import dev.firth.cluster.Member;
import dev.firth.cluster.bundle.Bundles;
import dev.firth.cluster.checkpoint.RetiredLogCleaner;
import dev.firth.cluster.directory.Directory;
import dev.firth.cluster.flush.Backlog;
import dev.firth.cluster.log.ReplayMemory;
import dev.firth.cluster.membership.Health;
import dev.firth.cluster.membership.NodeRecord;
import dev.firth.cluster.membership.StoredRoster;
import dev.firth.cluster.membership.Watch;
import dev.firth.ids.WriteIds;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Json;
import dev.firth.runtime.MemoryUse;
import dev.firth.runtime.Timing;
import dev.firth.store.Stored;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Starts takeovers of the nodes that failure detection finds dead, and cleans up after retired
 * ones.
 */
public final class Heir {

  private final Context context;
  private final StoredRoster roster;
  private final Health health;
  private final Takeover.Tools tools;
  private final TailLogs tailLogs;
  private final PieceWriter pieces;
  private Map<Watch, Takeover> takeovers = new LinkedHashMap<>();

  public Heir(
      Context context,
      StoredRoster roster,
      Health health,
      Directory directory,
      WriteIds ids,
      Backlog backlog,
      Bundles bundles) {
    this.context = context;
    this.roster = roster;
    this.health = health;
    this.pieces = new PieceWriter(context, health, backlog.unwritable());
    Rescue rescue = new Rescue(context, backlog, pieces);
    ReplayMemory memory = new ReplayMemory(context.bufferBytes());
    context.loop().heap().watch(MemoryUse.DEAD_LOGS, memory::used);
    this.tools = new Takeover.Tools(context, health, directory, rescue, ids, bundles, memory);
    this.tailLogs = new TailLogs(tools);
  }

  public TailLogs tailLogs() {
    return tailLogs;
  }

  public void start() {
    health.start(this::advance);
    pieces.start();
    context
        .peers()
        .serve(
            CoHeirs.OPERATION,
            request -> {
              hear(Json.read(request, CoHeirs.Report.class));
              return completedFuture(new byte[0]);
            });
    context.life().repeat(2 * Timing.TRIP_MS, "Clearing away retired nodes", this::clearRetired);
  }

  /** The age of the oldest row in a dead node's log that no version has yet, or 0. */
  public long oldestInvisibleMs() {
    return tools.rescue().oldestInvisibleMs();
  }

  private void advance() {
    choose();
    takeovers.values().forEach(Takeover::advance);
  }

  private void choose() {
    Map<Watch, Takeover> next = new LinkedHashMap<>();
    for (Watch watch : health.watches()) {
      Member member = watch.member();
      if (health.suspect(member)
          && watch.record().isPresent()
          && !health.retired(member)
          && (health.heirs(member).contains(context.self()) || isReserveFor(watch))) {
        Takeover running = takeovers.get(watch);
        next.put(watch, running != null ? running : new Takeover(tools, watch));
      }
    }
    takeovers = next;
    tools.rescue().forgetExcept(next.keySet().stream().map(w -> w.member().id()).toList());
    if (next.isEmpty()) {
      tools.memory().clear();
    }
    tools.directory().forgetSealedExcept(next.keySet().stream().map(Watch::member).toList());
  }

  private boolean isReserveFor(Watch watch) {
    return takeovers.containsKey(watch) && watch.state() == NodeRecord.State.FROZEN;
  }

  private void hear(CoHeirs.Report report) {
    Member dead = report.record().member();
    health.watchAsReserve(dead);
    for (Watch watch : health.watches()) {
      if (watch.member().equals(dead) && !context.life().over()) {
        long nowMs = context.loop().nowMs();
        watch.saw(new Stored<>(report.record(), report.etag()), nowMs, nowMs);
        takeovers.computeIfAbsent(watch, _ -> new Takeover(tools, watch));
        choose();
        if (takeovers.get(watch) instanceof Takeover takeover) {
          takeover.hear(report);
          takeover.advance();
        }
      }
    }
  }

  /** The first heir does it, and the others now and then, in case that one cannot. */
  private boolean ourTurnToClear(Member retired) {
    return health.heirs(retired).indexOf(context.self()) == 0
        || context.loop().random().nextInt(16) == 0;
  }

  /** A member leaves the roster last, so that a clearing that fails is repeated. */
  private CompletableFuture<Void> clearRetired() {
    List<Watch> retired =
        health.watches().stream()
            .filter(watch -> health.retired(watch.member()) && ourTurnToClear(watch.member()))
            .toList();
    if (retired.isEmpty()) {
      return Futures.done();
    }
    return Futures.each(
            retired,
            watch ->
                RetiredLogCleaner.erase(context.storage(), watch.record().orElseThrow().value()))
        .thenCompose(_ -> roster.remove(retired.stream().map(Watch::member).toList()));
  }
}
