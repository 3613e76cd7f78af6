package dev.firth.bench.faults;

import dev.firth.bench.Parallel;
import dev.firth.bench.RunClock;
import dev.firth.bench.check.Outages;
import dev.firth.bench.model.FaultSchedule;
import dev.firth.bench.model.FaultSchedule.Strike;
import dev.firth.bench.model.Scenario;
import dev.firth.bench.workload.Fault;
import dev.firth.client.Api;
import dev.firth.local.ClusterInfo;
import dev.firth.local.FirthProcess;
import dev.firth.local.LocalCluster;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Inflicts a workload's faults on a local cluster, and undoes each in its time. */
public final class Saboteur {
  private final Testbed testbed;
  private final LocalCluster cluster;
  private final Scenario scenario;
  private final RunClock clock;
  private final Consumer<String> progress;
  private final List<String> names;
  private final Health health;
  private final Victims victims;
  private final Set<String> deaths = new ConcurrentSkipListSet<>();

  /** Two faults on one process take turns: a dead one cannot be paused. */
  private final List<? extends Lock> processLocks;

  /** A fault that happened, in seconds on the run's clock. */
  public record Inflicted(String kind, List<String> nodes, double atS, double endS) {}

  public Saboteur(
      Testbed testbed, Scenario scenario, Api api, RunClock clock, Consumer<String> progress) {
    this.testbed = testbed;
    this.cluster = testbed.cluster();
    this.scenario = scenario;
    this.clock = clock;
    this.progress = progress;
    names = cluster.info().nodes().stream().map(ClusterInfo.Node::name).toList();
    health = new Health(names.size(), clock);
    victims = new Victims(names, scenario.busiestTable(), api, health, new AtomicReference<>(""));

    processLocks = names.stream().map(name -> new ReentrantLock()).toList();
  }

  /** Returns once the last fault has been undone. */
  public List<Inflicted> run() {
    return Parallel.map(FaultSchedule.of(scenario.workload()), Integer.MAX_VALUE, this::strike);
  }

  public Outages outages() {
    return health.outages();
  }

  private Inflicted strike(Strike strike) throws IOException, InterruptedException {
    Fault fault = strike.fault();
    clock.sleepUntil(RunClock.micros(strike.atS()));
    List<Integer> nodes = fault.kind().hitsNodes() ? victims.of(strike) : List.of();
    List<String> hit = nodes.stream().map(names::get).toList();
    long start = clock.now();
    String what = (fault.kind().text() + " " + String.join(", ", hit)).strip();
    progress.accept("fault: " + what);
    switch (fault.kind()) {
      case PAUSE -> Parallel.forEach(nodes, node -> takeDown(node, () -> pause(node, fault)));
      case KILL -> Parallel.forEach(nodes, node -> takeDown(node, () -> kill(node, fault)));
      case RESTART -> {
        for (int node : nodes) {
          takeDown(node, () -> restart(node, fault));
        }
      }
      case CUT_STORE ->
          Parallel.forEach(nodes, node -> takeDown(node, () -> cutStore(node, fault)));
      case SLOW_STORE -> Parallel.forEach(nodes, node -> slowStore(node, fault));
      case STORE_ERRORS -> storeErrors(hit, fault);
      case CUT_PEERS, CUT_CLIENTS -> Parallel.forEach(nodes, node -> cutNetwork(node, fault));
      case KILL_STORE -> killStore(fault);
      case RECONNECT -> {} // The clients' own processes do this.
      case CHAIN -> throw new IllegalStateException("A chain is scheduled as its faults");
    }
    progress.accept("fault over: " + what);
    return new Inflicted(fault.kind().text(), hit, start / 1e6, clock.now() / 1e6);
  }

  /** The nodes that ended though no fault ended them. */
  public List<String> deaths() {
    IntStream.range(0, names.size()).forEach(this::noteIfDead);
    return List.copyOf(deaths);
  }

  private void noteIfDead(int node) {
    FirthProcess process = cluster.node(node);
    if (!process.isAlive()) {
      deaths.add(names.get(node) + " ended by itself, with code " + process.waitFor());
    }
  }

  private interface Step {
    void run() throws IOException, InterruptedException;
  }

  private void takeDown(int node, Step step) throws IOException, InterruptedException {
    processLocks.get(node).lock();
    noteIfDead(node);
    health.changeNode(node, 1);
    try {
      step.run();
    } finally {
      health.changeNode(node, -1);
      processLocks.get(node).unlock();
    }
  }

  private void pause(int node, Fault fault) throws IOException, InterruptedException {
    if (cluster.node(node).isAlive()) {
      cluster.node(node).pause();
    }
    last(fault);
    if (cluster.node(node).isAlive()) {
      cluster.node(node).resume();
    }
  }

  private void kill(int node, Fault fault) throws IOException, InterruptedException {
    testbed.meters().sampleProcesses();
    cluster.node(node).kill();
    last(fault);
    cluster.restartNode(node);
  }

  private void restart(int node, Fault fault) throws IOException, InterruptedException {
    cluster.node(node).terminate();
    cluster.node(node).waitFor();
    last(fault);
    cluster.restartNode(node);
  }

  private void cutStore(int node, Fault fault) throws InterruptedException {
    testbed.cutFromStore(node);
    last(fault);
    testbed.joinToStore(node);
  }

  private void slowStore(int node, Fault fault) throws InterruptedException {
    testbed.storeRelay(node).limit(fault.mbPerS());
    last(fault);
    testbed.storeRelay(node).limit(Double.POSITIVE_INFINITY);
  }

  private void storeErrors(List<String> nodes, Fault fault) throws InterruptedException {
    var errors =
        nodes.stream().flatMap(n -> StoreFaults.errors(n, fault.fraction()).stream()).toList();
    testbed.storeFaults().add(errors);
    last(fault);
    testbed.storeFaults().remove(errors);
  }

  private void cutNetwork(int node, Fault fault) throws InterruptedException {
    Relay.Source source =
        fault.kind() == Fault.Kind.CUT_PEERS ? Relay.Source.PEER : Relay.Source.CLIENT;
    testbed.relay(node).cut(source);
    last(fault);
    testbed.relay(node).heal(source);
  }

  private void killStore(Fault fault) throws InterruptedException {
    List<Integer> stores = IntStream.range(0, cluster.storeUrls().size()).boxed().toList();
    testbed.meters().sampleProcesses();
    health.changeStore(1);
    stores.forEach(store -> cluster.store(store).kill());
    last(fault);
    Parallel.forEach(stores, cluster::restartStore);
    health.changeStore(-1);
  }

  private void last(Fault fault) throws InterruptedException {
    clock.sleepUntil(clock.now() + RunClock.micros(fault.forS()));
  }
}
