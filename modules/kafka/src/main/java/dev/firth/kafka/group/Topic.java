package dev.firth.kafka.group;

import java.util.List;
import java.util.UUID;

/**
 * A streaming table, as groups need to know it.
 *
 * @param firstPartitions how many it had before any doubling
 * @param starts each partition's first offset
 */
record Topic(String name, UUID uuid, int firstPartitions, List<Long> starts) {
  int partitions() {
    return starts.size();
  }

  /** The offset at which the table began. */
  long origin() {
    return starts.getFirst();
  }

  ConsumerMembership.Shape shape() {
    return new ConsumerMembership.Shape(uuid, partitions());
  }

  boolean has(int partition) {
    return partition >= 0 && partition < partitions();
  }

  /**
   * Whether the offset is one of a dropped table of this name. 0 stands for a partition's start.
   */
  boolean isOfPredecessor(int partition, long offset) {
    return (offset > 0 || !has(partition)) && offset < origin();
  }
}
