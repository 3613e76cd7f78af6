package dev.firth.erasure;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.compaction.Backlog;
import dev.firth.compaction.Context;
import dev.firth.compaction.Dispatcher;
import dev.firth.compaction.Merger;
import dev.firth.compaction.Pace;
import dev.firth.compaction.Standing;
import dev.firth.compaction.Worker;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Gate;
import dev.firth.runtime.Loop;
import dev.firth.runtime.Peers;
import dev.firth.store.Storage;
import dev.firth.tables.CompactionPauses;
import dev.firth.tables.Membership;
import dev.firth.tables.assembly.Tables;
import dev.firth.wire.TableName;
import io.netty.buffer.ByteBufAllocator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compacts small files, drops rows that are too old, runs erasures, keeps latest rows and finds
 * orphaned files, in the tables that this node tends. It also merges files for other nodes' tables.
 * Nothing here is on the path of a write, and a node that is short of room leaves the merging to
 * others. Used on the loop.
 */
public final class Upkeep {
  private static final Logger LOG = LoggerFactory.getLogger(Upkeep.class);
  private static final int TABLES_AT_ONCE = 32;

  private final Context context;
  private final Tables tables;
  private final Function<String, CompletableFuture<Standing>> standingOf;
  private final Merger merger;
  private final Worker worker;
  private final Dispatcher dispatcher;
  private final Erasures erasures;
  private final FileAges ages;
  private final DeleteApplier deletes;
  private final LatestUpkeep latest;
  private final Gate visits = new Gate(TABLES_AT_ONCE);
  private final Map<TableName, TableMaintenance> tended = new HashMap<>();
  private List<TableName> names = List.of();
  private boolean stopped;

  /** The function reads an incarnation's standing from the store. */
  public Upkeep(
      Loop loop,
      Storage storage,
      Tables tables,
      Membership owners,
      Peers peers,
      Function<String, CompletableFuture<Standing>> standingOf,
      Erasures.OtherCopies otherCopies,
      ByteBufAllocator allocator,
      long graceMs) {
    this.context =
        new Context(loop, storage, tables.files(), owners, Pace.of(graceMs), new TreeMap<>());
    this.tables = tables;
    this.standingOf = standingOf;
    this.merger = new Merger(context, allocator);
    this.worker = new Worker(context, peers, merger);
    this.dispatcher = new Dispatcher(context, peers, worker);
    FileEraser eraser = new FileEraser(context, merger);
    this.erasures = new Erasures(context, tables.erasures(), otherCopies, peers, eraser);
    this.ages = eraser.ages(erasures.leftovers());
    this.deletes = new DeleteApplier(context, eraser, erasures.leftovers());
    this.latest = new LatestUpkeep(context, tables.latest(), name -> !stopped && tends(name));
    tables.pauses().answerWith(this::pauseMs);
  }

  public void start() {
    after(context.loop().random().nextLong(context.pace().visitMs()), this::discover);
    adopt();
  }

  /** For good. A visit that is under way runs to its end. */
  public void stop() {
    stopped = true;
    worker.stop();
    erasures.stop();
  }

  public Erasures erasures() {
    return erasures;
  }

  public Map<String, Long> counters() {
    return new TreeMap<>(context.counters());
  }

  /** Of the tables that this node tends. */
  public Map<TableName, Backlog> backlogs() {
    Map<TableName, Backlog> all = new HashMap<>();
    tended.forEach((name, table) -> all.put(name, table.backlog()));
    return all;
  }

  private void discover() {
    Futures.logFailure(
        tables
            .names()
            .thenAccept(listed -> names = listed)
            .whenComplete((_, _) -> after(context.pace().visitMs(), this::discover)),
        "Listing the tables to look after");
  }

  /** Tables change tenders with the roster, and files pile up until the new one notices. */
  private void adopt() {
    names.forEach(this::maybeAdopt);
    after(context.pace().glanceMs(), this::adopt);
  }

  /** A table that makes many files cannot wait to be found in the next listing. */
  private long pauseMs(CompactionPauses.Flushed flushed) {
    maybeAdopt(flushed.table());
    return tended.get(flushed.table()) instanceof TableMaintenance table
        ? table.throttle().pauseMs(flushed.files(), context.loop().nowMs())
        : 0;
  }

  private void maybeAdopt(TableName name) {
    if (tends(name) && !tended.containsKey(name)) {
      TableMaintenance table =
          new TableMaintenance(
              context, name, merger, dispatcher, deletes, erasures, latest, ages, standingOf);
      tended.put(name, table);
      after(context.loop().random().nextLong(context.pace().glanceMs()), () -> visit(name, table));
    }
  }

  private void visit(TableName name, TableMaintenance table) {
    if (!tends(name)) {
      tended.remove(name);
      return;
    }
    Futures.on(
        visits.run(
            table.places(),
            () -> stopped || !table.mayVisit() ? completedFuture(Pace.SHORTEST_MS) : table.visit()),
        waitMs -> after(waitMs, () -> visit(name, table)),
        error -> {
          LOG.warn("Upkeep of {} failed, and will be tried again: {}", name, error.toString());
          after(context.pace().visitMs(), () -> visit(name, table));
        });
  }

  private boolean tends(TableName name) {
    return context.owners().tends(name.toString());
  }

  private void after(long delayMs, Runnable task) {
    context
        .loop()
        .schedule(
            delayMs,
            () -> {
              if (!stopped) {
                task.run();
              }
            });
  }
}
