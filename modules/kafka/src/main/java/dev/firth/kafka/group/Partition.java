package dev.firth.kafka.group;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;

/** One bucket of one table. */
record Partition(UUID table, int index) implements Comparable<Partition> {
  private static final Comparator<Partition> ORDER =
      Comparator.comparing(Partition::table).thenComparingInt(Partition::index);

  static Map<UUID, List<Integer>> byTable(Set<Partition> partitions) {
    Map<UUID, List<Integer>> byTable = new TreeMap<>();
    partitions.forEach(
        p -> byTable.computeIfAbsent(p.table(), _ -> new ArrayList<>()).add(p.index()));
    return byTable;
  }

  static Set<Partition> of(Map<UUID, List<Integer>> byTable) {
    Set<Partition> partitions = new TreeSet<>();
    byTable.forEach(
        (table, indexes) -> indexes.forEach(i -> partitions.add(new Partition(table, i))));
    return partitions;
  }

  @Override
  public int compareTo(Partition other) {
    return ORDER.compare(this, other);
  }
}
