package dev.firth.local;

import java.nio.file.Path;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The cluster to start on this machine.
 *
 * @param dir holds the store's data, the logs and {@code cluster.json}
 * @param port the first of consecutive ports: one for each store process, then three for each node.
 *     Zero picks a free range.
 * @param latency the store's delay in milliseconds, such as {@code 50-200}
 * @param nodeMemory for each node, such as {@code 2g}
 * @param nodeEnvironment more {@code FIRTH_} settings for the nodes. For TLS, set {@code
 *     FIRTH_TLS_CA} along with the certificate and its key.
 * @param outsideStore one to use in place of the stand-in. Its bucket may end in a prefix.
 */
public record ClusterPlan(
    Path dir,
    int nodes,
    int storeProcesses,
    int port,
    String latency,
    String nodeMemory,
    Map<String, String> nodeEnvironment,
    ClusterInfo.@Nullable Store outsideStore) {

  /** A cluster on a stand-in store of its own. */
  public ClusterPlan(
      Path dir,
      int nodes,
      int storeProcesses,
      int port,
      String latency,
      String nodeMemory,
      Map<String, String> nodeEnvironment) {
    this(dir, nodes, storeProcesses, port, latency, nodeMemory, nodeEnvironment, null);
  }

  public ClusterPlan {

    if (nodes < 1 || (outsideStore == null && storeProcesses < 1)) {
      throw new IllegalArgumentException("A cluster needs at least one node and one store process");
    }
  }

  /** Whether the nodes serve TLS. */
  public boolean isSecure() {
    return nodeEnvironment.containsKey("FIRTH_TLS_CERT");
  }

  /** The same nodes on another store. */
  public ClusterPlan on(ClusterInfo.Store store) {
    return new ClusterPlan(dir, nodes, 0, port, latency, nodeMemory, nodeEnvironment, store);
  }

  /** A small cluster on free ports. */
  public static ClusterPlan of(Path dir, int nodes, String latency) {
    return new ClusterPlan(dir, nodes, 1, 0, latency, "2g", Map.of());
  }
}
