package dev.firth.cluster;

import dev.firth.tables.StreamTable;
import dev.firth.wire.Answer;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.Request;
import dev.firth.wire.TableName;
import dev.firth.wire.TableRef;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** The entry point for writes on a node, shared by all protocols. Used on the loop. */
public interface Writes {
  /**
   * How often a busy log closes a segment. An acknowledgement waits for every earlier segment too,
   * so closing more often buys requests and almost no latency.
   */
  long SEGMENT_MS = 60;

  /**
   * The streaming table of this name, perhaps from a cache. Fails as {@link
   * StreamTables#load(TableName)} does, or with {@link ErrorCode#OVERLOADED} while the node has no
   * room for its schemas.
   */
  CompletableFuture<StreamTable> table(TableName name);

  /**
   * As {@link #table}, but from a head read after this call. Use it before refusing a write that
   * does not fit, for a schema ID not yet seen, and after {@link ErrorCode#STALE_TABLE}.
   */
  CompletableFuture<StreamTable> reload(TableName name);

  /** As {@link #reload}, for a question and not a write. It needs no room for the schemas. */
  default CompletableFuture<StreamTable> lookUp(TableName name) {
    return reload(name);
  }

  /** Whether the node has room for the table's schemas. If not, nobody may cache them. */
  default boolean holdsSchemas(TableRef table) {
    return true;
  }

  /** Has the listener told whenever {@link #holdsSchemas} ceases to be true of a table. */
  default void onSchemasGivenUp(Consumer<TableRef> listener) {}

  /** Counts the table's schemas as in use until the result is run, once and on the loop. */
  default Runnable keepSchemas(TableRef table) {
    return () -> {};
  }

  /** Has the listener told whenever this node learns of a table's new revision or buckets. */
  void onChange(Consumer<StreamTable> listener);

  /**
   * Takes a request, already checked against its table, to its owner: here or elsewhere. It waits
   * out a handoff, within limits of time and memory. Direct or leased rows need stay valid only
   * during the call; other rows must never change. The callback runs once, on the loop.
   */
  void submit(Request request, Consumer<Answer> callback);

  /** As {@link #submit}, for a request that a peer passed on. It is never forwarded again. */
  void submitForwarded(Request request, Consumer<Answer> callback);

  /** A pong if this node can serve writes, and otherwise a refusal that says why not. */
  Answer ping();

  /** The loop's time before which the log will close a segment only if it is full. */
  long nextSegmentMs();

  /** Tells the flow controller that bytes have just waited this long to be read. */
  void readLate(long delayMs);

  /** Which of these write IDs a bucket has durably accepted, in order. */
  CompletableFuture<List<Boolean>> written(TableRef table, int bucket, List<String> ids);
}
