package dev.firth.cluster.routing;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.cluster.Context;
import dev.firth.cluster.Member;
import dev.firth.cluster.ingest.OwnedBucket;
import dev.firth.cluster.ownership.BucketRecord;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Loop;
import dev.firth.wire.Answer;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.Share;
import dev.firth.wire.TableRef;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The way from this node to one bucket's owner, and the shares that are on it, oldest first.
 *
 * <p>While the owner answers, shares are sent as they come. When it does not, the route is
 * unsettled: it holds them, polls the bucket's record, and probes with the oldest. A new owner,
 * read or heard of, or an answer to the probe, settles it, and everything is sent again in order.
 * Sending a share twice is harmless, and {@link Share#place} keeps the order.
 */
final class Route {
  private static final long POLL_MS = 100;

  /**
   * The pause between polls grows by this for each that the node has under way. Hundreds of routes
   * would otherwise take more of its time than the takeover that they wait for.
   */
  private static final long CROWDED_POLL_MS = 25;

  /** An answer that takes longer than this is reason to see whether its owner has been replaced. */
  private static final long OVERDUE_MS = 1_200;

  /** How often the bucket's record is read while its owner is silent but not frozen. */
  private static final long REREAD_MS = 2_000;

  /** How long a share waits out a handoff before its sender is told to retry. */
  private static final long HOLD_MS = 6_000;

  private static final class Passenger {
    final Share share;
    final Consumer<Answer> callback;
    final boolean mayForward;
    final long deadlineMs;
    int attempt;
    boolean sent;
    boolean sentHere;
    long sentAtMs;

    Passenger(Share share, Consumer<Answer> callback, boolean mayForward, long deadlineMs) {
      this.share = share;
      this.callback = callback;
      this.mayForward = mayForward;
      this.deadlineMs = deadlineMs;
    }
  }

  private final Router router;
  private final Context context;
  private final TableRef table;
  private final int bucket;
  private final Set<Passenger> passengers = new LinkedHashSet<>();
  private @Nullable Member owner;
  private long epoch;
  private int sentHere;
  private boolean settled;
  private boolean polling;
  private Loop.@Nullable Timer nextPoll;
  private boolean timing;
  private long rereadAtMs = Long.MIN_VALUE;
  private String problem = "its owner is being looked up";

  Route(Router router, Context context, TableRef table, int bucket) {
    this.router = router;
    this.context = context;
    this.table = table;
    this.bucket = bucket;
  }

  boolean isEmpty() {
    return passengers.isEmpty();
  }

  /** Whether a new share may go straight to this node's bucket, as all on the route have. */
  boolean isClear() {
    return isEmpty() || (settled && sentHere == passengers.size());
  }

  boolean stalled() {
    return !settled;
  }

  void add(Share share, Consumer<Answer> callback, boolean mayForward) {
    Passenger passenger =
        new Passenger(share, callback, mayForward, context.loop().nowMs() + HOLD_MS);
    passengers.add(passenger);
    // A peer that forwards to us may know of an assignment that we have not read yet.
    if (settled && (mayForward || router.accepting(table, bucket) != null)) {
      send(passenger);
    } else {
      unsettle();
    }
  }

  void refuseAll(Answer.Refusal refusal) {
    List.copyOf(passengers).forEach(passenger -> finish(passenger, refusal));
  }

  /** Takes in news of an owner, which is as good as a read of the record. */
  void heard(long itsEpoch, Member itsOwner) {
    if (itsEpoch > epoch || router.accepting(table, bucket) != null) {
      if (nextPoll != null) {
        nextPoll.cancel();
        nextPoll = null;
        polling = false;
      }
      learn(itsEpoch, itsOwner);
    }
  }

  private void send(Passenger passenger) {
    int attempt = ++passenger.attempt;
    passenger.sent = true;
    passenger.sentAtMs = context.loop().nowMs();
    Consumer<Answer> callback = answer -> answered(passenger, attempt, answer);
    OwnedBucket local = router.accepting(table, bucket);
    noteSentHere(passenger, local != null);
    if (local != null) {
      local.accept(router.vouchedFor(passenger.share), callback);
    } else if (owner == null || owner.url().equals(context.self().url())) {
      callback.accept(new Answer.Refusal(ErrorCode.NOT_OWNER, "it is changing hands"));
    } else if (passenger.mayForward) {
      router.forward(owner, router.vouchedFor(passenger.share), callback);
      timeAnswers();
    } else {
      finish(passenger, new Answer.Refusal(ErrorCode.NOT_OWNER, "it belongs to " + owner.name()));
    }
  }

  private void noteSentHere(Passenger passenger, boolean here) {
    sentHere += (here ? 1 : 0) - (passenger.sentHere ? 1 : 0);
    passenger.sentHere = here;
  }

  private void timeAnswers() {
    if (timing || passengers.isEmpty()) {
      return;
    }
    timing = true;
    Passenger oldest = passengers.iterator().next();
    context
        .life()
        .after(
            Math.max(POLL_MS, oldest.sentAtMs + OVERDUE_MS - context.loop().nowMs()),
            () -> {
              timing = false;
              if (!passengers.contains(oldest)) {
                timeAnswers();
              } else if (settled) {
                unsettleForSilence();
              }
            });
  }

  private void answered(Passenger passenger, int attempt, Answer answer) {
    if (attempt != passenger.attempt || !passengers.contains(passenger)) {
      return;
    }
    if (answer instanceof Answer.Refusal refusal && worthWaiting(passenger, refusal.code())) {
      passenger.sent = false;
      problem = refusal.message();
      if (refusal.code() == ErrorCode.UNAVAILABLE && owner != null && !context.isSelf(owner)) {
        router.doubt(owner);
        unsettleForSilence();
      } else {
        rereadAtMs = Long.MIN_VALUE;
        unsettle();
      }
      return;
    }
    finish(passenger, answer);
    if (!settled) {
      settle();
    }
  }

  private boolean worthWaiting(Passenger passenger, ErrorCode code) {
    return switch (code) {
      case NOT_OWNER, UNAVAILABLE, STALE_TABLE -> true;
      // What it follows may be among those that we are about to send again.
      case OUT_OF_ORDER ->
          (!settled || adoptedUnnoticed()) && passengers.iterator().next() != passenger;
      default -> false;
    };
  }

  /** Whether this node has the bucket now, while earlier shares may be out with its last owner. */
  private boolean adoptedUnnoticed() {
    return router.accepting(table, bucket) instanceof OwnedBucket local && local.epoch() > epoch;
  }

  private void finish(Passenger passenger, Answer answer) {
    if (passengers.remove(passenger)) {
      noteSentHere(passenger, false);
      router.release(passenger.share);
      passenger.callback.accept(answer);
    }
  }

  private void settle() {
    settled = true;
    rereadAtMs = Long.MIN_VALUE;
    for (Passenger passenger : List.copyOf(passengers)) {
      if (settled && !passenger.sent && passengers.contains(passenger)) {
        send(passenger);
      }
    }
  }

  private void unsettleForSilence() {
    if (!polling) {
      rereadAtMs = context.loop().nowMs() + REREAD_MS;
    }
    unsettle();
  }

  private void unsettle() {
    settled = false;
    if (!polling) {
      polling = true;
      poll();
    }
  }

  private void poll() {
    nextPoll = null;
    expire();
    if (settled || passengers.isEmpty() || context.life().over()) {
      polling = false;
      return;
    }
    Loop.Timer expiry = context.loop().schedule(HOLD_MS, this::expireWhilePolling);
    Futures.on(
        look()
            .whenComplete(
                (_, _) -> {
                  expiry.cancel();
                  long pauseMs =
                      Math.clamp(CROWDED_POLL_MS * router.locating(), POLL_MS, REREAD_MS);
                  nextPoll = context.loop().schedule(pauseMs, this::poll);
                }),
        this::located,
        error -> {
          problem = String.valueOf(error.getMessage());
          if (error instanceof FirthException e && e.code() == ErrorCode.STALE_TABLE) {
            refuseAll(new Answer.Refusal(e.code(), e.getMessage()));
          }
        });
  }

  /**
   * The bucket's record, unless it is unlikely to have changed. A silent owner keeps its buckets
   * until it is frozen, and one read of its node record tells that to all the routes that wait for
   * it. So an owner that is only slow does not set off a storm of reads.
   */
  private CompletableFuture<Optional<BucketRecord>> look() {
    if (owner != null && context.loop().nowMs() < rereadAtMs) {
      return router
          .live(owner)
          .thenCompose(
              live -> {
                rereadAtMs = live ? rereadAtMs : Long.MIN_VALUE;
                return live ? completedFuture(Optional.empty()) : look();
              });
    }
    if (rereadAtMs != Long.MIN_VALUE) {
      rereadAtMs = context.loop().nowMs() + REREAD_MS;
    }
    return router.locate(table, bucket).thenApply(read -> Optional.of(read.record()));
  }

  private void located(Optional<BucketRecord> found) {
    if (found.orElse(null) instanceof BucketRecord record && record.epoch() > epoch) {
      router.companions(table, bucket).forEach(other -> other.follow(owner, record.owner()));
      learn(record.epoch(), record.owner());
    } else if (router.accepting(table, bucket) != null) {
      settle();
    } else if (!settled) {
      List<Passenger> waiting = List.copyOf(passengers);
      waiting.stream().filter(p -> !p.mayForward && !p.sent).forEach(this::send);
      waiting.stream().filter(p -> p.mayForward).limit(1).filter(p -> !p.sent).forEach(this::send);
    }
  }

  private void learn(long itsEpoch, @Nullable Member itsOwner) {
    if (itsEpoch > epoch) {
      epoch = itsEpoch;
      owner = itsOwner;
      passengers.forEach(passenger -> passenger.sent = false);
    }
    settle();
  }

  /**
   * Guesses that this bucket has gone the same way as another of its table, which saves a read. The
   * guess has no epoch, so if it is refused, any record overrules it.
   */
  private void follow(@Nullable Member from, @Nullable Member to) {
    if (isEmpty() && Objects.equals(owner, from) && !Objects.equals(from, to)) {
      owner = to;
      epoch = 0;
      settle();
    }
  }

  /** The store has not answered, so nothing is known that could help those who wait. */
  private void expireWhilePolling() {
    refuseAll(unavailable());
  }

  private void expire() {
    long nowMs = context.loop().nowMs();
    passengers.stream()
        .takeWhile(passenger -> nowMs >= passenger.deadlineMs)
        .toList()
        .forEach(passenger -> finish(passenger, unavailable()));
  }

  private Answer.Refusal unavailable() {
    return new Answer.Refusal(
        ErrorCode.UNAVAILABLE,
        "Bucket %d of %s has no owner that answers: %s".formatted(bucket, table, problem));
  }
}
