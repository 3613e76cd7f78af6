package dev.firth.kafka.metadata;

import static java.util.Objects.requireNonNull;

import dev.firth.cluster.Member;
import dev.firth.server.NodeServices;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** The nodes that seem well and have a Kafka port. Used on the loop, but for {@link #self}. */
public final class Brokers {
  private static final long FRESH_MS = 100;

  private final NodeServices services;
  private final Broker self;
  private Map<String, Broker> byUrl = Map.of();
  private List<Broker> all = List.of();
  private long staleAtMs = Long.MIN_VALUE;

  public Brokers(NodeServices services) {
    this.services = services;
    self = Broker.at(requireNonNull(services.settings().node().kafka()));
  }

  public Broker self() {
    return self;
  }

  /** Every broker once, by ID. It is this one alone while the node knows of none that is well. */
  public List<Broker> all() {
    refresh();
    return all.isEmpty() ? List.of(self) : all;
  }

  /** The broker of the node with this HTTP address, if the node has one and seems well. */
  public Optional<Broker> of(String nodeUrl) {
    refresh();
    return Optional.ofNullable(byUrl.get(nodeUrl));
  }

  /** If two addresses hash to one ID, the second is left out. Others then forward to its node. */
  private void refresh() {
    if (services.loop().nowMs() < staleAtMs) {
      return;
    }
    staleAtMs = services.loop().nowMs() + FRESH_MS;
    Map<Integer, Broker> byId = new TreeMap<>();
    byUrl = new HashMap<>();
    for (Member member : services.node().healthy()) {
      if (member.kafka() instanceof String address) {
        Broker broker = Broker.at(address);
        if (byId.computeIfAbsent(broker.id(), _ -> broker).equals(broker)) {
          byUrl.put(member.url(), broker);
        }
      }
    }
    all = List.copyOf(byId.values());
  }
}
