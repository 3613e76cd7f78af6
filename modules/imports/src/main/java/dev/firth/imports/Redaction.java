package dev.firth.imports;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.imports.loaded.FileRecords;
import dev.firth.runtime.Batched;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Json;
import dev.firth.runtime.Loop;
import dev.firth.store.Blob;
import dev.firth.store.Checksums;
import dev.firth.store.DamagedException;
import dev.firth.store.Listed;
import dev.firth.store.Storage;
import dev.firth.store.Store;
import dev.firth.store.StoreClock;
import dev.firth.tables.ImportTables.State;
import dev.firth.tables.erasure.LiveTables;
import dev.firth.tables.iceberg.Keys;
import dev.firth.wire.BadRow;
import dev.firth.wire.TableRef;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One erasure's removal of what a table's closed imports quote from their inputs: failures, bad
 * rows and paths. None of those can be tested against a condition, so all go.
 *
 * <p>It lists the objects themselves, and spares only those of open imports and of other tables
 * that exist. So neither a damaged record nor a change of name hides one.
 */
public final class Redaction {
  private static final String REMOVED = "(removed by an erasure)";
  private static final String BAD_ROWS = "/bad-rows/";

  /** Pages come before their plan, and a plan before its import opens, but never by so long. */
  private static final long PLANNING_MS = 3_600_000;

  private final Loop loop;
  private final Storage storage;
  private final StoreClock clock;
  private final Records records;
  private final InputPages pages;
  private final Amendments amendments;
  private final TableRef table;
  private final Supplier<CompletableFuture<List<String>>> openImports;
  private final Supplier<CompletableFuture<LiveTables>> liveTables;
  private final List<String> failures = new ArrayList<>();
  private final List<String> badRows = new ArrayList<>();
  private final List<String> hashedPages = new ArrayList<>();
  private final Set<String> judgedPlans = new HashSet<>();
  private final Set<String> sparedNonces = new HashSet<>();
  private final Set<String> spentPages = new HashSet<>();

  /** Plans with equal inputs share their pages, so one can be both spent and spared. */
  private final Set<String> sparedPages = new HashSet<>();

  /**
   * {@code openImports} reads the table's head, and answers with their IDs. {@code liveTables}
   * reads all heads.
   */
  public Redaction(
      Loop loop,
      Storage storage,
      TableRef table,
      Supplier<CompletableFuture<List<String>>> openImports,
      Supplier<CompletableFuture<LiveTables>> liveTables) {
    this.loop = loop;
    this.storage = storage;
    this.clock = new StoreClock(loop, storage);
    this.records = new Records(storage);
    this.pages = new InputPages(loop, storage);
    this.amendments = new Amendments(storage, pages);
    this.table = table;
    this.openImports = openImports;
    this.liveTables = liveTables;
  }

  /** The plans are listed last, so they include the plan of each object that was found. */
  public CompletableFuture<Void> run() {
    return CompletableFuture.allOf(
            find(Notes.NOTES, "", "/" + Notes.FAILED, failures),
            find(Keys.records(table.uuid()), "", BAD_ROWS, badRows),
            find(Keys.imported(table.uuid()), "", BAD_ROWS, badRows))
        .thenCompose(_ -> storage.list(InputPages.INPUTS))
        .thenCompose(this::erasePages)
        .thenCompose(_ -> storage.delete(unspared(failures)))
        .thenCompose(_ -> Batched.each(unspared(badRows), 1, this::redact))
        .thenCompose(_ -> new FileRecords(loop, storage, table.uuid()).forgetNames());
  }

  /** Hashing takes long, and a plan that is made meanwhile may share a page. */
  private CompletableFuture<Void> erasePages(List<Listed> stored) {
    return judgePlans()
        .thenCompose(_ -> Batched.each(stored, 1, this::hashIfSpent))
        .thenCompose(_ -> judgePlans())
        .thenRun(() -> hashedPages.removeAll(sparedPages))
        .thenCompose(_ -> pages.delete(hashedPages));
  }

  private CompletableFuture<Void> find(
      String prefix, String after, String part, List<String> into) {
    return storage
        .listPage(prefix, after)
        .thenCompose(
            page -> {
              page.stream().map(Listed::key).filter(key -> key.contains(part)).forEach(into::add);
              return page.size() < Store.PAGE
                  ? Futures.done()
                  : find(prefix, page.getLast().key(), part, into);
            });
  }

  private List<String> unspared(List<String> keys) {
    return keys.stream()
        .filter(key -> Arrays.stream(key.split("/")).noneMatch(sparedNonces::contains))
        .toList();
  }

  /** The heads are read last, so they have the table of each import that has been settled. */
  private CompletableFuture<Void> judgePlans() {
    return Futures.both(
        records.settledIds().thenApply(Set::copyOf),
        storage.list(Records.PLANS),
        (settled, plans) ->
            plans.isEmpty()
                ? Futures.done()
                : liveTables
                    .get()
                    .thenCompose(
                        live ->
                            Batched.each(
                                plans, Batched.FILES, listed -> judge(listed, settled, live))));
  }

