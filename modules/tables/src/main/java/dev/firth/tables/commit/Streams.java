package dev.firth.tables.commit;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.runtime.Futures;
import dev.firth.store.Feature;
import dev.firth.store.Level;
import dev.firth.tables.BucketLogs;
import dev.firth.tables.CompactionPauses;
import dev.firth.tables.Evidence;
import dev.firth.tables.Flush;
import dev.firth.tables.Head;
import dev.firth.tables.Membership;
import dev.firth.tables.StreamTable;
import dev.firth.tables.StreamTables;
import dev.firth.tables.head.Floor;
import dev.firth.tables.head.Heads;
import dev.firth.tables.head.MetadataReadLimiter;
import dev.firth.tables.head.StoredHead;
import dev.firth.tables.iceberg.Definition;
import dev.firth.tables.iceberg.Progress;
import dev.firth.wire.TableName;
import dev.firth.wire.TableRef;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Tables as ingest sees them. */
public final class Streams implements StreamTables {
  private final Heads heads;
  private final Membership owners;
  private final Level level;
  private final Commits commits;
  private final CompactionPauses pauses;
  private final Set<UUID> met = new HashSet<>();

  /** For each table, the counter of the latest definition that this node has handed out. */
  private final Map<UUID, Long> handedOut = new HashMap<>();

  public Streams(Context context, Commits commits, CompactionPauses pauses) {
    this.pauses = pauses;
    this.heads = context.heads();
    this.owners = context.owners();
    this.level = context.storage().level();
    this.commits = commits;
  }

  @Override
  public CompletableFuture<StreamTable> load(TableName name) {
    MetadataReadLimiter lane = heads.forLookups();
    return read(name, lane)
        .thenCompose(
            stored ->
                view(
                    name,
                    stored.head().visible().orElseThrow(() -> Refusals.noSuchTable(name)),
                    lane));
  }

  @Override
  public CompletableFuture<Optional<StreamTable>> load(TableRef table) {
    return read(table.name(), heads.forWrites()).thenCompose(stored -> view(table, stored.head()));
  }

  @Override
  public CompletableFuture<Optional<StreamTable>> find(TableRef table) {
    return read(table.name(), heads.forWrites())
        .thenCompose(
            stored ->
                Evidence.of(table).fits(stored.head())
                    ? view(table, stored.head())
                    : completedFuture(Optional.empty()));
  }

  @Override
  public CompletableFuture<Void> require(TableName name, List<Evidence> evidence) {
    return heads.read(name, Floor.of(evidence)).thenAccept(_ -> {});
  }

  @Override
  public CompletableFuture<Optional<StreamTable>> commit(TableRef table, List<Flush> flushes) {
    return offer(table, flushes, false, null);
  }

  @Override
  public CompletableFuture<Optional<StreamTable>> commitUrgently(
      TableRef table, List<Flush> flushes) {
    return offer(table, flushes, true, null);
  }

  @Override
  public CompletableFuture<Optional<StreamTable>> rescue(
      TableRef table, List<Flush> flushes, String incarnation, BucketLogs.Ends ends) {
    return offer(table, flushes, true, new Change.Sealed(incarnation, ends));
  }

  @Override
  public CompletableFuture<Optional<StreamTable>> finishDoubling(TableRef table, int buckets) {
    return commits
        .submit(table.name(), new Change.Doubled(table.uuid(), buckets))
        .thenCompose(head -> view(table, head));
  }

  @Override
  public boolean takesStoredEntries() {
    return level.allows(Feature.STORED_ENTRIES)
        || (level.highest() >= Feature.STORED_ENTRIES.level()
            && owners.allUnderstand(Feature.STORED_ENTRIES));
  }

  @Override
  public String obstacle(TableRef table) {
    return commits.obstacle(table.name());
  }

  @Override
  public CompletableFuture<Void> marked(TableRef table) {
    return heads.markSeen(table.name());
  }

  @Override
  public CompletableFuture<Offsets> offsets(Offsets earlier) {
    return heads.listing().offsets(earlier);
  }

