package dev.firth.kafka.metadata;

import dev.firth.kafka.net.Session;
import dev.firth.runtime.Loop;
import dev.firth.server.NodeServices;
import dev.firth.wire.TableName;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Sends clients to a partition's owner. Any node serves any partition, by forwarding. After it has
 * done so for a connection, it answers NOT_LEADER_OR_FOLLOWER once, which makes the client look up
 * the leader. A client that comes back all the same is served, so a stale view never stops it. Any
 * thread may call.
 */
public final class Redirects {
  private static final long SPACING_MS = 10_000;

  private record Partition(TableName table, int bucket) {}

  private static final class OfConnection {
    final Map<Partition, Long> notedAtMs = new ConcurrentHashMap<>();
    final Set<Partition> due = ConcurrentHashMap.newKeySet();
  }

  private final Loop loop;
  private final String ownUrl;
  private final Brokers brokers;

  public Redirects(NodeServices services, Brokers brokers) {
    this.loop = services.loop();
    this.ownUrl = services.settings().node().url();
    this.brokers = brokers;
  }

  /** Notes which node, by its HTTP address, has just served a partition for this connection. */
  public void servedBy(Session session, TableName table, int bucket, String ownerUrl) {
    if (ownerUrl.equals(ownUrl)) {
      return;
    }
    OfConnection state = session.state(OfConnection.class, OfConnection::new);
    Partition partition = new Partition(table, bucket);
    long nowMs = loop.nowMs();
    if (state.notedAtMs.get(partition) instanceof Long lastMs && nowMs - lastMs < SPACING_MS) {
      return;
    }
    state.notedAtMs.put(partition, nowMs);
    loop.execute(
        () ->
            brokers
                .of(ownerUrl)
                .filter(owner -> !owner.equals(brokers.self()))
                .ifPresent(_ -> state.due.add(partition)));
  }

  /** Whether to answer NOT_LEADER_OR_FOLLOWER now. It is true once for each redirect. */
  public boolean take(Session session, TableName table, int bucket) {
    return session
        .state(OfConnection.class, OfConnection::new)
        .due
        .remove(new Partition(table, bucket));
  }
}
