package dev.firth.cluster.membership;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.cluster.Context;
import dev.firth.cluster.Member;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Json;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Ends an incarnation that has lost part of the store, but not the part that takes its heartbeats,
 * which would otherwise keep rows that it cannot commit.
 *
 * <p>After a slow request it reads that key again and again on the heartbeats' own connections. It
 * gives way only if several heartbeats land while none of those reads is answered, which a full
 * link or a busy node does not cause, and if another node reads the key before and after that,
 * which trouble in the store itself does not allow. If those that could confirm it are cut off too,
 * their silence stands in for that.
 */
public final class BlindSpots {
  private static final String TRY = "try-to-read";
  private static final long TRY_TIMEOUT_MS = 1_000;
  private static final long WITNESS_MS = 700;
  private static final long READ_EVERY_MS = 150;
  private static final long PAUSE_MS = 300;
  private static final int WITNESSES = 3;

  /** A store that fails most requests for everyone would still let one read through. */
  private static final int READS_PER_WITNESS = 4;

  /** The first of these may have left before the first read. */
  private static final int HEARTBEATS = 4;

  /** Without confirmation the key may be stuck for everyone, and the node is better in than out. */
  private static final long UNCONFIRMED_STAY_MS = 60_000;

  /** What other nodes say of a key. */
  private enum Testimony {
    READABLE,
    /** None has read it, and one that is alive has not answered. */
    CUT_OFF,
    NONE
  }

  private final Context context;
  private final Watcher watcher;
  private final Pulse pulse;
  private boolean looking;
  private CompletableFuture<Void> cleared = Futures.done();

  public BlindSpots(Context context, Watcher watcher, Pulse pulse) {
    this.context = context;
    this.watcher = watcher;
    this.pulse = pulse;
    context.storage().onSlow(this::look);
    context.peers().serve(TRY, key -> readsWell(new String(key, UTF_8)).thenApply(Json::write));
  }

  /** Completes when the node can read what it gave way for, if it did, and so is fit to rejoin. */
  public CompletableFuture<Void> cleared() {
    return cleared;
  }

  private void look(String key) {
    if (looking || !pulse.landing() || context.life().over()) {
      return;
    }
    looking = true;
    CompletableFuture<Void> answered = new CompletableFuture<>();
    Futures.logFailure(
        ask(key)
            .thenCompose(
                before -> before != Testimony.NONE ? outrun(key, answered) : completedFuture(false))
            .thenCompose(outrun -> outrun ? ask(key) : completedFuture(Testimony.NONE))
            .thenAccept(
                after -> {
                  if (after != Testimony.NONE && !answered.isDone()) {
                    giveWay(key, after, answered);
                  } else {
                    answered.complete(null);
                    context.life().after(PAUSE_MS, () -> looking = false);
                  }
                }),
        "Looking into " + key);
  }

  private void giveWay(String key, Testimony testimony, CompletableFuture<Void> answered) {
    cleared = answered;
    if (testimony == Testimony.READABLE) {
      context.life().end("other nodes can read " + key + " and it cannot");
    } else {
      context.loop().schedule(UNCONFIRMED_STAY_MS, () -> answered.complete(null));
      context.life().end("it can neither read " + key + " nor reach all other nodes");
    }
  }

  /** Reads the key until that is answered, and tells whether enough heartbeats land first. */
  private CompletableFuture<Boolean> outrun(String key, CompletableFuture<Void> answered) {
    CompletableFuture<Boolean> outrun = new CompletableFuture<>();
    read(key, pulse.beats() + HEARTBEATS, answered, outrun);
    return outrun;
  }

  private void read(
      String key, long beats, CompletableFuture<Void> answered, CompletableFuture<Boolean> outrun) {
    if (answered.isDone() || !pulse.landing()) {
      outrun.complete(false);
    } else if (pulse.beats() >= beats) {
      outrun.complete(true);
    }
    if (!answered.isDone()) {
      var _ = pulse.reads(key).thenApply(read -> read && answered.complete(null));
      context.loop().schedule(READ_EVERY_MS, () -> read(key, beats, answered, outrun));
    }
  }

  /** It answers in time whatever the store does, so that silence means a cut between nodes. */
  private CompletableFuture<Boolean> readsWell(String key) {
    return Futures.within(
            context.loop(),
            WITNESS_MS,
            "Reading " + key,
            Futures.map(Collections.nCopies(READS_PER_WITNESS, key), pulse::reads))
        .handle((read, error) -> error == null && !read.contains(false));
  }

  private CompletableFuture<Testimony> ask(String key) {
    CompletableFuture<Testimony> testimony = new CompletableFuture<>();
    List<Member> silent = new ArrayList<>(watcher.witnesses(context.self(), WITNESSES));
    for (Member witness : List.copyOf(silent)) {
      Futures.on(
          context.peers().call(witness.url(), TRY, key.getBytes(UTF_8), TRY_TIMEOUT_MS),
          answer -> {
            silent.remove(witness);
            if (Json.read(answer, Boolean.class)) {
              testimony.complete(Testimony.READABLE);
            }
          },
          _ -> {});
    }
    context
        .loop()
        .schedule(
            TRY_TIMEOUT_MS,
            () ->
                testimony.complete(
                    silent.stream().anyMatch(watcher::seemsWell)
                        ? Testimony.CUT_OFF
                        : Testimony.NONE));
    return testimony;
  }
}
