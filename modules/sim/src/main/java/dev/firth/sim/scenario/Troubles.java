package dev.firth.sim.scenario;

import dev.firth.sim.faults.Faults;
import dev.firth.sim.faults.Step;
import dev.firth.sim.world.Host;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The faults that scenarios and seeds with costs share. Each returns at once. */
final class Troubles {
  private Troubles() {}

  static void kill(Trial trial, Host host) {
    kill(trial, host, Faults.UNTIL_HEALED);
  }

  /** The node comes back cold. */
  static void kill(Trial trial, Host host, long downMs) {
    trial.strike(host, "is killed").crash(host, downMs);
  }

  static void drain(Trial trial, Host host) {
    trial.strike(host, "is drained").drain(host, Faults.UNTIL_HEALED);
  }

  /** Each node gets its signal within half a second of the others, and stays away. */
  static void stopTogether(Trial trial, List<Host> hosts) {
    for (Host host : hosts) {
      var _ = trial.strike(host, "is stopped");
      trial.world.after(trial.world.between(0, 500), host::stop);
    }
  }

  static void pause(Trial trial, Host host, long ms) {
    trial.strike(host, "is paused for " + ms + " ms").pause(host, ms);
  }

  static void stutter(Trial trial, Host host, long stoppedMs, long runningMs, long ms) {
    Faults faults = trial.strike(host, "stops for " + stoppedMs + " ms and runs for " + runningMs);
    for (long atMs = 0; atMs + stoppedMs <= ms; atMs += stoppedMs + runningMs) {
      trial.world.after(atMs, () -> faults.pause(host, stoppedMs));
    }
  }

  static void cutFromStore(Trial trial, Host host, long ms) {
    trial
        .strike(host, "is cut from the store")
        .cutFromStore(request -> request.from() == host, false, ms);
  }

  /** Clients and the store still reach it. */
  static void cutFromPeers(Trial trial, Host host, long ms) {
    Faults faults = trial.strike(host, "is cut from its peers");
    for (String other : trial.urls) {
      faults.cut(host.name(), other, ms);
      faults.cut(other, host.name(), ms);
    }
  }

  /** Its segments take about a second longer, as on a slow link. Its heartbeats do not. */
  static void slowLog(Trial trial, Host host, long ms) {
    trial
        .strike(host, "has a slow log")
        .delay(
            request -> request.from() == host && Step.of(request) == Step.SEGMENT, 800, 1_200, ms);
  }

  /** It is left with a part of its CPU for good. */
  static void starve(Trial trial, Host host, double part) {
    var _ = trial.strike(host, "is left with " + part + " of its CPU");
    trial.machineOf(host).limitCpu(part);
  }

  static void narrowLink(Trial trial, Host host, double mbPerS) {
    var _ = trial.strike(host, "has a link of " + mbPerS + " MB/s");
    trial.machineOf(host).limitLink(mbPerS);
  }

  static void narrowPeerLink(Trial trial, Host host, double mbPerS) {
    var _ = trial.strike(host, "reaches its peers at " + mbPerS + " MB/s");
    trial.machineOf(host).limitPeerLink(mbPerS);
  }

  /** Every put of the next segment of its log fails. */
  static void failSegment(Trial trial, Host host, long ms) {
    Set<String> first = new HashSet<>();
    trial
        .strike(host, "cannot put one segment")
        .cutFromStore(
            request ->
                request.from() == host
                    && Step.of(request) == Step.SEGMENT
                    && (first.isEmpty() ? first.add(request.key()) : first.contains(request.key())),
            false,
            ms);
  }

  /** Its heartbeats, its log and its reads go on working. */
  static void failDataPuts(Trial trial, Host host, long ms) {
    trial
        .strike(host, "cannot put data files")
        .cutFromStore(
            request ->
                request.from() == host && request.writes() && request.key().contains("/rows/"),
            false,
            ms);
  }
}
