package dev.firth.node;

import dev.firth.cluster.BucketMap;
import dev.firth.cluster.Cluster;
import dev.firth.cluster.Member;
import dev.firth.cluster.NodeStatus;
import dev.firth.cluster.TableOwners;
import dev.firth.cluster.UpgradeStatus;
import dev.firth.cluster.Writes;
import dev.firth.cluster.follow.BucketReader;
import dev.firth.cluster.follow.Restores;
import dev.firth.cluster.follow.Stamps;
import dev.firth.cluster.membership.ClusterIdentity;
import dev.firth.cluster.membership.NodeRecord;
import dev.firth.cluster.placement.Placement;
import dev.firth.cluster.time.ClusterClock;
import dev.firth.cluster.time.Timekeeper;
import dev.firth.compaction.Standing;
import dev.firth.erasure.Upkeep;
import dev.firth.imports.Imports;
import dev.firth.imports.OpenImport;
import dev.firth.runtime.ClockedLoop;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Histogram;
import dev.firth.runtime.Loop;
import dev.firth.runtime.MemoryUse;
import dev.firth.runtime.api.ApiHandler;
import dev.firth.store.DamagedException;
import dev.firth.store.Level;
import dev.firth.store.Priority;
import dev.firth.store.Storage;
import dev.firth.tables.Membership;
import dev.firth.tables.Peer;
import dev.firth.tables.assembly.Tables;
import dev.firth.tables.head.Heads;
import dev.firth.upgrade.Migration;
import dev.firth.upgrade.TableMigration;
import dev.firth.wire.TableName;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * One Firth node, as protocol code alone: it owns no threads and opens no sockets. Construct it and
 * call it only on its loop.
 */
public final class Node {
  private final ClusterClock clock;
  private final Storage storage;
  private final Timekeeper timekeeper;
  private final Cluster cluster;
  private final Tables tables;
  private final Imports imports;
  private final Upkeep upkeep;

  public Node(Environment environment, NodeSettings settings) {
    this(environment, settings, Level.ofThisRelease());
  }

  /** With a lower level than this release's, the node plays the release before it. */
  public Node(Environment environment, NodeSettings settings, int highestLevel) {
    clock = new ClusterClock(environment.loop());
    Loop loop = new ClockedLoop(environment.loop(), clock::wallMs);
    storage = new Storage(loop, environment.store(), highestLevel);
    cluster =
        new Cluster(
            new Cluster.World(
                loop,
                clock,
                storage,
                environment.pulseLoop(),
                environment.pulseStore(),
                environment.peers(),
                environment.allocator(),
                new Migration(loop, storage)),
            new Cluster.Settings(
                settings.name(),
                settings.url(),
                settings.flightUrl(),
                settings.kafka(),
                settings.bufferBytes(),
                settings.idBytes(),
                MemoryUse.SCHEMAS.of(settings.tableBytes()),
                settings.graceMs(),
                settings.patient()),
            owners ->
                new Tables(
                    loop,
                    storage,
                    environment.peers(),
                    owners,
                    settings.readerConfig(),
                    settings.tableBytes(),
                    settings.graceMs(),
                    onceOpen(new TableMigration(loop, storage))));
    timekeeper = new Timekeeper(environment.loop(), storage, clock, cluster::keepsTime);
    tables = cluster.tables();
    imports = new Imports(loop, storage, tables, cluster.owners(), settings.graceMs());
    upkeep =
        new Upkeep(
            loop,
            storage.at(Priority.UPKEEP),
            tables,
            cluster.owners(),
            environment.peers(),
            id -> standing(storage, id),
            new OtherRowCopies(
                loop, storage.at(Priority.UPKEEP), cluster.owners(), environment.peers()),
            environment.allocator(),
            settings.graceMs());
  }

  /** Joins the cluster. Completes when the node takes writes. */
  public CompletableFuture<Void> start() {
    return start(Futures::done);
  }

  /** See {@link Cluster#start}. */
  public CompletableFuture<Void> start(Supplier<CompletableFuture<Void>> beforeRejoining) {
    return timekeeper
        .start()
        .thenCompose(_ -> cluster.start(beforeRejoining))
        .thenRun(
            () -> {
              tables.start();
              imports.start();
              upkeep.start();
            });
  }

  /** Hands every bucket over and leaves the cluster. */
  public CompletableFuture<Void> drain() {
    timekeeper.stop();
    imports.stop();
    upkeep.stop();
    return cluster.drain().whenComplete((_, _) -> tables.stop());
  }

  /** See {@link Cluster#turnedAway}. */
  public CompletableFuture<Throwable> turnedAway() {
    return cluster.turnedAway();
  }

  public CompletableFuture<UpgradeStatus> upgradeStatus() {
    return cluster.upgradeStatus();
  }

