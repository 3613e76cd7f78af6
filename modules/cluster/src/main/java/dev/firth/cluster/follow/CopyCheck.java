package dev.firth.cluster.follow;

import dev.firth.runtime.Futures;
import dev.firth.runtime.Loop;
import dev.firth.store.Listed;
import dev.firth.store.Storage;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Tells whether the store's objects have been copied into place, as by a restore.
 *
 * <p>A copy keeps every name and byte, but the store gives it a new modification time. So a node
 * that starts puts an object, and then a second one whose name has the time that the store gave the
 * first. They stop agreeing only if the first is put again. No clock or threshold is involved.
 */
public final class CopyCheck {
  private static final String PREFIX = "starts/";

  private final Storage storage;
  private final List<Listed> found;

  private CopyCheck(Storage storage, List<Listed> found) {
    this.storage = storage;
    this.found = found;
  }

  public static CompletableFuture<CopyCheck> read(Storage storage) {
    return storage.list(PREFIX).thenApply(found -> new CopyCheck(storage, found));
  }

  /**
   * Replaces the objects that were read with a new pair. Call it once any restore is recorded.
   * Since every start replaces them, even a restore that copies only changed objects shows.
   */
  public CompletableFuture<Void> renew(Loop loop) {
    String key = PREFIX + loop.nonce();
    return storage
        .put(key, new byte[0])
        .thenCompose(_ -> storage.listPage(key, ""))
        // If the object is gone, a node that started later has a pair and has deleted it.
        .thenCompose(own -> Futures.each(own, one -> storage.put(withTime(one), new byte[0])))
        .thenRun(
            () ->
                Futures.logFailure(
                    storage.delete(found.stream().map(Listed::key).toList()),
                    "Deleting the objects of earlier starts"));
  }

  /** Puts a pair that disagrees. No store gives an object the time 0. */
  static CompletableFuture<Void> markAsCopy(Loop loop, Storage storage) {
    String key = PREFIX + loop.nonce();
    return storage.putAll(Map.of(key, new byte[0], key + ".0", new byte[0]));
  }

  /**
   * The store's time when a node first saw these copies. All that see them put the same object, and
   * take its time. Empty if that is gone, as it is once the restore has been recorded.
   */
  CompletableFuture<Optional<Long>> firstSeenMs() {
    Listed latest = Collections.max(copies(), Comparator.comparingLong(Listed::modifiedMs));
    String key = latest.key() + "-seen-" + latest.modifiedMs();
    return storage
        .put(key, new byte[0])
        .thenCompose(_ -> storage.listPage(key, ""))
        .thenApply(own -> own.stream().findFirst().map(Listed::modifiedMs));
  }

  /** The objects that have another time than the one that was noted for them. */
  List<Listed> copies() {
    return found.stream()
        .filter(
            object ->
                found.stream()
                    .map(Listed::key)
                    .anyMatch(
                        note ->
                            note.startsWith(object.key() + ".") && !note.equals(withTime(object))))
        .toList();
  }

  /** A name for one put of an object. */
  static String withTime(Listed object) {
    return object.key() + "." + object.modifiedMs();
  }
}
