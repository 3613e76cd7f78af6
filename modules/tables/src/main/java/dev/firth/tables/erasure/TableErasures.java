package dev.firth.tables.erasure;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.runtime.Futures;
import dev.firth.store.Feature;
import dev.firth.tables.Head;
import dev.firth.tables.StreamTable;
import dev.firth.tables.commit.Change;
import dev.firth.tables.commit.Commits;
import dev.firth.tables.commit.Context;
import dev.firth.tables.commit.Refusals;
import dev.firth.tables.commit.Splice;
import dev.firth.tables.follow.RemovedFiles;
import dev.firth.tables.follow.SurvivorSurvey;
import dev.firth.tables.follow.Survivors;
import dev.firth.tables.garbage.Reach;
import dev.firth.tables.head.Heads;
import dev.firth.tables.history.Thinner;
import dev.firth.tables.iceberg.Ancestry;
import dev.firth.tables.iceberg.Definition;
import dev.firth.tables.iceberg.Keys;
import dev.firth.tables.iceberg.Metadata;
import dev.firth.tables.iceberg.Snap;
import dev.firth.tables.rules.Expiry;
import dev.firth.tables.rules.Gap;
import dev.firth.tables.rules.HistoryCut;
import dev.firth.wire.TableRef;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** What an erasure needs of a table's head and history. Every call can be repeated. */
public final class TableErasures {
  private final Context context;
  private final Commits commits;
  private final Thinner thinner;

  private record Loaded(Head head, Head.Table table, Definition definition, Metadata history) {}

  public TableErasures(Context context, Commits commits, Thinner thinner) {
    this.context = context;
    this.commits = commits;
    this.thinner = thinner;
  }

  /** Marks an erasure in the head, where whichever node tends the table finds it. */
  public CompletableFuture<Void> open(TableRef table, String id) {
    return submit(table, new Change.MarkErasure(table.uuid(), id, true));
  }

  public CompletableFuture<Void> close(TableRef table, String id) {
    return submit(table, new Change.MarkErasure(table.uuid(), id, false));
  }

  /** Makes sure that no file which an erasure has uploaded so far is committed from now on. */
  public CompletableFuture<Void> fence(TableRef table) {
    return submit(table, new Change.FenceErasures(table.uuid()));
  }

  /** See {@link Change.SealErasure}. Fails with a conflict if another pass is needed. */
  public CompletableFuture<Void> seal(TableRef table, String id, long arrivals) {
    return submit(table, new Change.SealErasure(table.uuid(), id, arrivals));
  }

  /** The tags, branches and staged writes that {@link #expireBefore} would need force for. */
  public CompletableFuture<List<String>> holdersBefore(TableRef table, long sequence) {
    return load(table)
        .thenCompose(
            found ->
                context
                    .loop()
                    .background(
                        () ->
                            new HistoryCut(
                                    found.history,
                                    found.history.firstFrom(sequence).map(Snap::id).orElse(null))
                                .losses()));
  }

  /**
   * Expires all versions before an erasure's seal, whatever their age, and stops the rewrites under
   * way. Answers with the counter of a head that has done so. Fails with a conflict if the history
   * has changed.
   *
   * @param othersAfter see {@link SurvivorSurvey#SurvivorSurvey}
   */
  public CompletableFuture<Long> expireBefore(
      TableRef table,
      long sequence,
      String id,
      boolean force,
      long othersAfter,
      RemovedFiles.Copier copier) {
    // The survey may take long. The root is made from a later head, which leaves it little to add.
    SurvivorSurvey survey = new SurvivorSurvey(context.loop(), context.storage(), othersAfter);
    return load(table)
        .thenCompose(
            found ->
                survivors(survey, found, found.history.firstFrom(sequence).orElse(null), copier))
        .thenCompose(_ -> load(table))
        .thenCompose(
            found -> {
              Snap first = found.history.firstFrom(sequence).orElse(null);
              Long firstId = first == null ? null : first.id();
              return survivors(survey, found, first, copier)
                  .thenCompose(
                      survivors ->
                          root(
                              found,
                              first,
                              snap ->
                                  survivors
                                      .map(left -> survey.stamp(left.stamp(snap)))
                                      .orElse(snap)))
                  .thenApply(
                      root ->
                          new Change.EraseHistory(
                              table.uuid(), id, sequence, firstId, root.orElse(null), force));
            })
        .thenCompose(change -> commits.submit(table.name(), change))
        .thenApply(Head::counter);
  }

