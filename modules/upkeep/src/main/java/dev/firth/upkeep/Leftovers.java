package dev.firth.upkeep;

import dev.firth.runtime.Futures;
import dev.firth.wire.TableRef;
import java.util.List;

/**
 * The files of this node's compactions that failed, and may or may not be in their table. Nobody
 * else looks for them while the node lives, so it offers them for collection until that succeeds.
 */
final class Leftovers {
  private final Context context;
  private int pending;
  private boolean stopped;

  Leftovers(Context context) {
    this.context = context;
  }

  void add(TableRef table, List<String> keys) {
    if (!keys.isEmpty()) {
      pending++;
      offer(table, keys);
    }
  }

  /** Whether so many wait that no more compactions should start. */
  boolean full() {
    return pending >= 1024;
  }

  void stop() {
    stopped = true;
  }

  private void offer(TableRef table, List<String> keys) {
    context
        .loop()
        .schedule(
            context.pace().visitMs(),
            () -> {
              if (!stopped) {
                Futures.on(
                    context.files().discard(table, keys), _ -> pending--, _ -> offer(table, keys));
              }
            });
  }
}
