package dev.firth.bench.run;

import static java.util.Objects.requireNonNullElse;

import dev.firth.bench.ClusterAccess;
import dev.firth.bench.Mailbox;
import dev.firth.bench.Meeting;
import dev.firth.bench.Parallel;
import dev.firth.bench.Slice;
import dev.firth.bench.faults.Testbed;
import dev.firth.bench.model.FaultSchedule;
import dev.firth.bench.model.FaultSchedule.Strike;
import dev.firth.bench.model.Scenario;
import dev.firth.bench.report.Report;
import dev.firth.bench.workload.Fault;
import dev.firth.bench.workload.Range;
import dev.firth.bench.workload.Workload;
import dev.firth.local.ClusterInfo;
import dev.firth.local.ClusterPlan;
import dev.firth.local.CpuShares;
import dev.firth.local.FirthProcess;
import dev.firth.local.SelfSigned;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs a workload in one of three ways. */
public final class Bench {
  private final Scenario scenario;
  private final Sizing sizing;
  private final Options options;
  private final Consumer<String> out;

  /**
   * How to run. What is null is chosen to suit the workload.
   *
   * @param quickStore whether the stand-in has only its latency, and not S3's other ways
   * @param port a new cluster's first, or zero for free ones
   * @param dir where the run's temporary folder goes
   * @param logs where to keep the processes' logs
   * @param nodeJvmFlags added to each node's
   * @param pass if given, a new cluster asks for TLS and tokens
   */
  public record Options(
      double warmUpS,
      @Nullable Integer shards,
      @Nullable Integer storeProcesses,
      boolean quickStore,
      int port,
      @Nullable String nodeMemory,
      @Nullable Double nodeCores,
      List<String> nodeJvmFlags,
      @Nullable Path dir,
      @Nullable Path logs,
      @Nullable Pass pass) {

    public Options {
      if (warmUpS < 0 || (shards != null && shards < 1)) {
        throw new IllegalArgumentException("A run needs a shard, and no negative warm-up");
      }
    }
  }

  /** A secret for the nodes, and a token signed with it that allows everything. */
  public record Pass(String secret, String token) {}

  private interface Run {
    Report in(Scratch scratch) throws IOException, InterruptedException;
  }

  /** {@code out} gets lines of progress. */
  public Bench(Workload workload, Options options, Consumer<String> out) {
    String namespace = "bench_" + HexFormat.of().toHexDigits(ThreadLocalRandom.current().nextInt());
    this.scenario =
        new Scenario(
            options.nodeCores() == null ? workload : workload.withNodeCores(options.nodeCores()),
            namespace,
            options.warmUpS());
    this.sizing = new Sizing(scenario);
    this.options = options;
    this.out = out;
  }

  /** Starts a cluster on this machine, on a stand-in store unless another is given, and runs. */
  public Report onNewCluster(ClusterInfo.@Nullable Store outsideStore)
      throws IOException, InterruptedException {
    return withScratch(
        outsideStore == null ? sizing.storeBytes() : 0,
        scratch -> onNewCluster(scratch, outsideStore));
  }

  private Report onNewCluster(Scratch scratch, ClusterInfo.@Nullable Store outsideStore)
      throws IOException, InterruptedException {
    Workload workload = scenario.workload();
    out.accept("Starting " + workload.nodes() + " nodes in " + scratch.dir());
    Pass pass = options.pass();
    Security security = pass == null ? null : new Security(SelfSigned.in(scratch.dir()), pass);
    ClusterPlan plan = plan(scratch, outsideStore, security);
    Double cores = workload.nodeCores();
    CpuShares shares = cores == null ? null : scratch.hold(CpuShares.of(workload.nodes(), cores));
    List<Fault> faults = FaultSchedule.of(workload).stream().map(Strike::fault).toList();
    try (Testbed testbed = new Testbed(plan, faults, options.quickStore(), shares)) {
      testbed.reserve(scratch.isInMemory() ? sizing.reservedBytes() : 0);
      ClusterInfo.Store store = testbed.cluster().info().store();
      ClusterAccess access = testbed.access();
      Map<String, String> settings = new HashMap<>();
      settings.put("FIRTH_URL", access.client().urls().getFirst());
      settings.put("FIRTH_ENDPOINT", store.endpoint());
      settings.put("FIRTH_REGION", store.region());
      settings.put("AWS_ACCESS_KEY_ID", store.accessKey());
      settings.put("AWS_SECRET_ACCESS_KEY", store.secretKey());
      if (security != null) {
        access = security.admit(access);
        settings.putAll(security.shardSettings());
      }
      return withLocalShards(scratch, access, testbed, settings);
    }
  }

