package dev.firth.sim.cost;

import dev.firth.sim.world.World;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedMap;

/**
 * One direction of a machine's link. The kernel's work for it competes with the node's threads, at
 * normal priority, and is done for bytes that nobody goes on to read too.
 */
final class Link {
  private record Message(long bytes, int count, Runnable arrived) {}

  private final SequencedMap<Object, Queue<Message>> queues = new LinkedHashMap<>();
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

  /** Carries bytes after the connection's earlier ones. Connections take turns, as TCP's do. */
  void carry(Object connection, long bytes, int messages, Runnable arrived) {
    queues
        .computeIfAbsent(connection, _ -> new ArrayDeque<>())
        .add(new Message(bytes, messages, arrived));
    kernel.execute(this::carryNext);
  }

  /** Drops what a closed connection has not yet sent. */
  void forget(Object connection) {
    queues.remove(connection);
  }

  private void carryNext() {
    if (queues.pollFirstEntry() instanceof Map.Entry<Object, Queue<Message>> first) {
      Message message = first.getValue().remove();
      if (!first.getValue().isEmpty()) {
        queues.putLast(first.getKey(), first.getValue());
      }
      world.after(pass(message.bytes(), message.count()), message.arrived());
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
