package dev.firth.server.net;

import dev.firth.server.auth.Caller;
import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import java.util.function.BiConsumer;

/**
 * A protocol that a connection enters by HTTP Upgrade.
 *
 * @param threads where its connections live
 * @param accept adds the protocol's handlers to a channel that has left HTTP, on the channel's new
 *     thread, before any of the protocol's bytes are read
 */
public record Upgrade(EventLoopGroup threads, BiConsumer<Channel, Caller> accept) {}
