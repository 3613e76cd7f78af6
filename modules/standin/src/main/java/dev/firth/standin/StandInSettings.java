package dev.firth.standin;

import dev.firth.standin.admin.Latency;
import dev.firth.standin.s3.Throttle;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * How one process of the stand-in store runs.
 *
 * @param peers every process's URL, in the same order for all; empty for a store of one process
 * @param index this process's place in {@code peers}
 * @param together see {@link Layout}
 */
public record StandInSettings(
    Path directory,
    InetSocketAddress address,
    String bucket,
    String secretKey,
    Latency latency,
    List<URI> peers,
    int index,
    Pattern together,
    Throttle.Limits limits,
    @Nullable Tls tls) {
  /** The folders that nodes list often. Logs, data and heads are too busy for one process. */
  public static final String TOGETHER =
      "(.*/)?(joining|leaving|catalog/(namespaces|purges)|imports/pending"
          + "|(probes|holdings|letters|imports/parts)/[^/]+|tables/[^/]+/meta)/";

  /** PEM files. The processes also trust this certificate in each other. */
  public record Tls(Path certificate, Path key) {}

  public StandInSettings {
    require(bucket.matches("[a-z0-9][a-z0-9.-]{1,61}[a-z0-9]"), bucket + " is not a bucket name");
    require(!secretKey.isBlank(), "The secret key must not be empty");
    require(index >= 0 && index < Math.max(1, peers.size()), "No peer has the index " + index);

    require(Set.copyOf(peers).size() == peers.size(), "A peer is named twice");
    String scheme = tls == null ? "http" : "https";
    for (URI peer : peers) {
      require(
          scheme.equals(peer.getScheme()) && peer.getHost() != null,
          "The peer " + peer + " is not of the form " + scheme + "://HOST:PORT");
    }
  }

  /** One process on a free loopback port, with the bucket {@code firth} and no latency. */
  public static StandInSettings local(Path directory, String secretKey) {
    InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    return new StandInSettings(
        directory,
        address,
        "firth",
        secretKey,
        Latency.NONE,
        List.of(),
        0,
        Pattern.compile(TOGETHER),
        Throttle.Limits.NONE,
        null);
  }

  /** One of several processes, listening where the list says that it does. */
  public StandInSettings asPeer(List<URI> all, int self) {
    InetSocketAddress own = new InetSocketAddress(all.get(self).getHost(), all.get(self).getPort());
    return new StandInSettings(
        directory, own, bucket, secretKey, latency, all, self, together, limits, tls);
  }

  private static void require(boolean holds, String problem) {
    if (!holds) {
      throw new IllegalArgumentException(problem);
    }
  }
}
