package dev.firth.server.stream;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.store.http.Transport;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class OutletTest {
  private static final int WRITE_BYTES = 1_000;

  private final EventLoopGroup thread = Transport.newGroup("outlet", 1);
  private final ServerSocket listener = new ServerSocket(0, 2, InetAddress.getLoopbackAddress());
  private final Channel channel = connect();
  private final Socket reader = listener.accept();
  private final Outlet outlet =
      CompletableFuture.supplyAsync(() -> new Outlet(channel), thread).join();
  private final ByteBuffer scratch = ByteBuffer.allocateDirect(WRITE_BYTES);

  OutletTest() throws IOException {}

  @AfterEach
  void close() throws IOException {
    reader.close();
    listener.close();
    thread.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
  }

  @Test
  void bytesKeepTheirOrderWhileTheSocketFillsAndEmpties() throws IOException {
    byte[] sent = new byte[6_000 * WRITE_BYTES];
    new Random(1).nextBytes(sent);
    int half = sent.length / 2;
    for (int at = 0; at < half; at += WRITE_BYTES) {
      write(sent, at);
    }
    assertThat(channel.isWritable()).isFalse();

    ByteBuffer received = ByteBuffer.allocate(sent.length);
    for (int at = half; at < sent.length; at += WRITE_BYTES) {
      write(sent, at);
      int most = Math.min(3 * WRITE_BYTES, at + WRITE_BYTES - received.position());
      received.put(reader.getInputStream().readNBytes(most));
    }
    assertThat(received.array()).isEqualTo(sent);
  }

  @Test
  void nothingReachesTheConnectionThatInheritsAClosedOnesNumber() throws IOException {
    channel.close().syncUninterruptibly();
    Channel heir = connect();
    try (Socket heirsReader = listener.accept()) {
      write(new byte[WRITE_BYTES], 0);
      heir.close().syncUninterruptibly();

      assertThat(heirsReader.getInputStream().readAllBytes()).isEmpty();
    }
  }

  @Test
  void writingToAResetConnectionClosesIt() throws IOException {
    reader.setSoLinger(true, 0);
    reader.close();
    while (channel.isOpen()) {
      write(new byte[WRITE_BYTES], 0);
    }
    assertThat(channel.closeFuture().awaitUninterruptibly().isSuccess()).isTrue();
  }

  private void write(byte[] bytes, int from) {
    thread
        .submit(() -> outlet.write(scratch.clear().put(bytes, from, WRITE_BYTES).flip()))
        .syncUninterruptibly();
  }

  private Channel connect() {
    return new Bootstrap()
        .group(thread)
        .channel(Transport.socket(thread))
        .option(ChannelOption.SO_SNDBUF, 64 << 10)
        .option(ChannelOption.AUTO_READ, false)
        .handler(new ChannelInboundHandlerAdapter())
        .connect(listener.getLocalSocketAddress())
        .syncUninterruptibly()
        .channel();
  }
}
