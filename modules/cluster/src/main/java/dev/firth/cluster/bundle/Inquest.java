package dev.firth.cluster.bundle;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.cluster.Context;
import dev.firth.cluster.Member;
import dev.firth.cluster.Records;
import dev.firth.cluster.bundle.Messages.Request;
import dev.firth.cluster.bundle.Messages.Status;
import dev.firth.cluster.bundle.Messages.Verb;
import dev.firth.cluster.checkpoint.Holdings;
import dev.firth.cluster.log.DeadLog;
import dev.firth.cluster.log.Note;
import dev.firth.cluster.log.Part;
import dev.firth.cluster.membership.Decisions;
import dev.firth.cluster.membership.NodeRecord;
import dev.firth.cluster.membership.Progress;
import dev.firth.cluster.membership.Roster;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Json;
import dev.firth.runtime.Timing;
import dev.firth.store.DamagedException;
import dev.firth.store.Stored;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.Timeouts;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Works out the {@link Verdict} on the undecided bundles of a coordinator whose log is sealed.
 *
 * <p>It first stops each owner from logging more of them: by a call if the owner is alive, and
 * otherwise by a seal. A bundle then counts if the coordinator's log has its begin note, every
 * owner's log has its part, and the bundle before it counts. Every bundle that the coordinator can
 * have committed passes that test.
 */
final class Inquest {
  private final Context context;
  private final OwnerLinks links;
  private final Roster roster;
  private final String coordinator;
  private final Decisions recorded;
  private final List<Part> ownParts;
  private final long untilMs;

  Inquest(
      Context context,
      OwnerLinks links,
      Roster roster,
      String coordinator,
      Decisions recorded,
      List<Part> ownParts) {
    this.context = context;
    this.links = links;
    this.roster = roster;
    this.coordinator = coordinator;
    this.recorded = recorded;
    this.ownParts = ownParts;
    this.untilMs = context.loop().nowMs() + Timeouts.HOLD_MS;
  }

  /**
   * Answers with the verdict that is on the store, which may be another heir's.
   *
   * @param judged is given this heir's own before that is put. It is the same unless it is late.
   */
  CompletableFuture<Verdict> hold(Consumer<Verdict> judged) {
    List<Note.Begin> open =
        ownParts.stream()
            .flatMap(part -> Stream.ofNullable(part.begin()))
            .filter(begin -> recorded.commits(begin.bundle()) == null)
            .sorted(Comparator.comparingLong(Note.Begin::bundle))
            .toList();
    Map<String, List<Long>> logged = new HashMap<>();
    String key = Verdict.key(coordinator);
    return Futures.each(
            open.stream().flatMap(begin -> begin.owners().stream()).distinct().toList(),
            owner -> loggedBy(owner).thenAccept(bundles -> logged.put(owner, bundles)))
        .thenCompose(
            _ -> {
              Verdict own = judge(open, logged);
              var put = context.storage().swap(key, null, Json.write(own));
              judged.accept(own);
              return put;
            })
        .thenApply(swap -> Stored.require(key, swap.current(), Verdict.class).value());
  }

  private Verdict judge(List<Note.Begin> open, Map<String, List<Long>> logged) {
    List<Long> committed = new ArrayList<>();
    Verdict verdict = new Verdict(Records.FORMAT, recorded, committed);
    for (Note.Begin begin : open) {
      if ((begin.after() == 0 || verdict.commits(begin.after()))
          && begin.owners().stream()
              .allMatch(owner -> logged.getOrDefault(owner, List.of()).contains(begin.bundle()))) {
        committed.add(begin.bundle());
      }
    }
    return verdict;
  }

  private CompletableFuture<List<Long>> loggedBy(String owner) {
    if (owner.equals(coordinator)) {
      return completedFuture(bundlesIn(ownParts));
    }
    CompletableFuture<List<Long>> logged = new CompletableFuture<>();
    roster.member(owner).ifPresent(member -> ask(member, logged));
    watch(owner, logged, roster.member(owner).isPresent());
    return logged;
  }

  /** An owner that does not answer may be dead too, so its record is read meanwhile. */
  private void watch(String owner, CompletableFuture<List<Long>> logged, boolean asking) {
    if (logged.isDone()) {
      return;
    } else if (context.loop().nowMs() > untilMs) {
      logged.completeExceptionally(
          new FirthException(ErrorCode.UNAVAILABLE, owner + " does not say what it has logged"));
      return;
    }
    Futures.on(
        NodeRecord.read(context.storage(), owner),
        found -> {
          NodeRecord record = found.value();
          if (record.state() == NodeRecord.State.LIVE) {
            if (!asking) {
              ask(record.member(), logged);
            }
            context.life().after(Timing.TRIP_MS / 2, () -> watch(owner, logged, true));
          } else if (record.state() == NodeRecord.State.FROZEN) {
            Futures.pipe(sealedParts(owner, record.progress()).thenApply(this::bundlesIn), logged);
          } else {
            // Had it logged an open part, it could not have been retired before the verdict.
            logged.complete(List.of());
          }
        },
        logged::completeExceptionally);
  }

  private void ask(Member owner, CompletableFuture<List<Long>> logged) {
    if (logged.isDone()) {
      return;
    }
    Request fence = new Request(Verb.FENCE, coordinator, List.of());
    Futures.on(
        links.await(owner, links.call(owner, fence), fence, () -> !logged.isDone()),
        reply -> {
          if (reply.status() == Status.YES) {
            Futures.pipe(
                Futures.done().thenApply(_ -> checked(requireNonNull(reply.fenced()))), logged);
          } else {
            context.life().after(Timing.TRIP_MS, () -> ask(owner, logged));
          }
        },
        _ -> context.life().after(Timing.TRIP_MS, () -> ask(owner, logged)));
  }

  /** An owner that has seen a later record may have trimmed parts that would now seem missing. */
  private List<Long> checked(Messages.Fenced reply) {
    if (reply.recordedBelow() > recorded.below() && reply.recordedBelow() != Long.MAX_VALUE) {
      DamagedException damage =
          DamagedException.wentBack(
              NodeRecord.key(coordinator), reply.recordedBelow(), recorded.below());
      context.storage().damage().report(null, damage);
      throw damage;
    }
    return reply.logged();
  }

  private CompletableFuture<List<Part>> sealedParts(String owner, Progress progress) {
    DeadLog log = new DeadLog(context.loop(), context.storage(), owner);
    return Futures.both(
        log.seal(progress.replayStart(), progress.position()),
        Holdings.read(context.storage(), progress.holdings())
            .thenCompose(
                holdings ->
                    Futures.map(
                        holdings.keptBelow(progress.replayStart()).entrySet(),
                        slot -> log.kept(slot.getKey(), slot.getValue()))),
        (whole, kept) ->
            completedFuture(
                Stream.concat(kept.stream().flatMap(List::stream), whole.parts().stream())
                    .toList()));
  }

  private List<Long> bundlesIn(List<Part> parts) {
    for (Part part : parts) {
      if (part.isUnreadable()
          && ownParts.stream()
              .anyMatch(own -> own.begin() != null && own.table().equals(part.table()))) {
        throw new FirthException(
            ErrorCode.UNAVAILABLE,
            "A damaged segment may hold a part of a bundle of " + part.table());
      }
    }
    return parts.stream()
        .flatMap(part -> Optional.ofNullable(part.tentative()).stream())
        .filter(tentative -> tentative.coordinator().equals(coordinator))
        .map(Note.Tentative::bundle)
        .toList();
  }
}
