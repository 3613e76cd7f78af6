package dev.firth.tables.assembly;

import dev.firth.runtime.Loop;
import dev.firth.runtime.MemoryUse;
import dev.firth.runtime.Peers;
import dev.firth.runtime.api.ApiHandler;
import dev.firth.store.Storage;
import dev.firth.store.StoreClock;
import dev.firth.tables.CommittedRows;
import dev.firth.tables.CompactionPauses;
import dev.firth.tables.Head;
import dev.firth.tables.ImportTables;
import dev.firth.tables.Owners;
import dev.firth.tables.Peer;
import dev.firth.tables.StreamTables;
import dev.firth.tables.TableFiles;
import dev.firth.tables.catalog.ImportHeads;
import dev.firth.tables.catalog.RestCatalog;
import dev.firth.tables.commit.BoundsMender;
import dev.firth.tables.commit.Commits;
import dev.firth.tables.commit.Context;
import dev.firth.tables.commit.Counters;
import dev.firth.tables.commit.DamageNews;
import dev.firth.tables.commit.HeadWaits;
import dev.firth.tables.commit.Rewrites;
import dev.firth.tables.commit.Streams;
import dev.firth.tables.erasure.TableErasures;
import dev.firth.tables.follow.Replay;
import dev.firth.tables.garbage.Collector;
import dev.firth.tables.head.Heads;
import dev.firth.tables.history.Thinner;
import dev.firth.tables.iceberg.Keys;
import dev.firth.tables.latest.LatestTables;
import dev.firth.wire.TableName;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/** A node's tables. It lives as long as the process, and is used on the loop. */
public final class Tables {
  private static final long FORGET_EVERY_MS = 10_000;

  /** With less, followers would open files one at a time. Only simulated nodes have so little. */
  private static final long LEAST_REPLAY_BYTES = 16 << 20;

  private final Context context;
  private final Commits commits;
  private final RestCatalog catalog;
  private final StreamTables streams;
  private final ImportTables imports;
  private final TableFiles files;
  private final CompactionPauses pauses;
  private final DamageNews damageNews;
  private final Thinner thinner;
  private final TableErasures erasures;
  private final LatestTables latest;
  private final Collector collector;
  private final Replay replay;
  private Loop.Timer forgetting = () -> {};

  /**
   * Also registers the committer's operations with the peers.
   *
   * @param readerConfig what an Iceberg client needs to reach the store, sent as the catalog's
   *     defaults
   * @param memoryBytes for what is cached of tables. Followers that read files get as much again.
   * @param graceMs how long a file outlives the last version that reaches it
   */
  public Tables(
      Loop loop,
      Storage storage,
      Peers peers,
      Owners owners,
      Map<String, String> readerConfig,
      long memoryBytes,
      long graceMs,
      Heads.Migrator migrator) {
    long answerBytes = memoryBytes / 8;
    Heads heads = new Heads(loop, storage, memoryBytes - answerBytes, migrator);
    context =
        new Context(
            loop,
            storage,
            heads,
            owners,
            new Counters(),
            new StoreClock(loop, storage),
            memoryBytes,
            this::thin);
    commits = new Commits(context, peers);
    thinner = new Thinner(context, commits, graceMs);
    erasures = new TableErasures(context, commits, thinner);
    BoundsMender mender = new BoundsMender(context, commits);
    latest = new LatestTables(context, commits, peers);
    catalog =
        new RestCatalog(
            context, commits, thinner, mender, latest, readerConfig, answerBytes, graceMs);
    pauses = new CompactionPauses(peers, owners);
    files = new Rewrites(context, commits);
    streams = new Streams(context, commits, pauses);
    imports = new ImportHeads(context, commits);
    replay =
        new Replay(
            loop,
            storage,
            heads,
            Math.max(MemoryUse.FOLLOWED_FILES.of(memoryBytes), LEAST_REPLAY_BYTES),
            graceMs);
    damageNews = new DamageNews(context, peers);
    collector = new Collector(context, commits, thinner, mender, graceMs);
  }

  public StreamTables streams() {
    return streams;
  }

  public CommittedRows committedRows() {
    return replay;
  }

  public ImportTables imports() {
    return imports;
  }

  public TableFiles files() {
    return files;
  }

  public TableErasures erasures() {
    return erasures;
  }

  public LatestTables latest() {
    return latest;
  }

  public CompactionPauses pauses() {
    return pauses;
  }

  /** The Iceberg REST catalog. Its paths start with {@code v1}. */
  public ApiHandler catalog() {
    return catalog;
  }

  /** The tables that readers see. This reads every head. */
  public CompletableFuture<List<TableName>> list() {
    return context.heads().listing().listed(Keys.HEADS);
  }

  /** Every name that a table has or once had, by a listing of the store. This reads no head. */
  public CompletableFuture<List<TableName>> knownNames() {
    return context.heads().listing().known(Keys.HEADS);
  }

  /** Every name that a table has or once had. The newest may be missing. */
  public CompletableFuture<List<TableName>> names() {
    return context.heads().listing().names(context.owners());
  }

  /** Completes once a version has the row at this offset, the table has gone, or the time is up. */
  public CompletableFuture<?> awaitRow(
      TableName name, int bucket, long offset, long waitMs, BooleanSupplier hurry) {
    Predicate<List<Long>> lacks = ends -> bucket < ends.size() && ends.get(bucket) <= offset;
    Predicate<Head> has =
        head -> head.visible().map(it -> it.progress().offsets()).filter(lacks).isEmpty();
    return commits.waits().await(name, new HeadWaits.Goal(has, false), waitMs, hurry);
  }

  /** Who commits for a table whose head has just been read. */
  public Optional<Peer> committer(TableName name) {
    return commits.committer(name);
  }

  public Map<String, Long> counters() {
    return context.counters().byName();
  }

  /** Starts to collect garbage, and to free the memory of tables that are not in use. */
  public void start() {
    context.clock().refresh();
    collector.start();
    damageNews.start();
    forgetIdle();
  }

  public void stop() {
    collector.stop();
    damageNews.stop();
    forgetting.cancel();
  }

  private void thin(TableName name) {
    var _ = thinner.thin(name);
  }

  private void forgetIdle() {
    context.heads().forgetIdle();
    commits.forgetIdle();
    catalog.forgetIdle();
    forgetting = context.loop().schedule(FORGET_EVERY_MS, this::forgetIdle);
  }
}
