package dev.firth.sim.cost;

import dev.firth.sim.world.World;

/**
 * One direction of a machine's link. The kernel's work for it competes with the node's threads, at
 * normal priority, and is done for bytes that nobody goes on to read too.
 */
final class Link {
  private final World world;
  private final Hardware hardware;
  private final double bytePriceUs;
  private final Capacity wire;
  private final SimThread kernel;

  Link(World world, Processor processor, Hardware hardware, double bytePriceUs) {
    this.world = world;
    this.hardware = hardware;
    this.bytePriceUs = bytePriceUs;
    wire = new Capacity(world, hardware.linkMbPerS() * 1e6);
    kernel = processor.newThread("network", Machine.NORMAL);
  }

  /** Carries bytes after all that came before them. */
  void carry(long bytes, int messages, Runnable arrived) {
    if (hardware.separate()) {
      kernel.execute(() -> world.after(pass(bytes, messages), arrived));
    } else {
      world.after(pass(bytes, messages), arrived);
    }
  }

  /** Pays for small messages, which pass the queue. Tells how long the wire is now busy for. */
  long pass(long bytes, int messages) {
    if (hardware.separate()) {
      kernel.owe((bytes * bytePriceUs + messages * Prices.NETWORK_MESSAGE) / hardware.speed());
    }
    return wire.take(bytes);
  }
}
