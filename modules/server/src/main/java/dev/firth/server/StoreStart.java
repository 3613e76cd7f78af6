package dev.firth.server;

import dev.firth.cluster.follow.CopyCheck;
import dev.firth.cluster.follow.RestoreRecorder;
import dev.firth.cluster.follow.Restores;
import dev.firth.cluster.membership.StoredRoster;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Loop;
import dev.firth.server.auth.SharedRules;
import dev.firth.store.DamagedException;
import dev.firth.store.Storage;
import java.util.concurrent.CompletableFuture;

/**
 * What a node has settled about its store's past before it listens.
 *
 * @param restores if the store has just been copied back, that is one of them
 * @param copyCheck to be renewed once the node has joined
 */
record StoreStart(Restores restores, CopyCheck copyCheck) {
  /** The roster's format in release 0.4.0, since which the scope {@code read} gives rows. */
  private static final int READ_GIVES_ROWS = 4;

  /** Call it on the loop. */
  static CompletableFuture<StoreStart> open(Loop loop, Storage storage, boolean usesTokens) {
    // Tokens are dated by machines' clocks, from which the store's may be minutes apart.
    long startMs = loop.wallMs();
    return Futures.both(
        CopyCheck.read(storage),
        usesTokens ? holdIfUpgraded(loop, storage) : Futures.done(),
        (check, _) ->
            new RestoreRecorder(loop, storage)
                .open(check, () -> holdRestored(loop, storage, startMs, usesTokens))
                .thenApply(restores -> new StoreStart(restores, check)));
  }

  /** This precedes the upgrade, after which nothing tells the store's former release. */
  private static CompletableFuture<Void> holdIfUpgraded(Loop loop, Storage storage) {
    return StoredRoster.storedFormat(storage)
        .thenCompose(
            format ->
                format < READ_GIVES_ROWS
                    ? SharedRules.holdAfterUpgrade(loop, storage)
                    : Futures.done());
  }

  /** A node without tokens stores the hold for any later node, but does not need the rules. */
  private static CompletableFuture<Void> holdRestored(
      Loop loop, Storage storage, long sinceMs, boolean usesTokens) {
    return SharedRules.holdAfterRestore(loop, storage, sinceMs)
        .exceptionallyCompose(
            error ->
                !usesTokens && Futures.cause(error) instanceof DamagedException
                    ? Futures.done()
                    : CompletableFuture.failedFuture(error));
  }
}
