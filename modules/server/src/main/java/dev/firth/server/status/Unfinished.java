package dev.firth.server.status;

import static java.util.Comparator.comparingLong;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.cluster.Member;
import dev.firth.cluster.membership.Rendezvous;
import dev.firth.imports.OpenImport;
import dev.firth.node.Node;
import dev.firth.runtime.Json;
import dev.firth.runtime.Loop;
import dev.firth.runtime.Peers;
import dev.firth.runtime.Timing;
import dev.firth.server.status.ClusterStatus.GroupLag;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** What clients have yet to finish: open imports, and the rows that groups have not consumed. */
public final class Unfinished {
  /** The oldest imports, and the groups that lag most, come first. */
  record Work(List<OpenImport> imports, List<GroupLag> groups, boolean groupsRead) {
    static final Work NONE = new Work(List.of(), List.of(), false);

    Work matching(String filter) {
      return new Work(
          imports.stream().filter(one -> TableLoad.matches(one.table(), filter)).toList(),
          groups.stream().filter(one -> TableLoad.matches(one.table(), filter)).toList(),
          groupsRead);
    }
  }

  private static final String LAGS = "status.groups";

  private final Peers peers;
  private final Node node;
  private final Polled<OpenImport> imports;
  private final Polled<GroupLag> groups;
  private Supplier<CompletableFuture<List<GroupLag>>> lags = this::askABroker;

  public Unfinished(Loop loop, Peers peers, Node node) {
    this.peers = peers;
    this.node = node;
    imports = new Polled<>(loop, node::openImports);
    groups = new Polled<>(loop, () -> lags.get());
  }

  /** Sets where groups are read from, on a node that has a Kafka port. Call it on the loop. */
  public void readGroupsBy(Supplier<CompletableFuture<List<GroupLag>>> source) {
    lags = source;
    peers.serve(LAGS, _ -> source.get().thenApply(Json::write));
  }

  private CompletableFuture<List<GroupLag>> askABroker() {
    List<Member> brokers =
        node.status().members().stream().filter(member -> member.kafka() != null).toList();
    List<Member> healthy = brokers.stream().filter(node.healthy()::contains).toList();
    if (brokers.isEmpty()) {
      return completedFuture(List.of());
    }
    Member asked = Rendezvous.choose(LAGS, healthy.isEmpty() ? brokers : healthy);
    return peers
        .call(asked.url(), LAGS, new byte[0], Timing.VISIBLE_MS)
        .thenApply(answer -> List.of(Json.read(answer, GroupLag[].class)));
  }

  /** Call it on the loop. What the store does not tell soon is left out. */
  CompletableFuture<Work> get() {
    return imports
        .get()
        .thenCombine(
            groups.get(),
            (open, behind) ->
                new Work(
                    sorted(open.orElse(List.of()), comparingLong(OpenImport::plannedAtMs)),
                    sorted(behind.orElse(List.of()), comparingLong(lag -> -lag.rows())),
                    behind.isPresent()));
  }

  private static <T> List<T> sorted(List<T> items, Comparator<T> order) {
    return items.stream().sorted(order).toList();
  }
}
