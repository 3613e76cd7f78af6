package dev.firth.imports;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.runtime.Batched;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Loop;
import dev.firth.store.Storage;
import dev.firth.tables.ImportTables;
import dev.firth.tables.ImportTables.Mark;
import dev.firth.tables.ImportTables.State;
import dev.firth.tables.ImportTables.Target;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.TableName;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Decides who loads a file into a table that takes streams: one {@code firth write}, or imports.
 * Each swaps the table's {@link SentFiles.Latest} first. A write's swap adds its aliases, and holds
 * only if nobody has swapped since it found them new. An import's swap names the import, whose
 * files then count as taken while it is open, and it looks for its files after that. Among imports,
 * the head decides. Used on the loop.
 */
final class Claims {
  /** The most shared aliases of one claim. One swap takes claims until it has as many. */
  static final int MOST_ALIASES = 10_000;

  /**
   * What {@code firth write} asks for.
   *
   * @param aliases as an input's: the claim is lost if the table has had one
   * @param sharedAliases these are noted too
   */
  record Claim(List<String> aliases, List<String> sharedAliases) {
    Stream<String> all() {
      return Stream.concat(aliases.stream(), sharedAliases.stream());
    }
  }

  private record Waiting(Claim claim, CompletableFuture<Boolean> won) {}

  /** Gives those of some aliases that a table has had. */
  interface Had extends BiFunction<Target, List<String>, CompletableFuture<List<String>>> {}

  private final Loop loop;
  private final Storage storage;
  private final Records records;
  private final InputPages pages;
  private final ImportTables tables;
  private final Had had;

  /** A node's claims on a table share a swap, so only nodes contend, however many commands run. */
  private final Map<TableName, Queue<Waiting>> queues = new HashMap<>();

  Claims(
      Loop loop, Storage storage, Records records, InputPages pages, ImportTables tables, Had had) {
    this.loop = loop;
    this.storage = storage;
    this.records = records;
    this.pages = pages;
    this.tables = tables;
    this.had = had;
  }

  /** Keeps writes from claiming an import's files from now on, until it is closed. */
  CompletableFuture<Void> reserve(Plan plan, SentFiles sent) {
    return sent.latest()
        .thenCompose(
            seen ->
                tables
                    .read(plan.request().tableName())
                    .thenCompose(
                        head -> {
                          Stream<String> ids =
                              Stream.concat(stillOpen(seen, head).stream(), Stream.of(plan.id()));
                          return sent.swap(
                              seen, loop.nonce(), ids.distinct().toList(), seen.latest().notes());
                        }))
        .thenCompose(won -> won.isPresent() ? Futures.done() : reserve(plan, sent));
  }

  /**
   * Notes all of a claim's aliases, unless it is lost. Fails with UNAVAILABLE while an import that
   * has one of them may yet commit.
   */
  CompletableFuture<Boolean> claim(TableName name, Claim claim) {
    Waiting waiting = new Waiting(claim, new CompletableFuture<>());
    boolean idle = !queues.containsKey(name);
    queues.computeIfAbsent(name, _ -> new ArrayDeque<>()).add(waiting);
    if (idle) {
      serve(name);
    }
    return waiting.won();
  }

  private void serve(TableName name) {
    Queue<Waiting> queue = requireNonNull(queues.get(name));
    List<Waiting> batch = new ArrayList<>();
    for (long size = 0; !queue.isEmpty() && size < MOST_ALIASES; ) {
      batch.add(queue.remove());
      size += batch.getLast().claim().all().count();
    }
    if (batch.isEmpty()) {
      queues.remove(name);
      return;
    }
    Futures.on(
        tables.read(name).thenCompose(head -> decide(name, SentFiles.of(storage, head), batch)),
        _ -> serve(name),
        error -> {
          batch.forEach(one -> one.won().completeExceptionally(error));
          serve(name);
        });
  }

