package dev.firth.sim.scenario;

import static java.util.Objects.requireNonNull;

import dev.firth.cluster.BucketMap;
import dev.firth.node.Node;
import dev.firth.runtime.Futures;
import dev.firth.runtime.api.Access;
import dev.firth.runtime.api.ApiRequest;
import dev.firth.sim.Rig;
import dev.firth.sim.check.Commits;
import dev.firth.sim.cost.Datacenter;
import dev.firth.sim.cost.Hardware;
import dev.firth.sim.cost.Machine;
import dev.firth.sim.faults.Faults;
import dev.firth.sim.faults.Step;
import dev.firth.sim.load.Admin;
import dev.firth.sim.load.Api;
import dev.firth.sim.load.Moves;
import dev.firth.sim.world.Host;
import dev.firth.sim.world.Request;
import dev.firth.sim.world.World;
import dev.firth.wire.TableName;
import dev.firth.wire.TableRef;
import java.io.PrintStream;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One run of a {@link Plan}, and what its script can do to the cluster. */
final class Trial {
  private static final long PATIENCE_MS = 120_000;

  /** The time between a reader's loads. */
  private static final long POLL_MS = 500;

  /** A cluster is back to normal once no write has been waiting for longer than this. */
  private static final long NORMAL_WAIT_MS = 1_000;

  private static final Set<Step> TAKEOVER = Set.of(Step.FREEZE, Step.SEAL, Step.CLAIM, Step.RETIRE);

  final World world;
  final List<String> urls;

  private final Plan plan;
  private final Datacenter datacenter;
  private final Rig rig;
  private final Api api;
  private final Depositions depositions;
  private final Robots robots;
  private final Gateways gateways;
  private final List<Bucket> buckets = new ArrayList<>();
  private final Map<TableName, List<Bucket>> tables = new HashMap<>();
  private final Map<Workload.Table, TableRef> refs = new HashMap<>();
  private final @Nullable PrintStream timeline;
  private final Map<String, String> lastCommitters = new HashMap<>();
  private String lastHeir = "";
  private long floodFromMs;
  private long floodToMs;

  Trial(World world, Plan plan, @Nullable PrintStream timeline) {
    this.world = world;
    this.plan = plan;
    this.timeline = timeline;
    Plan.Site site = plan.site();
    datacenter = new Datacenter(world, site.scale(), site.store(), this::nextMachine);
    // These are the parts of its memory that `firth serve` gives to rows, write IDs and tables.
    long heap = site.memoryGb() * (1L << 30) * 40 / 100;
    Rig.Budgets budgets =
        new Rig.Budgets(heap * 45 / 100 / site.scale(), heap * 15 / 100 / site.scale(), 600_000);
    rig = new Rig(world, budgets, heap / 4, datacenter);
    api = rig.clients().api();
    depositions = new Depositions(world);
    rig.store().observe(depositions);
    Commits.watch(rig.store(), this::committed);
    rig.store().observe((cause, key, _, _) -> noteRole(cause, key));

    urls = IntStream.range(0, site.nodes()).mapToObj(n -> "http://n" + n).toList();
    urls.forEach(url -> world.after(world.between(0, 2_000), () -> rig.start(url)));
    robots = new Robots(world, datacenter, plan.workload(), urls);
    gateways = new Gateways(world, datacenter, urls);
  }

  Figures run() {
    warmUp();
    Recorder recorder = new Recorder(world, datacenter, robots, gateways, buckets, timeline);
    floodFromMs = world.nowMs();
    plan.script().accept(this);
    long endMs = world.nowMs();
    Figures.Work work = recorder.work();
    rig.faults().heal();
    runUntil(() -> recorder.oldestUnansweredMs() <= NORMAL_WAIT_MS, 60_000);
    long normalMs = world.nowMs();
    robots.stop();
    gateways.stop();
    if (runUntil(
        () -> gateways.settled() && buckets.stream().allMatch(Bucket::settled), PATIENCE_MS)) {
      buckets.forEach(this::requireEachRowOnce);
    }
    Figures.Goodput goodput = recorder.goodput(floodFromMs, floodToMs > 0 ? floodToMs : endMs);
    return recorder.figures(
        plan.workload().mbPerS(), goodput, work, normalMs - endMs, endMs, depositions.healthy());
  }

