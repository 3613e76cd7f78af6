package dev.firth.sim.scenario;

import dev.firth.client.route.Node;
import dev.firth.client.stream.Link;
import dev.firth.client.stream.Transport;
import dev.firth.wire.Answer;
import dev.firth.wire.FirthException;
import dev.firth.wire.Request;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A transport whose connections together take only so many bytes of rows. */
final class SlowUplink implements Transport {
  private static final long STEP_MS = 20;

  /** What the kernel takes from the client before it is sent. */
  private static final int BUFFER_BYTES = 256 << 10;

  private final Transport fast;
  private final double bytesPerMs;
  private double busyUntilMs;

  SlowUplink(Transport fast, double bytesPerMs) {
    this.fast = fast;
    this.bytesPerMs = bytesPerMs;
  }

  /** Passes no request for a while, though its connections stay alive. */
  void stall(long ms) {
    busyUntilMs += ms;
  }

  @Override
  public long nowMs() {
    return fast.nowMs();
  }

  @Override
  public RandomGenerator random() {
    return fast.random();
  }

  @Override
  public void execute(Runnable task) {
    fast.execute(task);
  }

  @Override
  public void after(long delayMs, Runnable task) {
    fast.after(delayMs, task);
  }

  @Override
  public void startTicks(Runnable ticker) {
    fast.startTicks(ticker);
  }

  @Override
  public void stopTicks(Runnable ticker) {
    fast.stopTicks(ticker);
  }

  @Override
  public boolean hasRoom() {
    return fast.hasRoom();
  }

  @Override
  public Link dial(Node node, Link.Listener listener) {
    return new Throttle(node, listener).link;
  }

  private static int bytesOf(Link.Tagged frame) {
    return frame.request() instanceof Request request ? request.rows().remaining() : 0;
  }

  private final class Throttle implements Link.Listener {
    private final Link.Listener listener;
    private final Link link;
    private final Queue<Link.Tagged> buffer = new ArrayDeque<>();
    private long bufferedBytes;
    private boolean waiting;

    Throttle(Node node, Link.Listener listener) {
      this.listener = listener;
      link = fast.dial(node, this);
    }

    @Override
    public boolean isOptional() {
      return listener.isOptional();
    }

    @Override
    public Link.@Nullable Tagged next() {
      while (bufferedBytes < BUFFER_BYTES && listener.next() instanceof Link.Tagged taken) {
        buffer.add(taken);
        bufferedBytes += bytesOf(taken);
      }
      if (busyUntilMs > nowMs() + STEP_MS) {
        if (!waiting) {
          waiting = true;
          after(STEP_MS, this::resume);
        }
        return null;
      }
      Link.Tagged next = buffer.poll();
      if (next != null) {
        int bytes = bytesOf(next);
        bufferedBytes -= bytes;
        busyUntilMs = Math.max(busyUntilMs, (double) nowMs()) + bytes / bytesPerMs;
      }
      return next;
    }

    private void resume() {
      waiting = false;
      listener.progressed();
      link.flushSoon();
    }

    @Override
    public void opened() {
      listener.opened();
    }

    @Override
    public void progressed() {
      listener.progressed();
    }

    @Override
    public void answered(int tag, Answer answer) {
      listener.answered(tag, answer);
    }

    @Override
    public void failed(FirthException cause) {
      listener.failed(cause);
    }
  }
}
