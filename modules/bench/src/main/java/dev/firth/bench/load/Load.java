package dev.firth.bench.load;

import com.sun.management.UnixOperatingSystemMXBean;
import dev.firth.bench.Parallel;
import dev.firth.bench.RunClock;
import dev.firth.bench.Slice;
import dev.firth.bench.check.Outcomes;
import dev.firth.bench.model.FaultSchedule;
import dev.firth.bench.model.Scenario;
import dev.firth.bench.model.TableModel;
import dev.firth.bench.workload.Fault;
import dev.firth.client.ClientGroup;
import dev.firth.client.ClientSettings;
import dev.firth.client.FirthClient;
import dev.firth.client.route.RoutedBytes;
import dev.firth.wire.FirthException;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.LongConsumer;
import java.util.stream.DoubleStream;

/** One process's share of the clients, and the threads that write through them. */
public final class Load implements AutoCloseable {
  private static final Duration GIVE_UP_AFTER = Duration.ofSeconds(90);

  /** What one generator thread sends with room to spare. */
  private static final double BYTES_PER_S_PER_THREAD = 200e6;

  private static final double WRITES_PER_S_PER_THREAD = 25_000;
  private static final double SHARES_PER_S_PER_THREAD = 100_000;
  private static final double CELLS_PER_S_PER_THREAD = 60e6;

  private final Scenario scenario;
  private final Slice connections;
  private final int threads;
  private final ClientGroup group;
  private final List<FirthClient> clients = new ArrayList<>();

  /** Makes the clients, and looks every table up so that no write waits for that. */
  public Load(Scenario scenario, Slice connections, ClientSettings settings) {
    this.scenario = scenario;
    this.connections = connections;
    threads = Math.ceilDiv(threadsNeeded(scenario), connections.count());
    group =
        ClientGroup.open(
            settings
                // With room to resend and redial after a fault.
                .withIoThreads(Math.ceilDiv(3 * threads, 2))
                .withMaxConnections(openFiles() / 4 * 3)
                .withMaxInFlightBytes(Long.MAX_VALUE)
                .withGiveUpAfter(GIVE_UP_AFTER));
    int total = scenario.clients();
    for (int i = connections.index(); i < total; i += connections.count()) {
      clients.add(group.newClient());
    }
    try (FirthClient client = group.newClient()) {
      Parallel.map(
          scenario.tables().stream().filter(TableModel::streams).toList(),
          Math.max(32, 4 * settings.urls().size()),
          table -> client.table(table.name().toString()).layout());
    }
  }

  /** How many files a process may have open. */
  public static int openFiles() {
    var system = ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class);
    return Math.clamp(system.getMaxFileDescriptorCount(), 0, Integer.MAX_VALUE);
  }

  /** The generator threads that the whole load needs, over all processes. */
  public static int threadsNeeded(Scenario scenario) {
    return (int)
        Math.ceil(
            DoubleStream.of(
                    scenario.bytesPerS() / BYTES_PER_S_PER_THREAD,
                    scenario.writesPerS() / WRITES_PER_S_PER_THREAD,
                    scenario.sharesPerS() / SHARES_PER_S_PER_THREAD,
                    scenario.cellsPerS() / CELLS_PER_S_PER_THREAD)
                .max()
                .orElseThrow());
  }

  /**
   * Sends the whole load and waits for its answers.
   *
   * @param progress told the bytes acknowledged so far, about once a second
   */
  public List<Outcomes> run(RunClock clock, LongConsumer progress)
      throws InterruptedException, ExecutionException {
    Sends sends = new Sends(scenario, clock);
    ExecutorService pool =
        Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("load-", 0).factory());
    try {
      List<Future<?>> running = new ArrayList<>();
      for (int i = 0; i < threads; i++) {
        Generator generator =
            new Generator(scenario, connections.part(i, threads), this::client, clock, sends);
        running.add(pool.submit(generator::run));
      }
      running.add(pool.submit(() -> reconnectOnSchedule(clock)));
      while (clock.now() < scenario.endMicros()) {
        progress.accept(sends.ackedBytes());
        sends.logSlowest();
        clock.sleepUntil(Math.min(scenario.endMicros(), clock.now() + 1_000_000));
        for (Future<?> task : running) {
          if (task.isDone()) {
            task.get();
          }
        }
      }
      for (Future<?> task : running) {
        task.get();
      }
    } finally {
      pool.shutdownNow();
    }
    long deadline = clock.now() + RunClock.micros(GIVE_UP_AFTER.toSeconds() + 10.0);
    while (sends.heldBytes() > 0 && clock.now() < deadline) {
      Thread.sleep(20);
    }
    sends.logSlowest();
    return sends.drain();
  }

  private Void reconnectOnSchedule(RunClock clock) throws InterruptedException {
    for (FaultSchedule.Strike strike : FaultSchedule.of(scenario.workload())) {
      if (strike.fault().kind() == Fault.Kind.RECONNECT) {
        clock.sleepUntil(RunClock.micros(strike.atS()));
        clients.forEach(FirthClient::reconnect);
      }
    }
    return null;
  }

  private FirthClient client(int connection) {
    return clients.get(connection / connections.count());
  }

  /** One more client. Its group has met the cluster, so it waits out an outage of every node. */
  public FirthClient newClient() {
    return group.newClient();
  }

  /** Waits out the timed part, and gives how its writes of one bucket reached their owners. */
  public RoutedBytes timedRoutes(RunClock clock) throws InterruptedException {
    clock.sleepUntil(0);
    RoutedBytes before = group.routedBytes();
    clock.sleepUntil(scenario.endMicros());
    return group.routedBytes().since(before);
  }

  /** How many connections the clients hold now. */
  public int connections() {
    return group.connections();
  }

  @Override
  public void close() {
    try {
      group.close();
    } catch (FirthException _) {
      // It repeats a write's failure, which is already among the outcomes.
    }
  }
}
