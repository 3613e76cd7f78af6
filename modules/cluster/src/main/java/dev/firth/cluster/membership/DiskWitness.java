package dev.firth.cluster.membership;

import dev.firth.runtime.Futures;
import dev.firth.store.DamagedException;
import dev.firth.store.Storage;
import java.util.concurrent.CompletableFuture;

/**
 * An empty object that an incarnation puts once, as it joins. A node knows the store's disk by its
 * own record, but where {@link Storage#swapsMayCreate}, a heartbeat can make that record on an
 * empty disk. Other stores need no witness.
 */
final class DiskWitness {
  private DiskWitness() {}

  static CompletableFuture<Void> put(Storage storage, String incarnation) {
    return storage.swapsMayCreate() ? storage.put(key(incarnation), new byte[0]) : Futures.done();
  }

  static CompletableFuture<Void> require(Storage storage, String incarnation) {
    String key = key(incarnation);
    return storage.swapsMayCreate()
        ? storage
            .get(key)
            .thenApply(it -> it.orElseThrow(() -> DamagedException.missing(key)))
            .thenAccept(_ -> {})
        : Futures.done();
  }

  private static String key(String incarnation) {
    return NodeRecord.key(incarnation) + ".witness";
  }
}
