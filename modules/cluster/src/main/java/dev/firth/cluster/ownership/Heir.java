package dev.firth.cluster.ownership;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.cluster.Context;
import dev.firth.cluster.Member;
import dev.firth.cluster.membership.NodeRecord;
import dev.firth.cluster.membership.Roster;
import dev.firth.cluster.membership.Watch;
import dev.firth.cluster.membership.Watcher;
import dev.firth.ids.WriteIds;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Json;
import dev.firth.store.Stored;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Acts on what the watcher sees: takes over dead nodes, and clears away retired ones. */
public final class Heir {
  private static final long CLEAR_MS = 700;

  private final Context context;
  private final Roster roster;
  private final Watcher watcher;
  private final Takeover.Tools tools;
  private Map<Watch, Takeover> takeovers = new LinkedHashMap<>();

  public Heir(Context context, Roster roster, Watcher watcher, Directory directory, WriteIds ids) {
    this.context = context;
    this.roster = roster;
    this.watcher = watcher;
    this.tools = new Takeover.Tools(context, watcher, directory, new Rescue(context), ids);
  }

  public void start() {
    watcher.start(this::advance);
    context
        .peers()
        .serve(
            CoHeirs.WORD,
            request -> {
              hear(Json.read(request, CoHeirs.Word.class));
              return completedFuture(new byte[0]);
            });
    // Uneven pauses keep the watchers of one node from all swapping the roster at once.
    long pauseMs = CLEAR_MS + context.loop().random().nextLong(CLEAR_MS);
    context.life().repeat(pauseMs, "Clearing away retired nodes", this::clearRetired);
  }

  private void advance() {
    choose();
    takeovers.values().forEach(Takeover::advance);
  }

  private void choose() {
    Map<Watch, Takeover> next = new LinkedHashMap<>();
    for (Watch watch : watcher.watches()) {
      Member member = watch.member();
      if (watcher.suspect(member)
          && !watcher.retired(member)
          && watcher.heirs(member).contains(context.self())) {
        Takeover running = takeovers.get(watch);
        next.put(watch, running != null ? running : new Takeover(tools, watch));
      }
    }
    takeovers = next;
    tools.directory().forgetSealedExcept(next.keySet().stream().map(Watch::member).toList());
  }

  private void hear(CoHeirs.Word word) {
    for (Watch watch : watcher.watches()) {
      if (watch.member().equals(word.record().member()) && !context.life().over()) {
        // Word of a live record may be old, and so shows no silence.
        if (word.record().state() != NodeRecord.State.LIVE) {
          long nowMs = context.loop().nowMs();
          watch.saw(new Stored<>(word.record(), word.etag()), nowMs, nowMs);
        }
        choose();
        if (takeovers.get(watch) instanceof Takeover takeover) {
          takeover.hear(word);
          takeover.advance();
        }
      }
    }
  }

  /** A member leaves the roster last, so that a clearing that fails is repeated. */
  private CompletableFuture<Void> clearRetired() {
    List<Watch> retired =
        watcher.watches().stream().filter(watch -> watcher.retired(watch.member())).toList();
    if (retired.isEmpty()) {
      return Futures.done();
    }
    return Futures.each(
            retired,
            watch -> Remains.erase(context.storage(), watch.record().orElseThrow().value()))
        .thenCompose(_ -> roster.remove(retired.stream().map(Watch::member).toList()));
  }
}
