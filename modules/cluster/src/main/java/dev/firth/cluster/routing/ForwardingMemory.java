package dev.firth.cluster.routing;

import dev.firth.wire.Answer;
import dev.firth.wire.Request;
import dev.firth.wire.TableRef;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The memory of the requests that a node holds for other owners. The more that an owner's or a
 * table's hold, the more they must leave free. So one that is silent or full always leaves room for
 * the rest: alone, it can take two thirds.
 */
final class ForwardingMemory {
  /** What a request takes beyond its rows. */
  private static final long OVERHEAD_BYTES = 400;

  private final long limitBytes;
  private final Map<String, Long> byOwner = new HashMap<>();
  private final Map<TableRef, Long> byTable = new HashMap<>();

  private long usedBytes;

  ForwardingMemory(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  long used() {
    return usedBytes;
  }

  boolean isEmpty() {
    return usedBytes == 0;
  }

  boolean isFull() {
    return usedBytes >= limitBytes;
  }

  /** How much more may be held for this owner and table. */
  long room(String owner, TableRef table) {
    long theirs = byOwner.getOrDefault(owner, 0L) + byTable.getOrDefault(table, 0L);
    return (limitBytes - usedBytes - theirs / 4) * 2 / 3;
  }

  /** Charges for a request until the callback that this returns has been given its answer. */
  Consumer<Answer> hold(String owner, Request request, Consumer<Answer> callback) {
    long bytes = OVERHEAD_BYTES + request.rows().remaining();
    TableRef table = request.table();
    charge(owner, table, bytes);
    return answer -> {
      charge(owner, table, -bytes);
      callback.accept(answer);
    };
  }

  private void charge(String owner, TableRef table, long bytes) {
    usedBytes += bytes;
    byOwner.merge(owner, bytes, ForwardingMemory::sumOrNone);
    byTable.merge(table, bytes, ForwardingMemory::sumOrNone);
  }

  private static @Nullable Long sumOrNone(long held, long more) {
    return held + more == 0 ? null : held + more;
  }
}