  /** The head is read after the object, so an import that it names is open or in the record. */
  private CompletableFuture<Void> decide(TableName name, SentFiles sent, List<Waiting> batch) {
    List<String> asked = batch.stream().flatMap(one -> one.claim().aliases().stream()).toList();
    return sent.latest()
        .thenCompose(
            seen ->
                tables
                    .read(name)
                    .thenCompose(
                        head -> {
                          if (!SentFiles.of(storage, head).equals(sent)) {
                            throw new FirthException(
                                ErrorCode.UNAVAILABLE, name + " has just been dropped");
                          }
                          List<String> open = stillOpen(seen, head);
                          return Futures.both(
                              had.apply(head, asked),
                              holders(open, Set.copyOf(asked)),
                              (known, held) ->
                                  store(sent, seen, open, winners(batch, known, held)));
                        }))
        .thenCompose(
            stored -> {
              if (!stored) {
                return decide(name, sent, batch.stream().filter(w -> !w.won().isDone()).toList());
              }
              batch.forEach(one -> one.won().complete(false));
              return Futures.done();
            });
  }

  private static List<Waiting> winners(
      List<Waiting> batch, List<String> known, Map<String, String> holders) {
    Set<String> taken = new HashSet<>(known);
    List<Waiting> winners = new ArrayList<>();
    for (Waiting one : batch) {
      List<String> own = one.claim().aliases();
      if (own.stream().anyMatch(taken::contains)) {
        continue;
      }
      Optional<String> held = own.stream().filter(holders::containsKey).findFirst();
      if (held.isPresent()) {
        one.won().completeExceptionally(heldBy(requireNonNull(holders.get(held.get()))));
      } else {
        one.claim().all().forEach(taken::add);
        winners.add(one);
      }
    }
    return winners;
  }

  private static FirthException heldBy(String id) {
    return new FirthException(
        ErrorCode.UNAVAILABLE,
        "Import %s has begun to commit one of these files, or a text that begins as one does. Finish it or abort it, and then write again"
            .formatted(id));
  }

  /** Tells whether the claims are decided. The notes that the swap replaces are stored first. */
  private CompletableFuture<Boolean> store(
      SentFiles sent, SentFiles.Seen seen, List<String> open, List<Waiting> winners) {
    if (winners.isEmpty()) {
      return completedFuture(true);
    }
    List<String> notes =
        winners.stream().flatMap(one -> one.claim().all()).distinct().map(SentFiles::note).toList();
    return sent.put(seen.latest().notes())
        .thenCompose(_ -> sent.swap(seen, loop.nonce(), open, notes))
        .thenCompose(
            won ->
                won.isEmpty()
                    ? completedFuture(false)
                    : sent.put(notes)
                        // Should this lose, the winner keeps or stores the notes.
                        .thenCompose(_ -> sent.swap(won.get(), loop.nonce(), open, List.of()))
                        .thenRun(() -> winners.forEach(one -> one.won().complete(true)))
                        .thenApply(_ -> true));
  }

  private static List<String> stillOpen(SentFiles.Seen seen, Target head) {
    return seen.latest().imports().stream()
        .filter(id -> head.marks().get(id) instanceof Mark mark && mark.state() == State.OPEN)
        .toList();
  }

  /** For each of the aliases that one of the imports has, that import. */
  private CompletableFuture<Map<String, String>> holders(List<String> ids, Set<String> aliases) {
    return Batched.flatMap(ids, Batched.FILES, id -> heldOf(id, aliases))
        .thenApply(
            held ->
                held.stream()
                    .collect(
                        Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue, (a, _) -> a)));
  }

  private CompletableFuture<List<Map.Entry<String, String>>> heldOf(String id, Set<String> asked) {
    return records
        .plan(id)
        .thenCompose(
            plan -> new Amendments(storage, pages).read(plan).thenApply(a -> a.inputsOf(plan)))
        .thenCompose(
            inputs ->
                PlannedFiles.findAliases(
                    loop,
                    pages,
                    inputs,
                    own -> loop.serve(() -> own.stream().filter(asked::contains).toList())))
        .thenApply(found -> found.stream().map(alias -> Map.entry(alias, id)).toList());
  }
}
