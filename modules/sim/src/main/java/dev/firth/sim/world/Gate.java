package dev.firth.sim.world;

import java.util.ArrayDeque;
import java.util.Queue;

/** Runs tasks in order, each as an event of its own, so that a fault can fall between any two. */
public final class Gate {
  private final World world;
  private final String name;
  private final Queue<Runnable> ready = new ArrayDeque<>();
  private boolean scheduled;
  private int pauses;
  private boolean closed;

  Gate(World world, String name) {
    this.world = world;
    this.name = name;
  }

  void add(Runnable task) {
    if (!closed) {
      ready.add(task);
      schedule();
    }
  }

  /** Pauses nest: each needs its own {@link #resume}. */
  public void pause() {
    pauses++;
  }

  public void resume() {
    pauses--;
    schedule();
  }

  boolean paused() {
    return pauses > 0;
  }

  void close() {
    closed = true;
    ready.clear();
  }

  private void schedule() {
    if (!scheduled && pauses == 0 && !ready.isEmpty()) {
      scheduled = true;
      world.after(0, this::runOne);
    }
  }

  private void runOne() {
    scheduled = false;
    if (pauses == 0 && !ready.isEmpty()) {
      world.setRunning(name);
      try {
        ready.remove().run();
      } catch (RuntimeException e) {
        world.fail("no bug", "a task on " + name + " threw " + SimLogging.stackTrace(e));
      }
      schedule();
    }
  }
}
