package dev.firth.server.net;

import io.netty.channel.Channel;
import io.netty.util.AttributeKey;
import java.util.concurrent.CompletableFuture;

/** Opens connections to other nodes. Used on the protocol loop. */
public interface Dialer {
  /** A dialled channel has this if its node sent {@link dev.firth.wire.Frames#TICKETS_HEADER}. */
  AttributeKey<Boolean> TAKES_TICKETS = AttributeKey.valueOf("takesTickets");

  /**
   * Connects as a node, and upgrades to a protocol in which the dialer speaks first. The channel
   * lives on the protocol loop and holds no handler but TLS. Fails with an {@code UNAVAILABLE}
   * {@link dev.firth.wire.FirthException}, within a few seconds.
   */
  CompletableFuture<Channel> dial(String url, String path, String protocol);
}
