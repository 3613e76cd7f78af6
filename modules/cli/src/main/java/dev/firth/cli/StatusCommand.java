package dev.firth.cli;

import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import dev.firth.client.Api;
import dev.firth.client.FirthClient;
import dev.firth.runtime.Json;
import dev.firth.server.status.ClusterStatus;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.Function;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code firth status}. */
@Command(
    name = "status",
    description =
        "Shows trouble, the nodes, the busiest tables and senders, groups' lags, open imports and handoffs.",
    footer = {"", "Example:", "  firth status --filter fleet. --json"})
final class StatusCommand implements Callable<Integer> {
  @Option(
      names = "--filter",
      paramLabel = "TEXT",
      description = "Only tables whose names hold this.")
  String filter = "";

  @Option(names = "--from", paramLabel = "N", description = "Skip N nodes. At most 64 are asked.")
  int from;

  @Mixin NodeOptions node = new NodeOptions();
  @Mixin Output output = new Output();

  @Override
  public Integer call() throws IOException {
    if (from < 0) {
      throw new IllegalArgumentException("--from cannot be negative");
    }
    try (FirthClient client = FirthClient.connect(node.settings())) {
      var answer = client.api().get("/api/cluster?from=" + from + "&filter=" + Api.segment(filter));
      ClusterStatus status = Json.MAPPER.treeToValue(answer, ClusterStatus.class);
      output.print(answer, () -> describe(status));
    }
    return 0;
  }

  static String describe(ClusterStatus status) {
    if (status.largestSenders() == null) {
      throw new IllegalArgumentException(
          "The nodes run release 0.5.0 or earlier. Use that release's command, or give --json.");
    }
    return (outages(status)
            + damage(status)
            + lateTables(status)
            + refusals(status)
            + nodes(status)
            + tables(status)
            + senders(status)
            + unfinished(status)
            + handoffs(status))
        .stripTrailing();
  }

  private static String damage(ClusterStatus status) {
    return columns(
        List.of("DAMAGED OBJECT", "TABLE", "SEEN BY", "PROBLEM"),
        status.damage(),
        status.damage().size(),
        d -> List.of(d.object(), requireNonNullElse(d.table(), "-"), d.node(), d.problem()));
  }

  private static String lateTables(ClusterStatus status) {
    List<List<?>> rows = new ArrayList<>();
    for (ClusterStatus.Table table : status.tables()) {
      if (table.lateBecause() instanceof String reason) {
        rows.add(
            List.of(
                table.name(), Units.seconds(table.oldestInvisibleMs()), Output.printable(reason)));
      }
    }
    return columns(List.of("LATE TABLE", "FOR", "REASON"), rows, rows.size(), row -> row);
  }

  private static String outages(ClusterStatus status) {
    List<List<?>> rows = new ArrayList<>();
    for (ClusterStatus.Node node : status.nodes()) {
      if (node.storeOutage() instanceof ClusterStatus.StoreOutage outage) {
        rows.add(
            List.of(
                status.store(), node.name(), Units.seconds(outage.durationMs()), outage.reason()));
      }
    }
    return columns(
        List.of("FAILING STORE", "SEEN BY", "FOR", "REASON"), rows, rows.size(), row -> row);
  }

  private static String refusals(ClusterStatus status) {
    return columns(
        List.of("REFUSED WRITES", "TABLE", "CODE", "LATEST", "REASON"),
        status.refusals(),
        status.refusalCount(),
        r ->
            Stream.of(
                    r.count(),
                    r.table().isEmpty() ? "-" : r.table(),
                    r.code(),
                    Instant.ofEpochMilli(r.atMs()),
                    r.message())
                .map(cell -> Output.printable(cell.toString()))
                .toList());
  }

  private static String nodes(ClusterStatus status) {
    return columns(
            List.of("FAILED NODE", "URL", "SINCE"),
            status.failed(),
            status.failed().size(),
            n -> List.of(n.name(), n.url(), Instant.ofEpochMilli(n.atMs())))
        + columns(
            List.of(
                "NODE",
                "URL",
                "STATE",
                "BUCKETS",
                "MB/S",
                "CORES",
                "FULL",
                "OLDEST INVISIBLE",
                "CELL"),
            status.nodes(),
            status.nodeCount(),
            StatusCommand::cellsOf)
        + (status.nodesNeeded() == 0
            ? ""
            : "Nodes that the load needs: " + status.nodesNeeded() + "\n\n");
  }

