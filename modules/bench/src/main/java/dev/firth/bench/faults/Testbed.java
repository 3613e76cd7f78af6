package dev.firth.bench.faults;

import dev.firth.bench.ClusterAccess;
import dev.firth.bench.meter.Meters;
import dev.firth.bench.workload.Fault;
import dev.firth.client.ClientSettings;
import dev.firth.local.ClusterInfo;
import dev.firth.local.ClusterPlan;
import dev.firth.local.LocalCluster;
import dev.firth.standin.admin.StandInAdmin;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** A local cluster that a run has started, with the means to measure it and to harm it. */
public final class Testbed implements AutoCloseable {
  private final List<Relay> relays = new ArrayList<>();
  private final LocalCluster cluster;
  private final StandInAdmin admin;
  private final Meters meters;

  /** Starts the cluster, behind relays if any of these faults needs them. */
  public Testbed(ClusterPlan plan, List<Fault> faults) throws IOException, InterruptedException {
    boolean cuts = faults.stream().anyMatch(fault -> fault.kind().cutsNetwork());
    for (int node = 0; cuts && node < plan.nodes(); node++) {
      relays.add(new Relay());
    }
    cluster =
        LocalCluster.start(
            plan, node -> cuts ? Map.of("FIRTH_ADVERTISE", relays.get(node).address()) : Map.of());
    for (int node = 0; node < relays.size(); node++) {
      relays.get(node).forwardTo(URI.create(cluster.info().nodes().get(node).http()).getPort());
    }
    ClusterInfo.Store store = cluster.info().store();
    admin = new StandInAdmin(URI.create(store.endpoint()), store.secretKey());
    meters = new Meters(cluster, admin);
  }

  public ClusterAccess access() {
    ClusterInfo info = cluster.info();
    ClusterInfo.Store store = info.store();
    Map<String, String> properties =
        ClusterAccess.storeProperties(URI.create(store.endpoint()), store.region());
    properties.put("s3.access-key-id", store.accessKey());
    properties.put("s3.secret-access-key", store.secretKey());
    List<String> urls =
        relays.isEmpty()
            ? info.nodes().stream().map(ClusterInfo.Node::http).toList()
            : relays.stream().map(relay -> "http://" + relay.address()).toList();
    return new ClusterAccess(ClientSettings.of(urls), properties);
  }

  public LocalCluster cluster() {
    return cluster;
  }

  public StandInAdmin admin() {
    return admin;
  }

  public Meters meters() {
    return meters;
  }

  Relay relay(int node) {
    return relays.get(node);
  }

  @Override
  public void close() throws IOException {
    cluster.close();
    admin.close();
    for (Relay relay : relays) {
      relay.close();
    }
  }
}
