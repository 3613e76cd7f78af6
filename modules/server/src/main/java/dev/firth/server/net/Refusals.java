package dev.firth.server.net;

import dev.firth.runtime.Futures;
import dev.firth.wire.Answer;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.DecoderException;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.BindException;
import java.net.InetSocketAddress;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides what a user is told about a failure. */
public final class Refusals {
  private static final Logger LOG = LoggerFactory.getLogger(Refusals.class);

  private Refusals() {}

  public static BindException cannotListen(InetSocketAddress address, Throwable cause) {
    return new BindException(
        "Cannot listen on " + NetUtil.toSocketAddressString(address) + ": " + cause.getMessage());
  }

  public static Answer.Refusal answer(Throwable error) {
    FirthException shown = of(error);
    return new Answer.Refusal(shown.code(), shown.getMessage());
  }

  /** Closes a connection that failed, and logs the failure unless the other end caused it. */
  public static void hangUp(ChannelHandlerContext context, Throwable error) {
    if (!(error instanceof IOException || error instanceof DecoderException)) {
      LOG.error("A connection failed", error);
    }
    var _ = context.close();
  }

  /** Closes a channel from any thread, and never within the caller's own turn. */
  public static Runnable closer(Channel channel) {
    return () ->
        channel
            .eventLoop()
            .execute(
                () -> {
                  var _ = channel.close();
                });
  }

  /** A last handler for a channel that is between protocols, where Netty would log each reset. */
  public static ChannelHandler hangUpOnFailure() {
    return new ChannelInboundHandlerAdapter() {
      @Override
      public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
        hangUp(context, error);
      }
    };
  }

  /** The failure itself if it was written for users. Any other is logged, and not shown. */
  public static FirthException of(Throwable error) {
    Throwable cause = Futures.cause(error);
    if (cause instanceof FirthException refusal) {
      return refusal;
    }
    LOG.error("A request failed", cause);
    return new FirthException(ErrorCode.INTERNAL, "Internal error; see the node's log");
  }
}
