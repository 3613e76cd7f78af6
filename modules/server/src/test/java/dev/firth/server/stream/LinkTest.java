package dev.firth.server.stream;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.store.http.Transport;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class LinkTest {
  private static final int WRITE_BYTES = 1_000;

  private final EventLoopGroup thread = Transport.newGroup("link", 1);
  private final ServerSocket listener = new ServerSocket(0, 2, InetAddress.getLoopbackAddress());
  private final Channel channel = connect();
  private final Socket far = listener.accept();
  private final ByteArrayOutputStream heard = new ByteArrayOutputStream();
  private final Semaphore heardBytes = new Semaphore(0);
  private final CompletableFuture<Boolean> closed = new CompletableFuture<>();
  private final Link link = onThread(this::open);
  private final ByteBuffer scratch = ByteBuffer.allocateDirect(WRITE_BYTES);

  private volatile boolean outOfMemory;
  private volatile Runnable onRetire = () -> {};

  private final class Listener implements Link.Reader {
    @Override
    public void read(ByteBuf bytes) {
      if (outOfMemory) {
        throw new OutOfMemoryError("direct buffers");
      }
      heard.writeBytes(ByteBufUtil.getBytes(bytes));
      heardBytes.release(bytes.readableBytes());
    }

    @Override
    public void turnEnded() {}

    @Override
    public void closed() {
      closed.complete(true);
    }
  }

  LinkTest() throws IOException {}

  @AfterEach
  void close() throws IOException {
    far.close();
    listener.close();
    thread.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
  }

  @Test
  void bytesKeepTheirOrderWhileTheSocketFillsAndEmpties() throws IOException {
    byte[] sent = noise(6_000 * WRITE_BYTES);
    int half = sent.length / 2;
    for (int at = 0; at < half; at += WRITE_BYTES) {
      write(sent, at);
    }
    assertThat(onThread(link::isBackedUp)).isTrue();

    ByteBuffer received = ByteBuffer.allocate(sent.length);
    for (int at = half; at < sent.length; at += WRITE_BYTES) {
      write(sent, at);
      int most = Math.min(3 * WRITE_BYTES, at + WRITE_BYTES - received.position());
      received.put(far.getInputStream().readNBytes(most));
    }
    assertThat(received.array()).isEqualTo(sent);
  }

  @Test
  void aFloodIsReadToItsLastByteThoughNothingFollows() throws IOException {
    byte[] sent = noise(64 << 20);

    far.getOutputStream().write(sent);

    heardBytes.acquireUninterruptibly(sent.length);
    assertThat(heard.toByteArray()).isEqualTo(sent);
  }

  @Test
  void anEndThatComesWithTheLastBytesIsSeen() throws IOException {
    exchangeAByte();
    Semaphore sent = new Semaphore(0);
    thread.execute(sent::acquireUninterruptibly);
    far.getOutputStream().write(noise(WRITE_BYTES));
    far.close();
    sent.release();

    closed.join();
    assertThat(heard.size()).isEqualTo(1 + WRITE_BYTES);
    channel.closeFuture().syncUninterruptibly();
  }

  @Test
  void readingStopsWhileTheOtherEndDoesAndThenGoesOn() throws IOException {
    exchangeAByte();
    int writes = 3_000;
    for (int i = 0; i < writes; i++) {
      write(new byte[WRITE_BYTES], 0);
    }
    far.getOutputStream().write(7);
    for (int turn = 0; turn < 100; turn++) {
      assertThat(onThread(heard::size)).isEqualTo(1);
    }

    far.getInputStream().skipNBytes((long) writes * WRITE_BYTES);

    heardBytes.acquireUninterruptibly();
    assertThat(heard.toByteArray()).endsWith(7);
  }

  @Test
  void nothingReachesTheConnectionThatInheritsAClosedOnesNumber() throws IOException {
    exchangeAByte();
    channel.close().syncUninterruptibly();
    Channel heir = connect();
    try (Socket heirsReader = listener.accept()) {
      write(new byte[WRITE_BYTES], 0);
      heir.close().syncUninterruptibly();

      assertThat(heirsReader.getInputStream().readAllBytes()).isEmpty();
    }
  }

  /** Retiring a slab sends answers, and a failure to send one closes its link. */
  @Test
  void aLinkThatClosesAsItTakesASlabReadsNothingFromItsNumbersHeir() throws IOException {
    CompletableFuture<Socket> heir = new CompletableFuture<>();
    try (Socket sender = new Socket(listener.getInetAddress(), listener.getLocalPort())) {
      sender.getOutputStream().write(7);
      onRetire =
          () -> {
            link.close();
            heir.complete(accept());
          };
      far.getOutputStream().write(1);
      closed.join();
      sender.shutdownOutput();

      try (Socket accepted = heir.join()) {
        assertThat(accepted.getInputStream().readAllBytes()).containsExactly(7);
      }
    }
  }

  @Test
  void aResetClosesALinkThatIsBackedUp() throws IOException {
    exchangeAByte();
    for (int i = 0; i < 3_000; i++) {
      write(new byte[WRITE_BYTES], 0);
    }
    far.setSoLinger(true, 0);
    far.close();

    closed.join();
    assertThat(channel.isOpen()).isFalse();
  }

  @Test
  void runningOutOfMemoryClosesTheLinkAndSparesItsThread() throws IOException {
    outOfMemory = true;
    far.getOutputStream().write(1);

    closed.join();
    assertThat(connect().isActive()).isTrue();
    assertThat(thread.isShuttingDown()).isFalse();
  }

  @Test
  void theLinkClosesWithItsThread() throws IOException {
    exchangeAByte();

    thread.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();

    assertThat(far.getInputStream().read()).isEqualTo(-1);
  }

  private Link open() {
    channel.config().setAutoRead(true);
    return Link.of(channel, new Listener(), new Slabs(this::retire));
  }

  private void retire(ByteBuf slab) {
    slab.release();
    onRetire.run();
  }

  private Socket accept() {
    try {
      return listener.accept();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void exchangeAByte() throws IOException {
    far.getOutputStream().write(1);
    heardBytes.acquireUninterruptibly();
  }

  private void write(byte[] bytes, int from) {
    thread
        .submit(() -> link.write(scratch.clear().put(bytes, from, WRITE_BYTES).flip()))
        .syncUninterruptibly();
  }

  private <T> T onThread(Supplier<T> work) {
    return CompletableFuture.supplyAsync(work, thread).join();
  }

  private static byte[] noise(int length) {
    byte[] bytes = new byte[length];
    new Random(1).nextBytes(bytes);
    return bytes;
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
