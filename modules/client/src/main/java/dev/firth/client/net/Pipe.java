package dev.firth.client.net;

import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Bytes both ways over a connected socket, without blocking. */
interface Pipe {
  /** Whether {@link #send} may be used yet. */
  boolean isReady();

  /** Takes all the bytes, and keeps those that the socket has no room for. */
  void send(ByteBuffer bytes) throws IOException;

  /** What has arrived, perhaps nothing, in a buffer that is valid until the thread reads again. */
  ByteBuffer receive() throws IOException;

  /** The bytes of {@code rest}, if any, followed by those of {@code more}. */
  static ByteBuffer join(@Nullable ByteBuffer rest, ByteBuffer more) {
    return rest == null
        ? more
        : ByteBuffer.allocate(rest.remaining() + more.remaining()).put(rest).put(more).flip();
  }

  /** A private copy of what remains in a shared buffer, or null when nothing does. */
  static @Nullable ByteBuffer keep(ByteBuffer shared) {
    return shared.hasRemaining()
        ? ByteBuffer.allocate(shared.remaining()).put(shared).flip()
        : null;
  }
}
