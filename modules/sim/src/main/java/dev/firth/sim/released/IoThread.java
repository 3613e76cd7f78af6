package dev.firth.sim.released;

import dev.firth.sim.world.World;

/** The client's thread, in simulated time. */
final class IoThread {
  static final ThreadLocal<World> WORLD = new ThreadLocal<>();

  static World world() {
    return WORLD.get();
  }

  void execute(Runnable task) {
    world().after(0, task);
  }

  void startTicks(Runnable ticker) {
    world().after(world().between(90, 110), () -> startTicks(ticker));
    ticker.run();
  }

  void stopTicks(Runnable ticker) {
    world().trace(() -> "a client closes");
  }
}
