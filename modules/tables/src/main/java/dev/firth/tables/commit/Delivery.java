package dev.firth.tables.commit;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.firth.runtime.Futures;
import dev.firth.runtime.Json;
import dev.firth.runtime.Loop;
import dev.firth.tables.Owners;
import dev.firth.tables.Peer;
import dev.firth.tables.StreamTable;
import dev.firth.tables.head.Head;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.TableRef;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes one change to the committer that its table's head names.
 *
 * <p>When that node is silent or stalls, the head tells why. If the head names another by now, the
 * change goes there. If the head has moved, the committer is at work but out of reach, and the
 * change goes to it by letter. Otherwise it goes to the first of the {@link Candidates}, which is
 * asked to take the role over.
 */
final class Delivery {
  private static final Logger LOG = LoggerFactory.getLogger(Delivery.class);

  private static final long SILENCE_MS = Timing.REPLY_MS + Timing.CALL_MS;

  /** By now every promise is broken, and the caller may as well start again. */
  private static final long GIVE_UP_MS = 15_000;

  /** A larger change would not arrive in time. Its node takes the role over instead. */
  private static final int MAX_CALL_BYTES = 8 << 20;

  private enum Fault {
    SLOW,
    SILENT,
    SILENT_BY_LETTER
  }

  private final Context context;
  private final Loop loop;
  private final Owners owners;
  private final Calls calls;
  private final Candidates candidates;
  private final Role role;
  private final Change change;
  private final boolean urgent;
  private final long giveUpMs;
  private final Set<String> passedOver = new HashSet<>();

  /** The committers that are at work, but have left a call unanswered. */
  private final Set<String> byLetter = new HashSet<>();

  /** Lets a node know an offer again. One that was redirected must be made anew. */
  private String ticket;

  /** It doubles with each node that stalls, so that a commit that is slow anywhere gets made. */
  private long patienceMs = Timing.STALLED_MS;

  /** The counter of a head from about when the change set out. A later head shows progress. */
  private long startCounter;

  Delivery(
      Context context,
      Calls calls,
      Candidates candidates,
      Role role,
      Change change,
      boolean urgent) {
    this.context = context;
    this.loop = context.loop();
    this.owners = context.owners();
    this.calls = calls;
    this.candidates = candidates;
    this.role = role;
    this.change = change;
    this.urgent = urgent;
    this.ticket = loop.nonce();
    this.giveUpMs = loop.nowMs() + GIVE_UP_MS;
  }

  CompletableFuture<Outcome> start() {
    // An heir has just read the head.
    CompletableFuture<Head> known =
        sealed() != null ? completedFuture(role.head()) : role.recentHead();
    return known.thenCompose(
        head -> {
          startCounter = head.counter();
          return toCommitter();
        });
  }

  private CompletableFuture<Outcome> toCommitter() {
    Head head = role.head();
    Peer named = head.committer();
    if (loop.nowMs() > giveUpMs) {
      return failedFuture(
          new FirthException(ErrorCode.UNAVAILABLE, "No node commits for " + role.table()));
    }
    if (role.heldIn(head)) {
      return offer(owners.self(), null);
    }
    return named == null || gone(named) ? toCandidate(Offer.idOf(named)) : offer(named, null);
  }

  private CompletableFuture<Outcome> toCandidate(String replacing) {
    passedOver.add(replacing);
    CompletableFuture<Peer> chosen =
        alone(replacing)
            ? completedFuture(owners.self())
            : candidates.successor(role.table(), passedOver);
    return chosen.thenCompose(candidate -> offer(candidate, replacing));
  }

  private boolean gone(Peer node) {
    return node.id().equals(sealed()) || owners.condition(node.id()) == Owners.Condition.UNWELL;
  }

  /**
   * Whether no other node is likely to have flushes for the table, so that there is nobody to agree
   * with. A table of few buckets starts on one node, and has one heir.
   */
  private boolean alone(String replacing) {
    boolean few =
        role.head().table() instanceof Head.Table table
            && table.progress().buckets() < StreamTable.SPREAD_FROM_BUCKETS;
    boolean first = change instanceof Change.Flushes && replacing.equals(Offer.NOBODY);
    return soleOwner() || (few && (first || sealed() != null));
  }

  private boolean soleOwner() {
    return change instanceof Change.Flushes flushes
        && owners.soleOwner(new TableRef(flushes.table(), role.table()));
  }

  private @Nullable String sealed() {
    return change instanceof Change.Flushes flushes ? flushes.sealed() : null;
  }

