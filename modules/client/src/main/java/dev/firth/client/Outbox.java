package dev.firth.client;

import dev.firth.client.net.IoThread;
import dev.firth.client.stream.Session;
import dev.firth.client.stream.Write;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import org.jspecify.annotations.Nullable;

/** Where a client's callers hand writes to its I/O thread, and wait for room or for the end. */
final class Outbox {
  private final Session session;
  private final long maxBytes;
  private long bytes;
  private boolean closed;
  private long failures;
  private @Nullable FirthException firstFailure;

  Outbox(Session session, long maxBytes) {
    this.session = session;
    this.maxBytes = maxBytes;
  }

  /** Blocks while the client is full. A write that is larger than the limit goes alone. */
  synchronized void submit(Write write) {
    while (!closed && bytes > 0 && bytes + write.bytes() > maxBytes) {
      if (IoThread.isCurrent()) {
        throw new FirthException(
            ErrorCode.OVERLOADED, "The client is full, and a callback cannot wait for room");
      }
      Waits.interruptibly(this::wait);
    }
    if (closed) {
      throw new IllegalStateException("The client is closed");
    }
    bytes += write.bytes();
    session.submit(write);
  }

  /** Called once for each submitted write, before its future completes. */
  synchronized void ended(long writeBytes, @Nullable FirthException failure) {
    bytes -= writeBytes;
    if (failure != null && failures++ == 0) {
      firstFailure = failure;
    }
    notifyAll();
  }

  void flush() {
    if (IoThread.isCurrent()) {
      throw new IllegalStateException("A callback cannot wait for the writes of its own thread");
    }
    if (busy()) {
      Waits.interruptibly(session.settled()::await);
    }
    reportFailures();
  }

  /** Whether this call was the first. */
  synchronized boolean refuseNewWrites() {
    boolean wasOpen = !closed;
    closed = true;
    notifyAll();
    return wasOpen;
  }

  void reconnect() {
    session.reconnect();
  }

  void disconnect() {
    session.close();
  }

  private synchronized boolean busy() {
    return bytes > 0;
  }

  private synchronized void reportFailures() {
    FirthException first = firstFailure;
    long count = failures;
    firstFailure = null;
    failures = 0;
    if (first != null) {
      String lead = count == 1 ? "A write failed: " : count + " writes failed. The first: ";
      throw new FirthException(first.code(), lead + first.getMessage(), first);
    }
  }
}
