package dev.firth.kafka.net;

import dev.firth.server.net.Refusals;
import io.netty.channel.Channel;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** One client's connection, as handlers see it. Any thread may call. */
public final class Session {
  private static final AtomicLong OPENED = new AtomicLong();

  private final long number = OPENED.incrementAndGet();
  private final long openedNs = System.nanoTime();
  private final LongSupplier wallMs;
  private final long openedWallMs;
  private final Channel channel;
  private final Runnable resumed;
  private final Map<Class<?>, Object> states = new ConcurrentHashMap<>();
  private final AtomicInteger pauses = new AtomicInteger();

  Session(Channel channel, Runnable resumed, LongSupplier wallMs) {
    this.wallMs = wallMs;
    this.openedWallMs = wallMs.getAsLong();
    this.channel = channel;
    this.resumed = resumed;
  }

  /** Higher for each connection that this process has opened later. */
  public long number() {
    return number;
  }

  /**
   * How long ago it was opened. Stored commits are dated by the cluster's time of day, so a jump of
   * that must age a connection as much as it ages them.
   */
  public long ageMs() {
    return Math.max(
        TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - openedNs),
        wallMs.getAsLong() - openedWallMs);
  }

  /** The connection's thread. */
  public ScheduledExecutorService executor() {
    return channel.eventLoop();
  }

  /** The client's IP address. */
  public String clientHost() {
    return channel.remoteAddress() instanceof InetSocketAddress address
        ? address.getHostString()
        : "";
  }

  /** What a handler keeps for this connection: one object of each class, made on first use. */
  public <T> T state(Class<T> type, Supplier<T> initial) {
    return type.cast(states.computeIfAbsent(type, _ -> initial.get()));
  }

  /** Takes no further request from the connection until the future ends, in any way. */
  public void pauseUntil(CompletableFuture<?> over) {
    pauses.incrementAndGet();
    var _ =
        over.whenCompleteAsync(
            (_, _) -> {
              pauses.decrementAndGet();
              resumed.run();
            },
            executor());
  }

  public boolean isOpen() {
    return channel.isOpen();
  }

  /** Runs the task on the connection's thread, once the connection has closed. */
  public void onClose(Runnable task) {
    channel.closeFuture().addListener(_ -> task.run());
  }

  /** Closes the connection, without the answers that are still due. */
  public void close() {
    Refusals.closer(channel).run();
  }

  boolean isPaused() {
    return pauses.get() > 0;
  }
}
