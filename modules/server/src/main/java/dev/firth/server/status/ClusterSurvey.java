package dev.firth.server.status;

import static java.util.Comparator.comparing;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.summingLong;
import static java.util.stream.Collectors.toSet;

import dev.firth.cluster.Member;
import dev.firth.node.Node;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Json;
import dev.firth.runtime.Loop;
import dev.firth.runtime.Peers;
import dev.firth.server.ingest.Senders;
import dev.firth.server.ingest.WriteStats.Refused;
import dev.firth.server.status.ClusterStatus.Bucket;
import dev.firth.server.status.ClusterStatus.Damage;
import dev.firth.server.status.ClusterStatus.Handoff;
import dev.firth.server.status.ClusterStatus.Table;
import dev.firth.server.status.NodeReports.Detail;
import dev.firth.server.status.NodeReports.DetailQuestion;
import dev.firth.server.status.NodeReports.Summary;
import dev.firth.server.status.NodeReports.SummaryQuestion;
import dev.firth.server.status.Unfinished.Work;
import dev.firth.wire.TableName;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Gathers a {@link ClusterStatus}, only when somebody asks, and at a cost that does not grow with
 * the cluster: it asks one page of nodes for their tables, and then for the detail of a few. Used
 * on the loop.
 */
public final class ClusterSurvey {
  static final long PATIENCE_MS = 1_000;
  private static final int NODES = 64;
  private static final int TABLES = 20;
  private static final int HANDOFFS = 20;
  private static final int REFUSALS = 20;

  /** Of senders, groups and imports. */
  private static final int WORST = 10;

  /** The nodes that are asked, among all of the roster's incarnations. */
  private record Page(List<Member> roster, int nodeCount, int from, List<Member> nodes) {
    boolean hasEveryNode() {
      return nodes.size() == nodeCount;
    }

    /** A node that has been restarted cannot answer for its earlier incarnation. */
    boolean hasUnaskedIncarnation() {
      Set<String> urls = nodes.stream().map(Member::url).collect(toSet());
      return roster.stream()
          .anyMatch(member -> urls.contains(member.url()) && !nodes.contains(member));
    }

    Set<String> namesOnOtherPages() {
      Set<String> names = new HashSet<>();
      roster.forEach(member -> names.add(member.name()));
      nodes.forEach(member -> names.remove(member.name()));
      return names;
    }
  }

  private final Peers peers;
  private final Node node;
  private final NodeReports own;
  private final Polled<TableName> catalog;
  private final Unfinished unfinished;
  private final FailedNodes failures;

  public ClusterSurvey(Loop loop, Peers peers, Node node, NodeReports own, Unfinished unfinished) {
    this.unfinished = unfinished;
    this.peers = peers;
    this.node = node;
    this.own = own;
    catalog = new Polled<>(loop, node::tables);
    failures = new FailedNodes(loop, node.storage());
  }

  public CompletableFuture<ClusterStatus> take(int from, String filter) {
    List<Member> roster = own.members();
    List<Member> all = inPageOrder(roster, own.latest().self());
    Page page = new Page(roster, all.size(), from, all.stream().skip(from).limit(NODES).toList());
    CompletableFuture<Work> work = unfinished.get().thenApply(found -> found.matching(filter));
    return Futures.both(
        askAll(
                page.nodes().stream().map(Member::url).toList(),
                NodeReports.SUMMARY,
                new SummaryQuestion(filter),
                Summary.class)
            .thenApply(ClusterSurvey::withoutLostBuckets),
        catalog.get(),
        (summaries, names) ->
            work.thenCompose(
                left ->
                    complete(
                        page,
                        summaries,
                        tables(summaries, names.orElse(List.of()), filter),
                        names.isPresent(),
                        left)));
  }

  /** A node that was paused, or is cut off from the store, hears of its takeover last. */
  private static List<Summary> withoutLostBuckets(List<Summary> summaries) {
    Set<String> gone =
        all(summaries, Summary::departures).map(one -> one.member().url()).collect(toSet());
    return summaries.stream()
        .map(
            one ->
                gone.contains(one.node().url()) && !one.node().state().equals(NodeReports.READY)
                    ? one.takenOver()
                    : one)
        .toList();
  }

