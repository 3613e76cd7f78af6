package dev.firth.tables.commit;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.firth.runtime.Futures;
import dev.firth.runtime.Json;
import dev.firth.runtime.Loop;
import dev.firth.runtime.Peers;
import dev.firth.tables.head.Head;
import dev.firth.tables.head.StoredHead;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.TableName;
import dev.firth.wire.TableRef;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes each change to its table's committer, then to the deputy, and at last to this node's own
 * queue. Which of them swaps the head is only a matter of speed.
 *
 * <p>A node that is offered a change answers within {@link #REPLY_MS}, if only to say that it is
 * still at work. So a silent node is found out fast, however long a commit lingers or is held. One
 * that has lost the store says so.
 */
public final class Commits {
  /** How often a node that serves loads of a table tells its committer so. */
  public static final long WATCH_EVERY_MS = 15_000;

  private static final Logger LOG = LoggerFactory.getLogger(Commits.class);
  private static final String OFFER = "tables.offer";
  private static final String WATCH = "tables.watch";
  private static final long REPLY_MS = 700;
  private static final long SILENCE_MS = 1_200;

  /** How long a node may be at work on a change, unless it says that it is worth waiting for. */
  private static final long PATIENCE_MS = 2_500;

  private static final long TICKET_MS = 3_000;
  private static final long IDLE_MS = 120_000;

  /** An offer. One that repeats a ticket asks after the first. */
  private record Offer(String ticket, TableName table, Change change, boolean urgent) {}

  /** An answer to an offer, with no outcome while the work goes on. */
  private record Reply(@Nullable Outcome outcome, boolean worthWaiting) {}

  private final Context context;
  private final Loop loop;
  private final Peers peers;
  private final Map<TableName, Committer> committers = new HashMap<>();
  private final Map<String, CompletableFuture<Outcome>> tickets = new HashMap<>();
  private final Shunned shunned;

  public Commits(Context context, Peers peers) {
    this.context = context;
    this.loop = context.loop();
    this.peers = peers;
    this.shunned = new Shunned(loop, peers);
    peers.serve(OFFER, request -> answer(Json.read(request, Offer.class)));
    peers.serve(
        WATCH,
        request -> {
          committer(Json.read(request, TableName.class)).watch();
          return completedFuture(new byte[0]);
        });
  }

  /** Makes a change, and answers with a head that holds it. A refusal fails the future. */
  public CompletableFuture<Head> submit(TableName name, Change change) {
    return submit(name, change, false);
  }

  CompletableFuture<Head> submit(TableName name, Change change, boolean urgent) {
    StoredHead cached = context.heads().cached(name);
    CompletableFuture<StoredHead> known =
        cached.head().visible().isPresent() ? completedFuture(cached) : context.heads().read(name);
    return known
        .thenCompose(stored -> committersOf(name, stored.head()))
        .thenCompose(urls -> route(urls.iterator(), new Offer(loop.nonce(), name, change, urgent)))
        .thenApply(Outcome::orThrow);
  }

  /** As {@link #submit}, but on this node and without delay. */
  public CompletableFuture<Head> submitHere(TableName name, Change change) {
    return committer(name).submit(change, true).thenApply(Outcome::orThrow);
  }

  /** Tells the committer that the table is being loaded, so that it writes metadata files. */
  public void watch(TableName name, Head head) {
    // A hint that is lost only makes the next load write the file itself.
    var _ =
        committersOf(name, head)
            .thenCompose(
                urls -> {
                  if (!urls.isEmpty()) {
                    return peers.call(urls.getFirst(), WATCH, Json.write(name), SILENCE_MS);
                  }
                  committer(name).watch();
                  return completedFuture(new byte[0]);
                });
  }

  public void forgetIdle() {
    committers.values().removeIf(committer -> committer.idleFor(IDLE_MS));
  }

  private Committer committer(TableName name) {
    return committers.computeIfAbsent(name, _ -> new Committer(context, name));
  }

  private CompletableFuture<List<String>> committersOf(TableName name, Head head) {
    return head.visible()
        .filter(table -> table.progress().buckets() > 0)
        .map(
            table ->
                context
                    .owners()
                    .committers(new TableRef(table.uuid(), name), table.progress().buckets())
                    .exceptionally(_ -> List.of()))
        .orElseGet(() -> completedFuture(List.of()));
  }

  private CompletableFuture<Outcome> route(Iterator<String> urls, Offer offer) {
    if (!urls.hasNext()) {
      return committer(offer.table()).submit(offer.change(), offer.urgent());
    }
    String url = urls.next();
    if (shunned.passOver(url)) {
      return route(urls, offer);
    }
    long limitMs = loop.nowMs() + Committer.MAX_HELD_MS + PATIENCE_MS;
    return ask(url, Json.write(offer), loop.nowMs() + PATIENCE_MS, limitMs)
        .exceptionallyCompose(
            error -> {
              if (!context.owners().reachesStore()) {
                // The silence may have been our own pause, and heirs may now be at work.
                return failedFuture(outOfTouch());
              }
              LOG.warn(
                  "A commit to {} passes over {}: {}",
                  offer.table(),
                  url,
                  Futures.cause(error).toString());
              shunned.add(url);
              context.counters().add(Counters.Event.COMMIT_FAILOVERS, 1);
              return route(urls, offer);
            });
  }

  private CompletableFuture<Outcome> ask(String url, byte[] offer, long giveUpMs, long limitMs) {
    return peers
        .call(url, OFFER, offer, SILENCE_MS)
        .thenCompose(
            bytes -> {
              Reply reply = Json.read(bytes, Reply.class);
              if (reply.outcome() != null) {
                return completedFuture(reply.outcome());
              }
              long untilMs =
                  reply.worthWaiting() ? Math.max(giveUpMs, loop.nowMs() + SILENCE_MS) : giveUpMs;
              return loop.nowMs() < Math.min(untilMs, limitMs)
                  ? ask(url, offer, untilMs, limitMs)
                  : failedFuture(new FirthException(ErrorCode.UNAVAILABLE, url + " is too slow"));
            });
  }

  private CompletableFuture<byte[]> answer(Offer offer) {
    if (!context.owners().reachesStore()) {
      return failedFuture(outOfTouch());
    }
    Committer committer = committer(offer.table());
    CompletableFuture<Outcome> outcome = tickets.get(offer.ticket());
    if (outcome == null) {
      outcome = committer.submit(offer.change(), offer.urgent());
      tickets.put(offer.ticket(), outcome);
      var _ =
          outcome.whenComplete(
              (_, _) -> loop.schedule(TICKET_MS, () -> tickets.remove(offer.ticket())));
    }
    CompletableFuture<Reply> reply = new CompletableFuture<>();
    Loop.Timer timer =
        loop.schedule(REPLY_MS, () -> reply.complete(new Reply(null, committer.worthWaitingFor())));
    Futures.pipe(outcome.thenApply(done -> new Reply(done, false)), reply);
    return reply.whenComplete((_, _) -> timer.cancel()).thenApply(Json::write);
  }

  private static FirthException outOfTouch() {
    return new FirthException(ErrorCode.UNAVAILABLE, "The node cannot reach the store");
  }
}
