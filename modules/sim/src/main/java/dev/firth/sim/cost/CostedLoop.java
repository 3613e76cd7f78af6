package dev.firth.sim.cost;

import dev.firth.runtime.Futures;
import dev.firth.runtime.Loop;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/** A loop whose tasks wait for its thread, and whose other work waits for the machine's pools. */
final class CostedLoop implements Loop {

  private final Machine machine;
  private final SimThread thread;
  private final Loop free;
  private final Queue<Runnable> admitted = new ArrayDeque<>();
  private Map<String, Double> measured = Map.of();
  private long measuredAtMs;
  private double measuredWaitUs;
  private double utilization;

  CostedLoop(Machine machine, SimThread thread, Loop free) {
    this.machine = machine;
    this.thread = thread;
    this.free = free;
    this.measuredAtMs = machine.ownMs();
  }

  @Override
  public void execute(Runnable task) {
    thread.execute(task);
  }

  @Override
  public void admit(Runnable task) {
    admitted.add(task);
    if (admitted.size() == 1) {
      runAdmittedInTurn();
    }
  }

  private void runAdmittedInTurn() {
    double sinceUs = thread.chargedUs();
    thread.execute(() -> runAdmitted((long) (thread.chargedUs() - sinceUs) / 1_000));
  }

  private void runAdmitted(long waitedMs) {
    while (!admitted.isEmpty() && thread.debtUs() < 1_000 * Loop.admitSliceMs(waitedMs)) {
      admitted.element().run();
      admitted.remove();
    }
    if (!admitted.isEmpty()) {
      runAdmittedInTurn();
    }
  }

  @Override
  public Timer schedule(long delayMs, Runnable task) {
    boolean[] cancelled = {false};
    Runnable unlessCancelled =
        () -> {
          if (!cancelled[0]) {
            task.run();
          }
        };
    Timer event = machine.world.after(delayMs, () -> thread.execute(unlessCancelled));
    return () -> {
      cancelled[0] = true;
      event.cancel();
    };
  }

  @Override
  public long nowMs() {
    return free.nowMs();
  }

  @Override
  public long wallMs() {
    return free.wallMs();
  }

  @Override
  public RandomGenerator random() {
    return free.random();
  }

  /** As the server measures it: the kernel's work is no room, and background work is. */
  @Override
  public double busy() {
    Map<String, Double> used = machine.usedUs();
    long nowMs = machine.ownMs();
    double elapsedUs = 1e3 * Math.max(1, nowMs - measuredAtMs);
    Map<String, Double> cores = new TreeMap<>();
    used.forEach(
        (name, us) -> cores.put(name, (us - measured.getOrDefault(name, 0.0)) / elapsedUs));
    measured = used;
    measuredAtMs = nowMs;
    double kernel = cores.getOrDefault("network", 0.0);
    double all = cores.values().stream().mapToDouble(Double::doubleValue).sum();
    double needed = all - kernel - cores.getOrDefault("background", 0.0);
    double available = Math.max(0.01, machine.processor.cores() - kernel);
    double waiting = (thread.waitedUs() - measuredWaitUs) / elapsedUs;
    measuredWaitUs = thread.waitedUs();
    double loop = cores.getOrDefault(thread.name, 0.0) + waiting;
    double network = Math.min(kernel, 2 * (all - kernel));
    double networkNeeded = all > kernel ? network * needed / (all - kernel) : 0;
    utilization = Math.min(1, Math.max((needed + networkNeeded) / (available + network), loop));
    return Math.min(1, Math.max(needed / available, loop));
  }

  @Override
  public double utilization() {
    return utilization;
  }

  @Override
  public int scale() {
    return machine.scale;
  }

  @Override
  public <T> CompletableFuture<T> compute(Callable<T> work) {
    return runOn(machine.compute, Prices.FILE_BYTE, work);
  }

  @Override
  public <T> CompletableFuture<T> bulk(Callable<T> work) {
    return runOn(machine.bulk, Prices.FILE_BYTE, work);
  }

  @Override
  public <T> CompletableFuture<T> serve(Callable<T> work) {
    return runOn(machine.readers, Prices.FILE_BYTE, work);
  }

  @Override
  public <T> CompletableFuture<T> background(Callable<T> work) {
    return runOn(machine.background, Prices.MERGE_BYTE, work);
  }

  private <T> CompletableFuture<T> runOn(Pool pool, double bytePriceUs, Callable<T> work) {
    CompletableFuture<Void> paid = new CompletableFuture<>();
    CompletableFuture<T> done =
        Futures.callOn(
            job ->
                pool.submit(
                    () -> price(machine.allocator.measure(job), bytePriceUs),
                    () -> execute(() -> paid.complete(null))),
            work);
    return paid.thenCompose(_ -> done);
  }

  private double price(FileMeter.Output output, double bytePriceUs) {
    return output.files() == 0
        ? Prices.COMPUTE
        : output.files() * Prices.FILE + output.rowBytes() * machine.scale * bytePriceUs;
  }
}