  /** Two incarnations may share an address for a moment, and only one of them can answer. */
  static List<Member> inPageOrder(List<Member> members, Member self) {
    Map<String, Member> byUrl = new LinkedHashMap<>();
    members.forEach(member -> byUrl.put(member.url(), member));
    byUrl.put(self.url(), self);
    return byUrl.values().stream()
        .sorted(comparing((Member member) -> member.name().length()).thenComparing(Member::name))
        .toList();
  }

  private CompletableFuture<ClusterStatus> complete(
      Page page, List<Summary> summaries, List<TableLoad> tables, boolean catalogRead, Work work) {
    Map<String, Integer> cells = new HashMap<>();
    int number = 0;
    for (List<String> cell : node.placement().cells()) {
      number++;
      for (String url : cell) {
        cells.put(url, number);
      }
    }
    List<ClusterStatus.Node> nodes =
        page.nodes().stream()
            .map(member -> stateOf(member, summaries).in(cells.get(member.url())))
            .toList();
    boolean complete =
        !page.hasUnaskedIncarnation()
            && nodes.stream().allMatch(one -> one.state().equals(NodeReports.READY));
    List<Refused> refusals = refusals(summaries);
    List<Senders.Entry> largest = worstFirst(all(summaries, Summary::largestSenders));
    List<Senders.Entry> refused = worstFirst(all(summaries, Summary::refusedSenders));
    return detailed(
            tables.stream().limit(TABLES).toList(),
            page,
            summaries,
            complete && page.hasEveryNode())
        .thenCombine(
            failures.among(
                all(summaries, Summary::departures).toList(),
                Stream.concat(page.roster().stream(), page.nodes().stream()).toList()),
            (shown, failed) ->
                new ClusterStatus(
                    own.latest().self().name(),
                    node.wallMs(),
                    node.storage().uri(""),
                    page.nodeCount(),
                    page.from(),
                    nodes,
                    failed,
                    complete,
                    tables.size(),
                    (int)
                        tables.stream().filter(one -> one.lagMs() >= TableLoad.LAGGING_MS).count(),
                    catalogRead,
                    shown,
                    History.STEP_MS,
                    all(summaries, Summary::handoffs)
                        .sorted(comparing(Handoff::atMs).reversed())
                        .limit(HANDOFFS)
                        .toList(),
                    (int) all(summaries, Summary::handoffs).count(),
                    damage(summaries),
                    toShow(refusals, shown),
                    refusals.size(),
                    node.placement().nodesNeeded(),
                    largest.stream().limit(WORST).toList(),
                    largest.size(),
                    refused.stream().limit(WORST).toList(),
                    refused.size(),
                    work.groupsRead(),
                    work.groups().stream().limit(WORST).toList(),
                    work.groups().size(),
                    work.imports().stream().limit(WORST).toList(),
                    work.imports().size()));
  }

  private static ClusterStatus.Node stateOf(Member member, List<Summary> summaries) {
    return summaries.stream()
        .map(Summary::node)
        .filter(answer -> answer.url().equals(member.url()))
        .findAny()
        .orElseGet(
            () ->
                new ClusterStatus.Node(
                    member.name(), member.url(), ClusterStatus.Node.UNREACHABLE, null, null, null));
  }

  /** Every table that matches, the most interesting first. */
  private static List<TableLoad> tables(
      List<Summary> summaries, List<TableName> names, String filter) {
    Map<String, TableLoad> tables = new HashMap<>();
    all(summaries, Summary::tables)
        .forEach(part -> tables.merge(part.name(), part, TableLoad::plus));
    names.stream()
        .map(TableName::toString)
        .filter(name -> TableLoad.matches(name, filter))
        .forEach(name -> tables.computeIfAbsent(name, TableLoad::none));
    Map<String, Long> recent = new HashMap<>();
    summaries.forEach(
        summary ->
            summary.recentRates().forEach((name, rate) -> recent.merge(name, rate, Math::max)));
    return tables.values().stream().sorted(TableLoad.byInterest(recent)).toList();
  }

