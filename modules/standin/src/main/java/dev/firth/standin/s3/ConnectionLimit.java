package dev.firth.standin.s3;

import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.lang.management.ManagementFactory;

/**
 * Keeps clients from using up the files that the process needs for its objects. After a stall, a
 * thousand nodes may each have opened dozens of connections, which they would keep. So past half of
 * its files the process closes each connection after its answer or a short silence, and past two
 * thirds it leaves new ones in the kernel's queue.
 */
final class ConnectionLimit extends ChannelInboundHandlerAdapter {
  private final long files;
  private volatile int open;

  ConnectionLimit(long files) {
    this.files = files;
  }

  static ConnectionLimit ofThisProcess() {
    return new ConnectionLimit(
        ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
            ? unix.getMaxFileDescriptorCount()
            : Integer.MAX_VALUE);
  }

  boolean mayKeepAlive() {
    return open <= files / 2;
  }

  @Override
  public void channelRead(ChannelHandlerContext ctx, Object accepted) {
    Channel port = ctx.channel();
    count(port, 1);
    ctx.fireChannelRead(accepted);
    ((Channel) accepted).closeFuture().addListener(_ -> count(port, -1));
  }

  private synchronized void count(Channel port, int change) {
    open += change;
    port.config().setAutoRead(open < files / 3 * 2);
  }
}
