package dev.firth.server;

import static java.util.Objects.requireNonNull;

import dev.firth.cluster.follow.Restores;
import dev.firth.cluster.membership.ClusterIdentity;
import dev.firth.node.Environment;
import dev.firth.node.Node;
import dev.firth.node.WarmUp;
import dev.firth.runtime.Futures;
import dev.firth.runtime.MemoryUse;
import dev.firth.server.api.AccessApi;
import dev.firth.server.api.Notice;
import dev.firth.server.api.Routes;
import dev.firth.server.auth.Gate;
import dev.firth.server.auth.Policy;
import dev.firth.server.auth.ReloadedFiles;
import dev.firth.server.auth.SharedRules;
import dev.firth.server.flight.FlightServer;
import dev.firth.server.flight.NodeUrls;
import dev.firth.server.http.ClusterTag;
import dev.firth.server.http.HttpServer;
import dev.firth.server.http.Upgrades;
import dev.firth.server.ingest.Intake;
import dev.firth.server.ingest.WriteStats;
import dev.firth.server.net.BlockPool;
import dev.firth.server.net.BodyBudget;
import dev.firth.server.net.Connections;
import dev.firth.server.net.NettyLoop;
import dev.firth.server.net.NodeAddresses;
import dev.firth.server.net.NodeDialer;
import dev.firth.server.net.Threads;
import dev.firth.server.net.Upgrade;
import dev.firth.server.peer.KnownPeerIds;
import dev.firth.server.peer.NettyPeers;
import dev.firth.server.peer.PeerHandshake;
import dev.firth.server.status.Metrics;
import dev.firth.server.status.NodeReports;
import dev.firth.server.status.StoreMeter;
import dev.firth.server.status.Unfinished;
import dev.firth.server.stream.Sender;
import dev.firth.server.stream.StreamServers;
import dev.firth.store.Storage;
import dev.firth.store.Store;
import dev.firth.store.StoreProbe;
import dev.firth.tables.head.PrefixCheck;
import dev.firth.wire.Frames;
import io.grpc.Server;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node with its threads and its ports. */
public final class NodeServer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(NodeServer.class);

  /** How long a drained node goes on answering, so that its last answers reach their senders. */
  private static final long LINGER_MS = 500;

  /** How long a leaving node waits for calls under way. With its notice, 10 s are left to drain. */
  private static final long CALLS_MS = 10_000;

  /** When, after a drain began, it stops waiting for answers. The process has 25 s in all. */
  private static final long LAST_ANSWER_MS = 23_000;

  private static final long RELOAD_MS = 2_000;
  private static final long SHRINK_MS = 200;

  private final ServerSettings settings;
  private final Gate gate;
  private final ScheduledExecutorService reloader =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("reload").daemon().factory());
  private final Threads threads = new Threads();
  private final NettyLoop loop = threads.protocol();
  private final Notice notice = new Notice(loop);
  private final PeerHandshake introductions = PeerHandshake.by(loop, this::identity);
  private final StoreMeter storeMeter = new StoreMeter(loop::nowMs);
  private final NettyPeers peers;
  private final Environment environment;
  private final CompletableFuture<Void> left = new CompletableFuture<>();
  private final CatchUp catchUp = new CatchUp(loop, this::abandon);
  private @Nullable Node node;
  private volatile @Nullable HttpServer http;
  private @Nullable Server flight;
  private @Nullable CompletableFuture<Void> draining;

  /** {@code stores} opens the cluster's store on the given threads; it is asked twice. */
  public NodeServer(ServerSettings settings, Function<EventLoopGroup, Store> stores) {
    this.settings = settings;
    gate = new Gate(settings.tokens(), settings.http().getAddress().isLoopbackAddress(), catchUp);
    peers =
        new NettyPeers(
            loop,
            new NodeDialer(loop, settings.tls(), settings.tokens(), introductions),
            threads.calls());
    environment =
        new Environment(
            loop,
            storeMeter.metered(stores.apply(threads.store())),
            threads.pulse(),
            storeMeter.metered(stores.apply(threads.pulse().events())),
            peers,
            BlockPool.SHARED);
  }

  /** Checks the store, listens, and returns once the node has joined its cluster. */
  public void start(Listener... more) throws IOException {
    var probe =
        Futures.enter(
            loop, () -> StoreProbe.check(loop, environment.store(), environment.pulseStore()));
    var prefix =
        Futures.enter(loop, () -> PrefixCheck.run(loop, new Storage(loop, environment.store())));
    var opened =
        CompletableFuture.allOf(probe, prefix)
            .thenComposeAsync(
                _ ->
                    StoreStart.open(
                        loop, new Storage(loop, environment.store()), settings.tokens() != null),
                loop);
    WarmUp.run(environment.allocator());
    probe.join();
    StoreStart past = opened.join();
    Node started = onLoop(() -> node = new Node(environment, settings.node()));
    KnownPeerIds acquaintances = onLoop(() -> new KnownPeerIds(loop, peers, started.identity()));
    SharedRules rules = loadRules(started);
    catchUp.start(started.storage(), past, rules);
    listen(started, past.restores(), acquaintances, rules, List.of(more));
    for (ReloadedFiles<?> files : settings.reloadedFiles()) {
      var _ = reloader.scheduleWithFixedDelay(files::reload, 0, RELOAD_MS, TimeUnit.MILLISECONDS);
    }
    Futures.enter(loop, () -> started.start(catchUp::run)).join();
    Futures.on(started.turnedAway(), left::completeExceptionally, _ -> {});
    Futures.logFailure(Futures.enter(loop, acquaintances::meet), "Meeting other nodes");
    Futures.enter(loop, () -> past.copyCheck().renew(loop)).join();
  }

  /** Hands every bucket over and leaves the cluster. Any thread may call, any number of times. */
  public CompletableFuture<Void> drain() {
    return Futures.enter(
        loop,
        () -> {
          if (draining == null) {
            long lastMs = loop.nowMs() + LAST_ANSWER_MS;
            // The drain itself may be what is late.
            loop.schedule(LAST_ANSWER_MS, this::cutCallsShort);
            draining = node == null ? Futures.done() : leave(node);
            Futures.pipe(
                draining
                    .thenCompose(_ -> callsEnded(Math.max(0, lastMs - loop.nowMs())))
                    .thenRun(this::cutCallsShort)
                    .thenCompose(_ -> loop.sleep(LINGER_MS)),
                left);
          }
          return draining;
        });
  }

  /**
   * Completes when a drain is over, and fails if the node is shut out or has outlived a restore.
   * The process may then exit.
   */
  public CompletableFuture<Void> left() {
    return left;
  }

  /** Stops at once, as a crash would. */
  @Override
  public void close() {
    if (flight != null) {
      flight.shutdownNow();
    }
    reloader.shutdown();
    threads.close();
  }

  /** It does not drain, because a node that starts would take its heartbeats for no restore. */
  private void abandon(Throwable why) {
    Thread.ofPlatform()
        .name("abandon")
        .start(
            () -> {
              LOG.error("{}", why.getMessage());
              close();
              left.completeExceptionally(why);
            });
  }

  private CompletableFuture<Void> leave(Node served) {
    return notice
        .give()
        .thenCombine(served.placement().leave(), (_, _) -> true)
        .thenCompose(_ -> callsEnded(CALLS_MS))
        .thenCompose(
            _ -> {
              if (flight != null) {
                // Open calls go on, and their connections take the next ones elsewhere.
                threads.parsers().execute(flight::shutdown);
              }
              return served.drain();
            });
  }

  private void cutCallsShort() {
    if (http instanceof HttpServer port) {
      port.cutCallsShort();
    }
  }

  private CompletableFuture<Void> callsEnded(long withinMs) {
    HttpServer port = http;
    if (port == null) {
      return Futures.done();
    }
    var ended = port.callsEnded().thenRunAsync(() -> {}, loop);
    return Futures.within(loop, withinMs, "Answering", ended).exceptionally(_ -> null);
  }

  /** Puts the stored revocations and rates in force. Without tokens there are none. */
  private @Nullable SharedRules loadRules(Node served) {
    if (!(gate.policy() instanceof Policy policy)) {
      return null;
    }
    SharedRules rules =
        new SharedRules(
            loop, served.storage(), peers, settings.node().url(), served::members, policy::enforce);
    Futures.enter(loop, rules::start).join();
    return rules;
  }

  private void listen(
      Node served,
      Restores restores,
      KnownPeerIds acquaintances,
      @Nullable SharedRules rules,
      List<Listener> more)
      throws IOException {
    BodyBudget bodies =
        new BodyBudget(settings.bodyBytes(), loop::nowMs, loop.heap(), MemoryUse.REQUESTS);
    Connections connections =
        new Connections(
            settings.connections(),
            loop::nowMs,
            () -> loop.heap().admitsSmall(MemoryUse.Kind.STATE));
    loop.heap().watch(MemoryUse.CONNECTIONS, connections::bytes);
    new NodeAddresses(loop, served::members, connections).start();
    loop.heap().watch(MemoryUse.TOKENS, gate::cachedBytes);
    loop.execute(this::shrinkCaches);
    Intake intake =
        onLoop(() -> new Intake(loop, served.writes(), served::catalog, threads.parsers(), bodies));
    Unfinished unfinished = new Unfinished(loop, peers, served);
    Metrics metrics =
        new Metrics(loop, served, settings, intake, connections, storeMeter, unfinished);
    NodeReports reports =
        onLoop(() -> new NodeReports(loop, peers, served, intake.stats(), storeMeter));
    Routes routes =
        onLoop(
            () ->
                new Routes(
                    loop,
                    served,
                    restores,
                    peers,
                    intake,
                    reports,
                    unfinished,
                    metrics,
                    notice,
                    threads::trouble,
                    this::drain));
    new AccessApi(loop, rules).addTo(routes.router());
    NodeUrls urls =
        new NodeUrls(loop, () -> served.members().stream().map(peer -> peer.url()).toList());
    FlightServer puts = new FlightServer(threads, intake, gate, bodies, connections, urls);
    Upgrades upgrades = onLoop(() -> upgrades(served, intake, bodies, puts));
    String endpoint = settings.node().readerConfig().getOrDefault("s3.endpoint", "");
    ClusterTag tag =
        new ClusterTag(
            endpoint + " " + environment.store().root(),
            acquaintances::run,
            // The store rules out made-up tags, which then cost no calls.
            giver ->
                introductions
                    .vouch(giver)
                    .thenCompose(_ -> Futures.enter(loop, () -> acquaintances.includes(giver))));
    Futures.logFailure(
        Futures.enter(
            loop,
            () ->
                served
                    .identity()
                    .own()
                    .thenAccept(
                        own -> {
                          acquaintances.add(own);
                          tag.joined(own);
                        })),
        "Naming the cluster");
    HttpServer port =
        new HttpServer(routes.router(), upgrades, tag, gate, bodies, notice::given, settings.tls());
    http = port;
    port.listen(settings.http(), threads.io(), connections);
    flight = puts.listen(settings.flight(), settings.tls());
    for (Listener listener : more) {
      listener.listen(
          new NodeServices(
              settings,
              loop,
              threads,
              served,
              peers,
              intake,
              gate,
              bodies,
              connections,
              metrics,
              unfinished));
    }
  }

  private void shrinkCaches() {
    loop.schedule(SHRINK_MS, this::shrinkCaches);
    loop.heap().shrinkCaches();
  }

  private Upgrades upgrades(Node served, Intake intake, BodyBudget bodies, FlightServer puts) {
    StreamServers streams =
        new StreamServers(threads.streams(), loop, served.writes(), intake, bodies, intake.stats());
    // A forwarded write is counted by the node that its client sent it to.
    WriteStats unreported = new WriteStats(loop::wallMs);
    StreamServers forwarded =
        new StreamServers(threads.forwarded(), loop, served.writes(), intake, bodies, unreported);
    return new Upgrades(
        Map.of(
            Frames.PROTOCOL,
            streams.upgradeFor(Sender.CLIENT),
            FlightServer.UPGRADE_PROTOCOL,
            puts.upgrade()),
        Map.of(
            NettyPeers.PROTOCOL,
            new Upgrade(threads.calls(), peers::accept),
            Frames.PEER_PROTOCOL,
            forwarded.upgradeFor(Sender.PEER)),
        introductions);
  }

  private ClusterIdentity identity() {
    return requireNonNull(node).identity();
  }

  private <T> T onLoop(Callable<T> work) {
    return Futures.callOn(loop, work).join();
  }
}
