package dev.firth.server.stream;

import static io.netty.channel.epoll.EpollIoOps.EPOLLET;
import static io.netty.channel.epoll.EpollIoOps.EPOLLIN;
import static io.netty.channel.epoll.EpollIoOps.EPOLLOUT;
import static io.netty.channel.epoll.EpollIoOps.EPOLLRDHUP;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.IoEvent;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoEvent;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.Buffer;
import io.netty.channel.unix.Socket;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.io.Reader;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A link that takes a plain socket from its channel, and uses it bare. With thousands of
 * connections, each of the twenty objects on Netty's way to and from a socket is a miss in the
 * processor's caches. The channel is kept only to be closed.
 */
final class SocketLink implements Link, EpollIoHandle {
  private static final Logger LOG = LoggerFactory.getLogger(SocketLink.class);

  /** By edge, or the kernel would look at each socket once more in the turn after it was read. */
  private static final EpollIoOps READING = EPOLLIN.with(EPOLLRDHUP).with(EPOLLET);

  private static final int READS_PER_TURN = 32;

  private final EpollSocketChannel channel;
  private final Socket socket;
  private final Reader reader;
  private final Slabs slabs;
  private @Nullable IoRegistration registration;

  /** What the socket has not taken. While there is any, nothing is read. */
  private @Nullable ByteBuf backlog;

  /** Once this is false, the socket's number may belong to another. */
  private boolean open = true;

  SocketLink(EpollSocketChannel channel, Reader reader, Slabs slabs) {
    this.channel = channel;
    // A copy that only the link refers to, which the collector therefore keeps beside it.
    this.socket = new Socket(channel.fd().intValue());
    this.reader = reader;
    this.slabs = slabs;
    channel.config().setAutoRead(false);
    channel.closeFuture().addListener(_ -> end());
    // The answer to the upgrade may still be in the channel's queue.
    channel
        .writeAndFlush(Unpooled.EMPTY_BUFFER)
        .addListener(sent -> then(sent, () -> channel.deregister().addListener(this::register)));
  }

  private void register(Future<?> deregistered) {
    then(
        deregistered,
        () -> {
          Future<IoRegistration> registered = ((IoEventLoop) channel.eventLoop()).register(this);
          registration = registered.getNow();
          then(registered, this::watch);
        });
  }

  private void then(Future<?> step, Runnable next) {
    if (step.isSuccess() && open) {
      next.run();
    } else {
      close();
    }
  }

  /** Also has the socket reported again if it is ready now. */
  private void watch() {
    if (registration != null && open) {
      registration.submit(backlog == null ? READING : EPOLLOUT);
    }
  }

  @Override
  public void handle(IoRegistration unused, IoEvent event) {
    try {
      if (backlog != null) {
        drain(backlog);
      } else {
        read(((EpollIoEvent) event).ops().contains(EPOLLRDHUP));
      }
    } catch (IOException | RuntimeException | Error e) {
      // An error that reached Netty here would end the thread, and all its connections.
      fail(e);
    }
  }

  private void read(boolean hungUp) throws IOException {
    boolean more = true;
    for (int reads = 0; more && open && backlog == null && reads < READS_PER_TURN; reads++) {
      ByteBuf slab = slabs.withRoom();
      int from = slab.writerIndex();
      // Retiring the last slab may have sent answers, and so have closed this link.
      int bytes = open ? socket.recvAddress(slab.memoryAddress(), from, slab.capacity()) : 0;
      if (bytes < 0) {
        close();
      } else if (bytes > 0) {
        reader.read(slab.writerIndex(from + bytes));
      }
      more = bytes > 0 && (hungUp || from + bytes == slab.capacity());
      if (reader.hasHadItsTurn()) {
        break;
      }
    }
    reader.turnEnded();
    if (more) {
      watch();
    }
  }

  @Override
  public void write(ByteBuffer bytes) {
    try {
      if (open && backlog == null && registration != null) {
        bytes.position(bytes.position() + send(bytes));
      }
      if (open && bytes.hasRemaining()) {
        keep(bytes);
      }
    } catch (IOException e) {
      fail(e);
    }
  }

  private void keep(ByteBuffer bytes) {
    if (backlog == null) {
      backlog = channel.alloc().directBuffer(bytes.remaining());
      watch();
    }
    backlog.writeBytes(bytes);
  }

  private void drain(ByteBuf waiting) throws IOException {
    waiting.skipBytes(send(waiting.nioBuffer())).discardSomeReadBytes();
    if (!waiting.isReadable()) {
      dropBacklog();
      watch();
      reader.drained();
    }
  }

  private int send(ByteBuffer bytes) throws IOException {
    return socket.sendAddress(Buffer.memoryAddress(bytes), bytes.position(), bytes.limit());
  }

  private void dropBacklog() {
    if (backlog != null) {
      backlog.release();
      backlog = null;
    }
  }

  @Override
  public long backlogBytes() {
    return backlog == null ? 0 : backlog.capacity();
  }

  @Override
  public boolean isOpen() {
    return open;
  }

  @Override
  public Socket fd() {
    return socket;
  }

  @Override
  public void close() {
    end();
    var _ = channel.close();
  }

  private void fail(Throwable error) {
    LOG.debug("A stream from {} failed", channel.remoteAddress(), error);
    close();
  }

  private void end() {
    if (open) {
      open = false;
      if (registration != null) {
        registration.cancel();
      }
      dropBacklog();
      // Later, since the reader may be in the middle of a frame.
      channel.eventLoop().execute(reader::closed);
    }
  }
}