  /** Reads the head, and answers with those of the URIs that no retained version reaches. */
  public CompletableFuture<List<String>> unreached(TableRef table, Set<String> uris) {
    return load(table)
        .thenCompose(found -> Reach.of(context, found.definition, found.table, found.history))
        .thenCompose(reach -> reach.unreached(uris));
  }

  /** Reads all heads, and again those that change meanwhile, as in a rename. */
  public CompletableFuture<LiveTables> liveTables() {
    Set<UUID> found = new HashSet<>();
    Predicate<Head> note =
        head -> {
          if (head.table() != null) {
            found.add(head.table().uuid());
          }
          return false;
        };
    return context
        .heads()
        .listing()
        .stable(Keys.HEADS, note)
        .thenApply(
            unreadable ->
                (table, wasMade) ->
                    found.contains(table) || !wasMade || unreadable.isEmpty()
                        ? completedFuture(found.contains(table))
                        : hasMetadata(table));
  }

  private CompletableFuture<Boolean> hasMetadata(UUID table) {
    return Futures.map(Keys.metaFolders(table), folder -> context.storage().listPage(folder, ""))
        .thenApply(pages -> pages.stream().anyMatch(page -> !page.isEmpty()));
  }

  /** Empty if the table has no log, or needs no root. */
  private CompletableFuture<Optional<Survivors>> survivors(
      SurvivorSurvey survey, Loaded found, @Nullable Snap first, RemovedFiles.Copier copier) {
    if (first == null || first.parent() == null || found.table.progress().buckets() == 0) {
      return completedFuture(Optional.empty());
    }
    StreamTable table = StreamTable.of(found.definition, found.table.progress());
    long nowMs = context.loop().wallMs();
    boolean alone = found.table.erasures().size() == 1;
    RemovedFiles.Copier allowed =
        alone || context.storage().level().allows(Feature.COPIES_BESIDE_ERASURES)
            ? copier
            : _ -> completedFuture(Optional.empty());
    return context
        .loop()
        .background(() -> Expiry.kept(found.history, found.definition.properties(), nowMs))
        .thenCompose(
            kept -> survey.upTo(table, found.history, first, kept.horizonMs(), alone, allowed))
        .thenApply(Optional::of);
  }

  private CompletableFuture<Optional<Splice>> root(
      Loaded found, @Nullable Snap first, UnaryOperator<Snap> stamp) {
    if (first == null || first.parent() == null) {
      return completedFuture(Optional.empty());
    }
    Gap gap = new Gap(null, new Ancestry(found.history).before(first, Set.of()), first);
    // It names no snapshots to remove, so it still applies if those are thinned meanwhile.
    return thinner
        .splice(found.head, found.definition, found.history, gap)
        .thenApply(
            root ->
                Optional.of(
                    new Splice(
                        List.of(),
                        root.added().stream().map(stamp).toList(),
                        root.after(),
                        root.afterList(),
                        root.deadline(),
                        root.lender())));
  }

  private CompletableFuture<Void> submit(TableRef table, Change change) {
    return commits.submit(table.name(), change).thenAccept(_ -> {});
  }

  private CompletableFuture<Loaded> load(TableRef ref) {
    Heads heads = context.heads();
    return heads
        .head(ref.name())
        .thenCompose(
            head -> {
              Head.Table table =
                  head.visible(ref.uuid()).orElseThrow(() -> Refusals.noSuchTable(ref.name()));
              return heads
                  .definition(ref.name(), table, heads.forReaders())
                  .thenCombine(
                      heads.checkpoint(ref.name(), table, heads.forReaders()),
                      (definition, checkpoint) ->
                          new Loaded(
                              head, table, definition, checkpoint.append(table.history().tail())));
            });
  }
}
