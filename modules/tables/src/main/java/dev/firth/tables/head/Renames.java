package dev.firth.tables.head;

import static java.util.Objects.requireNonNull;

import dev.firth.runtime.Futures;
import dev.firth.runtime.Json;
import dev.firth.runtime.Loop;
import dev.firth.store.Storage;
import dev.firth.tables.Head;
import dev.firth.tables.Head.Departure;
import dev.firth.tables.iceberg.Keys;
import dev.firth.tables.iceberg.Progress;
import dev.firth.wire.TableName;
import dev.firth.wire.TableRef;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Ends the renames that have begun. A rename changes two heads, and one swap decides it.
 *
 * <pre>
 * 1. source  the table or view moves into a departure, which names the target's counter
 * 2. target  the head after that counter takes it in, or any other swap comes first
 * 3. source  the departure is removed, and the table is put back unless the target took it
 * 4. target  the note of the arrival is removed
 * </pre>
 *
 * <p>Whoever reads a departure takes the steps that are left before it answers. So no caller sees a
 * table under both names or under neither, and no node has to live to the end. Each head's mark is
 * raised before the other head relies on it, since a table in two heads would lose its files to the
 * collector of the older one.
 */
final class Renames {
  private final Loop loop;
  private final Storage storage;
  private final Heads heads;
  private final Map<String, CompletableFuture<Void>> ending = new HashMap<>();

  Renames(Loop loop, Storage storage, Heads heads) {
    this.loop = loop;
    this.storage = storage;
    this.heads = heads;
  }

  /** Completes once the source's head has moved past this one. */
  CompletableFuture<Void> end(TableName from, StoredHead source) {
    Departure departure = requireNonNull(source.head().departure());
    if (ending.get(departure.id()) instanceof CompletableFuture<Void> shared) {
      return shared;
    }
    CompletableFuture<Void> ended =
        heads
            .marked(from, source.head())
            .thenCompose(_ -> decide(departure, source.head()))
            .thenCompose(
                arrived ->
                    heads
                        .swap(from, source, after(departure, source.head(), arrived))
                        .thenCompose(
                            _ ->
                                arrived
                                    ? Futures.orLog(forget(departure), "Ending a rename of " + from)
                                    : Futures.done()));
    ending.put(departure.id(), ended);
    return ended.whenComplete((_, _) -> ending.remove(departure.id()));
  }

  /**
   * Answers whether the target has taken it in. Once the note of that is gone the answer is wrong,
   * but the source has moved on by then, and the swap that would act on it loses.
   */
  private CompletableFuture<Boolean> decide(Departure departure, Head source) {
    return heads
        .readAsStored(departure.to())
        .thenCompose(
            target ->
                target.head().counter() == departure.counter()
                    ? arrive(departure, source, target).thenCompose(_ -> decide(departure, source))
                    : heads
                        .marked(departure.to(), target.head())
                        .thenApply(head -> head.arrivals().contains(departure.id())));
  }

  private CompletableFuture<Head> arrive(Departure departure, Head source, StoredHead target) {
    NextHead next = new NextHead(target.head()).withView(departure.view());
    next.arrivals.add(departure.id());
    if (departure.table() instanceof Head.Table table) {
      // The names of the table's metadata files hold counters of its old head.
      next.counter = Math.max(next.counter, source.counter());
      next.table = table.renamed(next.counter, nextOrigin(target.head()));
      next.dropped = null;
      next.generation++;
      // A name that has never had a mark cleared is taken to have had no import.
      next.cleared += Math.min(1, source.cleared());
    }
    return purgeReplaced(departure.to(), target.head(), next)
        .thenCompose(_ -> heads.swap(departure.to(), target, next));
  }

  private CompletableFuture<Void> purgeReplaced(TableName name, Head target, NextHead next) {
    if (!(target.table() instanceof Head.Table replaced)) {
      return Futures.done();
    }
    String id = loop.nonce();
    next.purges.put(id, replaced.uuid());
    Purge purge = Purge.of(new TableRef(replaced.uuid(), name), target.counter() + 1, id);
    return storage.put(Keys.PURGES + id, Json.write(purge));
  }

  /** A later streaming table of this name must begin above the offsets of all earlier ones. */
  private static long nextOrigin(Head head) {
    if (head.table() instanceof Head.Table table) {
      return table.progress().nextOrigin();
    }
    return head.dropped() instanceof Head.Dropped last
        ? last.nextOrigin()
        : Progress.originAfter(head.generation());
  }

  private NextHead after(Departure departure, Head source, boolean arrived) {
    NextHead next = new NextHead(source);
    if (!arrived) {
      next.table = departure.table();
      return next.withView(departure.view());
    }
    if (departure.table() instanceof Head.Table table) {
      next.dropped = new Head.Dropped(table.uuid(), 0, table.progress().nextOrigin(), true);
    }
    return next.withApplied(departure.request(), loop.wallMs());
  }

  /** A note that stays costs a few bytes. So it is left if the target is being renamed in turn. */
  private CompletableFuture<Void> forget(Departure departure) {
    return heads
        .readAsStored(departure.to())
        .thenCompose(
            target -> {
              NextHead next = new NextHead(target.head());
              return target.head().departure() == null && next.arrivals.remove(departure.id())
                  ? heads.swap(departure.to(), target, next).thenCompose(_ -> forget(departure))
                  : Futures.done();
            });
  }
}
