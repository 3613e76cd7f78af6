package dev.firth.kafka.metadata;

import dev.firth.node.Node;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Gate;
import dev.firth.runtime.Loop;
import dev.firth.wire.TableName;
import dev.firth.wire.TableRef;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.Uuid;

/** Finds tables by their topic IDs, which come from their UUIDs. Used on the loop. */
public final class TopicIds {
  /** The store has no index by UUID. A search reads every table's head, so it is made seldom. */
  private static final long SEARCH_SPACING_MS = 5_000;

  private static final int READS_AT_ONCE = 64;

  private final Loop loop;
  private final Node node;
  private final int epoch;
  private final Map<Uuid, TableName> names = new HashMap<>();
  private final Map<TableName, Uuid> ids = new HashMap<>();
  private final Gate reads = new Gate(READS_AT_ONCE);
  private CompletableFuture<Void> search = Futures.done();
  private long fullSearchAtMs = Long.MIN_VALUE;

  TopicIds(Loop loop, Node node, int epoch) {
    this.epoch = epoch;
    this.loop = loop;
    this.node = node;
  }

  public static Uuid of(UUID uuid) {
    return new Uuid(uuid.getMostSignificantBits(), uuid.getLeastSignificantBits());
  }

  public static UUID tableOf(Uuid id) {
    return new UUID(id.getMostSignificantBits(), id.getLeastSignificantBits());
  }

  /**
   * A topic's ID in a restore's epoch. Doing this twice undoes it. librdkafka believes that a topic
   * has fewer partitions only if its ID has changed.
   */
  public static Uuid inEpoch(Uuid id, int epoch) {
    return new Uuid(id.getMostSignificantBits(), id.getLeastSignificantBits() ^ epoch);
  }

  /** Notes which table has a name now, and returns its ID. */
  Uuid learn(TableRef table) {
    Uuid id = inEpoch(of(table.uuid()), epoch);
    names.remove(ids.put(table.name(), id));
    names.put(id, table.name());
    return id;
  }

  /** The name that the table had when it was last seen. Another may have it by now. */
  CompletableFuture<Optional<TableName>> find(Uuid id) {
    if (!names.containsKey(id) && search.isDone()) {
      search = node.tables().thenCompose(this::read);
    }
    return (names.containsKey(id) ? Futures.done() : search)
        .thenApply(_ -> Optional.ofNullable(names.get(id)));
  }

  /** Between full searches, it reads only the tables whose names are new. */
  private CompletableFuture<Void> read(List<TableName> all) {
    ids.keySet().retainAll(Set.copyOf(all));
    names.values().retainAll(ids.keySet());
    boolean full = loop.nowMs() >= fullSearchAtMs;
    if (full) {
      fullSearchAtMs = loop.nowMs() + SEARCH_SPACING_MS;
    }
    return Futures.each(
        all.stream().filter(name -> full || !ids.containsKey(name)).toList(),
        name ->
            reads
                .run(1, () -> node.reader().table(name))
                .handle(
                    (table, error) ->
                        error == null
                            ? learn(table.ref())
                            : ids.putIfAbsent(name, Uuid.ZERO_UUID)));
  }
}
