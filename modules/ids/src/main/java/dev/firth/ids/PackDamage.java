package dev.firth.ids;

import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.firth.runtime.Futures;
import dev.firth.store.Damage;
import dev.firth.store.DamagedException;
import dev.firth.wire.TableName;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Stops a table when a pack that one of its buckets needs cannot be read. A node that has lost the
 * bucket also misses its packs, once they are collected, and that is no damage.
 */
final class PackDamage {
  private final Damage damage;
  private final TableName table;
  private final Supplier<CompletableFuture<Boolean>> live;

  PackDamage(Damage damage, TableName table, Supplier<CompletableFuture<Boolean>> live) {
    this.damage = damage;
    this.table = table;
    this.live = live;
  }

  /** For a read that has failed. The table stays stopped while it fails again and is needed. */
  void suspect(Throwable error, BooleanSupplier needed, Supplier<CompletableFuture<?>> read) {
    if (Futures.cause(error) instanceof DamagedException) {
      Futures.on(
          failIfNeeded(error, needed),
          _ -> {},
          confirmed -> damage.found(table, confirmed, () -> recheck(needed, read)));
    }
  }

  private CompletableFuture<Void> recheck(
      BooleanSupplier needed, Supplier<CompletableFuture<?>> read) {
    return needed.getAsBoolean()
        ? read.get().thenAccept(_ -> {}).exceptionallyCompose(error -> failIfNeeded(error, needed))
        : Futures.done();
  }

  /** The node's record is read after the pack, which a live owner's cannot have outlasted. */
  private CompletableFuture<Void> failIfNeeded(Throwable error, BooleanSupplier needed) {
    return live.get()
        .thenCompose(is -> is && needed.getAsBoolean() ? failedFuture(error) : Futures.done());
  }
}