  private CompletableFuture<Outcome> offer(Peer to, @Nullable String replacing) {
    Offer offer =
        new Offer(
            ticket + replacing,
            role.table(),
            change,
            urgent,
            role.head().counter(),
            replacing,
            soleOwner() ? owners.self() : null);
    if (to.equals(owners.self())) {
      return role.accept(offer).thenCompose(outcome -> answered(to, offer, outcome));
    }
    byte[] request = Json.write(offer);
    return request.length > MAX_CALL_BYTES
        ? offer(owners.self(), Offer.idOf(role.head().committer()))
        : ask(to, offer, request, loop.nowMs() + Timing.HOLD_MS + patienceMs + role.ownCommitMs());
  }

  private CompletableFuture<Outcome> ask(Peer to, Offer offer, byte[] request, long limitMs) {
    boolean letter = byLetter.contains(to.id()) || calls.outOfReach(to);
    CompletableFuture<byte[]> answer =
        letter
            ? calls.bothWays(to, Offer.OPERATION, request, SILENCE_MS)
            : calls.direct(to, Offer.OPERATION, request, SILENCE_MS);
    watch(to, offer, answer, letter);
    Function<byte[], CompletableFuture<Outcome>> replied =
        bytes -> {
          Offer.Reply reply = Json.read(bytes, Offer.Reply.class);
          if (reply.outcome() != null) {
            return answered(to, offer, reply.outcome());
          }
          if (reply.swappingMs() > Math.max(patienceMs, role.ownCommitMs())
              || loop.nowMs() > limitMs) {
            patienceMs *= 2;
            return failed(to, offer, Fault.SLOW, "it is too slow");
          }
          return replaced(to, offer) ? toCommitter() : ask(to, offer, request, limitMs);
        };
    return answer
        .handle((_, error) -> Optional.ofNullable(error).map(Futures::cause))
        .thenCompose(
            error ->
                error.isPresent()
                    ? failed(
                        to,
                        offer,
                        letter ? Fault.SILENT_BY_LETTER : Fault.SILENT,
                        String.valueOf(error.get().getMessage()))
                    : replied.apply(answer.join()));
  }

  /** Ends the wait for an answer as soon as the node has gone or the head tells more. */
  private void watch(Peer to, Offer offer, CompletableFuture<byte[]> answer, boolean letter) {
    loop.schedule(
        2 * Timing.TRIP_MS,
        () -> {
          if (answer.isDone()) {
            return;
          }
          if (gone(to) || (letter && (replaced(to, offer) || madeIn(role.head())))) {
            answer.completeExceptionally(new FirthException(ErrorCode.UNAVAILABLE, "it has gone"));
            return;
          }
          if (letter) {
            role.refresh();
          }
          watch(to, offer, answer, letter);
        });
  }

  private boolean madeIn(Head head) {
    return change instanceof Change.Flushes offer
        && head.visible(offer.table())
            .map(table -> table.progress().offsets())
            .filter(offsets -> offer.flushes().stream().allMatch(flush -> flush.isBelow(offsets)))
            .isPresent();
  }

  /** Whether the head now names a node that the offer neither went to nor asked to replace. */
  private boolean replaced(Peer to, Offer offer) {
    String named = Offer.idOf(role.head().committer());
    return !named.equals(to.id()) && !named.equals(offer.replacing());
  }

  private CompletableFuture<Outcome> answered(Peer by, Offer offer, Outcome outcome) {
    role.learn(outcome.head());
    if (!outcome.redirected()) {
      return completedFuture(outcome);
    }
    ticket = loop.nonce();
    if (by.equals(owners.self()) && offer.replacing() != null) {
      // This node may have chosen itself only because it can reach no other.
      byLetter.add(Offer.idOf(role.head().committer()));
    }
    // A node that the head names, and that says it is not the one, has started again since.
    return by.equals(role.head().committer()) && role.head().counter() == offer.counter()
        ? toCandidate(by.id())
        : toCommitter();
  }

  /** Decides where to go after a node has failed the change. */
  private CompletableFuture<Outcome> failed(Peer to, Offer offer, Fault fault, String why) {
    return role.read()
        .thenCompose(
            head -> {
              if (madeIn(head)) {
                return completedFuture(new Outcome(head, null, false));
              }
              if (!owners.reachesStore()) {
                // The silence may have been this node's own pause, and heirs may now be at work.
                return failedFuture(Refusals.outOfTouch());
              }
              boolean named = to.equals(head.committer());
              boolean atWork =
                  switch (fault) {
                    case SLOW -> named && head.counter() > offer.counter();
                    case SILENT -> named && head.counter() > startCounter && byLetter.add(to.id());
                    case SILENT_BY_LETTER -> false;
                  };
              if (atWork || replaced(to, offer)) {
                return toCommitter();
              }
              LOG.warn("A commit to {} passes over {}: {}", role.table(), to.name(), why);
              context.counters().add(Counters.Event.COMMIT_FAILOVERS, 1);
              passedOver.add(to.id());
              return toCandidate(Offer.idOf(head.committer()));
            });
  }
}
