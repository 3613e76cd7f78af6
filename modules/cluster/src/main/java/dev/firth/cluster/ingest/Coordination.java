package dev.firth.cluster.ingest;

import dev.firth.wire.Answer;
import dev.firth.wire.Share;
import java.util.function.Consumer;

/** Takes those of a table's writes that involve more than the bucket that they were sent to. */
public interface Coordination {
  /**
   * Sees that a write is answered. It is logged only after the one that it follows.
   *
   * @param sent as it came, and {@linkplain Share#retainable retainable}
   * @param sorted the same, or a copy on the heap with its maps in order
   * @param waitedMs for how long its sender has held it back, waiting for room
   */
  void add(Share sent, Share sorted, long waitedMs, Consumer<Answer> callback);

  /** Whether a write with this ticket is here, unanswered. */
  boolean has(long ticket);

  boolean isEmpty();

  /** Whether so much waits here that further writes should stay with their senders. */
  boolean isBackedUp();
}
