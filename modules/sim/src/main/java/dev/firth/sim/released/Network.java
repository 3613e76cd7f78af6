package dev.firth.sim.released;

import dev.firth.sim.cost.Datacenter;
import dev.firth.sim.cost.OpenFiles;
import dev.firth.sim.world.World;

/** What the clients of one process share. */
public final class Network {
  final Datacenter datacenter;
  final OpenFiles files;

  public Network(World world, Datacenter datacenter, OpenFiles files) {
    IoThread.WORLD.set(world);
    this.datacenter = datacenter;
    this.files = files;
  }

  IoThread nextThread() {
    return new IoThread();
  }

  boolean hasRoom() {
    return files.now() < 15_000;
  }
}
