package dev.firth.sim.cost;

import dev.firth.sim.world.Host;
import dev.firth.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executor;

/**
 * A machine's cores. Each millisecond they are shared by weight among the threads that have work to
 * pay for, and no thread gets more than one core.
 */
final class Processor {
  static final double TICK_US = 1_000;

  private final World world;
  private final Host host;
  private final Hardware hardware;
  private final Executor process;
  private final List<SimThread> threads = new ArrayList<>();
  private final List<SimThread> wanting = new ArrayList<>();
  private final SimThread compiler;
  private double uncompiledUs;
  private double cores;
  private boolean ticking;

  /** Tasks run through {@code process}, which holds them while it is paused. */
  Processor(World world, Host host, Hardware hardware, Executor process) {
    this.world = world;
    this.host = host;
    this.hardware = hardware;
    this.process = process;
    this.cores = hardware.cores();
    this.uncompiledUs = hardware.warm() ? 0 : Prices.COMPILING;
    this.compiler = newThread("compiler", 1);
  }

  SimThread newThread(String name, double weight) {
    SimThread thread = new SimThread(name, weight, this, process);
    threads.add(thread);
    return thread;
  }

  double cores() {
    return cores;
  }

  void limitTo(double part) {
    cores = part * hardware.cores();
  }

  /** Has the cores shared out from the next millisecond on. */
  void wake() {
    if (!ticking) {
      ticking = true;
      world.after(1, this::tick);
    }
  }

  /** The time on a core that Java code of this price takes here and now. */
  double timeFor(double priceUs) {
    if (uncompiledUs == 0) {
      return priceUs / hardware.speed();
    }
    double coldness = uncompiledUs / Prices.COMPILING;
    // Code is compiled once it has run enough, and the compiler's queue is short.
    if (compiler.debtUs() < 100 * TICK_US) {
      double compiled = priceUs * coldness;
      uncompiledUs -= compiled;
      compiler.owe(compiled / hardware.speed());
    }
    return priceUs * (1 + (Prices.COLD_FACTOR - 1) * Math.pow(coldness, 4)) / hardware.speed();
  }

  /** The microseconds on a core that each kind of thread has had. */
  Map<String, Double> usedUs() {
    Map<String, Double> used = new TreeMap<>();
    threads.forEach(thread -> used.merge(thread.name, thread.usedUs(), Double::sum));
    return used;
  }

  private void tick() {
    if (!host.paused()) {
      share();
    }
    ticking = false;
    for (SimThread thread : threads) {
      ticking |= thread.debtUs() > 0;
    }
    if (ticking && host.alive()) {
      world.after(1, this::tick);
    }
  }

  /** Threads that want less than their share are served first, and the rest divide what is left. */
  private void share() {
    double weights = 0;
    wanting.clear();
    for (SimThread thread : threads) {
      if (thread.debtUs() > 0) {
        wanting.add(thread);
        weights += thread.weight;
      }
    }
    wanting.sort((a, b) -> Double.compare(a.wantedUs() / a.weight, b.wantedUs() / b.weight));
    double leftUs = cores * TICK_US;
    for (SimThread thread : wanting) {
      double givenUs = Math.min(thread.wantedUs(), leftUs * thread.weight / weights);
      leftUs -= givenUs;
      weights -= thread.weight;
      thread.pay(givenUs);
    }
  }
}
