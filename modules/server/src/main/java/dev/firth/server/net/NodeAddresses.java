package dev.firth.server.net;

import static java.util.stream.Collectors.toSet;

import dev.firth.runtime.Loop;
import dev.firth.tables.Peer;
import java.net.InetAddress;
import java.net.URI;
import java.net.UnknownHostException;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Keeps {@link Connections} told of the addresses that the members' URLs resolve to. */
public final class NodeAddresses {
  private static final long CHECK_MS = 1_000;

  private final Loop loop;
  private final Supplier<List<Peer>> members;
  private final Connections connections;
  private List<Peer> resolved = List.of();
  private volatile boolean resolving;

  public NodeAddresses(Loop loop, Supplier<List<Peer>> members, Connections connections) {
    this.loop = loop;
    this.members = members;
    this.connections = connections;
  }

  public void start() {
    loop.execute(this::check);
  }

  /** A node with a new address has restarted, and so is a new member. */
  private void check() {
    loop.schedule(CHECK_MS, this::check);
    if (resolving || connections.fullness() < 0.5 || members.get().equals(resolved)) {
      return;
    }
    List<Peer> now = List.copyOf(members.get());
    resolved = now;
    resolving = true;
    Thread.ofPlatform()
        .name("resolve-members")
        .daemon()
        .start(
            () -> {
              connections.expectNodesAt(
                  now.stream().flatMap(NodeAddresses::resolve).collect(toSet()));
              resolving = false;
            });
  }

  private static Stream<InetAddress> resolve(Peer member) {
    try {
      return Stream.of(InetAddress.getAllByName(URI.create(member.url()).getHost()));
    } catch (UnknownHostException _) {
      // It can still come through the lobby that is open to all.
      return Stream.empty();
    }
  }
}
