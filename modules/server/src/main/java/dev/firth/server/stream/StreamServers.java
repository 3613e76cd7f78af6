package dev.firth.server.stream;

import static java.util.Objects.requireNonNull;

import dev.firth.cluster.Writes;
import dev.firth.runtime.Loop;
import dev.firth.server.ingest.Intake;
import dev.firth.server.ingest.WriteStats;
import dev.firth.server.net.BodyBudget;
import dev.firth.server.net.Upgrade;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.EventExecutor;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** A node's end of the stream protocol: one server on each of some threads. */
public final class StreamServers {
  private static final long SWEEP_MS = 10_000;

  private final EventLoopGroup threads;
  private final Map<EventExecutor, StreamServer> servers = new HashMap<>();

  /** The budget covers frames that are half read, and shares that wait for their table. */
  public StreamServers(
      EventLoopGroup threads,
      Loop loop,
      Writes writes,
      Intake intake,
      BodyBudget budget,
      WriteStats stats) {
    this.threads = threads;
    for (EventExecutor thread : threads) {
      StreamServer server = new StreamServer(thread, loop, writes, intake, budget, stats);
      servers.put(thread, server);
      var _ =
          thread.scheduleWithFixedDelay(
              () -> server.age(SWEEP_MS), SWEEP_MS, SWEEP_MS, TimeUnit.MILLISECONDS);
    }
  }

  public Upgrade upgradeFor(Sender sender) {
    return new Upgrade(
        threads,
        (channel, caller) ->
            requireNonNull(servers.get(channel.eventLoop())).accept(channel, caller, sender));
  }
}
