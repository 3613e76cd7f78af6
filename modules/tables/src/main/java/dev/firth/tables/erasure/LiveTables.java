package dev.firth.tables.erasure;

import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/** The tables that existed at one reading of all heads. */
@FunctionalInterface
public interface LiveTables {
  /**
   * Whether a head has the table. While one cannot be read, it is taken to have any table that was
   * made and whose metadata is still stored.
   *
   * @param wasMade false if the UUID may only have been reserved, which stores metadata too
   */
  CompletableFuture<Boolean> has(UUID table, boolean wasMade);
}
