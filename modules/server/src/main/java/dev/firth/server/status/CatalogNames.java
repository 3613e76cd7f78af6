package dev.firth.server.status;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.runtime.Futures;
import dev.firth.runtime.Loop;
import dev.firth.wire.TableName;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * The names of all tables as they were lately, so that idle ones can be shown. Used on the loop.
 */
final class CatalogNames {
  private static final long MIN_REUSE_MS = 5_000;

  /** A listing reads every table's head, and this holds an open page to 20 such reads a second. */
  private static final long REUSE_MS_PER_TABLE = 50;

  private final Loop loop;
  private final Supplier<CompletableFuture<List<TableName>>> catalog;
  private Optional<List<String>> names = Optional.empty();
  private CompletableFuture<Void> listing = Futures.done();
  private long dueMs = Long.MIN_VALUE;

  CatalogNames(Loop loop, Supplier<CompletableFuture<List<TableName>>> catalog) {
    this.loop = loop;
    this.catalog = catalog;
  }

  /** It does not wait long for a listing, and gives nothing if none has ended yet. */
  CompletableFuture<Optional<List<String>>> get() {
    if (!listing.isDone() || loop.nowMs() < dueMs) {
      return completedFuture(names);
    }
    listing = catalog.get().thenAccept(this::listed);
    return Futures.within(loop, ClusterSurvey.PATIENCE_MS, "Listing tables", listing)
        .handle((_, _) -> names);
  }

  private void listed(List<TableName> tables) {
    names = Optional.of(tables.stream().map(TableName::toString).toList());
    dueMs = loop.nowMs() + Math.max(MIN_REUSE_MS, REUSE_MS_PER_TABLE * tables.size());
  }
}
