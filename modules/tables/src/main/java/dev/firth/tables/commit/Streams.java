package dev.firth.tables.commit;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.runtime.Futures;
import dev.firth.runtime.Loop;
import dev.firth.tables.Definition;
import dev.firth.tables.Flush;
import dev.firth.tables.StreamTable;
import dev.firth.tables.StreamTables;
import dev.firth.tables.head.Head;
import dev.firth.tables.head.Heads;
import dev.firth.tables.head.StoredHead;
import dev.firth.tables.rules.StreamRules;
import dev.firth.wire.TableName;
import dev.firth.wire.TableRef;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;

/** Tables as ingest sees them. */
public final class Streams implements StreamTables {
  private final Loop loop;
  private final Heads heads;
  private final Commits commits;

  public Streams(Context context, Commits commits) {
    this.loop = context.loop();
    this.heads = context.heads();
    this.commits = commits;
  }

  @Override
  public CompletableFuture<StreamTable> load(TableName name) {
    return heads
        .read(name)
        .thenCompose(
            stored ->
                view(name, stored.head().visible().orElseThrow(() -> Refusals.noSuchTable(name))));
  }

  @Override
  public CompletableFuture<Optional<StreamTable>> load(TableRef table) {
    return heads.read(table.name()).thenCompose(stored -> view(table, stored.head()));
  }

  @Override
  public CompletableFuture<Optional<StreamTable>> commit(TableRef table, List<Flush> flushes) {
    return offer(table, flushes, commits::submit);
  }

  @Override
  public CompletableFuture<Optional<StreamTable>> commitUrgently(
      TableRef table, List<Flush> flushes) {
    return offer(table, flushes, (name, change) -> commits.submit(name, change, true));
  }

  @Override
  public CompletableFuture<Optional<StreamTable>> commitHere(TableRef table, List<Flush> flushes) {
    return offer(table, flushes, commits::submitHere);
  }

  @Override
  public CompletableFuture<Void> warm(TableRef table) {
    return heads
        .read(table.name())
        .thenCompose(
            stored ->
                Futures.each(
                    stored.head().visible(table.uuid()).stream().toList(),
                    found -> heads.contents(table.name(), found)));
  }

  private CompletableFuture<Optional<StreamTable>> offer(
      TableRef table,
      List<Flush> flushes,
      BiFunction<TableName, Change, CompletableFuture<Head>> submit) {
    return definition(table)
        .thenCompose(
            found ->
                found.isEmpty()
                    ? completedFuture(Optional.empty())
                    : loop.compute(() -> pack(flushes, found.get()))
                        .thenCompose(change -> submit.apply(table.name(), change))
                        .thenCompose(head -> view(table, head)));
  }

  /** A definition at least as new as any that this node has handed out. */
  private CompletableFuture<Optional<Definition>> definition(TableRef table) {
    Function<StoredHead, CompletableFuture<Optional<Definition>>> of =
        stored ->
            stored
                .head()
                .visible(table.uuid())
                .map(found -> heads.definition(table.name(), found).thenApply(Optional::of))
                .orElseGet(() -> completedFuture(Optional.empty()));
    return of.apply(heads.cached(table.name()))
        .exceptionally(_ -> Optional.empty())
        .thenCompose(
            cached ->
                cached.isPresent()
                    ? completedFuture(cached)
                    : heads.read(table.name()).thenCompose(of));
  }

  private static Change pack(List<Flush> flushes, Definition table) {
    return new Change.Flushes(
        table.ref().uuid(), flushes.stream().map(flush -> PackedFlush.of(flush, table)).toList());
  }

  private CompletableFuture<Optional<StreamTable>> view(TableRef table, Head head) {
    return head.visible(table.uuid())
        .map(found -> view(table.name(), found).thenApply(Optional::of))
        .orElseGet(() -> completedFuture(Optional.empty()));
  }

  private CompletableFuture<StreamTable> view(TableName name, Head.Table table) {
    return heads
        .definition(name, table)
        .thenApply(
            found ->
                new StreamTable(
                    found.ref(),
                    StreamRules.layout(found),
                    found.dataPrefix(),
                    table.progress().offsets()));
  }
}
