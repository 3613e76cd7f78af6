package dev.firth.cluster;

import dev.firth.cluster.flush.InheritedRows;
import dev.firth.cluster.flush.TableFlusher;
import dev.firth.cluster.follow.BucketReader;
import dev.firth.cluster.follow.LogReader;
import dev.firth.cluster.follow.Restores;
import dev.firth.cluster.follow.Stamps;
import dev.firth.cluster.membership.ClusterIdentity;
import dev.firth.cluster.membership.Heartbeat;
import dev.firth.cluster.membership.OwnAddress;
import dev.firth.cluster.membership.RejoinBackoff;
import dev.firth.cluster.membership.StallMeter;
import dev.firth.cluster.membership.Upgrade;
import dev.firth.cluster.placement.Placement;
import dev.firth.cluster.placement.Probation;
import dev.firth.cluster.tablechange.Closer;
import dev.firth.cluster.time.ClusterClock;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Histogram;
import dev.firth.runtime.Loop;
import dev.firth.runtime.MemoryUse;
import dev.firth.runtime.Peers;
import dev.firth.store.DamagedException;
import dev.firth.store.Priority;
import dev.firth.store.Storage;
import dev.firth.store.Store;
import dev.firth.tables.Owners;
import dev.firth.tables.StreamTable;
import dev.firth.tables.StreamTables;
import dev.firth.tables.assembly.Tables;
import dev.firth.wire.Answer;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.Request;
import dev.firth.wire.TableName;
import dev.firth.wire.TableRef;
import dev.firth.wire.Timeouts;
import io.netty.buffer.ByteBufAllocator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This process's membership of the cluster. It runs one {@link Incarnation} at a time, and starts a
 * new one when the last has been fenced. Used on the loop.
 */
public final class Cluster implements Writes {
  private static final Logger LOG = LoggerFactory.getLogger(Cluster.class);

  /** A table that cannot commit would hold a drain up for ever. */
  private static final long DRAIN_MS = 25_000;

  /** What the cluster needs of the world. See the node's environment for each part. */
  public record World(
      Loop loop,
      ClusterClock clock,
      Storage storage,
      Loop pulseLoop,
      Store pulseStore,
      Peers peers,
      ByteBufAllocator allocator,
      Upgrade upgrade) {}

  /** This node's addresses and memory budgets. */
  public record Settings(
      String name,
      String url,
      String flightUrl,
      @Nullable String kafka,
      long bufferBytes,
      long idBytes,
      long schemaBytes,
      long graceMs,
      boolean patient) {}

  private final World world;
  private final Settings settings;
  private final StreamTables streams;
  private final Tables tables;
  private final KnownTables known;
  private final LastHeartbeat lastHeartbeat;
  private final PastLives pastLives;
  private final Counters counters = new Counters();
  private final CompletableFuture<Void> started = new CompletableFuture<>();
  private final CompletableFuture<Throwable> turnedAway = new CompletableFuture<>();
  private final ClusterOwners owners = new ClusterOwners(this);
  private final StallMeter stalls;
  private final Probation probation;
  private final RejoinBackoff comeback;
  private final OwnAddress address;
  private final ClusterIdentity identity;
  private final BucketReader reader;
  private Supplier<CompletableFuture<Void>> beforeRejoining = Futures::done;
  private Incarnation current;
  private boolean opened;
  private boolean reached;
  private @Nullable CompletableFuture<Void> drained;

  /** Tables and ownership each need the other, so the tables are built here. */
  public Cluster(World world, Settings settings, Function<Owners, Tables> buildTables) {
    this.world = world;
    this.settings = settings;
    this.tables = buildTables.apply(owners);
    this.streams = tables.streams();
    this.known =
        new KnownTables(streams, world.loop()::nowMs, settings.schemaBytes(), this::dropped);
    world.loop().heap().watch(MemoryUse.SCHEMAS, known::schemaBytes);
    this.lastHeartbeat = new LastHeartbeat(world.loop(), world.storage());
    this.pastLives = new PastLives(world.loop(), world.storage());
    this.stalls = new StallMeter(world.loop(), settings.patient());
    this.probation = new Probation(world.loop());
    this.comeback = new RejoinBackoff(world.loop(), stalls);
    this.address = new OwnAddress(world.loop(), world.peers(), settings.url());
    this.identity = new ClusterIdentity(world.storage());
    this.current = incarnate();
    this.reader =
        new LogReader(
            world.loop(), known, tables.committedRows(), () -> serving().ownerFinder, counters);
    world
        .storage()
        .witnessedBy(
            () ->
                lastHeartbeat.requireOnStore(
                    current.context.self(), current.beats(), current.joined()));
  }

