package dev.firth.server.status;

import static java.util.Objects.requireNonNullElse;

import dev.firth.cluster.NodeStatus;
import dev.firth.cluster.NodeStatus.Compaction;
import dev.firth.runtime.api.ApiResponse;
import dev.firth.server.net.BodyBudget;
import dev.firth.server.net.Connections;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.instrumentation.jvm.JvmGarbageCollectorMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmMemoryMetrics;
import io.prometheus.metrics.instrumentation.jvm.ProcessMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;

/** A node's status in Prometheus's format. Any thread may call. */
public final class Metrics {
  private static final String PREFIX = "firth_";

  /** Each label value is a series, and a store that has been emptied has thousands of findings. */
  private static final int NAMED_DAMAGE = 100;

  private final BodyBudget bodies;
  private final Connections connections;

  public Metrics(BodyBudget bodies, Connections connections) {
    this.connections = connections;
    this.bodies = bodies;
  }

  public ApiResponse render(NodeStatus status) throws IOException {
    List<MetricSnapshot> all = new ArrayList<>(gauges(status));
    status.counters().forEach((name, value) -> all.add(counter(name, value)));
    Jvm.REGISTRY.scrape().forEach(all::add);
    ByteArrayOutputStream text = new ByteArrayOutputStream();
    PrometheusTextFormatWriter.create().write(text, new MetricSnapshots(all));
    return new ApiResponse(
        200, Map.of("content-type", PrometheusTextFormatWriter.CONTENT_TYPE), text.toByteArray());
  }

  private List<MetricSnapshot> gauges(NodeStatus status) {
    return List.of(
        gauge(
            "oldest_invisible_write_seconds",
            "Age of this node's oldest acknowledged write that is in no committed version.",
            (double) status.oldestInvisibleMs() / 1000),
        gauge("ready", "1 if the node has joined and is not draining.", status.ready() ? 1 : 0),
        gauge("members", "Nodes that this node knows of.", status.members().size()),
        gauge(
            "buffered_bytes", "Rows that are not yet in a file.", (double) status.bufferedBytes()),
        gauge("body_bytes", "Requests that are held in memory.", (double) bodies.used()),
        gauge("connections", "Clients' open connections.", (double) connections.open()),
        gauge(
            "connections_fullness",
            "How near they are to their limit, from 0 to 1.",
            connections.fullness()),
        damage(status),
        perTable(
            "table_oldest_invisible_write_seconds",
            "Age of a table's oldest such write on this node.",
            status,
            table -> (double) table.oldestInvisibleMs() / 1000),
        perTable(
            "table_bytes_per_second",
            "Rows accepted by this node's buckets of a table.",
            status,
            table -> (double) History.rateOf(table)),
        perTable(
            "table_owned_buckets",
            "A table's buckets that this node owns.",
            status,
            table -> table.owned().size()),
        backlog("files", "A table's files that wait to be merged.", status, Compaction::files),
        backlog("bytes", "Their size.", status, Compaction::bytes),
        backlog(
            "unseen_manifests",
            "Manifests that may list more of them, and have yet to be looked at.",
            status,
            Compaction::unseenManifests));
  }

  private static MetricSnapshot backlog(
      String unit, String help, NodeStatus status, ToLongFunction<Compaction> measure) {
    // Owners report 0, so that a new table has a series before the node that tends it finds it.
    Map<String, Double> values = new TreeMap<>();
    status.tables().forEach(table -> values.put(table.name(), 0.0));
    status
        .compaction()
        .forEach(table -> values.put(table.table(), (double) measure.applyAsLong(table)));
    return byTable("compaction_backlog_" + unit, help, values);
  }

  private static MetricSnapshot gauge(String name, String help, double value) {
    return GaugeSnapshot.builder()
        .name(PREFIX + name)
        .help(help)
        .dataPoint(point(value, Labels.EMPTY))
        .build();
  }

  private static MetricSnapshot perTable(
      String name, String help, NodeStatus status, ToDoubleFunction<NodeStatus.Table> measure) {
    // A dropped table and its successor may share a name for a moment, and labels must be unique.
    Map<String, Double> values = new TreeMap<>();
    status
        .tables()
        .forEach(table -> values.merge(table.name(), measure.applyAsDouble(table), Math::max));
    return byTable(name, help, values);
  }

  private static MetricSnapshot byTable(String name, String help, Map<String, Double> values) {
    GaugeSnapshot.Builder gauge = GaugeSnapshot.builder().name(PREFIX + name).help(help);
    values.forEach((table, value) -> gauge.dataPoint(point(value, Labels.of("table", table))));
    return gauge.build();
  }

  private static MetricSnapshot damage(NodeStatus status) {
    GaugeSnapshot.Builder gauge =
        GaugeSnapshot.builder()
            .name(PREFIX + "damaged_objects")
            .help("1 for each damaged object, with the table that it stops, if known.");
    if (status.damage().isEmpty()) {
      gauge.dataPoint(point(0, Labels.EMPTY));
    }
    status.damage().stream()
        .limit(NAMED_DAMAGE)
        .map(d -> Labels.of("object", d.object(), "table", requireNonNullElse(d.table(), "")))
        .forEach(labels -> gauge.dataPoint(point(1, labels)));
    return gauge.build();
  }

  private static GaugeDataPointSnapshot point(double value, Labels labels) {
    return GaugeDataPointSnapshot.builder().labels(labels).value(value).build();
  }

  private static MetricSnapshot counter(String name, long value) {
    return CounterSnapshot.builder()
        .name(PREFIX + name.replaceAll("\\W", "_"))
        .dataPoint(CounterDataPointSnapshot.builder().value((double) value).build())
        .build();
  }

  /** Loaded by the first scrape, so that it does not slow a node's start. */
  private static final class Jvm {
    static final PrometheusRegistry REGISTRY = new PrometheusRegistry();

    static {
      ProcessMetrics.builder().register(REGISTRY);
      JvmMemoryMetrics.builder().register(REGISTRY);
      JvmGarbageCollectorMetrics.builder().register(REGISTRY);
    }
  }
}
