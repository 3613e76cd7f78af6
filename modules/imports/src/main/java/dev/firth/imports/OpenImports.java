package dev.firth.imports;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.imports.Records.Pending;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Gate;
import dev.firth.tables.ImportTables.State;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Finds the open imports. One that has been found closed is not read again. */
final class OpenImports {
  private final Records records;
  private final Lifecycle lifecycle;
  private final Gate reads = new Gate(Listing.STATES);
  private final Gate planReads = new Gate(Listing.PLANS);
  private final Set<Pending> closed = new HashSet<>();

  OpenImports(Records records, Lifecycle lifecycle) {
    this.records = records;
    this.lifecycle = lifecycle;
  }

  CompletableFuture<List<OpenImport>> list() {
    return records.pending().thenCompose(this::among);
  }

  /** The same, for a caller that has just listed all pending imports. */
  CompletableFuture<List<OpenImport>> among(List<Pending> all) {
    closed.retainAll(Set.copyOf(all));
    return Futures.map(
            all.stream().filter(one -> !closed.contains(one)).toList(),
            one -> reads.run(1, () -> ifOpen(one)))
        .thenApply(found -> found.stream().flatMap(Optional::stream).toList());
  }

  private CompletableFuture<Optional<OpenImport>> ifOpen(Pending pending) {
    // Another call may have read it while this one waited.
    if (closed.contains(pending)) {
      return completedFuture(Optional.empty());
    }
    return planReads
        .run(1, () -> records.findPlan(pending.id()).thenApply(plan -> plan.map(Plan::brief)))
        .thenCompose(
            plan ->
                plan.map(found -> ifOpen(pending, found)).orElse(completedFuture(Optional.empty())))
        .exceptionallyCompose(Listing::noneIfDamaged);
  }

  private CompletableFuture<Optional<OpenImport>> ifOpen(Pending pending, Plan plan) {
    OpenImport open = new OpenImport(plan.id(), plan.request().table(), plan.createdMs());
    return lifecycle
        .findMark(plan)
        .thenApply(
            mark -> {
              if (mark.isPresent() && mark.get().state() != State.OPEN) {
                closed.add(pending);
                return Optional.empty();
              }
              return mark.map(_ -> open);
            });
  }
}
