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
  private final Map<TableName, Slot> slots = new ConcurrentHashMap<>();

  private static final class Slot {
    @Nullable KnownTable table;
  }

  TableCache(Nodes nodes) {
    this.nodes = nodes;
  }

  KnownTable find(TableName name, Api api) {
    Slot slot = slots.computeIfAbsent(name, unused -> new Slot());
    synchronized (slot) {
      if (slot.table == null || slot.table.isGone()) {
        slot.table = new KnownTable(name, nodes, api);
      }
      return slot.table;
    }
  }

  void forget(TableName name) {
    slots.remove(name);
  }
}
