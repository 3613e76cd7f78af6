package dev.firth.imports;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.firth.runtime.Futures;
import dev.firth.runtime.Loop;
import dev.firth.store.DamagedException;
import dev.firth.store.Listed;
import dev.firth.store.Storage;
import dev.firth.store.StoreClock;
import dev.firth.tables.head.Waves;
import dev.firth.wire.TableName;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One erasure's removal of the inputs of a table's closed imports, whose paths may hold values.
 * Plans with equal inputs share their pages, so a page that any other plan names stays.
 */
final class InputRedaction {
  /** Pages come before their plan. One that no plan names after so long is left over. */
  private static final long UNCLAIMED_MS = 3_600_000;

  private final Storage storage;
  private final StoreClock clock;
  private final Records records;
  private final InputPages pages;
  private final Amendments amendments;
  private final TableName table;
  private final Set<String> spent = new HashSet<>();
  private final Set<String> needed = new HashSet<>();

  InputRedaction(Loop loop, Storage storage, TableName table) {
    this.storage = storage;
    this.clock = new StoreClock(loop, storage);
    this.records = new Records(storage);
    this.pages = new InputPages(loop, storage);
    this.amendments = new Amendments(storage, pages);
    this.table = table;
  }

  CompletableFuture<Void> run() {
    return storage
        .list(InputPages.INPUTS)
        .thenCompose(stored -> stored.isEmpty() ? Futures.done() : run(stored));
  }

  private CompletableFuture<Void> run(List<Listed> stored) {
    return Futures.both(
            records.settledIds().thenApply(Set::copyOf),
            storage.list(Records.PLANS),
            (settled, plans) -> Waves.each(plans, Waves.FILES, plan -> notePages(plan, settled)))
        .thenCompose(_ -> Waves.each(stored, 1, this::eraseIfSpent));
  }

  /** An import whose plan is damaged cannot go on, so its pages count as left over. */
  private CompletableFuture<Void> notePages(Listed listed, Set<String> settled) {
    String id = listed.key().substring(Records.PLANS.length());
    return records
        .plan(id)
        .thenCompose(
            plan -> {
              Set<String> names =
                  settled.contains(id) && plan.request().tableName().equals(table) ? spent : needed;
              add(plan.inputs(), names);
              return amendments.read(plan).thenAccept(amendment -> add(amendment.inputs(), names));
            })
        .exceptionallyCompose(
            error ->
                Futures.cause(error) instanceof DamagedException
                    ? Futures.done()
                    : failedFuture(error));
  }

  private static void add(@Nullable PinnedInputs inputs, Set<String> names) {
    if (inputs != null) {
      inputs.allPages().forEach(page -> names.add(page.digest()));
    }
  }

  private CompletableFuture<Void> eraseIfSpent(Listed page) {
    String name = page.key().substring(InputPages.INPUTS.length());
    if (needed.contains(name)) {
      return Futures.done();
    }
    return (spent.contains(name) ? completedFuture(true) : clock.hasAged(page, UNCLAIMED_MS))
        .thenCompose(due -> due ? pages.erase(name) : Futures.done());
  }
}