  @Override
  public CompletableFuture<Long> pauseAfter(TableRef table, int files) {
    return pauses.ask(new CompactionPauses.Flushed(table.name(), files));
  }

  @Override
  public CompletableFuture<Void> warm(TableRef table) {
    return heads
        .head(table.name())
        .thenCompose(
            head ->
                Futures.each(
                    head.visible(table.uuid()).stream().toList(),
                    found -> heads.contents(table.name(), found)));
  }

  /**
   * The first time, this also reads what a commit would, so that a table that was damaged before
   * this node met it is stopped before it takes a write.
   */
  private CompletableFuture<StoredHead> read(TableName name, MetadataReadLimiter lane) {
    return heads
        .read(name)
        .thenCompose(
            stored ->
                stored.head().table() instanceof Head.Table table && !met.contains(table.uuid())
                    ? heads
                        .contents(name, table, lane)
                        .thenRun(() -> met.add(table.uuid()))
                        .handle((_, _) -> stored)
                    : completedFuture(stored));
  }

  private CompletableFuture<Optional<StreamTable>> offer(
      TableRef table, List<Flush> flushes, boolean urgent, Change.@Nullable Sealed sealed) {
    return Futures.done()
        .thenRun(() -> heads.requireSound(table.name()))
        .thenCompose(_ -> definition(table))
        .thenCompose(
            found ->
                found.isEmpty()
                    ? completedFuture(Optional.empty())
                    : commits
                        .submit(table.name(), change(flushes, found.get(), sealed), urgent)
                        .thenCompose(head -> view(table, head)));
  }

  /** A definition at least as new as any that this node has handed out. */
  private CompletableFuture<Optional<Definition>> definition(TableRef table) {
    long least = handedOut.getOrDefault(table.uuid(), 0L);
    Function<StoredHead, CompletableFuture<Optional<Definition>>> of =
        stored ->
            stored
                .head()
                .visible(table.uuid())
                // A committer's answer does not renew the cached head.
                .filter(found -> found.definition() >= least)
                .map(found -> heads.definition(table.name(), found).thenApply(Optional::of))
                .orElseGet(() -> completedFuture(Optional.empty()));
    return of.apply(heads.cached(table.name()))
        .exceptionally(_ -> Optional.empty())
        .thenCompose(
            cached ->
                cached.isPresent()
                    ? completedFuture(cached)
                    : heads
                        .read(table.name())
                        .thenApply(stored -> checked(table, stored))
                        .thenCompose(of));
  }

  private StoredHead checked(TableRef table, StoredHead stored) {
    check(table, stored.head());
    return stored;
  }

  /** Fails, and stops the table, if a head that should know the table does not. */
  private void check(TableRef table, Head head) {
    heads.check(table.name(), head);
    Evidence existed = Evidence.of(table);
    if (!existed.fits(head)) {
      var _ = require(table.name(), List.of(existed));
      throw existed.against(head);
    }
  }

  private Change change(List<Flush> flushes, Definition table, Change.@Nullable Sealed sealed) {
    // An unknown spec fails here, where it cannot fail the other owners' flushes too.
    flushes.forEach(flush -> flush.files().forEach(entries -> table.spec(entries.specId())));
    return new Change.Flushes(table.ref().uuid(), flushes, owners.self(), sealed);
  }

  private CompletableFuture<Optional<StreamTable>> view(TableRef table, Head head) {
    check(table, head);
    return head.visible(table.uuid())
        .map(found -> view(table.name(), found, heads.forWrites()).thenApply(Optional::of))
        .orElseGet(() -> completedFuture(Optional.empty()));
  }

  private CompletableFuture<StreamTable> view(
      TableName name, Head.Table table, MetadataReadLimiter lane) {
    Progress progress = table.progress();
    handedOut.merge(table.uuid(), table.definition(), Math::max);
    return heads.definition(name, table, lane).thenApply(found -> StreamTable.of(found, progress));
  }
}
