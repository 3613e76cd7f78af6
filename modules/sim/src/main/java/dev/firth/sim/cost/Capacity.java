package dev.firth.sim.cost;

import dev.firth.sim.world.World;

/**
 * Something that serves so many units a second, in the order in which they come, as a link does.
 */
final class Capacity {
  private final World world;
  private double perMs;
  private double freeAtMs;

  Capacity(World world, double perSecond) {
    this.world = world;
    this.perMs = perSecond / 1_000;
  }

  void setRate(double perSecond) {
    perMs = perSecond / 1_000;
  }

  /** Queues some units, and tells how long it is until they have been served. */
  long take(long units) {
    freeAtMs = Math.max(freeAtMs, (double) world.nowMs()) + units / perMs;
    return (long) (freeAtMs - world.nowMs());
  }
}
