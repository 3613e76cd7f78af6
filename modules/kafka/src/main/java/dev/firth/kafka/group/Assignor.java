package dev.firth.kafka.group;

import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.protocol.Errors;

/** How the coordinator shares out partitions, under the names that Kafka's brokers have for it. */
enum Assignor {
  /** Evens out the members' counts, and moves few partitions. */
  UNIFORM,

  /** Splits each table into ranges, so that tables with as many partitions are split alike. */
  RANGE;

  /** A member, with the tables that it wants and the partitions that it is to have. */
  record Share(String name, Set<UUID> tables, Set<Partition> partitions) {}

  static Assignor named(String name) {
    return Stream.of(values())
        .filter(assignor -> assignor.text().equals(name))
        .findFirst()
        .orElseThrow(
            () ->
                Errors.UNSUPPORTED_ASSIGNOR.exception(
                    "group.remote.assignor must be uniform or range"));
  }

  String text() {
    return name().toLowerCase(Locale.ROOT);
  }

  /**
   * Changes the shares, so that each partition is in exactly one.
   *
   * @param counts how many partitions each table has. Some member wants each of them.
   */
  void assign(List<Share> shares, Map<UUID, Integer> counts) {
    switch (this) {
      case UNIFORM -> assignEvenly(shares, counts);
      case RANGE -> assignRanges(shares, counts);
    }
  }

  private static void assignRanges(List<Share> shares, Map<UUID, Integer> counts) {
    shares.forEach(share -> share.partitions().clear());
    counts.forEach(
        (table, count) -> {
          List<Share> readers =
              shares.stream()
                  .filter(s -> s.tables().contains(table))
                  .sorted(Comparator.comparing(Share::name))
                  .toList();
          for (int i = 0; i < count; i++) {
            readers.get(i * readers.size() / count).partitions().add(new Partition(table, i));
          }
        });
  }

  private static void assignEvenly(List<Share> shares, Map<UUID, Integer> counts) {
    Set<Partition> free = new TreeSet<>();
    counts.forEach(
        (table, count) ->
            IntStream.range(0, count).forEach(i -> free.add(new Partition(table, i))));
    for (Share share : shares) {
      share.partitions().removeIf(p -> !share.tables().contains(p.table()) || !free.remove(p));
    }
    Loads loads = new Loads(shares);
    free.forEach(partition -> loads.add(loads.lightest(partition.table()), partition));
    // Each move lowers the sum of the squares of the counts, so this ends.
    while (loads.moveOne()) {}
  }

  /** The shares in order of size. */
  private static final class Loads {
    private final TreeSet<Share> bySize =
        new TreeSet<>(
            Comparator.<Share>comparingInt(share -> share.partitions().size())
                .thenComparing(Share::name));

    Loads(List<Share> shares) {
      bySize.addAll(shares);
    }

    Share lightest(UUID table) {
      return bySize.stream()
          .filter(share -> share.tables().contains(table))
          .findFirst()
          .orElseThrow();
    }

    void add(Share share, Partition partition) {
      bySize.remove(share);
      share.partitions().add(partition);
      bySize.add(share);
    }

    /**
     * Moves a partition from the largest share to one that is smaller by two. If there is none,
     * that share is final. Tells whether there is more to do.
     */
    boolean moveOne() {
      if (bySize.isEmpty()) {
        return false;
      }
      Share from = bySize.last();
      Map<UUID, Share> takers = new HashMap<>();
      Optional<Partition> movable =
          from.partitions().stream()
              .filter(
                  p ->
                      takers.computeIfAbsent(p.table(), this::lightest).partitions().size()
                          < from.partitions().size() - 1)
              .findFirst();
      bySize.remove(from);
      movable.ifPresent(
          partition -> {
            from.partitions().remove(partition);
            bySize.add(from);
            add(requireNonNull(takers.get(partition.table())), partition);
          });
      return true;
    }
  }
}
