package dev.firth.sim;

import dev.firth.sim.faults.ClockFaults;
import dev.firth.sim.faults.Faults;
import dev.firth.sim.faults.Nemesis;
import dev.firth.sim.faults.Nemesis.Trouble;
import dev.firth.sim.faults.Upgrader;
import dev.firth.sim.load.Admin;
import dev.firth.sim.load.Follower;
import dev.firth.sim.load.Moves;
import dev.firth.sim.load.Planner;
import dev.firth.sim.load.Producer;
import dev.firth.sim.load.Reader;
import dev.firth.sim.load.Robot;
import dev.firth.sim.world.Host;
import dev.firth.sim.world.World;
import dev.firth.wire.TableName;
import java.io.PrintStream;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One run, in which the seed picks the cluster, the load and the faults. */
public final class Simulation {
  /** What a storm's leftovers, such as backoffs and half-made takeovers, may add to the bounds. */
  private static final long RECOVERY_MS = 8_000;

  /** The pause after a fault that leaves the next one a cluster that has recovered. */
  private static final long CALM_MS = 8_000;

  /** How hard a run is, and so when its time bounds apply. */
  public enum Weather {
    /** Faults come one at a time, and the bounds hold throughout. */
    ONE_FAULT,
    /** A node dies, and one or two heirs fail in the middle of the takeover. The bounds hold. */
    SECOND_FAULT,
    /** Anything, at any time. The bounds hold again soon after the healing. */
    STORM
  }

  /** A run that passed. Two runs of one seed give equal results. */
  public record Result(
      Weather weather,
      long fingerprint,
      long slowestVisibleMs,
      long slowestAcknowledgedMs,
      Map<String, Long> marks) {}

  private final World world;
  private final Weather weather;

  /** Whether the robots bring enough load for the planner to move buckets. */
  private final boolean busy;

  /**
   * Whether tables are doubled. It is not drawn, so that the other seeds draw what they always
   * have.
   */
  private final boolean doubles;

  /** Whether buckets are moved at random, which is so in every third seed. */
  private final boolean churns;

  /** Whether writes have several keys. That is so for the seeds below 0. */
  private final boolean manyKeys;

  /** Whether a storm also stops and steps clocks, which is so in two seeds of eleven. */
  private final boolean upsetsClocks;

  private final Rig rig;
  private final Nemesis nemesis;
  private final Admin admin;

  /** Whether the reader waits for each next version, in place of polling. */
  private final boolean readerWaits;

  /** Every fourth seed runs two releases together. */
  private final @Nullable Upgrader upgrader;

  private final List<TableName> tables = new ArrayList<>();
  private final List<Robot> robots = new ArrayList<>();
  private final List<Reader> readers = new ArrayList<>();
  private final List<Follower> followers = new ArrayList<>();

  /** The names of the tables that keep only their current version. */
  private final Set<TableName> forgetful = new HashSet<>();

  private final List<Planner> planners = new ArrayList<>();
  private final List<Producer> producers = new ArrayList<>();
  private @Nullable Moves moves;

  private Simulation(long seed, @Nullable PrintStream trace) {
    world = new World(seed, trace);
    weather =
        world.chance(0.7)
            ? Weather.STORM
            : world.oneOf(Weather.ONE_FAULT, Weather.ONE_FAULT, Weather.SECOND_FAULT);
    busy = world.chance(0.08);
    doubles = Boolean.getBoolean("firth.sim.double") || Math.floorMod(seed, 5) == 4;
    churns = Boolean.getBoolean("firth.sim.churn") || Math.floorMod(seed, 3) == 1;
    manyKeys = seed < 0;
    upsetsClocks = Boolean.getBoolean("firth.sim.clocks") || Math.floorMod(seed, 11) >= 9;
    readerWaits = Math.floorMod(seed, 7) < 3;
    boolean cramped = weather == Weather.STORM && !busy && world.chance(0.15);
    Rig.Budgets budgets =
        new Rig.Budgets(
            cramped ? world.between(8_000, 40_000) : 64 << 20,
            world.oneOf(2_000, 20_000, 1 << 20),
            world.oneOf(0, 0, 3_000, 3_600_000));
    world.trace(() -> weather + " " + budgets);
    rig = new Rig(world, budgets);
    nemesis = new Nemesis(rig);
    admin = new Admin(rig.clients());
    upgrader = Math.floorMod(seed, 4) == 2 ? new Upgrader(rig) : null;
  }

