package dev.firth.tables.commit;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.firth.runtime.Futures;
import dev.firth.runtime.Json;
import dev.firth.runtime.Loop;
import dev.firth.runtime.Peers;
import dev.firth.runtime.Timing;
import dev.firth.tables.Head;
import dev.firth.tables.Peer;
import dev.firth.wire.TableName;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Sends this node's changes to their tables' committers, and handles those that other nodes send
 * here. It is safe for any node to swap a head: having one committer only avoids lost races.
 */
public final class Commits {
  /** How often a node that serves loads of a table tells its committer so. */
  public static final long WATCH_EVERY_MS = 15_000;

  private static final String WATCH = "tables.watch";

  private static final long IDLE_MS = 120_000;

  private final Context context;
  private final Loop loop;
  private final Peers peers;
  private final Calls calls;
  private final HeadWaits waits;
  private final Map<TableName, Committers> tables = new HashMap<>();
  private final Map<String, CompletableFuture<Outcome>> tickets = new HashMap<>();

  public Commits(Context context, Peers peers) {
    this.context = context;
    this.loop = context.loop();
    this.peers = peers;
    this.calls = new Calls(context, peers);
    this.waits = new HeadWaits(context, peers, name -> of(name).local().watch());
    calls.serve(Offer.OPERATION, request -> answer(Json.read(request, Offer.class)));
    peers.listen(
        Offer.COPY, Offer.class, it -> of(it.table()).local().keep((Change.Flushes) it.change()));
    calls.serve(
        Stragglers.OPERATION,
        request -> {
          Stragglers.Question asked = Json.read(request, Stragglers.Question.class);
          of(asked.table().name()).askedBy(asked.asker());
          return context
              .owners()
              .ends(asked.table(), asked.buckets(), asked.cutMs())
              .thenApply(Json::write);
        });
    peers.listen(WATCH, TableName.class, name -> of(name).local().watch());
  }

  public HeadWaits waits() {
    return waits;
  }

  /** Makes a change, and answers with a head that holds it. A refusal fails the future. */
  public CompletableFuture<Head> submit(TableName name, Change change) {
    CompletableFuture<Head> made = submit(name, change, false);
    return change.isAskedFor() ? context.heads().marked(name, made) : made;
  }

  /** The latest head that this node has read, or that came with an answer or a refusal. */
  public Head latest(TableName name) {
    return of(name).head();
  }

  /** For flushes, the head in the answer may lack its snapshots. */
  CompletableFuture<Head> submit(TableName name, Change change, boolean urgent) {
    return of(name).head().visible().isPresent()
        ? deliver(name, change, urgent)
        : context.heads().read(name).thenCompose(_ -> deliver(name, change, urgent));
  }

  private CompletableFuture<Head> deliver(TableName name, Change change, boolean urgent) {
    Committers committers = of(name);
    Delivery delivery = new Delivery(context, calls, committers, change, urgent);
    committers.start(delivery);
    return delivery
        .outcome()
        .thenCompose(
            outcome ->
                outcome.isRefusedForGood()
                        && delivery.leftCopyAstray()
                        && change instanceof Change.Single single
                    ? withdraw(name, single.once(), outcome)
                    : completedFuture(outcome.orThrow()));
  }

  /** The refusal stands only once no other copy can be made, and unless one has been by then. */
  private CompletableFuture<Head> withdraw(TableName name, Change.Once once, Outcome refused) {
    return submit(name, new Change.Withdraw(once))
        .thenApply(head -> head.applied().has(once.id()) ? head : refused.orThrow());
  }

  /** Tells the committer that the table is being loaded, so that it writes metadata files. */
  public void watch(TableName name, Head head) {
    if (head.committer() instanceof Peer named && !named.equals(context.owners().self())) {
      // A hint that is lost only makes the next load write the file itself.
      var _ = peers.call(named.url(), WATCH, Json.write(name), Timing.CALL_MS);
    } else {
      of(name).local().watch();
    }
  }

  /** The committer that the last head read names, or else the node that would be asked first. */
  public Optional<Peer> committer(TableName name) {
    Set<Peer> first = new HashSet<>();
    of(name).fill(first, 1, _ -> false);
    return first.stream().findAny();
  }

  /** See {@link Committers#obstacle}. */
  String obstacle(TableName name) {
    return of(name).obstacle();
  }

  public void forgetIdle() {
    tables.values().removeIf(table -> table.idleFor(IDLE_MS));
  }

  private Committers of(TableName name) {
    return tables.computeIfAbsent(name, _ -> new Committers(context, calls, name));
  }

  private CompletableFuture<byte[]> answer(Offer offer) {
    Peer self = context.owners().self();
    if (!context.owners().reachesStore() || !self.id().equals(offer.to())) {
      return failedFuture(Refusals.outOfTouch());
    }
    Committers committers = of(offer.table());
    CompletableFuture<Outcome> outcome = tickets.get(offer.ticket());
    if (outcome == null) {
      outcome = committers.local().submit(offer);
      if (offer.change() instanceof Change.Flushes) {
        outcome = outcome.thenApply(Outcome::withoutSnapshots);
      }
      tickets.put(offer.ticket(), outcome);
      var _ =
          outcome.whenComplete(
              (_, _) -> loop.schedule(Timing.LETTER_MS, () -> tickets.remove(offer.ticket())));
    } else if (!committers.head().openTo(self)) {
      // A stand-in would wait in vain, had an earlier committer made the version after all.
      committers.refresh();
    }
    CompletableFuture<Offer.Reply> reply = new CompletableFuture<>();
    Committer local = committers.local();
    Loop.Timer timer =
        loop.schedule(
            Timing.REPLY_MS,
            () -> reply.complete(new Offer.Reply(null, local.hasAReason(), local.activity())));
    Futures.pipe(outcome.thenApply(done -> new Offer.Reply(done, false, null)), reply);
    return reply.whenComplete((_, _) -> timer.cancel()).thenApply(Json::write);
  }
}
