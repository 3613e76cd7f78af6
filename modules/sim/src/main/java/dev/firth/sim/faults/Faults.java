package dev.firth.sim.faults;

import dev.firth.sim.Rig;
import dev.firth.sim.world.Exchange;
import dev.firth.sim.world.Gate;
import dev.firth.sim.world.Host;
import dev.firth.sim.world.Network;
import dev.firth.sim.world.Request;
import dev.firth.sim.world.SimStore;
import dev.firth.sim.world.World;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/** Single faults. Each lasts for a given time, or until {@link #heal}. */
public final class Faults {
  public static final long UNTIL_HEALED = 1_000_000;

  /** How long an S3 client waits before it gives a request up. */
  private static final long REQUEST_TIMEOUT_MS = 5_000;

  private final Rig rig;
  private final World world;
  private final SimStore store;
  private final Network network;
  private final List<Runnable> repairs = new ArrayList<>();

  public Faults(Rig rig) {
    this.rig = rig;
    this.world = rig.world();
    this.store = rig.store();
    this.network = rig.network();
  }

  /** Ends every fault, in the order in which they began. */
  public void heal() {
    world.trace(() -> "healing");
    while (!repairs.isEmpty()) {
      repairs.removeFirst().run();
    }
  }

  public void crash(Host host, long downMs) {
    host.crash();
    repairAfter(downMs, () -> rig.restartIfDead(host.name()));
  }

  public void drain(Host host, long downMs) {
    host.drain();
    repairAfter(downMs, () -> rig.restartOnceDead(host));
  }

  public void pause(Host host, long ms) {
    host.pause();
    repairAfter(ms, host::resume);
  }

  /** Pauses a node together with all its clocks, as a hypervisor can. */
  public void stopClocks(Host host, long ms) {
    long fromMs = world.nowMs();
    host.pause();
    repairAfter(
        ms,
        () -> {
          host.setAllClocksBack(world.nowMs() - fromMs);
          host.resume();
        });
  }

  public void pause(Gate loop, long ms) {
    loop.pause();
    repairAfter(ms, loop::resume);
  }

  /** Stops a process again and again, and lets it run in between. */
  public void stutter(Host host, long stoppedMs, long runningMs, long ms) {
    boolean[] over = {false};
    repairAfter(ms, () -> over[0] = true);
    for (long atMs = 0; atMs < ms; atMs += stoppedMs + runningMs) {
      world.after(
          atMs,
          () -> {
            if (!over[0]) {
              pause(host, stoppedMs);
            }
          });
    }
  }

  public void cut(String from, String to, long ms) {
    world.trace(() -> "cut from " + from + " to " + to + " for " + ms);
    repairAfter(ms, network.cut(from, to));
  }

  public void cutForwarding(Host to, long ms) {
    repairAfter(ms, network.cutForwarding(to.name()));
  }

  public void slowCompute(Host host, long slowestMs, long ms) {
    host.setSlowestCompute(slowestMs);
    repairAfter(ms, () -> host.setSlowestCompute(Host.USUAL_COMPUTE_MS));
  }

  /** Requests time out. With {@code repliesOnly}, they still take effect. */
  public void cutFromStore(Predicate<Request> which, boolean repliesOnly, long ms) {
    long timeoutMs = world.oneOf(20L, REQUEST_TIMEOUT_MS);
    intercept(
        ms,
        exchange -> {
          if (!which.test(exchange.request())) {
            return false;
          }
          if (repliesOnly) {
            exchange.deliverAndLoseReply();
          } else {
            exchange.failAfter(timeoutMs);
          }
          return true;
        });
  }

  /** The store's keys are spread over some machines, and a node loses one of them. */
  public void cutFromPartOfStore(Host host, int machines, long ms) {
    long salt = world.random().nextLong();
    cutFromStore(
        request ->
            request.from() == host
                && (request.verb() == Request.Verb.LIST
                    || new SplittableRandom(salt + request.key().hashCode()).nextInt(machines)
                        == 0),
        world.chance(0.3),
        ms);
  }

  /** Requests hang, and then all take effect. */
  public void hold(Predicate<Request> which, long ms) {
    List<Exchange> held = new ArrayList<>();
    Runnable stop = store.intercept(e -> which.test(e.request()) && held.add(e));
    repairAfter(
        ms,
        () -> {
          stop.run();
          held.forEach(Exchange::deliver);
        });
  }

  /** Each of these requests sets out late, by a time between the two. */
  public void delay(Predicate<Request> which, long leastMs, long mostMs, long ms) {
    intercept(
        ms,
        exchange -> {
          boolean struck = which.test(exchange.request());
          if (struck) {
            world.after(world.between(leastMs, mostMs), exchange::deliver);
          }
          return struck;
        });
  }

  /** The store takes so many puts in each second, and throttles the rest. */
  public void throttlePuts(int perSecond, long ms) {
    Map<Long, Integer> bySecond = new HashMap<>();
    refusePuts(() -> bySecond.merge(world.nowMs() / 1_000, 1, Integer::sum) > perSecond, ms);
  }

