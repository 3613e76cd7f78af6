package dev.firth.local;

import java.util.List;

/** How to reach a local cluster: the content of {@code cluster.json}. */
public record ClusterInfo(Store store, List<Node> nodes) {
  /** The stand-in store, with the key for everyone but the nodes. */
  public record Store(
      String endpoint,
      String bucket,
      String region,
      String accessKey,
      String secretKey,
      List<Long> pids) {}

  /** A node. Its name is also its access key on the store. */
  public record Node(String name, String http, String flight, String kafka, long pid) {}
}
