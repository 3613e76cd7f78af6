package dev.firth.tables.commit;

import dev.firth.runtime.Gate;
import dev.firth.runtime.Loop;
import dev.firth.store.Storage;
import dev.firth.store.StoreClock;
import dev.firth.tables.Owners;
import dev.firth.tables.head.Heads;
import dev.firth.tables.head.ManifestIndex;
import dev.firth.tables.iceberg.Definition;
import dev.firth.wire.TableName;
import java.util.function.Consumer;

/**
 * What the parts of a node's catalog share.
 *
 * @param clock dates versions
 * @param memoryBytes what the node has for tables
 * @param flushManifests bounds the manifests that are being made of stored entries
 * @param checkpointed is told when this node has committed a table's new checkpoint
 */
public record Context(
    Loop loop,
    Storage storage,
    Heads heads,
    Owners owners,
    Counters counters,
    StoreClock clock,
    long memoryBytes,
    Gate flushManifests,
    Consumer<TableName> checkpointed) {
  /** One takes about a quarter of this. */
  private static final long HEAP_PER_FLUSH_MANIFEST = 64 << 20;

  public Context(
      Loop loop,
      Storage storage,
      Heads heads,
      Owners owners,
      Counters counters,
      StoreClock clock,
      long memoryBytes,
      Consumer<TableName> checkpointed) {
    this(
        loop,
        storage,
        heads,
        owners,
        counters,
        clock,
        memoryBytes,
        new Gate(Math.max(1, loop.heap().heapBytes() / HEAP_PER_FLUSH_MANIFEST)),
        checkpointed);
  }

  /** The URI that the store's keys are relative to. */
  public String root() {
    return storage.uri("");
  }

  public ManifestIndex index(Definition table) {
    return new ManifestIndex(loop, storage, heads, table);
  }

  /** Whether this node has had no idle CPU for the last moment. */
  boolean cpuIsFull() {
    return loop.utilization() > 0.95;
  }
}
