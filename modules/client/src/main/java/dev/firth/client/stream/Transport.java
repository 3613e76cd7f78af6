package dev.firth.client.stream;

import dev.firth.client.route.Node;
import java.util.random.RandomGenerator;

/**
 * All that a {@link Session} needs of the world: one thread, its clock, and connections. Only
 * {@link #execute} is called from other threads.
 */
public interface Transport {
  /** A monotonic clock, above zero. */
  long nowMs();

  RandomGenerator random();

  void execute(Runnable task);

  /** Runs a task a little later. Only the transport's own thread may call. */
  void after(long delayMs, Runnable task);

  /** Runs a task about every tenth of a second, until it is stopped. */
  void startTicks(Runnable ticker);

  void stopTicks(Runnable ticker);

  /** Whether a connection that is merely useful may be opened. */
  boolean hasRoom();

  /** Begins to connect. The listener hears nothing until this has returned. */
  Link dial(Node node, Link.Listener listener);
}
