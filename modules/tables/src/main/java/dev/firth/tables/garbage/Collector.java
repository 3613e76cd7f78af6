package dev.firth.tables.garbage;

import dev.firth.runtime.Futures;
import dev.firth.runtime.Gate;
import dev.firth.runtime.Loop;
import dev.firth.tables.Head;
import dev.firth.tables.commit.BoundsMender;
import dev.firth.tables.commit.Change;
import dev.firth.tables.commit.Commits;
import dev.firth.tables.commit.Context;
import dev.firth.tables.history.Thinner;
import dev.firth.tables.iceberg.Definition;
import dev.firth.tables.iceberg.Metadata;
import dev.firth.tables.rules.Expiry;
import dev.firth.wire.TableName;
import dev.firth.wire.TableRef;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Sweeps the tables that this node tends, a few times in each grace period. */
public final class Collector {
  private static final int PASSES_PER_GRACE = 4;
  private static final long MIN_PERIOD_MS = 1_000;
  private static final int TABLES_AT_ONCE = 4;

  private final Context context;
  private final Commits commits;
  private final Thinner thinner;
  private final BoundsMender mender;
  private final Purger purger;
  private final long graceMs;
  private final long periodMs;
  private final Map<TableName, Swept> swept = new HashMap<>();
  private final Set<TableName> underWay = new HashSet<>();
  private final Gate turns = new Gate(TABLES_AT_ONCE);
  private Loop.Timer timer = () -> {};
  private boolean running;

  /** The counter of the head at a table's last pass, and what the pass left. */
  private record Swept(long counter, Sweep.Left left) {}

  public Collector(
      Context context, Commits commits, Thinner thinner, BoundsMender mender, long graceMs) {
    this.thinner = thinner;
    this.mender = mender;
    this.context = context;
    this.commits = commits;
    this.purger = new Purger(context, commits, graceMs);
    this.graceMs = graceMs;
    this.periodMs = Math.max(MIN_PERIOD_MS, graceMs / PASSES_PER_GRACE);
  }

  public void start() {
    running = true;
    schedule(context.loop().random().nextLong(periodMs));
  }

  public void stop() {
    running = false;
    timer.cancel();
  }

  private void schedule(long delayMs) {
    timer.cancel();
    if (running) {
      timer = context.loop().schedule(delayMs, this::pass);
    }
  }

  private void pass() {
    Futures.logFailure(
        context
            .heads()
            .listing()
            .names(context.owners())
            .thenCompose(
                names -> {
                  List<TableName> tended =
                      names.stream()
                          .filter(name -> context.owners().tends(name.toString()))
                          .toList();
                  swept.keySet().retainAll(Set.copyOf(tended));
                  return awaitBriefly(Futures.each(tended, this::tendInTurn));
                })
            .thenCompose(_ -> purger.run())
            .whenComplete((_, _) -> schedule(periodMs)),
        "Collecting garbage");
  }

  /** A table whose last pass is still under way is left to that one. */
  private CompletableFuture<Void> tendInTurn(TableName name) {
    if (!underWay.add(name)) {
      return Futures.done();
    }
    return Futures.orLog(turns.run(1, () -> tend(name)), "Collecting the garbage of " + name)
        .thenRun(() -> underWay.remove(name));
  }

  /** Work that takes longer than a period goes on, but holds up nothing else. */
  private CompletableFuture<Void> awaitBriefly(CompletableFuture<Void> work) {
    return Futures.within(context.loop(), periodMs, "Upkeep", work.copy()).exceptionally(_ -> null);
  }

  private CompletableFuture<Void> tend(TableName name) {
    return running
        ? context.heads().head(name).thenCompose(head -> tend(name, head))
        : Futures.done();
  }

  private CompletableFuture<Void> tend(TableName name, Head head) {
    Head.Table table = head.visible().orElse(null);
    if (table == null) {
      return Futures.done();
    }
    if (table.progress().doubling()) {
      // The node that began it may have died, and an idle table's owners never hear of it.
      var _ = context.owners().finishDoubling(new TableRef(table.uuid(), name));
    }
    if (table.progress().dropping()) {
      return Futures.done();
    }
    return Futures.both(
        context.heads().definition(name, table, context.heads().forReaders()),
        context.heads().checkpoint(name, table, context.heads().forReaders()),
        (definition, checkpoint) -> {
          Metadata metadata = checkpoint.append(table.history().tail());
          Supplier<CompletableFuture<Void>> sweep =
              () ->
                  definition.collectsGarbage()
                      ? sweep(definition, head, table, metadata)
                      : skip(name, head);
          Swept last = swept.get(name);
          if (last == null) {
            // An earlier release may have left bounds that mislead, and gaps in its history.
            Futures.logFailure(mender.mend(name, table), "Mending the bounds of " + name);
            return thin(name).thenCompose(_ -> sweep.get());
          }
          if (last.counter() != head.counter()) {
            return sweep.get();
          }
          // What commits would bring about, an idle table has to be asked for.
          if (Expiry.apply(metadata, definition.properties(), context.loop().wallMs())
              .hasLessThan(metadata)) {
            return commits.submit(name, new Change.Expire(table.uuid())).thenAccept(_ -> {});
          }
          return thin(name).thenCompose(_ -> finish(name, table, last.left(), sweep));
        });
  }

  /** A busy table with a short history always has another gap, and must not hold up the pass. */
  private CompletableFuture<Void> thin(TableName name) {
    return awaitBriefly(thinner.thin(name));
  }

  /** Goes on with what the last pass over an idle table left. */
  private CompletableFuture<Void> finish(
      TableName name, Head.Table table, Sweep.Left left, Supplier<CompletableFuture<Void>> sweep) {
    if (left.unfenced()) {
      return commits.submit(name, new Change.Fence(table.uuid())).thenAccept(_ -> {});
    }
    return left.waiting() ? sweep.get() : Futures.done();
  }

  private CompletableFuture<Void> skip(TableName name, Head head) {
    swept.put(name, new Swept(head.counter(), new Sweep.Left(false, false)));
    return Futures.done();
  }

  private CompletableFuture<Void> sweep(
      Definition definition, Head head, Head.Table table, Metadata metadata) {
    TableName name = definition.ref().name();
    return Reach.of(context, definition, table, metadata)
        .thenCompose(
            reach ->
                new Sweep(context, table, head.counter(), reach, graceMs)
                    .run()
                    .thenCompose(left -> reach.saveIndex().thenApply(_ -> left)))
        .thenAccept(left -> swept.put(name, new Swept(head.counter(), left)));
  }
}
