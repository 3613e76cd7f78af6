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

  @Override
  public void close() {
    group.shutdownGracefully(0, 2, TimeUnit.SECONDS).awaitUninterruptibly();
  }
}
