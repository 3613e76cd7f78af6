package dev.firth.client;

import dev.firth.client.net.Network;
import dev.firth.client.route.Nodes;
import dev.firth.wire.TableName;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** A group's tables by name. However many clients ask for one at once, it is loaded once. */
final class TableCache {
  static final Executor REFRESHER = Network.helpers("firth-refresh");

  private final Nodes nodes;
  private final Map<String, Slot> slots = new ConcurrentHashMap<>();

  private static final class Slot {
    volatile @Nullable KnownTable table;
  }

  TableCache(Nodes nodes) {
    this.nodes = nodes;
  }

  /** A caller may come here for every write, so a table that is known takes no lock. */
  KnownTable find(String name, Api api) {
    Slot slot = slots.get(name);
    KnownTable table = slot == null ? null : slot.table;
    return table == null || table.isGone() ? load(TableName.parse(name), api) : table;
  }

  private KnownTable load(TableName name, Api api) {
    Slot slot = slots.computeIfAbsent(name.toString(), unused -> new Slot());
    synchronized (slot) {
      KnownTable table = slot.table;
      if (table == null || table.isGone()) {
        table = new KnownTable(name, nodes, api);
        slot.table = table;
      }
      return table;
    }
  }

  void forget(TableName name) {
    slots.remove(name.toString());
  }
}