  private CompletableFuture<Void> judge(Listed listed, Set<String> settled, LiveTables live) {
    String id = listed.key().substring(Records.PLANS.length());
    if (!judgedPlans.add(id) && settled.contains(id)) {
      return Futures.done();
    }
    return onDamage(
        records
            .plan(id)
            .thenCompose(
                plan ->
                    (settled.contains(id) ? isNoOtherTables(plan, live) : isAbandoned(plan, listed))
                        .thenCompose(spent -> spent ? spend(plan) : spare(plan))),
        Futures::done);
  }

  /**
   * A name proves nothing, as the table may have had any. An import that was aborted before it made
   * its table, and one of a table that this has replaced, have UUIDs that no table has.
   */
  private CompletableFuture<Boolean> isNoOtherTables(Plan plan, LiveTables live) {
    return records
        .outcome(plan.id())
        .thenCompose(
            found ->
                found
                    .map(Outcome::mark)
                    .filter(mark -> !mark.table().equals(table.uuid()))
                    .map(
                        mark ->
                            live.has(
                                mark.table(),
                                mark.state() == State.COMMITTED || plan.newTable() == null))
                    .map(exists -> exists.thenApply(yes -> !yes))
                    .orElse(completedFuture(true)))
        .exceptionallyCompose(Futures.catching(DamagedException.class, _ -> completedFuture(true)));
  }

  /**
   * Without an outcome, the head's silence counts only once the import must have been opened. A
   * table is not renamed before all its imports are settled, so another name is another table.
   */
  private CompletableFuture<Boolean> isAbandoned(Plan plan, Listed listed) {
    if (!plan.request().tableName().equals(table.name())) {
      return completedFuture(false);
    }
    return Futures.both(
        records.hasParts(plan),
        clock.hasAged(listed, PLANNING_MS),
        (worked, aged) ->
            worked || aged
                ? openImports.get().thenApply(open -> !open.contains(plan.id()))
                : completedFuture(false));
  }

  private CompletableFuture<Void> spare(Plan plan) {
    sparedNonces.add(plan.nonce());
    return notePages(plan, sparedPages);
  }

  /**
   * An import that was aborted before it made the table had reserved its name with another UUID.
   */
  private CompletableFuture<Void> spend(Plan plan) {
    return notePages(plan, spentPages)
        .thenCompose(_ -> records.outcome(plan.id()))
        .thenCompose(
            outcome ->
                outcome
                    .map(Outcome::mark)
                    .filter(
                        mark -> mark.state() == State.ABORTED && !mark.table().equals(table.uuid()))
                    .map(
                        mark -> find(BadRowLists.folder(plan, mark.table()), "", BAD_ROWS, badRows))
                    .orElseGet(Futures::done));
  }

  private CompletableFuture<Void> notePages(Plan plan, Set<String> names) {
    add(plan.inputs(), names);
    return amendments.read(plan).thenAccept(amendment -> add(amendment.inputs(), names));
  }

  private static void add(@Nullable PinnedInputs inputs, Set<String> names) {
    if (inputs != null) {
      inputs.allPages().forEach(page -> names.add(page.digest()));
    }
  }

  private CompletableFuture<Void> hashIfSpent(Listed page) {
    String name = page.key().substring(InputPages.INPUTS.length());
    if (sparedPages.contains(name)) {
      return Futures.done();
    }
    return (spentPages.contains(name) ? completedFuture(true) : clock.hasAged(page, PLANNING_MS))
        .thenCompose(
            due ->
                due ? pages.keepHashes(name).thenRun(() -> hashedPages.add(name)) : Futures.done());
  }

  private CompletableFuture<Void> redact(String key) {
    return onDamage(
        storage
            .get(key)
            .thenCompose(found -> found.isEmpty() ? Futures.done() : redact(key, found.get())),
        () -> storage.delete(List.of(key)));
  }

  private CompletableFuture<Void> redact(String key, Blob list) {
    return loop.background(() -> withoutText(key, list))
        .thenCompose(
            bytes ->
                Arrays.equals(bytes, list.bytes()) ? Futures.done() : storage.touch(key, bytes));
  }

  private static byte[] withoutText(String key, Blob list) {
    List<BadRow> rows =
        Versioned.parse(key, list, BadRowLists.Stored.class).rows().stream()
            .map(row -> new BadRow(REMOVED, row.line(), REMOVED, ""))
            .toList();
    return Checksums.add(Json.write(new BadRowLists.Stored(Versioned.FORMAT, rows)));
  }

  private static CompletableFuture<Void> onDamage(
      CompletableFuture<Void> work, Supplier<CompletableFuture<Void>> instead) {
    return work.exceptionallyCompose(Futures.catching(DamagedException.class, _ -> instead.get()));
  }
}
