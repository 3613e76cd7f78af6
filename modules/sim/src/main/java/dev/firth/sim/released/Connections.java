package dev.firth.sim.released;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A client's connections. A share goes to its owner if a connection to it is open, and otherwise to
 * the <i>home</i> connection, whose node forwards it. Better connections are opened on the side and
 * used once they are up, so a stale route never delays a write.
 */
final class Connections {
  private static final long LONGEST_PAUSE_MS = 2_000;
  private static final long REVIEW_MS = 600;
  private static final long BYPASS_MS = 5_000;
  private static final int MANY_FAILURES = 6;

  private final Network network;
  private final Nodes nodes;
  private final Function<Node, Connection> dialer;
  private final Traffic traffic = new Traffic();
  private final List<Connection> all = new ArrayList<>(1);

  /** Those that take new shares. The rest close once their shares are answered. */
  private final List<Connection> inUse = new ArrayList<>(1);

  private @Nullable Connection home;
  private @Nullable Node silent;
  private int failures;
  private long dialAtMs;
  private long reviewedAtMs = Node.nowMs();
  private long reviewAtMs;

  Connections(Network network, Nodes nodes, Function<Node, Connection> dialer) {
    this.network = network;
    this.nodes = nodes;
    this.dialer = dialer;
  }

  List<Connection> all() {
    return all;
  }

  void count(Part part) {
    Node owner = part.route.owner();
    if (owner != null) {
      traffic.add(owner, part.bytes());
    }
  }

  /** The connection for a bucket's shares, or null during the pause after a failure. */
  @Nullable Connection choose(Route route, long nowMs) {
    Node owner = route.owner();
    Connection direct = inUseTo(owner);
    if (direct != null && direct.isOpen()) {
      return direct;
    }
    if (home == null && nowMs >= dialAtMs) {
      Node best = traffic.bestHome(owner == null || owner.isShunned() ? nodes.pick(silent) : owner);
      home = connectionTo(best == silent ? nodes.pick(silent) : best);
    }
    return home;
  }

  /**
   * A connection straight to an owner that forwarding does not seem to reach, once it is open. It
   * is kept only briefly, since every client of the cluster may want one at the same time.
   */
  @Nullable Connection bypassTo(Node owner, long nowMs) {
    Connection direct = inUseTo(owner);
    if (direct == null && owner != silent && !owner.isShunned() && network.hasRoom()) {
      direct = connectionTo(owner);
      direct.keepUntilMs = nowMs + BYPASS_MS;
    }
    return direct != null && direct.isOpen() ? direct : null;
  }

  void served() {
    failures = 0;
    silent = null;
  }

  /** Whether so many homes in a row have failed that the next would only cost a handshake. */
  boolean keepFailing() {
    return failures >= MANY_FAILURES;
  }

  /**
   * Keeps away from a node that has not answered. The whole group does so only if the fault is
   * surely its own: a node that forwards is also silent while it waits out a handoff elsewhere, and
   * one that serves the others is only busy.
   */
  void avoid(Connection connection) {
    silent = connection.node;
    if (connection.isToBlame() && !silent.isServing()) {
      silent.shun();
    }
  }

  void drop(Connection connection, long nowMs) {
    connection.close();
    all.remove(connection);
    inUse.remove(connection);
    if (connection == home) {
      home = inUse.stream().filter(Connection::isOpen).findFirst().orElse(null);
      dialAtMs = nowMs + Backoff.delayMs(++failures, LONGEST_PAUSE_MS);
    }
  }

  /** Now and then, brings the connections in line with the traffic. */
  void review(long nowMs) {
    if (nowMs < reviewAtMs) {
      return;
    }
    traffic.age(nowMs - reviewedAtMs);
    reviewedAtMs = nowMs;
    reviewAtMs = nowMs + IoThread.world().random().nextLong(REVIEW_MS / 2, REVIEW_MS * 3 / 2);
    if (home == null || !home.isOpen()) {
      return;
    }
    Connection best = connectionTo(traffic.bestHome(home.node));
    home = best.isOpen() ? best : home;
    inUse.removeIf(other -> other != home && other != best && !isWanted(other, nowMs));
    for (Node owner : traffic.busyOwners()) {
      if (network.hasRoom()) {
        connectionTo(owner);
      }
    }
    if (all.size() > inUse.size()) {
      List.copyOf(all).stream()
          .filter(connection -> connection.isIdle() && !inUse.contains(connection))
          .forEach(connection -> drop(connection, nowMs));
    }
  }

  private boolean isWanted(Connection connection, long nowMs) {
    return nowMs < connection.keepUntilMs || traffic.worthKeeping(connection.node);
  }

  private Connection connectionTo(Node node) {
    Connection connection = inUseTo(node);
    if (connection == null) {
      connection = dialer.apply(node);
      all.add(connection);
      inUse.add(connection);
    }
    return connection;
  }

  private @Nullable Connection inUseTo(@Nullable Node node) {
    for (Connection connection : inUse) {
      if (connection.node == node) {
        return connection;
      }
    }
    return null;
  }
}
