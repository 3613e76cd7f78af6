package dev.firth.cluster.membership;

import static java.util.Objects.requireNonNull;

import dev.firth.cluster.Member;
import dev.firth.cluster.Records;
import dev.firth.runtime.Json;
import dev.firth.runtime.Loop;
import dev.firth.store.DamagedException;
import dev.firth.store.Storage;
import dev.firth.store.Stored;
import java.util.concurrent.CompletableFuture;

/**
 * An incarnation's record. It is never deleted, and moves only forward:
 *
 * <pre>
 * LIVE    -> LIVE     a heartbeat, by the node
 * LIVE    -> FROZEN   by an heir, or by the node as it gives up
 * FROZEN  -> RETIRED  by an heir, once the log's rows and write IDs are all safe elsewhere
 * LIVE    -> RETIRED  by the node, once it has handed every bucket over
 * </pre>
 */
public record NodeRecord(
    int format, long counter, String nonce, Member member, State state, Progress progress) {

  /** Where an incarnation is in its life. */
  public enum State {
    LIVE,
    FROZEN,
    RETIRED
  }

  public NodeRecord {
    Records.checkFormat(format);
    requireNonNull(member);
    requireNonNull(state);
    requireNonNull(progress);
  }

  public static String key(String incarnation) {
    return "nodes/" + incarnation;
  }

  /** Whether a node's record lies on a slow part of the store, which makes its heartbeats late. */
  static boolean isSlow(Storage storage, Member member) {
    return storage.isSlow(key(member.id()));
  }

  /** Whatever names an incarnation was written after its record, so a missing one is damage. */
  public static CompletableFuture<Stored<NodeRecord>> read(Storage storage, String incarnation) {
    String key = key(incarnation);
    return storage
        .get(key)
        .thenApply(found -> Stored.require(key, found, NodeRecord.class))
        .whenComplete((_, error) -> storage.damage().report(null, error));
  }

  /** Fails unless the store holds a record of this process at this counter or a later one. */
  public static CompletableFuture<Stored<NodeRecord>> read(
      Storage storage, String incarnation, long leastCounter) {
    return read(storage, incarnation)
        .thenApply(found -> atLeast(found, leastCounter))
        .thenCombine(DiskWitness.require(storage, incarnation), (found, _) -> found);
  }

  /** Tries to move a record on, and answers with whatever it then is. */
  public static CompletableFuture<Stored<NodeRecord>> move(
      Loop loop, Storage storage, Stored<NodeRecord> from, State state, Progress progress) {
    NodeRecord old = from.value();
    NodeRecord next =
        new NodeRecord(Records.FORMAT, old.counter + 1, loop.nonce(), old.member, state, progress);
    return storage
        .swap(key(old.member.id()), from.etag(), Json.write(next))
        .thenApply(swap -> Stored.require(key(old.member.id()), swap.current(), NodeRecord.class))
        .thenCompose(
            found ->
                // A record that has been restored may be the same under a new ETag.
                found.value().equals(old) && !found.etag().equals(from.etag())
                    ? move(loop, storage, found, state, progress)
                    : CompletableFuture.completedFuture(atLeast(found, next.counter)));
  }

  private static Stored<NodeRecord> atLeast(Stored<NodeRecord> found, long counter) {
    NodeRecord record = found.value();
    if (record.counter < counter) {
      throw DamagedException.wentBack(key(record.member.id()), counter, record.counter);
    }
    return found;
  }
}
