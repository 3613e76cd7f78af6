package dev.firth.server.status;

import static java.util.Comparator.comparing;

import dev.firth.cluster.Member;
import dev.firth.cluster.NodeStatus;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Json;
import dev.firth.runtime.Peers;
import dev.firth.server.status.ClusterStatus.Damage;
import dev.firth.server.status.ClusterStatus.Handoff;
import dev.firth.server.status.ClusterStatus.Node;
import dev.firth.server.status.ClusterStatus.Table;
import dev.firth.server.status.NodeReports.Detail;
import dev.firth.server.status.NodeReports.Question;
import dev.firth.server.status.NodeReports.Summary;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongBinaryOperator;
import java.util.stream.Stream;

/**
 * Gathers a {@link ClusterStatus}, only when somebody asks, and at a cost that does not grow with
 * the cluster: it asks one page of nodes for their tables, and then for the detail of a few.
 */
public final class ClusterSurvey {
  private static final int NODES = 64;
  private static final int TABLES = 20;
  private static final int HANDOFFS = 20;
  private static final long PATIENCE_MS = 1_000;
  private static final String UNREACHABLE = "unreachable";

  private final Peers peers;

  public ClusterSurvey(Peers peers) {
    this.peers = peers;
  }

  public CompletableFuture<ClusterStatus> take(NodeStatus own, int from, String filter) {
    List<Member> all = distinctNodes(own);
    return Futures.map(all.stream().skip(from).limit(NODES).toList(), node -> summary(node, filter))
        .thenCompose(summaries -> complete(own.self().name(), all.size(), from, summaries));
  }

  private CompletableFuture<ClusterStatus> complete(
      String self, int nodeCount, int from, List<Summary> summaries) {
    List<Node> nodes = summaries.stream().map(Summary::node).toList();
    List<Table> tables = merge(summaries.stream().flatMap(summary -> summary.tables().stream()));
    List<Table> shown = tables.stream().sorted(NodeReports.BY_INTEREST).limit(TABLES).toList();
    List<Handoff> handoffs =
        summaries.stream()
            .flatMap(summary -> summary.handoffs().stream())
            .sorted(comparing(Handoff::atMs).reversed())
            .limit(HANDOFFS)
            .toList();
    return details(shown, nodes)
        .thenApply(details -> merge(Stream.concat(shown.stream(), details)))
        .thenApply(
            full ->
                new ClusterStatus(
                    self,
                    nodeCount,
                    from,
                    nodes,
                    tables.size(),
                    full,
                    History.STEP_MS,
                    handoffs,
                    damage(summaries)));
  }

  private static List<Damage> damage(List<Summary> summaries) {
    Map<String, Damage> distinct = new TreeMap<>();
    for (Summary summary : summaries) {
      summary.damage().forEach(d -> distinct.putIfAbsent(d.object() + " " + d.table(), d));
    }
    return List.copyOf(distinct.values());
  }

  /** Two incarnations may share an address for a moment, and only one of them can answer. */
  private static List<Member> distinctNodes(NodeStatus own) {
    Map<String, Member> byUrl = new LinkedHashMap<>();
    own.members().forEach(member -> byUrl.put(member.url(), member));
    byUrl.put(own.self().url(), own.self());
    return byUrl.values().stream()
        .sorted(comparing((Member member) -> member.name().length()).thenComparing(Member::name))
        .toList();
  }

  private CompletableFuture<Summary> summary(Member node, String filter) {
    Node silent = new Node(node.name(), node.url(), UNREACHABLE, 0, 0, 0, 0, 0);
    return ask(node.url(), NodeReports.SUMMARY, new Question(filter, List.of()), Summary.class)
        .exceptionally(_ -> new Summary(silent, List.of(), List.of(), List.of()));
  }

  private CompletableFuture<Stream<Table>> details(List<Table> shown, List<Node> nodes) {
    Question question = new Question("", shown.stream().map(Table::name).toList());
    return Futures.map(
            nodes.stream().filter(node -> !node.state().equals(UNREACHABLE)).toList(),
            node ->
                ask(node.url(), NodeReports.DETAIL, question, Detail.class)
                    .exceptionally(_ -> new Detail(List.of())))
        .thenApply(details -> details.stream().flatMap(detail -> detail.tables().stream()));
  }

  private <T> CompletableFuture<T> ask(
      String url, String operation, Question question, Class<T> type) {
    return peers
        .call(url, operation, Json.write(question), PATIENCE_MS)
        .thenApply(bytes -> Json.read(bytes, type));
  }

  private static List<Table> merge(Stream<Table> parts) {
    Map<String, Table> tables = new LinkedHashMap<>();
    parts.forEachOrdered(part -> tables.merge(part.name(), part, ClusterSurvey::add));
    return List.copyOf(tables.values());
  }

  private static Table add(Table a, Table b) {
    return new Table(
        a.name(),
        Math.max(a.bucketCount(), b.bucketCount()),
        a.bytesPerSecond() + b.bytesPerSecond(),
        Math.max(a.oldestInvisibleMs(), b.oldestInvisibleMs()),
        combine(a.rateHistory(), b.rateHistory(), Long::sum),
        combine(a.lagHistory(), b.lagHistory(), Math::max),
        Stream.concat(a.buckets().stream(), b.buckets().stream()).toList());
  }

  /** {@code a} is empty, or as long as {@code b}. */
  private static List<Long> combine(List<Long> a, List<Long> b, LongBinaryOperator operator) {
    List<Long> result = new ArrayList<>(b);
    for (int i = 0; i < a.size(); i++) {
      result.set(i, operator.applyAsLong(a.get(i), b.get(i)));
    }
    return result;
  }
}