  /** The store throttles each put for which this says so. */
  public void refusePuts(BooleanSupplier refuses, long ms) {
    intercept(
        ms,
        exchange -> {
          boolean refused = exchange.request().writes() && refuses.getAsBoolean();
          if (refused) {
            exchange.failAfter(100);
          }
          return refused;
        });
  }

  /** A share of all requests is refused, loses its reply, is slow, or lands after its failure. */
  public void noise(double share, long slowestMs, long ms) {
    intercept(
        ms,
        exchange -> {
          if (!world.chance(share)) {
            return false;
          }
          switch (world.random().nextInt(4)) {
            case 0 -> exchange.failAfter(world.between(0, 200));
            case 1 -> exchange.deliverAndLoseReply();
            case 2 -> world.after(world.between(0, slowestMs), exchange::deliver);
            default -> landLate(exchange, world.between(0, 4 * slowestMs));
          }
          return true;
        });
  }

  /** Flips a bit of an object, which is later restored from a backup. */
  public void corrupt(String key, long ms) {
    corrupt(key, Integer.MAX_VALUE, ms);
  }

  /** As {@link #corrupt(String, long)}, within the object's first so many bytes. */
  public void corrupt(String key, int within, long ms) {
    if (store.peek(key) instanceof byte[] good) {
      byte[] bad = good.clone();
      bad[world.random().nextInt(Math.min(within, bad.length))] ^=
          (byte) (1 << world.random().nextInt(8));
      world.trace(() -> "corrupting " + key);
      store.tamper(key, bad);
      repairAfter(ms, () -> store.tamper(key, good));
    }
  }

  /** Has reads answer that these keys are missing, as S3 may after versioning is switched on. */
  public void hide(Predicate<String> keys, long ms) {
    repairAfter(ms, store.hide(keys));
  }

  /** Lies in wait for a node's next matching request. The mishap then lasts for {@code ms}. */
  public void trap(Predicate<Request> which, Mishap mishap, long ms) {
    boolean[] sprung = {false};
    intercept(
        UNTIL_HEALED,
        exchange -> {
          Request request = exchange.request();
          if (sprung[0] || request.from() == null || !which.test(request)) {
            return false;
          }
          sprung[0] = true;
          world.mark("trap at " + Step.of(request));
          world.mark("trap of " + mishap);
          spring(exchange, request.from(), mishap, ms);
          return true;
        });
  }

  /** A data file's hedge has a new key. */
  private static boolean isSameFile(Request one, Request other) {
    return Step.of(one) == Step.DATA && Arrays.equals(one.body(), other.body());
  }

  private void spring(Exchange exchange, Host host, Mishap mishap, long ms) {
    Request request = exchange.request();
    Predicate<Request> retries =
        other ->
            other.from() == host
                && other.verb() == request.verb()
                && (other.key().equals(request.key()) || isSameFile(other, request));
    switch (mishap) {
      case LOST_REPLY -> exchange.deliverAndLoseReply();
      case REFUSED -> exchange.failAfter(100);
      case LANDS_LATE -> landLate(exchange, ms);
      case HELD -> {
        hold(retries, ms);
        repairAfter(ms, exchange::deliver);
      }
      case KEEPS_FAILING -> {
        cutFromStore(retries, false, ms);
        exchange.failAfter(100);
      }
      case CRASH_BEFORE -> crash(host, ms);
      case CRASH_AFTER -> {
        exchange.deliver();
        crash(host, ms);
      }
      case CRASH_AND_LANDS_LATE -> {
        crash(host, ms);
        landLate(exchange, ms);
      }
      case CRASH_AND_LANDS_AFTER_A_READ -> {
        crash(host, ms);
        landAfterRead(exchange);
      }
      case PAUSE_BEFORE -> {
        pause(host, ms);
        repairAfter(ms, exchange::deliver);
      }
      case PAUSE_AFTER -> {
        exchange.deliver();
        pause(host, ms);
      }
    }
  }

  /** Healing does not hurry these: a request may land at any time. */
  private void landLate(Exchange exchange, long ms) {
    exchange.failAfter(Math.min(ms, 300));
    world.after(ms, exchange::deliver);
  }

  private void landAfterRead(Exchange late) {
    long[] readsLeft = {world.between(1, 4)};
    intercept(
        UNTIL_HEALED,
        exchange -> {
          Request other = exchange.request();
          if (!other.writes() && other.key().equals(late.request().key()) && --readsLeft[0] == 0) {
            world.after(100, late::deliver);
          }
          return false;
        });
  }

  private void intercept(long ms, Predicate<Exchange> interceptor) {
    repairAfter(ms, store.intercept(interceptor));
  }

  private void repairAfter(long ms, Runnable repair) {
    repairs.add(repair);
    world.after(
        ms,
        () -> {
          if (repairs.remove(repair)) {
            repair.run();
          }
        });
  }
}
