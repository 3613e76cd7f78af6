package dev.firth.server.status;

import static java.util.Objects.requireNonNullElse;

import dev.firth.cluster.NodeStatus;
import dev.firth.cluster.NodeStatus.Compaction;
import dev.firth.node.Node;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Histogram;
import dev.firth.runtime.Loop;
import dev.firth.runtime.api.ApiResponse;
import dev.firth.server.ServerSettings;
import dev.firth.server.auth.ReloadedFiles;
import dev.firth.server.ingest.Intake;
import dev.firth.server.ingest.WriteStats;
import dev.firth.server.net.Connections;
import dev.firth.server.net.Tls;
import dev.firth.wire.ErrorCode;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.instrumentation.jvm.JvmGarbageCollectorMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmMemoryMetrics;
import io.prometheus.metrics.instrumentation.jvm.ProcessMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.Labels;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;

/** A node's figures in Prometheus's format. Any thread may call. */
public final class Metrics {
  /** Each label value is a series, and a store that has been emptied has thousands of findings. */
  private static final int NAMED_DAMAGE = 100;

  private final Loop loop;
  private final Node node;
  private final ServerSettings settings;
  private final Intake intake;
  private final Connections connections;
  private final StoreMeter store;
  private final List<Consumer<Exposition>> added = new CopyOnWriteArrayList<>();

  public Metrics(
      Loop loop,
      Node node,
      ServerSettings settings,
      Intake intake,
      Connections connections,
      StoreMeter store) {
    this.loop = loop;
    this.node = node;
    this.settings = settings;
    this.intake = intake;
    this.connections = connections;
    this.store = store;
  }

  /** Shows another module's counts, each with its key as the value of one label. */
  public void addCounter(String name, String help, String label, Map<String, LongAdder> counts) {
    added.add(
        out -> {
          Map<Labels, Long> values = new HashMap<>();
          counts.forEach((key, count) -> values.put(Labels.of(label, key), count.sum()));
          out.counter(name, help, values);
        });
  }

  /** Reads the node's state on its loop, and writes the text on {@code io}. */
  public CompletableFuture<ApiResponse> scrape(Executor io) {
    return Futures.both(
        Futures.callOn(loop, node::status),
        Futures.callOn(loop, node::fullness),
        (status, fullness) -> Futures.callOn(io, () -> render(status, fullness)));
  }

  private ApiResponse render(NodeStatus status, double fullness) throws IOException {
    Exposition out = new Exposition();
    addNode(out, status, fullness);
    addWrites(out, status);
    addTables(out, status);
    addStore(out, status);
    addSecurity(out);
    added.forEach(counter -> counter.accept(out));
    return new ApiResponse(
        200,
        Map.of("content-type", PrometheusTextFormatWriter.CONTENT_TYPE),
        out.textWith(Jvm.REGISTRY.scrape()));
  }

  private void addNode(Exposition out, NodeStatus status, double fullness) {
    out.gauge("ready", "1 if the node has joined and is not draining.", status.ready() ? 1 : 0);
    out.gauge("members", "Nodes that this node knows of.", status.members().size());
    out.gauge(
        "fullness",
        "The part of its CPU that the node needs, or 1 while it holds senders back.",
        fullness);
    out.gauge("buffered_bytes", "Rows that are not yet in a file.", status.bufferedBytes());
    out.gauge("buffered_limit_bytes", "The memory for those rows.", settings.node().bufferBytes());
    out.gauge("body_bytes", "Requests that are held in memory.", intake.budget().used());
    out.gauge("body_limit_bytes", "The memory for those requests.", intake.budget().limit());
    out.gauge("connections", "Clients' open connections.", connections.open());
    out.gauge(
        "connections_fullness",
        "How near they are to their limit, from 0 to 1.",
        connections.fullness());
    status
        .counters()
        .forEach(
            (name, value) ->
                out.counter(
                    name.replaceAll("\\W", "_"),
                    "Since the process started: " + name.replace('_', ' ') + ".",
                    Map.of(Labels.EMPTY, value)));
  }