  /**
   * Joins, and rejoins whenever it is fenced. Completes when it first takes writes.
   *
   * @param beforeRejoining reads what the process may have missed, and must not fail
   */
  public CompletableFuture<Void> start(Supplier<CompletableFuture<Void>> beforeRejoining) {
    this.beforeRejoining = beforeRejoining;
    join();
    return started;
  }

  /** Hands every bucket over and leaves for good. If that fails, the heirs take over instead. */
  public CompletableFuture<Void> drain() {
    if (drained == null) {
      Incarnation last = current;
      drained = new CompletableFuture<>();
      Futures.pipe(
          drain(last).whenComplete((_, _) -> last.context.life().end("it was stopped")), drained);
    }
    return drained;
  }

  /** Completes, with the reason, if this release cannot join or rejoin. It tries no more then. */
  public CompletableFuture<Throwable> turnedAway() {
    return turnedAway;
  }

  public CompletableFuture<UpgradeStatus> upgradeStatus() {
    return Futures.done().thenCompose(_ -> serving().upgradeStatus());
  }

  /** Raises the level if every member can follow, and otherwise fails with a conflict. */
  public CompletableFuture<UpgradeStatus> finishUpgrade() {
    return Futures.done().thenCompose(_ -> serving().finishUpgrade());
  }

  public Owners owners() {
    return owners;
  }

  public Tables tables() {
    return tables;
  }

  public BucketReader reader() {
    return reader;
  }

  public Stamps stamps(Restores restores) {
    return new Stamps(
        world.storage().at(Priority.READER),
        restores,
        () -> lastHeartbeat.stamp(current.context.self(), current.beats()));
  }

  public ClusterIdentity identity() {
    return identity;
  }

  /**
   * Fails until the store is known to be free of earlier releases' nodes, and in today's format.
   */
  public CompletableFuture<Void> isOpen() {
    return opened
        ? Futures.done()
        : CompletableFuture.failedFuture(new FirthException(ErrorCode.UNAVAILABLE, notServing()));
  }

  /**
   * Fails if the node is out of service, so that a client asks another at once and does not wait
   * for a store that this one may have lost. A node that is only about to rejoin still serves.
   */
  public CompletableFuture<Void> inService() {
    boolean lostStore = current.serving() ? !current.reachesStore() : current.stranded();
    if (!lostStore && !current.health.gaveWay()) {
      return Futures.done();
    }
    return CompletableFuture.failedFuture(
        new FirthException(
            ErrorCode.UNAVAILABLE, settings.name() + " is out of service. Ask another node."));
  }

  /** Whether this node is the one that holds the cluster's clock to the store's. */
  public boolean keepsTime() {
    return owners.tends("clock");
  }

  public Placement placement() {
    return current.directory.placement();
  }

  public double fullness() {
    return current.ingest.usage().busy();
  }

  public Histogram visibleTimes() {
    return counters.visibleTimes();
  }

  /**
   * A new process is not ready before a peer has reached it, since until then it can be given no
   * buckets. A later cut does not count, as it could take every node out of service at once.
   */
  public boolean ready() {
    reached |= current.serving() && current.health.reachedOrAlone();
    return reached && current.ready();
  }

  public NodeStatus status() {
    NodeStatus status = current.status();
    return status
        .withCounters(tables.counters())
        .withInvisible(pastLives.oldestInvisibleMs(status.members()));
  }

