package dev.firth.sim.check;

import dev.firth.sim.world.SimStore;
import dev.firth.wire.TableName;
import java.util.List;
import java.util.function.BiConsumer;

/** News of commits, for runs that do not read every version. */
public final class Commits {
  private Commits() {}

  /** Gives the listener each table's committed offsets, whenever its head changes. */
  public static void watch(SimStore store, BiConsumer<TableName, List<Long>> listener) {
    store.observe(
        (_, key, _, bytes) -> {
          if (bytes != null && HeadView.isHead(key)) {
            HeadView head = HeadView.parse(key, bytes);
            listener.accept(head.name(), head.offsets());
          }
        });
  }
}
