package dev.firth.bench.faults;

import dev.firth.bench.RunClock;
import dev.firth.bench.check.Outages;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Which nodes the faults have taken out of service, and when that left nothing running. */
final class Health {
  private final RunClock clock;
  private final int[] faultsOnNode;
  private final List<Outages.Span> outages = new ArrayList<>();
  private int faultsOnStore;
  private long outageStart;

  Health(int nodes, RunClock clock) {
    this.clock = clock;
    faultsOnNode = new int[nodes];
  }

  synchronized boolean isUp(int node) {
    return faultsOnNode[node] == 0;
  }

  /** Adds 1 as a fault starts, and -1 as it ends. */
  synchronized void changeNode(int node, int faults) {
    boolean wasOut = isOut();
    faultsOnNode[node] += faults;
    changed(wasOut);
  }

  synchronized void changeStore(int faults) {
    boolean wasOut = isOut();
    faultsOnStore += faults;
    changed(wasOut);
  }

  synchronized Outages outages() {
    return new Outages(outages);
  }

  private void changed(boolean wasOut) {
    if (!wasOut) {
      outageStart = clock.now();
    } else if (!isOut()) {
      outages.add(new Outages.Span(outageStart, clock.now()));
    }
  }

  private boolean isOut() {
    return faultsOnStore > 0 || Arrays.stream(faultsOnNode).allMatch(faults -> faults > 0);
  }
}
