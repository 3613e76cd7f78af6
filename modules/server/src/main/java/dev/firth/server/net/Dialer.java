package dev.firth.server.net;

import io.netty.channel.Channel;
import java.util.concurrent.CompletableFuture;

/** Opens connections to other nodes. Used on the protocol loop. */
public interface Dialer {
  /**
   * Connects as a node, and upgrades to a protocol in which the dialer speaks first. The channel
   * lives on the protocol loop and holds no handler but TLS. Fails with an {@code UNAVAILABLE}
   * {@link dev.firth.wire.FirthException}, within a few seconds of its start.
   */
  CompletableFuture<Channel> dial(String url, String path, String protocol);
}
