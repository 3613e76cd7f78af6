package dev.firth.cluster.routing;

import dev.firth.wire.Answer;
import dev.firth.wire.Request;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * The memory of the requests that a node holds for other owners. No owner's may take more than is
 * left free, so one that is silent or full leaves half to the rest, and two leave a third.
 */
final class ForwardingMemory {
  /** What a request takes beyond its rows. */
  private static final long OVERHEAD_BYTES = 400;

  private final long limitBytes;
  private final Map<String, Long> byOwner = new HashMap<>();
  private long usedBytes;

  ForwardingMemory(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  boolean isEmpty() {
    return usedBytes == 0;
  }

  boolean isFull() {
    return usedBytes >= limitBytes;
  }

  /** How much more may be held for this owner. */
  long room(String owner) {
    return (limitBytes - usedBytes - byOwner.getOrDefault(owner, 0L)) / 2;
  }

  /** Charges for a request until the callback that this returns has been given its answer. */
  Consumer<Answer> hold(String owner, Request request, Consumer<Answer> callback) {
    long bytes = OVERHEAD_BYTES + request.rows().remaining();
    charge(owner, bytes);
    return answer -> {
      charge(owner, -bytes);
      callback.accept(answer);
    };
  }

  private void charge(String owner, long bytes) {
    usedBytes += bytes;
    byOwner.merge(owner, bytes, (held, more) -> held + more == 0 ? null : held + more);
  }
}