  private static List<?> cellsOf(ClusterStatus.Node node) {
    return !node.state().equals(ClusterStatus.Node.UNREACHABLE)
            && node.load() instanceof ClusterStatus.Load load
        ? List.of(
            node.name(),
            node.url(),
            node.state(),
            load.buckets(),
            Units.megabytes(load.bytesPerSecond()),
            load.cores(),
            Math.round(100 * load.fullness()) + "%",
            Units.seconds(load.oldestInvisibleMs()),
            cellOf(node))
        : List.of(node.name(), node.url(), node.state(), "?", "?", "?", "?", "?", cellOf(node));
  }

  private static String cellOf(ClusterStatus.Node node) {
    return Objects.toString(node.cell(), "spare");
  }

  private static String cellsOf(ClusterStatus.Table table, ClusterStatus status) {
    Set<String> owners = table.buckets().stream().map(ClusterStatus.Bucket::node).collect(toSet());
    return status.nodes().stream()
        .filter(node -> owners.contains(node.name()))
        .map(StatusCommand::cellOf)
        .distinct()
        .sorted()
        .collect(joining(","));
  }

  private static String senders(ClusterStatus status) {
    return columns(
            List.of("LARGEST SENDER", "MB/S"),
            status.largestSenders(),
            status.senderCount(),
            s -> List.of(Output.printable(s.sender()), Units.megabytes(s.amount())))
        + columns(
            List.of("MOST REFUSED SENDER", "WRITES LATELY"),
            status.refusedSenders(),
            status.refusedSenderCount(),
            s -> List.of(Output.printable(s.sender()), s.amount()));
  }

  private static String unfinished(ClusterStatus status) {
    return columns(
            List.of("CONSUMER GROUP", "TABLE", "ROWS BEHIND"),
            status.groups(),
            status.groupCount(),
            g ->
                List.of(
                    Output.printable(g.group()),
                    g.table(),
                    (g.rowsWithoutOffset() > 0 ? (g.rows() - g.rowsWithoutOffset()) + " to " : "")
                        + g.rows()))
        + (status.groupsRead() ? "" : "The consumer groups have not been read yet\n\n")
        + columns(
            List.of("OPEN IMPORT", "TABLE", "SINCE"),
            status.openImports(),
            status.openImportCount(),
            i -> List.of(i.id(), i.table(), Instant.ofEpochMilli(i.plannedAtMs())));
  }

  private static String tables(ClusterStatus status) {
    return columns(
            List.of("TABLE", "BUCKETS", "OWNERS", "MB/S", "OLDEST INVISIBLE", "CELL"),
            status.tables(),
            status.tableCount(),
            t ->
                List.of(
                    t.name(),
                    t.bucketCount(),
                    t.buckets().stream().map(ClusterStatus.Bucket::node).distinct().count(),
                    (t.complete() ? "" : "at least ") + Units.megabytes(t.bytesPerSecond()),
                    (t.complete() ? "" : "at least ") + Units.seconds(t.oldestInvisibleMs()),
                    cellsOf(t, status)))
        + (status.laggingCount() > status.tables().size()
            ? status.laggingCount() + " tables lag\n\n"
            : "");
  }

  private static String handoffs(ClusterStatus status) {
    return columns(
        List.of("HANDOFF AT", "FROM", "BY", "BUCKETS", "TOOK", "CAUSE"),
        status.handoffs(),
        status.handoffCount(),
        h ->
            List.of(
                Instant.ofEpochMilli(h.atMs()),
                h.from(),
                h.by(),
                h.buckets(),
                Units.seconds(h.durationMs()),
                h.cause()));
  }

  private static <T> String columns(
      List<String> headings, List<T> items, int total, Function<T, List<?>> cells) {
    if (items.isEmpty()) {
      return "";
    }
    String text = Columns.align(headings, items.stream().<List<?>>map(cells).toList());
    return text + (total > items.size() ? "(" + items.size() + " of " + total + ")\n\n" : "\n");
  }
}