  private CompletableFuture<List<Table>> detailed(
      List<TableLoad> shown, Page page, List<Summary> summaries, boolean allAnswered) {
    // The samples of the latest step may still be on their way.
    long lastStep = (node.wallMs() - History.STEP_MS / 2) / History.STEP_MS;
    DetailQuestion question =
        new DetailQuestion(
            shown.stream().map(TableLoad::name).collect(toSet()),
            summaries.stream().map(Summary::source).collect(toSet()),
            lastStep);
    Set<String> owners =
        summaries.stream()
            .filter(one -> !one.tables().isEmpty())
            .map(one -> one.node().name())
            .collect(toSet());
    Set<String> elsewhere = page.namesOnOtherPages();
    return askAll(
            summaries.stream().map(summary -> summary.node().url()).toList(),
            NodeReports.DETAIL,
            question,
            Detail.class)
        .thenApply(
            details ->
                shown.stream()
                    .map(load -> tableOf(load, details, owners, elsewhere, allAnswered))
                    .toList());
  }

  private static Table tableOf(
      TableLoad load,
      List<Detail> details,
      Set<String> owners,
      Set<String> elsewhere,
      boolean allAnswered) {
    List<Bucket> buckets =
        all(details, detail -> detail.buckets().getOrDefault(load.name(), List.of()))
            .filter(bucket -> owners.contains(bucket.node()))
            .toList();
    History.Chart chart =
        History.chart(
            all(details, Detail::series)
                .filter(
                    series ->
                        series.table().equals(load.name())
                            && !elsewhere.contains(series.source().node()))
                .toList(),
            (int)
                buckets.stream()
                    .filter(bucket -> bucket.epoch() > 1)
                    .map(Bucket::bucket)
                    .distinct()
                    .count());
    boolean complete = allAnswered || load.owned() >= Math.max(1, load.bucketCount());
    return new Table(
        load.name(),
        load.bucketCount(),
        complete,
        load.bytesPerSecond(),
        load.lagMs(),
        load.lateBecause(),
        chart.bytesPerSecond(),
        chart.lagMs(),
        buckets);
  }

  private static List<Damage> damage(List<Summary> summaries) {
    Map<String, Damage> distinct = new TreeMap<>();
    all(summaries, Summary::damage)
        .forEach(d -> distinct.putIfAbsent(d.object() + " " + d.table(), d));
    return List.copyOf(distinct.values());
  }

  /** A sender may write to several nodes. */
  private static List<Senders.Entry> worstFirst(Stream<Senders.Entry> parts) {
    return parts
        .collect(groupingBy(Senders.Entry::sender, summingLong(Senders.Entry::amount)))
        .entrySet()
        .stream()
        .map(sum -> new Senders.Entry(sum.getKey(), sum.getValue()))
        .sorted(comparing(Senders.Entry::amount).reversed().thenComparing(Senders.Entry::sender))
        .toList();
  }

  private List<Refused> refusals(List<Summary> summaries) {
    Map<String, Refused> sums = new HashMap<>();
    all(summaries, Summary::refusals)
        .forEach(one -> sums.merge(one.code() + " " + one.table(), one, Refused::plus));
    return sums.values().stream().sorted(NodeReports.byUrgency(node.wallMs())).toList();
  }

  /** The most urgent, and those of the tables on show. */
  private static List<Refused> toShow(List<Refused> all, List<Table> tables) {
    Set<String> names = tables.stream().map(Table::name).collect(toSet());
    return Stream.concat(
            all.stream().limit(REFUSALS),
            all.stream().skip(REFUSALS).filter(one -> names.contains(one.table())))
        .toList();
  }

  private static <A, T> Stream<T> all(List<A> answers, Function<A, List<T>> part) {
    return answers.stream().flatMap(answer -> part.apply(answer).stream());
  }

  /** The answers of the nodes that give one in time. */
  private <T> CompletableFuture<List<T>> askAll(
      List<String> urls, String operation, Object question, Class<T> type) {
    byte[] request = Json.write(question);
    return Futures.map(
            urls,
            url ->
                peers
                    .call(url, operation, request, PATIENCE_MS)
                    .thenApply(bytes -> List.of(Json.read(bytes, type)))
                    .exceptionally(_ -> List.of()))
        .thenApply(answers -> all(answers, Function.identity()).toList());
  }
}
