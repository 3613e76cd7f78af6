package dev.firth.server.ingest;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.concurrent.Executor;

/**
 * Has a pool take the tasks of several parties in turn, so that none waits behind another's whole
 * queue. Safe for any thread.
 */
final class RoundRobin {
  private final Executor pool;
  private final SequencedMap<Object, Queue<Runnable>> waiting = new LinkedHashMap<>();

  RoundRobin(Executor pool) {
    this.pool = pool;
  }

  void execute(Object party, Runnable task) {
    synchronized (this) {
      waiting.computeIfAbsent(party, _ -> new ArrayDeque<>()).add(task);
    }
    pool.execute(() -> next().run());
  }

  private synchronized Runnable next() {
    Map.Entry<Object, Queue<Runnable>> first = waiting.pollFirstEntry();
    Runnable task = first.getValue().remove();
    if (!first.getValue().isEmpty()) {
      waiting.putLast(first.getKey(), first.getValue());
    }
    return task;
  }
}
