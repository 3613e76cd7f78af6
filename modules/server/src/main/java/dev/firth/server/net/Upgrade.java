package dev.firth.server.net;

import dev.firth.server.auth.Caller;
import io.netty.channel.Channel;

/** A protocol that a connection enters by HTTP Upgrade. */
public interface Upgrade {
  /**
   * Adds the protocol's handlers to a channel that has left HTTP. It is called on the protocol
   * loop, where the channel now lives, before any of the protocol's bytes are read.
   */
  void accept(Channel channel, Caller caller);
}
