package dev.firth.cli;

import static java.util.Objects.requireNonNullElse;

import dev.firth.client.Api;
import dev.firth.client.FirthClient;
import dev.firth.runtime.Json;
import dev.firth.server.status.ClusterStatus;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Function;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code firth status}. */
@Command(
    name = "status",
    description = "Shows damage, the nodes, the tables that lag or are busiest, and handoffs.",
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
      output.print(
          status,
          () ->
              (damage(status) + nodes(status) + tables(status) + handoffs(status)).stripTrailing());
    }
    return 0;
  }

  private static String damage(ClusterStatus status) {
    return columns(
        List.of("DAMAGED OBJECT", "TABLE", "SEEN BY", "PROBLEM"),
        status.damage(),
        status.damage().size(),
        d -> List.of(d.object(), requireNonNullElse(d.table(), "-"), d.node(), d.problem()));
  }

  private static String nodes(ClusterStatus status) {
    return columns(
        List.of("NODE", "URL", "STATE", "BUCKETS", "MB/S", "CORES", "OLDEST INVISIBLE"),
        status.nodes(),
        status.nodeCount(),
        n ->
            List.of(
                n.name(),
                n.url(),
                n.state(),
                n.buckets(),
                Units.megabytes(n.bytesPerSecond()),
                n.cores(),
                Units.seconds(n.oldestInvisibleMs())));
  }

  private static String tables(ClusterStatus status) {
    return columns(
        List.of("TABLE", "BUCKETS", "OWNERS", "MB/S", "OLDEST INVISIBLE"),
        status.tables(),
        status.tableCount(),
        t ->
            List.of(
                t.name(),
                t.bucketCount(),
                t.buckets().stream().map(ClusterStatus.Bucket::node).distinct().count(),
                Units.megabytes(t.bytesPerSecond()),
                Units.seconds(t.oldestInvisibleMs())));
  }

  private static String handoffs(ClusterStatus status) {
    return columns(
        List.of("HANDOFF AT", "FROM", "BY", "BUCKETS", "TOOK", "CAUSE"),
        status.handoffs(),
        status.handoffs().size(),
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
