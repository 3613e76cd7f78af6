package dev.firth.local;

import java.nio.file.Path;
import java.util.Map;

/**
 * The cluster to start on this machine.
 *
 * @param dir holds the store's data, the logs and {@code cluster.json}
 * @param port the first of consecutive ports: one for each store process, then two for each node.
 *     Zero picks a free range.
 * @param latency the store's delay in milliseconds, such as {@code 50-200}
 * @param nodeMemory for each node, such as {@code 2g}
 * @param nodeEnvironment more {@code FIRTH_} settings for the nodes. For TLS, set {@code
 *     FIRTH_TLS_CA} along with the certificate and its key.
 */
public record ClusterPlan(
    Path dir,
    int nodes,
    int storeProcesses,
    int port,
    String latency,
    String nodeMemory,
    Map<String, String> nodeEnvironment) {

  public ClusterPlan {
    if (nodes < 1 || storeProcesses < 1) {
      throw new IllegalArgumentException("A cluster needs at least one node and one store process");
    }
  }

  /** A small cluster on free ports. */
  public static ClusterPlan of(Path dir, int nodes, String latency) {
    return new ClusterPlan(dir, nodes, 1, 0, latency, "2g", Map.of());
  }
}
