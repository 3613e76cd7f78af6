package dev.firth.bench.faults;

import dev.firth.standin.admin.Fault;
import dev.firth.standin.admin.StandInAdmin;
import java.util.ArrayList;
import java.util.List;

/** The faults in force on the stand-in store, which takes only whole lists of them. */
final class StoreFaults {
  private final StandInAdmin admin;
  private final List<Fault> inForce = new ArrayList<>();

  StoreFaults(StandInAdmin admin) {
    this.admin = admin;
  }

  /** Drops all of a node's requests. */
  static List<Fault> cut(String node) {
    return List.of(new Fault(Fault.Kind.CUT, node, null, 1, 0));
  }

  /** Fails a share of a node's requests: half with a 503, and half by losing the reply. */
  static List<Fault> errors(String node, double fraction) {
    double half = fraction / 2;
    return List.of(
        new Fault(Fault.Kind.SLOW_DOWN, node, null, half, 0),
        new Fault(Fault.Kind.LOST_REPLY, node, null, half / (1 - half), 0));
  }

  synchronized void add(List<Fault> faults) {
    inForce.addAll(faults);
    admin.setFaults(inForce);
  }

  synchronized void remove(List<Fault> faults) {
    faults.forEach(inForce::remove);
    admin.setFaults(inForce);
  }
}
