package dev.firth.server.status;

import static java.util.Comparator.comparing;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.sun.management.OperatingSystemMXBean;
import dev.firth.cluster.NodeStatus;
import dev.firth.runtime.Json;
import dev.firth.runtime.Loop;
import dev.firth.runtime.Peers;
import dev.firth.server.status.ClusterStatus.Bucket;
import dev.firth.server.status.ClusterStatus.Damage;
import dev.firth.server.status.ClusterStatus.Handoff;
import dev.firth.server.status.ClusterStatus.Table;
import java.lang.management.ManagementFactory;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;

/** This node's part of a {@link ClusterStatus}, which any node may ask for. Used on the loop. */
public final class NodeReports {
  static final String SUMMARY = "status.summary";
  static final String DETAIL = "status.detail";

  /** Half the promised 10 s. */
  private static final long LAGGING_MS = 5_000;

  private static final long REUSED_MS = 100;
  private static final int SUMMARY_TABLES = 1_000;

  /** Tables that lag come first, and then the busiest. */
  static final Comparator<Table> BY_INTEREST =
      comparing((Table table) -> table.oldestInvisibleMs() < LAGGING_MS)
          .thenComparingLong(table -> -table.bytesPerSecond())
          .thenComparing(Table::name);

  /** A summary covers the tables whose names hold {@code filter}; a detail, those named. */
  record Question(String filter, List<String> tables) {}

  /** Its tables have no histories and no buckets. */
  record Summary(
      ClusterStatus.Node node, List<Table> tables, List<Handoff> handoffs, List<Damage> damage) {}

  /** Its tables have only histories and buckets. */
  record Detail(List<Table> tables) {}

  private final Loop loop;
  private final Supplier<NodeStatus> source;
  private final History history = new History();
  private final OperatingSystemMXBean system =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
  private NodeStatus latest;
  private long latestAtMs;
  private long cpuNs;
  private long cpuAtNs = System.nanoTime();
  private double cores;

  public NodeReports(Loop loop, Peers peers, Supplier<NodeStatus> source) {
    this.loop = loop;
    this.source = source;
    latest = source.get();
    cpuNs = system.getProcessCpuTime();
    serve(peers, SUMMARY, this::summary);
    serve(peers, DETAIL, this::detail);
    scheduleSample();
  }

  /** The node's status a moment ago, for those who may ask too often to have a new one made. */
  public NodeStatus latest() {
    if (loop.nowMs() - latestAtMs >= REUSED_MS) {
      latest = source.get();
      latestAtMs = loop.nowMs();
    }
    return latest;
  }

  private static void serve(Peers peers, String operation, Function<Question, Object> answer) {
    peers.serve(
        operation,
        bytes -> completedFuture(Json.write(answer.apply(Json.read(bytes, Question.class)))));
  }

  /** Samples fall on the same instants at every node, so that histories can be added up. */
  private void scheduleSample() {
    long halfStepOn = loop.wallMs() + History.STEP_MS / 2;
    loop.schedule(History.STEP_MS * 3 / 2 - halfStepOn % History.STEP_MS, this::sample);
  }

  private void sample() {
    scheduleSample();
    history.record(source.get());
    long usedNs = system.getProcessCpuTime();
    long nowNs = System.nanoTime();
    long hundredths = 100 * (usedNs - cpuNs) / (nowNs - cpuAtNs);
    cores = (double) hundredths / 100;
    cpuNs = usedNs;
    cpuAtNs = nowNs;
  }

  private Summary summary(Question question) {
    NodeStatus status = source.get();
    String name = status.self().name();
    return new Summary(
        nodeOf(status),
        status.tables().stream()
            .filter(table -> table.name().contains(question.filter()))
            .map(NodeReports::briefOf)
            .sorted(BY_INTEREST)
            .limit(SUMMARY_TABLES)
            .toList(),
        status.handoffs().stream()
            .map(h -> new Handoff(h.atMs(), h.from(), name, h.cause(), h.buckets(), h.durationMs()))
            .toList(),
        status.damage().stream()
            .map(d -> new Damage(d.object(), d.problem(), d.table(), name))
            .toList());
  }

  private ClusterStatus.Node nodeOf(NodeStatus status) {
    return new ClusterStatus.Node(
        status.self().name(),
        status.self().url(),
        status.ready() ? "ready" : "not ready",
        cores,
        status.tables().stream().mapToInt(table -> table.owned().size()).sum(),
        status.tables().stream().mapToLong(History::rateOf).sum(),
        status.oldestInvisibleMs(),
        status.bufferedBytes());
  }

  private static Table briefOf(NodeStatus.Table table) {
    long rate = History.rateOf(table);
    long lagMs = table.oldestInvisibleMs();
    return new Table(table.name(), table.buckets(), rate, lagMs, List.of(), List.of(), List.of());
  }

  private Detail detail(Question question) {
    NodeStatus status = source.get();
    return new Detail(question.tables().stream().map(name -> detailOf(name, status)).toList());
  }

  /** A table whose buckets have left still has its history here. */
  private Table detailOf(String name, NodeStatus status) {
    List<Bucket> buckets =
        status.tables().stream()
            .filter(table -> table.name().equals(name))
            .flatMap(table -> table.owned().stream())
            .map(b -> new Bucket(b.bucket(), status.self().name(), b.epoch(), b.bytesPerSecond()))
            .toList();
    return new Table(name, 0, 0, 0, history.bytesPerSecond(name), history.lagMs(name), buckets);
  }
}