  /**
   * Runs from this machine on a cluster that is already running.
   *
   * @param settings the environment with which another {@code firth bench} has the same access
   */
  public Report onRunningCluster(ClusterAccess access, Map<String, String> settings)
      throws IOException, InterruptedException {
    refuseFaults();
    return withScratch(0, scratch -> withLocalShards(scratch, access, null, settings));
  }

  /** Leads a run, as shard 0, that other machines {@linkplain Shard#join join}. */
  public Report asFirstShard(ClusterAccess access, int shards, Meeting meeting)
      throws IOException, InterruptedException {
    refuseFaults();
    Messages.checkUnused(meeting, Messages.PLAN);
    Future<Boolean> _ = Parallel.start(() -> Shard.join(new Slice(0, shards), meeting, access));
    return new Coordinator(scenario, shards, meeting, access, null, out).run();
  }

  private void refuseFaults() {
    if (scenario.workload().faults().stream().anyMatch(f -> f.kind() != Fault.Kind.RECONNECT)) {
      throw new IllegalArgumentException(
          "Only a cluster that bench starts can be given faults other than reconnect");
    }
  }

  private ClusterPlan plan(
      Scratch scratch, ClusterInfo.@Nullable Store outsideStore, @Nullable Security security) {
    Range latency = scenario.workload().storeLatencyMs();
    Map<String, String> environment =
        new HashMap<>(security == null ? Map.of() : security.nodeSettings());
    environment.put("FIRTH_GRACE", sizing.grace());
    List<String> flags = new ArrayList<>(sizing.nodeFlags());
    flags.addAll(options.nodeJvmFlags());
    if (!flags.isEmpty()) {
      // The JVM reads this after its command line, so these flags win.
      environment.put("_JAVA_OPTIONS", String.join(" ", flags));
    }
    ClusterPlan plan =
        new ClusterPlan(
            scratch.dir(),
            scenario.workload().nodes(),
            requireNonNullElse(options.storeProcesses(), sizing.storeProcesses()),
            options.port(),
            (int) latency.min() + "-" + (int) latency.max(),
            requireNonNullElse(options.nodeMemory(), sizing.nodeMemory()),
            environment);
    return outsideStore == null ? plan : plan.on(outsideStore);
  }

  private Report withScratch(double bytes, Run run) throws IOException, InterruptedException {
    Path parent = options.dir();
    try (Scratch scratch =
        parent == null ? Scratch.withRoomFor(bytes) : Scratch.under(parent, bytes)) {
      boolean passed = false;
      try {
        Report report = run.in(scratch);
        passed = report.promisesHeld();
        return report;
      } finally {
        if (options.logs() != null || !passed) {
          Path logs =
              options.logs() != null ? options.logs() : Files.createTempDirectory("firth-logs-");
          scratch.copyLogsTo(logs);
          out.accept("The logs are in " + logs);
        }
      }
    }
  }

  private Report withLocalShards(
      Scratch scratch,
      ClusterAccess access,
      @Nullable Testbed testbed,
      Map<String, String> settings)
      throws IOException, InterruptedException {
    int shards = requireNonNullElse(options.shards(), sizing.shards());
    Path place = Files.createDirectory(scratch.dir().resolve("meeting"));
    Meeting meeting = new Meeting(new Mailbox.Folder(place));
    List<String> flags = new ArrayList<>(sizing.shardFlags(shards));
    flags.add("-Djava.io.tmpdir=" + scratch.dir());
    for (int i = 0; i < shards; i++) {
      Slice shard = new Slice(i, shards);
      FirthProcess process =
          FirthProcess.start(
              List.of("bench", "--shard=" + shard, "--meet=" + place),
              flags,
              settings,
              scratch.logs().resolve("shard-" + i + ".log"));
      Future<Void> _ = Parallel.start(() -> abandonIfItDies(process, shard, meeting));
    }
    return new Coordinator(scenario, shards, meeting, access, testbed, out).run();
  }

  private static Void abandonIfItDies(FirthProcess process, Slice shard, Meeting meeting)
      throws IOException {
    int code = process.waitFor();
    if (meeting.peek(Messages.VERDICT, Boolean.class).isEmpty()) {
      meeting.abandon("Shard " + shard + " ended with code " + code);
    }
    return null;
  }
}