  public CompletableFuture<BucketMap> buckets(TableName name) {
    return lookUp(name)
        .thenCompose(
            table ->
                serving().atlas.map(table, tables.committer(name).orElse(owners.self()).name()));
  }

  /** Each bucket's owner, if it has one. Unlike {@link #buckets}, this assigns none. */
  public CompletableFuture<TableOwners> owners(TableName name) {
    return lookUp(name).thenCompose(table -> serving().atlas.owners(table));
  }

  /** The members that seem well, in order of name. */
  public List<Member> healthy() {
    return current.health.healthy();
  }

  @Override
  public CompletableFuture<StreamTable> table(TableName name) {
    return known.named(name);
  }

  @Override
  public CompletableFuture<StreamTable> reload(TableName name) {
    return onceAnnounced(inService().thenCompose(_ -> known.reloadToWrite(name)));
  }

  @Override
  public CompletableFuture<StreamTable> lookUp(TableName name) {
    return onceAnnounced(inService().thenCompose(_ -> known.reload(name)));
  }

  private CompletableFuture<StreamTable> onceAnnounced(CompletableFuture<StreamTable> read) {
    return read.thenCompose(
        table ->
            owners.awaitRevision(table.ref(), table.layout().revision()).thenApply(_ -> table));
  }

  @Override
  public boolean holdsSchemas(TableRef table) {
    return known.cached(table) instanceof KnownTable found && found.hasSchemas();
  }

  @Override
  public void onSchemasGivenUp(Consumer<TableRef> listener) {
    known.onSchemasGivenUp(listener);
  }

  @Override
  public Runnable keepSchemas(TableRef table) {
    return known.cached(table) instanceof KnownTable found ? found.keep() : () -> {};
  }

  @Override
  public void onChange(Consumer<StreamTable> listener) {
    known.listen(listener);
  }

  @Override
  public void submit(Request request, Consumer<Answer> callback) {
    route(request, true, callback);
  }

  @Override
  public void submitForwarded(Request request, Consumer<Answer> callback) {
    route(request, false, callback);
  }

  @Override
  public void readLate(long delayMs) {
    current.ingest.readLate(delayMs);
  }

  @Override
  public long nextSegmentMs() {
    return current.ingest.log().nextCloseMs();
  }

  @Override
  public CompletableFuture<List<Boolean>> written(TableRef table, int bucket, List<String> ids) {
    return Futures.done().thenCompose(_ -> serving().router.written(table, bucket, ids));
  }

  @Override
  public Answer ping() {
    if (!current.serving()) {
      return new Answer.Refusal(ErrorCode.UNAVAILABLE, notServing());
    }
    // Its buckets may have heirs already. Were it to answer "overloaded" as its rows aged,
    // senders would take it for a live owner and wait for it until the cut healed.
    if (current.reachesStore()) {
      return Answer.PONG;
    }
    String why = awakeMs() < Timeouts.SILENT_MS ? " has been paused" : " cannot reach the store";
    return new Answer.Refusal(ErrorCode.UNAVAILABLE, settings.name() + why);
  }

  Incarnation current() {
    return current;
  }

  long awakeMs() {
    return world.loop().nowMs() - stalls.wokeMs();
  }

  /** A lone node is the only heir of its earlier incarnations, so it waits for those first. */
  private CompletableFuture<Void> drain(Incarnation last) {
    return pastLives
        .awaitRetired()
        .thenCompose(
            _ ->
                last.serving()
                    ? Futures.within(world.loop(), DRAIN_MS, "The drain", last.drain())
                        .thenCompose(_ -> pastLives.awaitRetired())
                    : Futures.done())
        .thenRun(pastLives::requireNone);
  }

  private void route(Request request, boolean mayForward, Consumer<Answer> callback) {
    if (ping() instanceof Answer.Refusal refusal) {
      callback.accept(refusal);
    } else if (world.storage().damage().stopping(request.table().name())
        instanceof DamagedException found) {
      callback.accept(new Answer.Refusal(found.code(), found.getMessage()));
    } else if (damagedTail(request.table()) instanceof DamagedException found) {
      callback.accept(new Answer.Refusal(found.code(), found.getMessage()));
    } else if (current.ingest.backlog().unwritable().contains(request.table())) {
      FirthException why = current.ingest.backlog().unwritable().refusal(request.table());
      callback.accept(new Answer.Refusal(why.code(), why.getMessage()));
    } else if (mayForward) {
      current.router.submit(request, callback);
    } else {
      current.router.submitForwarded(request, callback);
    }
  }

