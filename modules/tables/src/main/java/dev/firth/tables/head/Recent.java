package dev.firth.tables.head;

import dev.firth.runtime.HeapBudget;
import dev.firth.runtime.Loop;
import dev.firth.runtime.MemoryUse;
import dev.firth.wire.TableName;
import java.util.LinkedHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A per-table LRU cache with a memory budget. Its order of eviction is deterministic, as the
 * simulation requires.
 */
public final class Recent<V> implements HeapBudget.Shrinkable {
  private final Loop loop;
  private final long maxBytes;
  private final long idleMs;
  private final Supplier<V> empty;
  private final LinkedHashMap<TableName, Held<V>> held = new LinkedHashMap<>();
  private final HeapBudget.Claim memory;
  private long bytes;

  private static final class Held<V> {
    final V value;
    long bytes;
    long usedMs;

    Held(V value) {
      this.value = value;
    }
  }

  public Recent(Loop loop, long maxBytes, long idleMs, Supplier<V> empty) {
    this.loop = loop;
    this.maxBytes = maxBytes;
    this.idleMs = idleMs;
    this.empty = empty;
    this.memory = loop.heap().open(MemoryUse.TABLES);
    loop.heap().add(this);
  }

  /** The table's value, which is a new one if it has none. */
  public V use(TableName name) {
    Held<V> entry = held.computeIfAbsent(name, _ -> new Held<>(empty.get()));
    entry.usedMs = loop.nowMs();
    held.putLast(name, entry);
    return entry.value;
  }

  public @Nullable V peek(TableName name) {
    Held<V> entry = held.get(name);
    return entry == null ? null : entry.value;
  }

  /** Notes what a table's value now takes. The last one used stays, whatever it takes. */
  public void weigh(TableName name, long valueBytes) {
    Held<V> entry = held.get(name);
    if (entry != null) {
      bytes += valueBytes - entry.bytes;
      entry.bytes = valueBytes;
      memory.force(bytes);
    }
    shrinkTo(1);
  }

  @Override
  public void shrinkTo(double share) {
    while (bytes > maxBytes * share && held.size() > 1) {
      forget(held.firstEntry().getKey());
    }
  }

  public void forget(TableName name) {
    Held<V> entry = held.remove(name);
    bytes -= entry == null ? 0 : entry.bytes;
    memory.force(bytes);
  }

  public void forgetIdle() {
    while (!held.isEmpty() && loop.nowMs() - held.firstEntry().getValue().usedMs > idleMs) {
      forget(held.firstEntry().getKey());
    }
  }
}