  private void addWrites(Exposition out, NodeStatus status) {
    out.gauge(
        "oldest_invisible_write_seconds",
        "Age of this node's oldest acknowledged write that is in no committed version.",
        status.oldestInvisibleMs() / 1e3);
    out.histogram(
        "write_ack_seconds",
        "From reading a client's write to acknowledging it.",
        Map.of(Labels.EMPTY, intake.stats().ackTimes()));
    out.histogram(
        "write_visible_seconds",
        "From acknowledging the oldest write of a flush or a rescue to its commit.",
        Map.of(Labels.EMPTY, node.visibleTimes()));
    Map<Labels, Long> refusals = new HashMap<>();
    refusals.put(
        Labels.of(
            "table",
            WriteStats.NO_TABLE,
            "code",
            ErrorCode.UNAUTHENTICATED.text(),
            "retry",
            "false"),
        0L);
    intake
        .stats()
        .refusals()
        .forEach(
            one ->
                refusals.put(
                    Labels.of(
                        "table",
                        one.table(),
                        "code",
                        one.code(),
                        "retry",
                        String.valueOf(one.retry())),
                    one.count()));
    out.counter("refused_writes", "Refusals that this node gave to clients' writes.", refusals);
    Map<Labels, Long> rescued = new HashMap<>();
    rescued.put(Labels.of("table", WriteStats.NO_TABLE), 0L);
    intake
        .stats()
        .rescuedRows()
        .forEach((table, rows) -> rescued.put(Labels.of("table", table), rows));
    out.counter("rescued_rows", "Bad rows that were sent to this node, and kept.", rescued);
  }

  private static void addTables(Exposition out, NodeStatus status) {
    out.gauge(
        "table_oldest_invisible_write_seconds",
        "Age of a table's oldest such write on this node.",
        perTable(status, table -> table.lagMs() / 1e3));
    out.gauge(
        "table_bytes_per_second",
        "Rows accepted by this node's buckets of a table.",
        perTable(status, table -> (double) table.bytesPerSecond()));
    out.gauge(
        "table_owned_buckets",
        "A table's buckets that this node owns.",
        perTable(status, TableLoad::owned));
    out.gauge(
        "compaction_backlog_files",
        "A table's files that wait to be merged.",
        backlog(status, Compaction::files));
    out.gauge("compaction_backlog_bytes", "Their size.", backlog(status, Compaction::bytes));
    out.gauge(
        "compaction_backlog_unseen_manifests",
        "Manifests that may list more of them, and have yet to be looked at.",
        backlog(status, Compaction::unseenManifests));
  }

  private void addStore(Exposition out, NodeStatus status) {
    Map<Labels, Long> requests = new HashMap<>();
    Map<Labels, Histogram> times = new HashMap<>();
    store
        .operations()
        .forEach(
            (name, operation) -> {
              Labels labels = Labels.of("operation", name);
              times.put(labels, operation.times);
              operation.outcomes.forEach(
                  (outcome, count) ->
                      requests.put(
                          labels.add("outcome", outcome.name().toLowerCase(Locale.ROOT)),
                          count.sum()));
            });
    out.counter("store_requests", "Requests to the store, with each retry.", requests);
    out.histogram("store_request_seconds", "How long they took.", times);
    out.gauge(
        "store_outage_seconds",
        "For how long reads, or else writes, have been tried without success.",
        store.outageMs() / 1e3);

    Map<Labels, Integer> damage = new HashMap<>();
    status.damage().stream()
        .limit(NAMED_DAMAGE)
        .forEach(
            d ->
                damage.put(
                    Labels.of("object", d.object(), "table", requireNonNullElse(d.table(), "")),
                    1));
    out.gauge(
        "damaged_objects",
        "1 for each damaged object, with the table that it stops, if known.",
        damage.isEmpty() ? Map.of(Labels.EMPTY, 0) : damage);
  }

  private void addSecurity(Exposition out) {
    out.gauge(
        "certificate_expiry_timestamp_seconds",
        "When the certificate that the node serves expires. Infinite without TLS.",
        settings.tls() instanceof Tls tls
            ? (double) tls.expiry().getEpochSecond()
            : Double.POSITIVE_INFINITY);
    out.gauge(
        "reload_failing",
        "1 while the files of the certificate or of the token keys cannot be used.",
        settings.reloadedFiles().stream().anyMatch(ReloadedFiles::isFailing) ? 1 : 0);
  }

  /** A dropped table and its successor may share a name for a moment, and labels must be unique. */
  private static Map<Labels, Double> perTable(
      NodeStatus status, ToDoubleFunction<TableLoad> measure) {
    Map<Labels, Double> values = new HashMap<>();
    status
        .tables()
        .forEach(
            table ->
                values.merge(
                    Labels.of("table", table.name()),
                    measure.applyAsDouble(TableLoad.of(table)),
                    Math::max));
    return values;
  }

  /** Owners report 0, so that a new table has a series before the node that tends it finds it. */
  private static Map<Labels, Double> backlog(
      NodeStatus status, ToLongFunction<Compaction> measure) {
    Map<Labels, Double> values = perTable(status, _ -> 0);
    status
        .compaction()
        .forEach(
            table ->
                values.put(Labels.of("table", table.table()), (double) measure.applyAsLong(table)));
    return values;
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