  void run(long ms) {
    world.run(ms);
  }

  /** The faults to inflict on a node, which is no longer healthy, nor its buckets bystanders. */
  Faults strike(Host host, String what) {
    say(host + " " + what);
    depositions.struck(host);
    buckets.forEach(bucket -> bucket.hit |= bucket.owner.equals(host.name()));
    return rig.faults();
  }

  /**
   * From now on each machine loses a part of its time to its host, up to the part given, in stops
   * of some tens of milliseconds. That is no fault, so no node may be deposed for it.
   */
  void stealCpu(double most) {
    for (Host host : rig.running()) {
      double part = most * Math.pow(world.random().nextDouble(), 2);
      steal(host, () -> part);
    }
  }

  /** The same for one machine, and a part that may change. */
  void steal(Host host, DoubleSupplier part) {
    long stoppedMs = 1 + (long) (30 * world.random().nextExponential());
    host.pause();
    if (datacenter.running(host.name()) instanceof Machine machine) {
      machine.withhold(stoppedMs);
    }
    world.after(stoppedMs, host::resume);
    world.after((long) (stoppedMs / Math.max(part.getAsDouble(), 0.02)), () -> steal(host, part));
  }

  Machine machineOf(Host host) {
    return requireNonNull(datacenter.running(host.name()));
  }

  /** Starts further nodes at once, of which the clients have not been told. */
  List<Host> start(int count) {
    say(count + " nodes start");
    int first = datacenter.machines().size();
    return IntStream.range(first, first + count).mapToObj(n -> rig.start("http://n" + n)).toList();
  }

  /** Holds back every node's requests for some keys. */
  void stallStore(Predicate<String> keys, long ms) {
    say("a part of the store stalls for " + ms + " ms");
    rig.faults().hold(request -> keys.test(request.key()), ms);
  }

  void hideStoreLayout() {
    datacenter.store().hideLayout();
  }

  void slowStore(Predicate<String> keys, long leastMs, long mostMs, long ms) {
    say("a part of the store is slow for " + ms + " ms");
    rig.faults().delay(request -> keys.test(request.key()), leastMs, mostMs, ms);
  }

  /** The store's first process answers after a time between the two. */
  void slowStoreProcess(long leastMs, long mostMs, long ms) {
    slowStore(datacenter.store()::firstHolds, leastMs, mostMs, ms);
  }

  /**
   * The store's first process is left with a part of its CPU, so that whatever it is sent queues.
   */
  void starveStoreProcess(double part, long ms) {
    say("a process of the store is short of CPU for " + ms + " ms");
    datacenter.store().starveFirst(part);
    world.after(ms, () -> datacenter.store().starveFirst(1));
  }

  void throttleStore(int writesPerS) {
    say("the store takes " + writesPerS + " writes a second");
    datacenter.store().limitWrites(writesPerS);
  }

  /** Offers some buckets a multiple of their usual rate, and waits until that is over. */
  void flood(Predicate<Bucket> which, double surge, long ms) {
    say("a flood of " + surge + " times the rate");
    List<Bucket> flooded = buckets.stream().filter(which).toList();
    flooded.forEach(bucket -> bucket.hit = true);
    flooded.forEach(bucket -> bucket.surge = surge);
    floodFromMs = world.nowMs();
    world.run(ms);
    floodToMs = world.nowMs();
    flooded.forEach(bucket -> bucket.surge = 1);
  }

  /** Orders so many of a table's buckets to others of its owners, all at once as a planner does. */
  void move(Workload.Table table, int count) {
    say(count + " buckets of " + table.name() + " are moved");
    for (int i = 0; i < count; i++) {
      Bucket bucket = world.pick(requireNonNull(tables.get(Admin.name(table.name()))));
      Host from = ownerOf(bucket);
      Host to = anyOwnerOf(table);
      if (from != to) {
        Moves.order(from, to, requireNonNull(refs.get(table)), List.of(bucket.number));
      }
    }
  }

