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
  /** The longest queue that packets stand in. The rest of a backlog waits with its senders. */
  private static final long QUEUE_MS = 100;

  /**
   * The more that senders have waiting, the more packets a full queue drops: this part of them,
   * once a second's worth waits. It is fitted to the runs on real machines, and was not measured
   * there.
   */
  private static final double MOST_LOSS = 0.25;

  /** The least time after which Linux sends a lost packet again. */
  private static final long FIRST_TIMEOUT_MS = 200;

  private record Message(long bytes, int count, Runnable arrived) {}

  private final SequencedMap<Object, Queue<Message>> queues = new LinkedHashMap<>();
  private final World world;
  private final Hardware hardware;
  private final double bytePriceUs;
  private final Capacity wire;
  private final SimThread kernel;
  private double waitingUs;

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
    waitingUs += priceUs(bytes, messages);
    kernel.execute(this::carryNext);
  }

  void limitTo(double mbPerS) {
    wire.setRate(mbPerS * 1e6);
  }

  /** Drops what a closed connection has not yet sent. */
  void forget(Object connection) {
    if (queues.remove(connection) instanceof Queue<Message> unsent) {
      unsent.forEach(message -> waitingUs -= priceUs(message.bytes(), message.count()));
    }
  }

  private void carryNext() {
    if (queues.pollFirstEntry() instanceof Map.Entry<Object, Queue<Message>> first) {
      Message message = first.getValue().remove();
      if (!first.getValue().isEmpty()) {
        queues.putLast(first.getKey(), first.getValue());
      }
      waitingUs -= priceUs(message.bytes(), message.count());
      world.after(charge(message.bytes(), message.count()), message.arrived());
    }
  }

  /** Pays for small messages, which do not wait for other connections' backlogs. */
  void pass(long bytes, int messages) {
    charge(bytes, messages);
  }

  /** How long a small message now waits behind other packets, or for TCP to send it again. */
  long delayMs() {
    long delayMs = Math.min(QUEUE_MS, (long) (waitingUs / 1_000));
    if (delayMs == QUEUE_MS) {
      double loss = MOST_LOSS * Math.min(1, waitingUs / 1e6);
      for (long timeoutMs = FIRST_TIMEOUT_MS; world.chance(loss); timeoutMs *= 2) {
        delayMs += timeoutMs;
      }
    }
    return delayMs;
  }

  /** Tells how long the wire is now busy for. */
  private long charge(long bytes, int messages) {
    kernel.owe(priceUs(bytes, messages));
    return wire.take(bytes);
  }

  private double priceUs(long bytes, int messages) {
    return hardware.separate()
        ? (bytes * bytePriceUs + messages * Prices.NETWORK_MESSAGE) / hardware.speed()
        : 0;
  }
}
