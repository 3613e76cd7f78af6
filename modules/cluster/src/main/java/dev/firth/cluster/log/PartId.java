package dev.firth.cluster.log;

/**
 * Names one of a table's parts in a log. Parts sort in the order in which they were logged.
 *
 * @param index its place among that table's parts of the segment
 */
public record PartId(long slot, int index) implements Comparable<PartId> {
  @Override
  public int compareTo(PartId other) {
    return slot != other.slot
        ? Long.compare(slot, other.slot)
        : Integer.compare(index, other.index);
  }

  public boolean isAfter(PartId other) {
    return compareTo(other) > 0;
  }
}
