package dev.firth.store.http;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.ServerSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;

/** Netty's epoll transport on Linux, and NIO elsewhere. */
public final class Transport {
  private Transport() {}

  public static EventLoopGroup newGroup(String name, int threads) {
    return newGroup(name, threads, Thread.NORM_PRIORITY);
  }

  public static EventLoopGroup newGroup(String name, int threads, int priority) {
    return new MultiThreadIoEventLoopGroup(
        threads,
        new DefaultThreadFactory(name, true, priority),
        Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
  }

  public static Class<? extends SocketChannel> socket(EventLoopGroup group) {
    return isNio(group) ? NioSocketChannel.class : EpollSocketChannel.class;
  }

  public static Class<? extends ServerSocketChannel> serverSocket(EventLoopGroup group) {
    return isNio(group) ? NioServerSocketChannel.class : EpollServerSocketChannel.class;
  }

  private static boolean isNio(EventLoopGroup group) {
    return ((IoEventLoopGroup) group).isIoType(NioIoHandler.class);
  }
}
