package dev.firth.sim.check;

import dev.firth.sim.world.World;
import java.util.ArrayList;
import java.util.List;

/** The 10 s of P1 and the 15 s of P6, from the moment at which the faults allow them. */
public final class Deadlines {
  private static final long VISIBLE_MS = 10_000;
  private static final long ACKNOWLEDGED_MS = 15_000;
  private static final long REVIEW_MS = 100;

  private final World world;
  private final Ledger ledger;
  private final List<Write> unacknowledged = new ArrayList<>();
  private final List<Write> invisible = new ArrayList<>();
  private long fromMs = Long.MAX_VALUE;
  private long slowestVisibleMs;
  private long slowestAcknowledgedMs;

  Deadlines(World world, Ledger ledger) {
    this.world = world;
    this.ledger = ledger;
  }

  /** Starts the clock of every write that is waiting after this delay, and of all later ones. */
  public void enforceAfter(long delayMs) {
    if (fromMs == Long.MAX_VALUE) {
      fromMs = world.nowMs() + delayMs;
      world.after(delayMs, this::review);
    }
  }

  /** Whether everything sent has been acknowledged and committed, or its table dropped. */
  public boolean settled() {
    return unacknowledged.isEmpty() && invisible.isEmpty();
  }

  public long slowestVisibleMs() {
    return slowestVisibleMs;
  }

  public long slowestAcknowledgedMs() {
    return slowestAcknowledgedMs;
  }

  void sent(Write write) {
    unacknowledged.add(write);
  }

  void refused(Write write) {
    unacknowledged.remove(write);
  }

  void acknowledged(Write write) {
    invisible.add(write);
  }

  private void review() {
    world.after(REVIEW_MS, this::review);
    unacknowledged.removeIf(w -> w.acknowledged() || ledger.dropped(w.history.table));
    invisible.removeIf(w -> w.visible() || ledger.dropped(w.history.table));
    if (!unacknowledged.isEmpty()) {
      Write oldest = unacknowledged.getFirst();
      slowestAcknowledgedMs = Math.max(slowestAcknowledgedMs, waitedMs(oldest.sentMs));
      if (slowestAcknowledgedMs > ACKNOWLEDGED_MS) {
        world.fail("P6 15 s", oldest + ", sent at " + oldest.sentMs + ", is not acknowledged");
      }
    }
    if (!invisible.isEmpty()) {
      Write oldest = invisible.getFirst();
      if (waitedMs(oldest.ackedMs) > 7_000) {
        world.trace(() -> oldest + ", acknowledged at " + oldest.ackedMs + ", is late");
      }
      slowestVisibleMs = Math.max(slowestVisibleMs, waitedMs(oldest.ackedMs));
      if (slowestVisibleMs > VISIBLE_MS) {
        world.fail("P1 10 s", oldest + ", acknowledged at " + oldest.ackedMs + ", is not visible");
      }
    }
  }

  private long waitedMs(long sinceMs) {
    return world.nowMs() - Math.max(sinceMs, fromMs);
  }
}
