package dev.firth.server;

import dev.firth.node.NodeSettings;
import dev.firth.server.auth.ReloadedFiles;
import dev.firth.server.auth.Tokens;
import dev.firth.server.net.Connections;
import dev.firth.server.net.Tls;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How a node meets the network.
 *
 * @param bodyBytes the memory for HTTP and Flight bodies
 * @param runOpen the operator's word that a node beyond loopback may lack TLS or tokens
 */
public record ServerSettings(
    NodeSettings node,
    InetSocketAddress http,
    InetSocketAddress flight,
    long bodyBytes,
    Connections.Limits connections,
    @Nullable Tls tls,
    @Nullable Tokens tokens,
    boolean runOpen) {

  public ServerSettings {
    if (http.isUnresolved()) {
      throw new IllegalArgumentException("Unknown host " + http.getHostString());
    }
    boolean exposed =
        !http.getAddress().isLoopbackAddress() || !flight.getAddress().isLoopbackAddress();
    if (exposed && (tls == null || tokens == null) && !runOpen) {
      throw new IllegalArgumentException(
          "To listen on %s, a node needs TLS (--tls-cert, --tls-key) and tokens (--token-keys)."
                  .formatted(http.getHostString())
              + " To let anyone on the network read, write and drop tables, say --run-open-to-anyone.");
    }
  }

  /** The certificates and keys that are read again while the node runs. */
  public List<ReloadedFiles<?>> reloadedFiles() {
    List<ReloadedFiles<?>> all = new ArrayList<>();
    if (tls != null) {
      all.add(tls.files());
    }
    if (tokens != null) {
      all.add(tokens.files());
    }
    return all;
  }
}
