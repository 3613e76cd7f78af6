package dev.firth.cluster.membership;

import static java.util.Objects.requireNonNull;

import dev.firth.cluster.Member;
import dev.firth.cluster.Records;
import dev.firth.runtime.Json;
import dev.firth.runtime.Loop;
import dev.firth.store.Storage;
import dev.firth.store.Stored;
import java.util.Optional;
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

  static String key(String incarnation) {
    return "nodes/" + incarnation;
  }

  public static CompletableFuture<Optional<Stored<NodeRecord>>> read(
      Storage storage, String incarnation) {
    return storage.get(key(incarnation)).thenApply(found -> Stored.parse(found, NodeRecord.class));
  }

  /** Tries to move a record on, and answers with whatever it then is. */
  public static CompletableFuture<Stored<NodeRecord>> move(
      Loop loop, Storage storage, Stored<NodeRecord> from, State state, Progress progress) {
    NodeRecord old = from.value();
    NodeRecord next =
        new NodeRecord(Records.FORMAT, old.counter + 1, loop.nonce(), old.member, state, progress);
    return storage
        .swap(key(old.member.id()), from.etag(), Json.write(next))
        .thenApply(swap -> Stored.parse(swap.current(), NodeRecord.class).orElseThrow());
  }
}
