package dev.firth.cluster.flush;

import dev.firth.wire.TableRef;
import java.util.concurrent.CompletableFuture;

/** What rows wait for before they are offered, since this node's clock may have stood still. */
public interface DateCheck {
  /**
   * Completes once the clock has made up for what it had lost, by this call, against the table's
   * other owners.
   *
   * @param shared whether the table may have any
   */
  CompletableFuture<Void> asOfNow(TableRef table, boolean shared);
}
