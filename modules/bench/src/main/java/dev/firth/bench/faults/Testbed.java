package dev.firth.bench.faults;

import dev.firth.bench.ClusterAccess;
import dev.firth.bench.meter.Meters;
import dev.firth.bench.workload.Fault;
import dev.firth.client.ClientSettings;
import dev.firth.local.ClusterInfo;
import dev.firth.local.ClusterPlan;
import dev.firth.local.CpuShares;
import dev.firth.local.LocalCluster;
import dev.firth.standin.admin.Latency;
import dev.firth.standin.admin.StandInAdmin;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A local cluster that a run has started, with the means to measure it and to harm it. Relays cost
 * CPU and time, so they are there only if a fault needs them.
 */
public final class Testbed implements AutoCloseable {
  /** The speed and the tail that Amazon's own client plans for. */
  private static final List<String> LIKE_S3 =
      List.of("--connection-mb-per-s=50", "--slow-puts=0.001");

  private final List<Relay> nodeRelays = new ArrayList<>();

  /** One for each node, to the store. The stand-in can cut a node off without one. */
  private final List<Relay> storeRelays = new ArrayList<>();

  private final boolean quickStore;
  private final @Nullable CpuShares shares;
  private final LocalCluster cluster;
  private final @Nullable StandInAdmin admin;
  private final @Nullable StoreFaults storeFaults;
  private final Meters meters;

  /**
   * Starts a cluster that can be given these faults.
   *
   * @param quickStore whether the stand-in has only its latency, and not S3's other ways
   * @param shares the nodes' CPU, or null if all processes share the machine
   */
  public Testbed(
      ClusterPlan plan, List<Fault> faults, boolean quickStore, @Nullable CpuShares shares)
      throws IOException, InterruptedException {
    this.quickStore = quickStore;
    this.shares = shares;
    List<Fault.Kind> kinds = faults.stream().map(Fault::kind).toList();
    ClusterInfo.Store outside = plan.outsideStore();
    if (outside != null) {
      checkPossible(kinds, URI.create(outside.endpoint()));
    }
    boolean cuts = kinds.contains(Fault.Kind.CUT_PEERS) || kinds.contains(Fault.Kind.CUT_CLIENTS);
    if (cuts && plan.isSecure()) {
      throw new IllegalArgumentException(
          "cut-peers and cut-clients cannot tell TLS connections apart");
    }
    for (int node = 0; node < plan.nodes(); node++) {
      if (cuts) {
        nodeRelays.add(new Relay());
      }
      if (kinds.contains(Fault.Kind.SLOW_STORE)
          || (outside != null && kinds.contains(Fault.Kind.CUT_STORE))) {
        storeRelays.add(new Relay());
      }
    }
    cluster = LocalCluster.start(plan, new Extras());
    ClusterInfo info = cluster.info();
    URI endpoint = URI.create(info.store().endpoint());
    admin = outside == null ? new StandInAdmin(endpoint, info.store().secretKey()) : null;
    storeFaults = admin == null ? null : new StoreFaults(admin);
    meters = new Meters(cluster, admin);
  }

  private static void checkPossible(List<Fault.Kind> kinds, URI store) {
    if (kinds.contains(Fault.Kind.STORE_ERRORS) || kinds.contains(Fault.Kind.KILL_STORE)) {
      throw new IllegalArgumentException("store-errors and kill-store need the stand-in store");
    }
    if ((kinds.contains(Fault.Kind.CUT_STORE) || kinds.contains(Fault.Kind.SLOW_STORE))
        && (!"http".equals(store.getScheme()) || store.getPort() < 0)) {
      throw new IllegalArgumentException(
          "cut-store and slow-store need an endpoint like http://HOST:PORT");
    }
  }

  private final class Extras implements LocalCluster.Extras {
    @Override
    public Map<String, String> nodeEnvironment(int node, int port, ClusterInfo.Store store) {
      Map<String, String> settings = new HashMap<>();
      if (!nodeRelays.isEmpty()) {
        // A node is not ready until a peer has reached it.
        nodeRelays.get(node).forwardTo(URI.create("http://127.0.0.1:" + port));
        settings.put("FIRTH_ADVERTISE", nodeRelays.get(node).address());
      }
      if (!storeRelays.isEmpty()) {
        storeRelays.get(node).forwardTo(URI.create(store.endpoint()));
        settings.put("FIRTH_ENDPOINT", "http://" + storeRelays.get(node).address());
      }
      return settings;
    }

    @Override
    public List<String> nodeLauncher(int node) {
      return shares == null ? List.of() : shares.launcher(node);
    }

    @Override
    public List<String> storeOptions() {
      return quickStore ? List.of() : LIKE_S3;
    }
  }

  public ClusterAccess access() {
    ClusterInfo info = cluster.info();
    ClusterInfo.Store store = info.store();
    Map<String, String> properties =
        ClusterAccess.storeProperties(URI.create(store.endpoint()), store.region());
    properties.put("s3.access-key-id", store.accessKey());
    properties.put("s3.secret-access-key", store.secretKey());
    List<String> urls =
        nodeRelays.isEmpty()
            ? info.nodes().stream().map(ClusterInfo.Node::http).toList()
            : nodeRelays.stream().map(relay -> "http://" + relay.address()).toList();
    return new ClusterAccess(ClientSettings.of(urls), properties);
  }

  public LocalCluster cluster() {
    return cluster;
  }

  public Meters meters() {
    return meters;
  }

  /** Has the stand-in take room before anything is timed. */
  public void reserve(long bytes) {
    if (admin != null) {
      admin.reserve(bytes);
    }
  }

  /** Leaves the machine to the check: the nodes end, and the stand-in answers at once. */
  public void keepOnlyStore() throws IOException {
    cluster.killNodes();
    if (shares != null) {
      shares.freeCores();
    }
    if (admin != null) {
      admin.setLatency(Latency.NONE);
    }
  }

  Relay relay(int node) {
    return nodeRelays.get(node);
  }

  Relay storeRelay(int node) {
    return storeRelays.get(node);
  }

  StoreFaults storeFaults() {
    return Objects.requireNonNull(storeFaults);
  }

  void cutFromStore(int node) {
    if (storeFaults == null) {
      storeRelays.get(node).cut(Relay.Source.CLIENT);
    } else {
      storeFaults.add(StoreFaults.cut(cluster.info().nodes().get(node).name()));
    }
  }

  void joinToStore(int node) {
    if (storeFaults == null) {
      storeRelays.get(node).heal(Relay.Source.CLIENT);
    } else {
      storeFaults.remove(StoreFaults.cut(cluster.info().nodes().get(node).name()));
    }
  }

  @Override
  public void close() throws IOException {
    cluster.close();
    if (admin != null) {
      admin.close();
    }
    for (List<Relay> relays : List.of(nodeRelays, storeRelays)) {
      for (Relay relay : relays) {
        relay.close();
      }
    }
  }
}
