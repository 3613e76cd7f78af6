package dev.firth.kafka.group;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.firth.tables.StreamTable;
import java.util.Collections;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** A group's committed offsets. They belong to a table's UUID, and end with that table. */
final class Offsets {
  /** The size of an offset or a table in the record, apart from its text. */
  private static final int ENTRY_BYTES = 64;

  record Committed(long offset, @JsonInclude(JsonInclude.Include.NON_EMPTY) String metadata) {
    Committed {
      metadata = requireNonNullElse(metadata, "");
    }
  }

  /**
   * The offsets in one table.
   *
   * @param partitions how many it had when the group began to read it, or 0 if a restore has lost
   *     that
   */
  record Table(UUID uuid, int partitions, SortedMap<Integer, Committed> offsets) {
    /** The rows that no offset covers, in the partitions that pass a test. */
    long lagIn(StreamTable table, IntPredicate counted) {
      return IntStream.range(0, table.layout().buckets())
          .filter(counted)
          .mapToLong(
              bucket -> {
                long at = offsets.get(bucket) instanceof Committed found ? found.offset() : 0;
                return Math.max(0, table.committed(bucket) - Math.max(at, table.start(bucket)));
              })
          .sum();
    }

    /** Whether only its members' own settings say where the group starts in a partition. */
    boolean lacksStart(int bucket) {
      return bucket < partitions
          && !(offsets.get(bucket) instanceof Committed at && at.offset() >= 0);
    }

    Table copy() {
      return new Table(uuid, partitions, new TreeMap<>(offsets));
    }
  }

  private final Map<String, Table> tables;
  private final Room room;

  /**
   * Whether a restore may have taken offsets that the group had. It then reads from the first row
   * wherever it has none, since a client that is set to "latest" would skip rows.
   */
  private final BooleanSupplier mayBeLost;

  Offsets(Map<String, Table> saved, Room room, BooleanSupplier mayBeLost) {
    this.mayBeLost = mayBeLost;
    this.tables = copy(saved);
    this.room = room;
  }

  Map<String, Table> save() {
    return copy(tables);
  }

  Map<String, Table> withoutMetadata() {
    Map<String, Table> bare = copy(tables);
    bare.values().forEach(t -> t.offsets().replaceAll((_, at) -> new Committed(at.offset(), "")));
    return bare;
  }

  Set<String> tables() {
    return Collections.unmodifiableSet(tables.keySet());
  }

  /** Forgets any earlier table of this one's name. */
  void forgetPredecessor(Topic topic) {
    if (tables.get(topic.name()) instanceof Table known && !known.uuid().equals(topic.uuid())) {
      tables.remove(topic.name());
    }
  }

  /**
   * Notes that the group reads this table, of which it knows so many partitions, if that is new.
   */
  void begin(Topic topic, int partitions) {
    if (!tables.containsKey(topic.name())) {
      room.take(2L * ENTRY_BYTES + topic.name().length(), Errors.INVALID_COMMIT_OFFSET_SIZE);
      int known = mayBeLost.getAsBoolean() ? 0 : Math.max(partitions, topic.firstPartitions());
      tables.put(topic.name(), new Table(topic.uuid(), known, new TreeMap<>()));
    }
  }

  void commit(Topic topic, int partition, Committed committed) {
    if (committed.metadata().length() > GroupLimits.METADATA_CHARS) {
      throw Errors.OFFSET_METADATA_TOO_LARGE.exception();
    }
    begin(topic, topic.partitions());
    Map<Integer, Committed> offsets = requireNonNull(tables.get(topic.name())).offsets();
    room.take(bytes(committed) - bytes(offsets.get(partition)), Errors.INVALID_COMMIT_OFFSET_SIZE);
    offsets.put(partition, committed);
  }

  /**
   * Where the group goes on. In a partition that was added after it began to read the table, that
   * is the first row: given no offset, a client that is set to "latest" would skip rows there.
   */
  Optional<Committed> find(Topic topic, int partition) {
    Table table = tables.get(topic.name());
    if (!topic.has(partition)) {
      return Optional.empty();
    }
    Committed committed = table == null ? null : table.offsets().get(partition);
    boolean fromStart = table == null ? mayBeLost.getAsBoolean() : partition >= table.partitions();
    return committed == null && fromStart
        ? Optional.of(new Committed(topic.starts().get(partition), ""))
        : Optional.ofNullable(committed);
  }

  boolean has(String topic, int partition, Committed committed) {
    return tables.get(topic) instanceof Table table
        && committed.equals(table.offsets().get(partition));
  }

  /** By partition. */
  Map<Integer, Long> committed(String topic) {
    Map<Integer, Long> all = new TreeMap<>();
    if (tables.get(topic) instanceof Table table) {
      table.offsets().forEach((partition, committed) -> all.put(partition, committed.offset()));
    }
    return all;
  }

  void delete(String topic, int partition) {
    if (tables.get(topic) instanceof Table table) {
      table.offsets().remove(partition);
    }
  }

  /** Forgets the tables in which nothing is committed, unless they are subscribed to. */
  void forgetUnread(Supplier<Set<String>> subscribed) {
    if (tables.values().stream().anyMatch(table -> table.offsets().isEmpty())) {
      Set<String> kept = subscribed.get();
      tables
          .entrySet()
          .removeIf(e -> e.getValue().offsets().isEmpty() && !kept.contains(e.getKey()));
    }
  }

  void clear() {
    tables.clear();
  }

  private static long bytes(@Nullable Committed committed) {
    return committed == null ? 0 : (long) ENTRY_BYTES + committed.metadata().length();
  }

  private static Map<String, Table> copy(Map<String, Table> from) {
    Map<String, Table> to = new TreeMap<>(from);
    to.replaceAll((_, table) -> table.copy());
    return to;
  }
}