  /** Has robots and gateways alike write at a multiple of their usual rate from now on. */
  void setLevel(double level) {
    robots.setLevel(level);
    gateways.setLevel(level);
  }

  Bucket hottest() {
    return buckets.stream().max(Comparator.comparingDouble(bucket -> bucket.mbPerS)).orElseThrow();
  }

  /** The node that last served a bucket, or another if that one has been struck. */
  Host ownerOf(Bucket bucket) {
    return healthyOrOther(bucket.owner);
  }

  Host committerOf(Workload.Table table) {
    CompletableFuture<BucketMap> map = new CompletableFuture<>();
    ask(node -> node.buckets(Admin.name(table.name())), map::complete);
    world.require(world.runUntil(map::isDone, PATIENCE_MS), "progress", () -> "no bucket map");
    return healthyOrOther(String.valueOf(map.join().committer()));
  }

  Host anyOwnerOf(Workload.Table table) {
    return ownerOf(world.pick(requireNonNull(tables.get(Admin.name(table.name())))));
  }

  /** The node that last swapped a table's head. Unlike {@link #committerOf}, it takes no time. */
  Host lastCommitterOf(Workload.Table table) {
    return healthyOrOther(lastCommitters.getOrDefault(table.name(), ""));
  }

  /** The node that last took a step of a takeover. */
  Host lastHeir() {
    return healthyOrOther(lastHeir);
  }

  /** Any running node that no fault has struck. */
  Host healthyNode() {
    return world.pick(healthyNodes());
  }

  /** Any such node that has buckets, or another if all of those have been struck. */
  Host healthyOwner() {
    Set<String> owners = buckets.stream().map(bucket -> bucket.owner).collect(Collectors.toSet());
    List<Host> some = healthyNodes().stream().filter(host -> owners.contains(host.name())).toList();
    return some.isEmpty() ? healthyNode() : world.pick(some);
  }

  /** Waits for a healthy node to take a step of a takeover, and gives that node. */
  Host nextHeir() {
    Host[] heir = {null};
    Runnable stop =
        rig.store()
            .intercept(
                exchange -> {
                  if (exchange.request().writes()
                      && TAKEOVER.contains(Step.of(exchange.request()))
                      && exchange.request().from() instanceof Host from
                      && !depositions.wasStruck(from)) {
                    heir[0] = from;
                  }
                  return false;
                });
    world.runUntil(() -> heir[0] != null, 10_000);
    stop.run();
    return heir[0] != null ? heir[0] : healthyNode();
  }

  List<Host> healthyNodes() {
    return rig.running().stream().filter(host -> !depositions.wasStruck(host)).toList();
  }

  private void noteRole(Request cause, String key) {
    if (cause.from() instanceof Host from) {
      Step step = Step.of(cause);
      if (step == Step.HEAD) {
        lastCommitters.put(key.substring(key.lastIndexOf('/') + 1), from.name());
      } else if (TAKEOVER.contains(step)) {
        lastHeir = from.name();
      }
    }
  }

  private Host healthyOrOther(String name) {
    return healthyNodes().stream()
        .filter(host -> host.name().equals(name))
        .findAny()
        .orElseGet(this::healthyNode);
  }

  /** A node that is started later than the site's is cold. */
  private Hardware nextMachine() {
    Hardware hardware = plan.site().hardware().apply(world);
    return datacenter.machines().size() < plan.site().nodes() ? hardware : hardware.cold();
  }

