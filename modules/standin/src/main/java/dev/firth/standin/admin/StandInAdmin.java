package dev.firth.standin.admin;

import dev.firth.store.http.Connections;
import dev.firth.store.http.Transport;
import io.netty.channel.EventLoopGroup;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Controls a whole stand-in store through any one of its processes. Calls block. */
public final class StandInAdmin implements AutoCloseable {
  /** What one call can write well within its time limit. */
  private static final long RESERVE_STEP_BYTES = 256 << 20;

  private final EventLoopGroup group = Transport.newGroup("store-admin", 1);
  private final URI endpoint;
  private final AdminCalls calls;

  public StandInAdmin(URI endpoint, String secretKey) {
    this.endpoint = endpoint;
    this.calls = new AdminCalls(group, new Connections(group), secretKey);
  }

  public Counts counts() {
    return calls.call(endpoint, "counts", Map.of(), Counts.class).join();
  }

  /** Replaces the faults in force. An empty list heals the store. */
  public void setFaults(List<Fault> faults) {
    calls.call(endpoint, "faults", new Controls.Faults(faults), Object.class).join();
  }

  public void setLatency(Latency latency) {
    calls.call(endpoint, "latency", latency, Object.class).join();
  }

  /** Has the store take this much more room now, where it would otherwise take it as it grows. */
  public void reserve(long bytes) {
    for (long left = bytes; left > 0; left -= RESERVE_STEP_BYTES) {
      calls.call(endpoint, "reserve", Math.min(left, RESERVE_STEP_BYTES), Object.class).join();
    }
  }

  @Override
  public void close() {
    group.shutdownGracefully(0, 2, TimeUnit.SECONDS).awaitUninterruptibly();
  }
}