  /** Damage that keeps the rows which this node has inherited from being committed. */
  private @Nullable DamagedException damagedTail(TableRef table) {
    InheritedRows rows = current.ingest.flusher(table).map(TableFlusher::inherited).orElse(null);
    return rows == null || rows.isEmpty()
        ? null
        : world
            .storage()
            .damage()
            .holdingUp(
                table.name(),
                key -> rows.writers().anyMatch(writer -> Closer.leftBy(writer.id(), key)))
            .orElse(null);
  }

  private Incarnation serving() {
    if (!current.serving()) {
      throw new FirthException(ErrorCode.UNAVAILABLE, notServing());
    }
    return current;
  }

  private String notServing() {
    String why = current.health.gaveWay() ? " is out of service" : " is joining the cluster";
    return settings.name() + (drained == null ? why : " has been drained");
  }

  private Incarnation incarnate() {
    Loop loop = world.loop();
    Context context =
        new Context(
            new Member(
                loop.nonce(),
                settings.name(),
                settings.url(),
                settings.flightUrl(),
                settings.kafka(),
                world.storage().level().highest()),
            new Lifetime(loop),
            loop,
            world.clock(),
            world.storage(),
            world.peers(),
            world.allocator(),
            streams,
            counters,
            new Overload(loop, counters),
            settings.bufferBytes(),
            settings.patient());
    counters.add(Counters.Name.INCARNATIONS, 1);
    // This comes before the endings that drop its writes.
    context.life().onEnd(_ -> pastLives.inherit(current.status()));
    Heartbeat heartbeat = new Heartbeat(context, world.pulseLoop(), world.pulseStore());
    return new Incarnation(
        context, heartbeat, stalls, probation, known, owners, world.upgrade(), settings);
  }

  private void join() {
    Incarnation joining = current;
    Lifetime life = joining.context.life();
    life.onEnd(this::rejoin);
    current.router.detours().calls().serve(owners.letterHandlers);
    Futures.on(
        joining.open().thenRun(() -> opened(joining)).thenCompose(_ -> joining.join(identity)),
        _ -> started.complete(null),
        error -> {
          if (Upgrade.refused(error)) {
            drained = Futures.done();
            started.completeExceptionally(error);
            turnedAway.complete(error);
          }
          life.end("it could not join: " + error.getMessage());
        });
  }

  /** Only once, so that two live nodes with one address do not depose each other for ever. */
  private void opened(Incarnation incarnation) {
    if (!opened) {
      opened = true;
      Futures.logFailure(incarnation.health.freezePredecessors(), "Freezing a predecessor");
    }
  }

  private void rejoin(String reason) {
    if (current.ingest.log().position() > 0) {
      pastLives.ended(current.context.self());
    }
    if (drained != null) {
      return;
    }
    LOG.warn("{} drops its state and rejoins, as {}", settings.name(), reason);
    Futures.logFailure(
        comeback
            .after(current.health)
            .thenCompose(_ -> address.whenNotTaken())
            .thenCompose(
                _ ->
                    CompletableFuture.allOf(
                        beforeRejoining.get(),
                        lastHeartbeat.awaitOnStore(current.context.self(), current.beats())))
            .thenRun(
                () -> {
                  Futures.logFailure(current.freezeIfFailed(), "Freezing the node's last record");
                  if (drained == null) {
                    current = incarnate();
                    join();
                  }
                }),
        "Rejoining");
  }

  private void dropped(KnownTable table) {
    FirthException gone = KnownTables.gone(table.ref());
    current.ingest.drop(table.ref());
    current.router.forget(table.ref(), new Answer.Refusal(gone.code(), gone.getMessage()));
  }
}
