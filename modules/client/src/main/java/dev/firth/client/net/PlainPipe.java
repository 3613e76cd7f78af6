package dev.firth.client.net;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import org.jspecify.annotations.Nullable;

/** A socket's own bytes. */
final class PlainPipe implements Pipe {
  private final SocketChannel channel;
  private final SelectionKey key;
  private final ByteBuffer in;
  private @Nullable ByteBuffer backlog;

  PlainPipe(SelectionKey key, IoThread thread) {
    this.key = key;
    channel = (SocketChannel) key.channel();
    in = thread.socketIn;
    key.interestOps(SelectionKey.OP_READ);
  }

  @Override
  public boolean isReady() {
    return true;
  }

  @Override
  public void send(ByteBuffer bytes) throws IOException {
    if (backlog != null) {
      backlog = Pipe.join(backlog, bytes);
      return;
    }
    channel.write(bytes);
    backlog = Pipe.keep(bytes);
    if (backlog != null) {
      key.interestOps(SelectionKey.OP_READ | SelectionKey.OP_WRITE);
    }
  }

  boolean isFull() {
    return backlog != null;
  }

  /** Sends more of what was kept, and tells whether the socket took any. */
  boolean drain() throws IOException {
    if (backlog == null || channel.write(backlog) == 0) {
      return false;
    }
    if (!backlog.hasRemaining()) {
      backlog = null;
      key.interestOps(SelectionKey.OP_READ);
    }
    return true;
  }

  @Override
  public ByteBuffer receive() throws IOException {
    if (channel.read(in.clear()) < 0) {
      throw new EOFException("it closed the connection");
    }
    return in.flip();
  }
}
