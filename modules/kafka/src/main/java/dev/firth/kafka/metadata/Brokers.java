package dev.firth.kafka.metadata;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.cluster.Member;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Json;
import dev.firth.runtime.Timing;
import dev.firth.server.NodeServices;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.apache.kafka.common.protocol.Errors;

/** The nodes that seem well and have a Kafka port. Used on the loop, but for {@link #self}. */
public final class Brokers {
  /** For so long, a client is taken to act on a list of brokers that it was given. */
  public static final long SETTLING_MS = 5_000;

  private static final long FRESH_MS = 100;
  private static final String READ_SETTLED = "kafka-brokers";

  /**
   * The IDs that have been in all of a node's recent lists, each with a time of day since which it
   * has.
   */
  private record Settled(Map<Integer, Long> sinceMs) {}

  /** Until when a list that lacked a broker was in use, by both clocks. */
  private record Lacked(long untilMs, long untilWallMs) {}

  private final NodeServices services;
  private final Broker self;
  private final long startedWallMs;
  private Map<String, Broker> byUrl = Map.of();
  private List<Broker> all = List.of();

  /** By ID. */
  private final Map<Integer, Lacked> lacked = new HashMap<>();

  private long staleAtMs = Long.MIN_VALUE;
  private long listedWallMs;

  public Brokers(NodeServices services) {
    this.services = services;
    startedWallMs = services.node().wallMs();
    self = Broker.at(requireNonNull(services.settings().node().kafka()));
    services.peers().serve(READ_SETTLED, _ -> completedFuture(Json.write(settled())));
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

  /**
   * The one that has been in all lists for longest, which even a client with an old list knows.
   * Fails unless each broker has been naming them all to its clients. Nodes differ for a while on
   * which are well.
   */
  public CompletableFuture<Broker> senior() {
    List<Broker> own = all();
    if (own.equals(List.of(self))) {
      return completedFuture(self);
    }
    List<Integer> ids = own.stream().map(Broker::id).toList();
    return Futures.map(List.copyOf(byUrl.keySet()), this::settledAt)
        .thenApply(
            answers -> {
              if (answers.stream().allMatch(answer -> answer.sinceMs().keySet().containsAll(ids))) {
                return Collections.min(
                    own, Comparator.comparingLong(broker -> sinceMs(answers, broker)));
              }
              throw Errors.COORDINATOR_LOAD_IN_PROGRESS.exception();
            });
  }

  private static long sinceMs(List<Settled> answers, Broker broker) {
    return answers.stream()
        .mapToLong(answer -> requireNonNull(answer.sinceMs().get(broker.id())))
        .max()
        .orElseThrow();
  }

  private CompletableFuture<Settled> settledAt(String url) {
    return self.equals(byUrl.get(url))
        ? completedFuture(settled())
        : services
            .peers()
            .call(url, READ_SETTLED, new byte[0], Timing.PROBE_TIMEOUT_MS)
            .thenApply(bytes -> Json.read(bytes, Settled.class));
  }

  private Settled settled() {
    refresh();
    long sinceMs = services.loop().nowMs() - SETTLING_MS;
    return new Settled(
        lacked.entrySet().stream()
            .filter(each -> each.getValue().untilMs() <= sinceMs)
            .collect(Collectors.toMap(Map.Entry::getKey, each -> each.getValue().untilWallMs())));
  }

  /** If two addresses hash to one ID, the second is left out. Others then forward to its node. */
  private void refresh() {
    if (services.loop().nowMs() < staleAtMs) {
      return;
    }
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
    lacked.keySet().retainAll(byId.keySet());
    byId.keySet()
        .forEach(
            id ->
                lacked.putIfAbsent(
                    id,
                    new Lacked(
                        staleAtMs, Math.max(listedWallMs, id == self.id() ? startedWallMs : 0))));
    listedWallMs = services.node().wallMs();
    staleAtMs = services.loop().nowMs() + FRESH_MS;
  }
}