  private void warmUp() {
    int nodes = plan.site().nodes();
    world.run(2_001);
    for (long endMs = world.nowMs() + PATIENCE_MS; !formed(nodes); world.run(500)) {
      world.require(world.nowMs() < endMs, "progress", () -> "the cluster never formed");
    }
    String namespace = "{\"namespace\": [\"" + Admin.name("any").namespace() + "\"]}";
    List<Workload.Table> all = plan.workload().tables();
    // The tables come at 100 a second, and not all in one instant.
    api.catalog(
        "POST",
        "namespaces",
        namespace,
        _ -> all.forEach(t -> world.after(world.between(0, 10L * all.size()), () -> create(t))));
    world.require(
        world.runUntil(() -> tables.size() == all.size(), PATIENCE_MS),
        "progress",
        () -> "only " + tables.size() + " tables were made");
    for (int step = 1; step <= 30; step++) {
      setLevel(Math.min(1, step / 10.0));
      world.run(plan.site().warmUpMs() / 30);
    }
  }

  private boolean formed(int nodes) {
    return rig.running().stream()
        .allMatch(host -> host.started() && host.node().status().members().size() == nodes);
  }

  private void create(Workload.Table table) {
    TableName name = Admin.name(table.name());
    String body =
        """
        {"name": "%s", "schema": %s, "properties": {"firth.bucket-key": "key",
         "firth.buckets": "%d"}}"""
            .formatted(name.name(), Robots.SCHEMA, table.buckets());
    api.catalog(
        "POST",
        "namespaces/" + name.namespace() + "/tables",
        body,
        _ -> ask(node -> node.buckets(name), map -> start(table, name, map)));
  }

  private void start(Workload.Table table, TableName name, BucketMap map) {
    int hot = world.random().nextInt(table.buckets());
    double usual = table.mbPerS() / (table.buckets() - 1 + table.hotFactor());
    List<Bucket> own = new ArrayList<>();
    for (BucketMap.Entry entry : map.buckets()) {
      Bucket bucket =
          new Bucket(
              table, entry.bucket(), usual * (entry.bucket() == hot ? table.hotFactor() : 1));
      bucket.owner = entry.url();
      own.add(bucket);
      robots.start(bucket, new TableRef(map.uuid(), name), entry);
    }
    plan.workload().relays().stream()
        .filter(relay -> relay.table().equals(table.name()))
        .forEach(relay -> gateways.start(relay, new TableRef(map.uuid(), name), own));
    buckets.addAll(own);
    tables.put(name, own);
    refs.put(table, new TableRef(map.uuid(), name));
    if (tables.size() <= plan.workload().polled() * plan.workload().tables().size()) {
      poll(name);
    }
  }

  /** Loads the table again and again through a random node, as stock engines do. */
  private void poll(TableName name) {
    List<String> path = List.of("v1", "namespaces", name.namespace(), "tables", name.name());
    ApiRequest load =
        new ApiRequest(
            "GET", path, Map.of("snapshots", "refs"), Map.of(), new byte[0], Access.OPEN);
    var _ =
        api.once(node -> node.catalog().handle(load))
            .whenComplete((_, _) -> world.after(POLL_MS, () -> poll(name)));
  }

  private <T> void ask(Function<Node, CompletableFuture<T>> question, Consumer<T> then) {
    Futures.on(api.once(question), then, _ -> world.after(200, () -> ask(question, then)));
  }

  private void committed(TableName name, List<Long> offsets) {
    List<Bucket> own = tables.getOrDefault(name, List.of());
    for (int i = 0; i < Math.min(own.size(), offsets.size()); i++) {
      own.get(i).committed(offsets.get(i), world.nowMs());
    }
  }

  private boolean runUntil(BooleanSupplier done, long limitMs) {
    for (long endMs = world.nowMs() + limitMs; world.nowMs() < endMs; world.run(200)) {
      if (done.getAsBoolean()) {
        return true;
      }
    }
    return false;
  }

  /** A write that was given up may or may not be in the table. */
  private void requireEachRowOnce(Bucket bucket) {
    world.require(
        bucket.committed >= bucket.acknowledged
            && bucket.committed <= bucket.acknowledged + bucket.inDoubt,
        "P2 once",
        () -> bucket + " has " + bucket.committed + " rows of " + bucket.acknowledged);
  }

  private void say(String event) {
    if (timeline != null) {
      timeline.printf("%7d # %s%n", world.nowMs(), event);
    }
  }
}
