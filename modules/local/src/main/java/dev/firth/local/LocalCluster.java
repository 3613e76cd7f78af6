package dev.firth.local;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.firth.client.Trust;
import dev.firth.runtime.Json;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * A stand-in store and some nodes, each a child process. Every node signs with its own access key,
 * so that the store can count or cut off its requests alone. Any thread may call.
 */
public final class LocalCluster implements AutoCloseable {
  public static final String BUCKET = "firth";
  private static final String REGION = "us-east-1";
  private static final String USER_KEY = "firth";
  private static final Pattern MEMBERS = Pattern.compile("(?m)^firth_members ([0-9]+)");
  private static final int PROBE_TIMEOUT_MS = 1_000;

  /** HTTP, Flight and Kafka, in that order. */
  private static final int PORTS_PER_NODE = 3;

  /** What a caller adds to the commands of the processes. */
  public interface Extras {
    /** More of the environment for a node, given its HTTP port and the store that it will use. */
    default Map<String, String> nodeEnvironment(int index, int port, ClusterInfo.Store store) {
      return Map.of();
    }

    /** Words before a node's command, such as those of {@link CpuShares#launcher}. */
    default List<String> nodeLauncher(int index) {
      return List.of();
    }

    /** More options of {@code firth store}. */
    default List<String> storeOptions() {
      return List.of();
    }
  }

  private final ClusterPlan plan;
  private final Extras extras;
  private final int firstPort;
  private final String secret;
  private final @Nullable SSLContext tls;
  private final Map<Integer, FirthProcess> stores = new ConcurrentHashMap<>();
  private final Map<Integer, FirthProcess> nodes = new ConcurrentHashMap<>();

  private LocalCluster(ClusterPlan plan, Extras extras) throws IOException {
    this.plan = plan;
    this.extras = extras;
    firstPort = Ports.claim(plan.port(), plan.storeProcesses() + PORTS_PER_NODE * plan.nodes());
    secret = secretIn(plan.dir());
    Files.createDirectories(logs());
    String trusted = plan.nodeEnvironment().get("FIRTH_TLS_CA");
    tls = trusted == null ? null : Trust.certificatesIn(Path.of(trusted));
  }

  /** Starts every process, waits until all are ready, and writes {@code cluster.json}. */
  public static LocalCluster start(ClusterPlan plan) throws IOException, InterruptedException {
    return start(plan, new Extras() {});
  }

  /** As the other, with additions to the commands. */
  public static LocalCluster start(ClusterPlan plan, Extras extras)
      throws IOException, InterruptedException {
    LocalCluster cluster = new LocalCluster(plan, extras);
    try {
      cluster.startAll();
      return cluster;
    } catch (IOException | InterruptedException | RuntimeException e) {
      cluster.close();
      throw e;
    }
  }

  public ClusterInfo info() {
    return new ClusterInfo(storeInfo(), indexes(plan.nodes()).map(this::nodeInfo).toList());
  }

  /** The address of every store process. */
  public List<String> storeUrls() {
    return indexes(plan.storeProcesses()).map(this::storeUrl).toList();
  }

  /** A node's current process, to pause, resume, terminate or kill. */
  public FirthProcess node(int index) {
    return requireNonNull(nodes.get(index));
  }

  public FirthProcess store(int index) {
    return requireNonNull(stores.get(index));
  }

  /** Kills a node if it lives, starts it on the same ports, and waits until it is ready. */
  public void restartNode(int index) throws IOException, InterruptedException {
    node(index).kill();
    startNode(index);
    awaitNode(index);
    writeInfo();
  }

  /** As {@link #restartNode}, for a store process. It keeps its data. */
  public void restartStore(int index) throws IOException, InterruptedException {
    store(index).kill();
    startStore(index);
    awaitStore(index);
    writeInfo();
  }

  public void killNodes() {
    nodes.values().parallelStream().forEach(FirthProcess::kill);
  }

  /** Kills every process. All that was acknowledged is on the store's disk. */
  @Override
  public void close() {
    killNodes();
    stores.values().forEach(FirthProcess::kill);
  }

  private void startAll() throws IOException, InterruptedException {
    Files.deleteIfExists(infoFile());
    for (int i = 0; i < plan.storeProcesses(); i++) {
      startStore(i);
    }
    for (int i = 0; i < plan.storeProcesses(); i++) {
      awaitStore(i);
    }
    for (int i = 0; i < plan.nodes(); i++) {
      startNode(i);
    }
    for (int i = 0; i < plan.nodes(); i++) {
      awaitNode(i);
    }
    for (int i = 0; i < plan.nodes(); i++) {
      String metrics = nodeInfo(i).http() + "/metrics";
      node(i).await(() -> knowsAllMembers(metrics));
    }
    writeInfo();
  }

