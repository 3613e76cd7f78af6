package dev.firth.sim.load;

import dev.firth.runtime.Futures;
import dev.firth.sim.world.World;
import dev.firth.tables.StreamTable;
import dev.firth.wire.TableName;
import java.util.ArrayList;
import java.util.List;

/** An idempotent Kafka producer. It writes to one table name whenever that takes producers. */
public final class Producer {
  private final Clients clients;
  private final World world;
  private final long producerId;
  private final TableName name;
  private final long meanGapMs;
  private final List<ProducerPartition> partitions = new ArrayList<>();
  private boolean stopped;

  public Producer(Clients clients, TableName name, long meanGapMs) {
    this.clients = clients;
    this.world = clients.world();
    this.producerId = world.between(0, Long.MAX_VALUE - 1);
    this.name = name;
    this.meanGapMs = meanGapMs;
    follow();
    world.after(0, this::act);
  }

  /** Starts no more batches, and repeats a few old ones. */
  public void stop() {
    stopped = true;
    partitions.forEach(ProducerPartition::repeatAny);
  }

  private void follow() {
    if (!stopped) {
      Futures.on(clients.api().once(node -> node.writes().reload(name)), this::learn, _ -> {});
      world.after(partitions.isEmpty() ? 500 : world.between(1_000, 8_000), this::follow);
    }
  }

  private void learn(StreamTable found) {
    if (clients.ledger().dropped(found.ref().uuid())
        || !found.layout().rules().producersChooseBuckets()) {
      return;
    }
    partitions.removeIf(partition -> !partition.isOf(found));
    while (partitions.size() < found.layout().buckets()) {
      partitions.add(new ProducerPartition(clients, found, producerId, partitions.size()));
    }
  }

  private void act() {
    if (stopped) {
      return;
    }
    world.after((long) (meanGapMs * world.random().nextExponential()), this::act);
    if (partitions.isEmpty()) {
      return;
    }
    // A few partitions are busy, and the rest are left for long enough to be forgotten.
    ProducerPartition partition =
        world.oneOf(partitions.getFirst(), partitions.getLast(), world.pick(partitions));
    if (world.chance(0.25)) {
      partition.repeatAny();
    }
    if (world.chance(0.1)) {
      partition.sendWrongBatch();
    }
    for (long burst = world.oneOf(1, 1, 2, 5); burst > 0; burst--) {
      partition.write();
    }
    if (world.chance(0.1)) {
      partition.bumpEpoch();
    }
  }
}