  /** See {@link Cluster#finishUpgrade}. */
  public CompletableFuture<UpgradeStatus> finishUpgrade() {
    return cluster.finishUpgrade();
  }

  public ApiHandler erasures() {
    return onceOpen(upkeep.erasures().api());
  }

  public ApiHandler imports() {
    return onceOpen(imports.api());
  }

  public CompletableFuture<List<OpenImport>> openImports() {
    return cluster.isOpen().thenCompose(_ -> imports.open());
  }

  public CompletableFuture<List<TableName>> tables() {
    return tables.list();
  }

  /** See {@link Tables#knownNames}. */
  public CompletableFuture<List<TableName>> knownNames() {
    return tables.knownNames();
  }

  public Writes writes() {
    return cluster;
  }

  public BucketReader reader() {
    return cluster.reader();
  }

  public Stamps stamps(Restores restores) {
    return cluster.stamps(restores);
  }

  public ApiHandler catalog() {
    ApiHandler catalog = onceOpen(tables.catalog());
    // An engine takes a refused commit for one whose outcome is unknown, so only reads are refused.
    return request ->
        request.method().equals("GET")
            ? cluster.inService().thenCompose(_ -> catalog.handle(request))
            : catalog.handle(request);
  }

  public CompletableFuture<BucketMap> buckets(TableName table) {
    return cluster.buckets(table);
  }

  /** See {@link Tables#awaitRow}. */
  public CompletableFuture<?> awaitRow(
      TableName table, int bucket, long offset, long waitMs, BooleanSupplier hurry) {
    return cluster
        .inService()
        .thenCompose(_ -> tables.awaitRow(table, bucket, offset, waitMs, hurry));
  }

  /** See {@link Cluster#owners}. */
  public CompletableFuture<TableOwners> owners(TableName table) {
    return cluster.owners(table);
  }

  /** As {@link #members}, with all their addresses. */
  public List<Member> healthy() {
    return cluster.healthy();
  }

  /** Fails unless the node has joined its cluster and is {@link Cluster#inService}. */
  public CompletableFuture<Void> inService() {
    return cluster.isOpen().thenCompose(_ -> cluster.inService());
  }

  /** The cluster's time of day. */
  public long wallMs() {
    return clock.wallMs();
  }

  /** See {@link ClusterClock#steadyForMs}. */
  public long clockSteadyForMs() {
    return clock.steadyForMs();
  }

  /** This node's part in placement, which knows the cells and how many nodes the load needs. */
  public Placement placement() {
    return cluster.placement();
  }

  /** How much of the node its load takes, from 0 to 1. */
  public double fullness() {
    return cluster.fullness();
  }

  /**
   * How long the oldest write of each flush and rescue took to become visible. Any thread may call.
   */
  public Histogram visibleTimes() {
    return cluster.visibleTimes();
  }

  public Storage storage() {
    return storage;
  }

  /** The nodes that seem well, in order of name. */
  public List<Peer> members() {
    return cluster.owners().members();
  }

  public Membership membership() {
    return cluster.owners();
  }

  public ClusterIdentity identity() {
    return cluster.identity();
  }

  /** See {@link Cluster#ready}. */
  public boolean ready() {
    return cluster.ready();
  }

  public NodeStatus status() {
    List<NodeStatus.Compaction> backlogs = new ArrayList<>();
    upkeep
        .backlogs()
        .forEach(
            (table, b) ->
                backlogs.add(
                    new NodeStatus.Compaction(
                        table.toString(), b.files(), b.bytes(), b.unseenManifests())));
    return cluster
        .status()
        .withCompaction(backlogs)
        .withCounters(upkeep.counters())
        .withCounters(Map.of("store_throttled_requests", storage.throttledRequests()));
  }

  /** Even a load may write, which it must not before the store has been upgraded. */
  private ApiHandler onceOpen(ApiHandler handler) {
    return request -> cluster.isOpen().thenCompose(_ -> handler.handle(request));
  }

  private Heads.Migrator onceOpen(Heads.Migrator migrator) {
    return (heads, name, stored) ->
        (cluster.isOpen().isCompletedExceptionally() ? Heads.Migrator.NONE : migrator)
            .migrate(heads, name, stored);
  }

  private static CompletableFuture<Standing> standing(Storage storage, String incarnation) {
    return NodeRecord.read(storage, incarnation)
        .thenApply(
            found ->
                switch (found.value().state()) {
                  case LIVE -> Standing.LIVE;
                  case FROZEN -> Standing.FROZEN;
                  case RETIRED -> Standing.RETIRED;
                })
        // A file whose writer cannot be looked up is left alone.
        .exceptionallyCompose(
            Futures.catching(
                DamagedException.class, _ -> CompletableFuture.completedFuture(Standing.LIVE)));
  }
}