  private void startStore(int index) throws IOException {
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "store",
                "--dir=" + plan.dir().resolve("store-" + index),
                "--port=" + (firstPort + index),
                "--bucket=" + BUCKET,
                "--latency=" + plan.latency(),
                "--peers=" + String.join(",", storeUrls()),
                "--index=" + index));
    arguments.addAll(extras.storeOptions());
    stores.put(
        index,
        FirthProcess.start(
            arguments, List.of(), Map.of("FIRTH_STORE_SECRET", secret), logOf("store-" + index)));
  }

  private void startNode(int index) throws IOException {
    String name = nodeName(index);
    ClusterInfo.Store store = storeInfo();
    boolean standIn = plan.outsideStore() == null;
    List<String> arguments =
        List.of(
            "serve",
            "--name=" + name,
            "--port=" + httpPort(index),
            "--kafka-port=" + kafkaPort(index),
            "--store=s3://" + store.bucket(),
            "--region=" + store.region(),
            "--memory=" + plan.nodeMemory());
    Map<String, String> environment = new HashMap<>(plan.nodeEnvironment());
    environment.put(
        "FIRTH_ENDPOINT", standIn ? storeUrl(index % plan.storeProcesses()) : store.endpoint());
    environment.put("AWS_ACCESS_KEY_ID", standIn ? name : store.accessKey());
    environment.put("AWS_SECRET_ACCESS_KEY", store.secretKey());
    environment.putAll(extras.nodeEnvironment(index, httpPort(index), store));
    List<String> flags =
        new ArrayList<>(
            List.of(
                "-XX:MaxRAM=" + plan.nodeMemory(),
                "-XX:ErgoHeapSizeLimit=0",
                "-XX:InitialRAMPercentage=15"));
    // As bin/firth does for a node of under 4g.
    if (plan.nodeMemory().matches("[1-3][gG]|[1-3]?[0-9]{3}[mM]")) {
      flags.add("-XX:G1HeapRegionSize=2m");
    }
    nodes.put(
        index,
        FirthProcess.start(extras.nodeLauncher(index), arguments, flags, environment, logOf(name)));
  }

  private void awaitStore(int index) throws IOException, InterruptedException {
    store(index).await(() -> answersOk(storeUrl(index) + "/_firth/ready"));
  }

  private void awaitNode(int index) throws IOException, InterruptedException {
    node(index).await(() -> answersOk(nodeInfo(index).http() + "/ready"));
  }

  /**
   * A client learns of the other nodes from its first one, and needs them if that fails. Nodes that
   * want a token are not asked.
   */
  private boolean knowsAllMembers(String metricsUrl) {
    return get(metricsUrl)
        .map(MEMBERS::matcher)
        .map(members -> members.find() && Integer.parseInt(members.group(1)) >= plan.nodes())
        .orElse(true);
  }

  private boolean answersOk(String url) {
    return get(url).isPresent();
  }

  private Optional<String> get(String url) {
    try {
      var probe = (HttpURLConnection) URI.create(url).toURL().openConnection(Proxy.NO_PROXY);
      if (probe instanceof HttpsURLConnection secured && tls != null) {
        secured.setSSLSocketFactory(tls.getSocketFactory());
      }
      probe.setReadTimeout(PROBE_TIMEOUT_MS);
      try (var body = probe.getInputStream()) {
        return Optional.of(new String(body.readAllBytes(), StandardCharsets.UTF_8));
      } finally {
        probe.disconnect();
      }
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  /** The store's secret is kept with its data, so that a user's settings outlive a restart. */
  private static String secretIn(Path dir) throws IOException {
    Path file = Files.createDirectories(dir).resolve("store-secret");
    if (!Files.exists(file)) {
      Path draft = Files.createTempFile(dir, "secret", ".tmp");
      Files.move(Files.writeString(draft, UUID.randomUUID().toString()), file);
    }
    return Files.readString(file);
  }

  /** Replaces the file in one step, since its appearance is what says that the cluster is ready. */
  private synchronized void writeInfo() throws IOException {
    Path draft = Files.createTempFile(plan.dir(), "cluster", ".tmp");
    Json.MAPPER.writerWithDefaultPrettyPrinter().writeValue(draft.toFile(), info());
    Files.move(draft, infoFile(), StandardCopyOption.ATOMIC_MOVE);
  }

  private ClusterInfo.Store storeInfo() {
    List<Long> pids = indexes(plan.storeProcesses()).map(i -> store(i).pid()).toList();
    return requireNonNullElse(
        plan.outsideStore(),
        new ClusterInfo.Store(storeUrl(0), BUCKET, REGION, USER_KEY, secret, pids));
  }

  private ClusterInfo.Node nodeInfo(int index) {
    int port = httpPort(index);
    boolean secure = plan.isSecure();
    return new ClusterInfo.Node(
        nodeName(index),
        (secure ? "https" : "http") + "://127.0.0.1:" + port,
        (secure ? "grpc+tls" : "grpc") + "://127.0.0.1:" + (port + 1),
        "127.0.0.1:" + kafkaPort(index),
        node(index).pid());
  }

  private Path infoFile() {
    return plan.dir().resolve("cluster.json");
  }

  private Path logOf(String process) {
    return logs().resolve(process + ".log");
  }

  private Path logs() {
    return plan.dir().resolve("logs");
  }

  private String storeUrl(int index) {
    return "http://127.0.0.1:" + (firstPort + index);
  }

  private int httpPort(int index) {
    return firstPort + plan.storeProcesses() + PORTS_PER_NODE * index;
  }

  private int kafkaPort(int index) {
    return httpPort(index) + 2;
  }

  private static String nodeName(int index) {
    return "node-" + index;
  }

  private static Stream<Integer> indexes(int count) {
    return IntStream.range(0, count).boxed();
  }
}