  /** Runs a seed, or throws the {@link dev.firth.sim.world.Violation} that it finds. */
  public static Result run(long seed, @Nullable PrintStream trace) {
    return run(seed, trace, _ -> {});
  }

  /** As {@link #run}, with Kafka's idempotent producers beside the other writers. */
  public static Result runWithProducers(long seed, @Nullable PrintStream trace) {
    return run(seed, trace, Simulation::startProducers);
  }

  /** As {@link #run}, with followers that read every table by offset. */
  public static Result runWithFollowers(long seed, @Nullable PrintStream trace) {
    return run(seed, trace, Simulation::startFollowers);
  }

  private static Result run(long seed, @Nullable PrintStream trace, Consumer<Simulation> moreLoad) {
    Simulation run = new Simulation(seed, trace);
    run.boot();
    run.startLoad();
    moreLoad.accept(run);
    switch (run.weather) {
      case ONE_FAULT -> run.oneFaultAtATime();
      case SECOND_FAULT -> run.secondFault();
      case STORM -> run.storm();
    }
    return run.finish();
  }

  private void boot() {
    int nodes =
        weather == Weather.STORM ? world.oneOf(1, 2, 2, 3, 3, 3, 4, 7) : world.oneOf(3, 3, 4, 6);
    if (weather == Weather.STORM && world.chance(0.3)) {
      rig.store().setLatency(0, world.oneOf(30, 500));
    }
    for (int i = 0; i < nodes; i++) {
      rig.start("node-" + i);
      if (upgrader != null) {
        upgrader.drawRelease();
      }
    }
    for (int i = world.oneOf(1, 1, 2, 3); i > 0; i--) {
      tables.add(Admin.name("t" + i));
      TableName table = tables.getLast();
      admin.create(table, buckets(), world.chance(0.15), world.chance(0.6) && forgetful.add(table));
    }
    if (weather != Weather.STORM || world.chance(0.8)) {
      boolean up =
          world.runUntil(
              () -> admin.idle() && rig.running().stream().allMatch(Host::started), 30_000);
      world.require(up, "progress", () -> "the cluster did not start");
    }
  }

  private int buckets() {
    return manyKeys ? world.oneOf(2, 4, 16, 16, 16, 16) : world.oneOf(1, 2, 2, 4, 4, 16);
  }

  /** Has one node after another seem full, so that the planner keeps moving buckets. */
  private void fillInTurn(int turn) {
    List<Host> hosts = rig.running();
    for (int i = 0; i < hosts.size(); i++) {
      hosts.get(i).pretend(1, i == turn % hosts.size() ? 0.9 : 0.1);
    }
    world.after(15_000, () -> fillInTurn(turn + 1));
  }

  private void startLoad() {
    if (upgrader != null) {
      upgrader.start(weather == Weather.STORM);
    }
    if (busy) {
      fillInTurn(0);
    }
    if (churns) {
      // A write of many keys needs a moment in which none of its buckets is moving.
      moves =
          new Moves(
              rig.clients(), tables, weather == Weather.STORM ? world.oneOf(200, 1_000) : 3_000);
    }
    long meanGapMs = busy ? 15 : world.oneOf(150, 500, 2_500);
    for (TableName table : tables) {
      for (int i = busy ? 2 : world.oneOf(1, 2, 3); i > 0; i--) {
        boolean many = manyKeys && i != 2;
        robots.add(new Robot(rig.clients(), "robot-" + robots.size(), table, meanGapMs, many));
      }
    }
    readers.add(new Reader(rig.clients(), world.pick(tables), readerWaits));
    rig.network().setRepeats(world.oneOf(0.0, 0.3));
    for (int i = world.oneOf(0, 0, 1, 3); i > 0; i--) {
      world.after(world.between(0, 12_000), this::startImport);
    }
    for (int i = world.oneOf(0, 0, 1, 3); i > 0; i--) {
      world.after(world.between(0, 15_000), () -> admin.changeSchema(world.pick(tables)));
    }
    for (int i = world.oneOf(0, 0, 0, 1, 2); i > 0; i--) {
      world.after(world.between(0, 15_000), () -> dropAndCreate(world.pick(tables)));
    }
    for (int i = doubles ? world.oneOf(1, 2, 3) : 0; i > 0; i--) {
      world.after(world.between(0, 20_000), () -> admin.doubleBuckets(world.pick(tables)));
    }
  }

