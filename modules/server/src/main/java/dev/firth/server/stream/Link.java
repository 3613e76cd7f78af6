package dev.firth.server.stream;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.ssl.SslHandler;
import java.nio.ByteBuffer;

/**
 * One connection's bytes, both ways, used on its thread. It stops reading while the other end does.
 */
sealed interface Link permits ChannelLink, SocketLink {
  /** Called on the link's thread. */
  interface Reader {
    /** Views of the bytes stay valid until {@link Slabs#retire} has dealt with their buffer. */
    void read(ByteBuf bytes);

    /**
     * Whether it has had its share of this turn, so that other connections should be read first.
     */
    default boolean hasHadItsTurn() {
      return false;
    }

    /** Some of what was written and had to wait has now been sent. */
    default void drained() {}

    /** Nothing more will be read in this turn. */
    void turnEnded();

    void closed();
  }

  /** Takes over a channel that has just been upgraded. */
  static Link of(Channel channel, Reader reader, Slabs slabs) {
    return channel instanceof EpollSocketChannel socket
            && channel.pipeline().get(SslHandler.class) == null
        ? new SocketLink(socket, reader, slabs)
        : new ChannelLink(channel, reader, slabs);
  }

  /** The buffer must be direct, and is free again on return. */
  void write(ByteBuffer bytes);

  /** The memory of the written bytes that wait here because the other end does not take them. */
  long backlogBytes();

  default boolean isBackedUp() {
    return backlogBytes() > 0;
  }

  boolean isOpen();

  void close();
}