  private void startProducers() {
    for (TableName table : tables) {
      // The table may not exist yet, or be dropped and made again.
      for (long delayMs : List.of(0L, 5_000L, 16_000L)) {
        world.after(delayMs, () -> admin.takeProducers(table));
      }
      for (int i = world.oneOf(1, 2, 3); i > 0; i--) {
        producers.add(new Producer(rig.clients(), table, world.oneOf(150, 500, 2_500)));
      }
    }
  }

  private void dropAndCreate(TableName table) {
    forgetful.add(table);
    admin.dropAndCreate(table, buckets());
  }

  private void startFollowers() {
    for (TableName table : tables) {
      for (int i = world.oneOf(1, 2); i > 0; i--) {
        world.after(
            world.between(0, 12_000),
            () ->
                followers.add(new Follower(rig.clients(), table, () -> forgetful.contains(table))));
      }
    }
  }

  private void startImport() {
    boolean creates = world.chance(0.5);
    TableName table = creates ? Admin.name("new") : world.pick(tables);
    planners.add(new Planner(rig.clients(), table, creates));
    if (creates && readers.size() == 1) {
      readers.add(new Reader(rig.clients(), table, false));
    }
  }

  private void oneFaultAtATime() {
    rig.ledger().deadlines().enforceAfter(0);
    rig.faults().noise(world.oneOf(0.0, 0.01), 1_000, Faults.UNTIL_HEALED);
    world.run(world.between(2_000, 6_000));
    for (int i = 0; i < 2; i++) {
      long ms = world.between(500, 12_000);
      nemesis.cause(world.pick(Nemesis.BOUNDED), ms);
      world.run(ms + (i == 0 ? CALM_MS : 0));
    }
  }

  private void secondFault() {
    rig.ledger().deadlines().enforceAfter(0);
    world.run(world.between(2_000, 6_000));
    nemesis.failInRecovery();
    world.run(15_000);
  }

  private void storm() {
    List<Trouble> kinds = nemesis.drawKinds();
    long meanGapMs = world.oneOf(1_500, 4_000, 8_000);
    rig.faults().noise(world.oneOf(0.0, 0.0, 0.02, 0.1), 2_000, Faults.UNTIL_HEALED);
    if (upsetsClocks) {
      new ClockFaults(rig).within(15_000);
    }
    for (long endMs = world.nowMs() + world.between(15_000, 30_000); world.nowMs() < endMs; ) {
      world.run(world.between(0, 2 * meanGapMs));
      nemesis.cause(world.pick(kinds), world.between(300, world.oneOf(4_000, 15_000)));
    }
    world.run(world.between(0, 8_000));
  }

  private Result finish() {
    if (upgrader != null) {
      upgrader.stop();
    }
    if (moves != null) {
      moves.stop();
    }
    rig.faults().heal();
    rig.store().setLatency(50, 200);
    rig.ledger().deadlines().enforceAfter(RECOVERY_MS);
    world.run(3_000);
    robots.forEach(Robot::stop);
    producers.forEach(Producer::stop);
    readers.forEach(Reader::stop);
    boolean done =
        world.runUntil(() -> admin.idle() && planners.stream().allMatch(Planner::over), 120_000);
    world.require(done, "progress", () -> "an import or a change to a table never ended");
    followers.forEach(Follower::hurry);
    rig.healAndSettle(RECOVERY_MS);
    boolean read = world.runUntil(() -> followers.stream().allMatch(Follower::caughtUp), 60_000);
    world.require(read, "progress", () -> "a follower never caught up");
    return new Result(
        weather,
        world.fingerprint(),
        rig.ledger().deadlines().slowestVisibleMs(),
        rig.ledger().deadlines().slowestAcknowledgedMs(),
        world.marks());
  }
}
