package dev.firth.client.stream;

import static java.util.Objects.requireNonNull;

import dev.firth.client.route.Node;
import dev.firth.client.route.Nodes;
import dev.firth.client.route.Route;
import dev.firth.client.route.Traffic;
import dev.firth.client.route.Traffic.Choice;
import dev.firth.wire.Timeouts;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A client's connections. A request goes to its owner if a connection to it is open, and otherwise
 * to the <i>home</i> connection, whose node forwards it. Better connections are opened on the side
 * and used once they are up, so a stale or unreachable address never delays a write.
 */
final class Connections {
  private static final long REVIEW_MS = 1_000;

  /** How many times the home's traffic another owner must get to become the home. */
  private static final double MOVE_FACTOR = 2;

  /** No more dials are under way at once, so the slower they are, the fewer are made. */
  private static final int DIALS = 2;

  /** About how long a client offers a node no optional connection after it has declined one. */
  private static final long DECLINED_MS = 60_000;

  private final Transport transport;
  private final Nodes nodes;
  private final Connection.Events events;
  private final Traffic traffic = new Traffic();
  private final List<Connection> all = new ArrayList<>(1);

  /** Those that take new requests. The rest close once theirs are answered. */
  private final List<Connection> inUse = new ArrayList<>(1);

  /** The owners that should have connections, as last worked out. */
  private List<Choice> chosen = List.of();

  private @Nullable Connection home;

  /** Where the home belongs, while a dial to there is under way. */
  private @Nullable Node wanted;

  private @Nullable Node left;

  /** The homes and dials that have failed since a node last served this client. */
  private int failures;

  private long dialAtMs;
  private long moveAtMs;
  private long dialPatienceMs = Timeouts.SILENT_MS;
  private long reviewAtMs;

  Connections(Transport transport, Nodes nodes, Connection.Events events) {
    this.transport = transport;
    this.nodes = nodes;
    this.events = events;
  }

  List<Connection> all() {
    return all;
  }

  long dialPatienceMs() {
    return dialPatienceMs;
  }

  void count(Route route, int bytes) {
    traffic.add(route, bytes, transport.nowMs());
  }

  /** An open connection for a bucket's requests. If there is none, one is sought. */
  @Nullable Connection choose(Route route, long nowMs) {
    Connection direct = inUseTo(route.owner());
    if (direct != null && direct.hasOpened()) {
      return direct;
    }
    if (home == null && nowMs >= dialAtMs) {
      seekHome(route.owner(), nowMs);
    }
    return home;
  }

  /** Whether a dial to this bucket's owner is under way, and likely to succeed. */
  boolean isApproaching(Route route) {
    Connection direct = inUseTo(route.owner());
    return direct != null && !direct.hasOpened() && nodes.isWithinReach(direct.node);
  }

  /**
   * Dials the best node. If that may be out of reach, a seed is dialled beside it, and if it is
   * slow to answer, another node. The first to answer carries the writes.
   */
  private void seekHome(@Nullable Node owner, long nowMs) {
    if (inUse.isEmpty()) {
      boolean usable = owner != null && owner != left && !owner.isShunned(nowMs);
      chosen = traffic.choose(node -> false, nowMs);
      Node best = bestHome(usable ? requireNonNull(owner) : anyNode(left, nowMs), nowMs);
      wanted = best == left ? anyNode(left, nowMs) : best;
      dial(wanted);
    }
    Connection first = inUse.get(0);
    if (inUse.stream().noneMatch(connection -> isLikelyToAnswer(connection.node))) {
      open(nodes.pickSeed(nowMs, transport.random()), false);
    } else if (nowMs - first.dialledAtMs > dialPatienceMs / 2) {
      dial(anyNode(first.node, nowMs));
    }
  }

  /**
   * When several members have failed in a row, all may have. They may have restarted, so that they
   * refuse this client until a seed has vouched for them, or be reachable only through a balancer.
   */
  private boolean isLikelyToAnswer(Node node) {
    return failures > DIALS ? nodes.isSeed(node) : nodes.isWithinReach(node);
  }

  private Node anyNode(@Nullable Node avoid, long nowMs) {
    return nodes.pick(avoid, nowMs, transport.random());
  }

  void opened(Connection connection, long nowMs) {
    nodes.reached(connection.node);
    long tookMs = nowMs - connection.dialledAtMs;
    dialPatienceMs = Math.max(Timeouts.SILENT_MS, Math.min(2 * tookMs, Timeouts.HANDOFF_MS));
    if (inUse.contains(connection) && (home == null || connection.node == wanted)) {
      home = connection;
    }
    dialChosen(nowMs);
  }

  void served() {
    failures = 0;
    moveAtMs = 0;
    left = null;
  }

  /**
   * Whether a node that says it cannot serve may be left yet. When the store is down no node can,
   * and a fleet that went on dialling would only slow their return.
   */
  boolean mayLeave(Connection connection, long nowMs) {
    return connection != home || nowMs >= moveAtMs;
  }

  /** Closes a connection whose node is silent, unreachable or cannot serve, and keeps away. */
  void leave(Connection connection, long nowMs) {
    if (connection.wasDeclined()) {
      // The node is well. It keeps its last connections for clients that have none.
      connection.node.fullUntil(
          nowMs + transport.random().nextLong(DECLINED_MS / 2, DECLINED_MS * 3 / 2));
      drop(connection, nowMs);
      return;
    }
    left = connection.node;
    connection.node.shun(nowMs);
    if (home == null && nowMs - connection.dialledAtMs > dialPatienceMs) {
      dialPatienceMs = Math.min(2 * dialPatienceMs, Timeouts.HANDOFF_MS);
    }
    drop(connection, nowMs);
  }

  void drop(Connection connection, long nowMs) {
    connection.close();
    all.remove(connection);
    inUse.remove(connection);
    if (home != null && connection != home) {
      return;
    }
    home = inUse.stream().filter(Connection::hasOpened).findFirst().orElse(null);
    // A killed node resets one connection and refuses the next, and neither calls for a pause.
    int excess = ++failures - DIALS;
    if (excess > 0) {
      dialAtMs = nowMs + Timeouts.backoffMs(excess, Timeouts.SILENT_MS, transport.random());
      moveAtMs = nowMs + Timeouts.backoffMs(2 * excess, Timeouts.HOLD_MS, transport.random());
    }
  }

  /**
   * Dials a bucket's owner at once, as it has granted room or could not be reached through the
   * home. After a handoff that is how a backlog comes to go straight to the new owners.
   */
  void expect(Route route, long grantedBytes, long nowMs) {
    Node owner = route.owner();
    if (home != null && owner != null && inUseTo(owner) == null) {
      traffic.add(route, grantedBytes, nowMs);
      traffic.urge(route, nowMs);
      followTraffic(home, nowMs);
    }
  }

  /** Now and then, brings the connections in line with the traffic. */
  void review(long nowMs) {
    if (nowMs < reviewAtMs || home == null) {
      return;
    }
    reviewAtMs = nowMs + transport.random().nextLong(REVIEW_MS / 2, REVIEW_MS * 3 / 2);
    followTraffic(home, nowMs);
    if (all.size() > inUse.size()) {
      List.copyOf(all).stream()
          .filter(connection -> connection.isIdle() && !inUse.contains(connection))
          .forEach(connection -> drop(connection, nowMs));
    }
  }

  private void followTraffic(Connection oldHome, long nowMs) {
    // In a group that is at its limit, a connection that is barely used makes way for another's.
    boolean hasRoom = transport.hasRoom();
    chosen = traffic.choose(node -> hasRoom && inUseTo(node) != null, nowMs);
    Node best = bestHome(oldHome.node, nowMs);
    Connection atBest = inUseTo(best);
    if (atBest == null) {
      wanted = best;
      dial(best);
    } else if (atBest.hasOpened()) {
      home = atBest;
      wanted = null;
    }
    inUse.removeIf(other -> other != home && other.hasOpened() && !isWorthKeeping(other));
    dialChosen(nowMs);
  }

  /** Where the home belongs. It stays unless another owner clearly gets more. */
  private Node bestHome(Node current, long nowMs) {
    Node best = current;
    Choice own = choiceOf(current);
    double toBeat = MOVE_FACTOR * (own == null ? 0 : own.weight());
    for (Choice choice : chosen) {
      if (choice.weight() > toBeat && !choice.owner().isShunned(nowMs)) {
        best = choice.owner();
        toBeat = choice.weight();
      }
    }
    return best;
  }

  /**
   * A former home is closed, and may be opened again as optional. Otherwise it would hold one of
   * the places that its node keeps for clients with no other connection.
   */
  private boolean isWorthKeeping(Connection connection) {
    Choice choice = choiceOf(connection.node);
    return choice != null && (choice.heavy() || connection.isOptional());
  }

  private @Nullable Choice choiceOf(Node node) {
    for (Choice choice : chosen) {
      if (choice.owner() == node) {
        return choice;
      }
    }
    return null;
  }

  /** Dials one at a time, which keeps a dial free for a home. The next follows once it is open. */
  private void dialChosen(long nowMs) {
    for (Choice choice : chosen) {
      Node owner = choice.owner();
      if (inUseTo(owner) == null
          && !owner.isShunned(nowMs)
          && (choice.heavy() || !owner.isFull(nowMs))) {
        if (transport.hasRoom() && dials() < DIALS - 1) {
          open(owner, !choice.heavy());
        }
        return;
      }
    }
  }

  private void dial(Node node) {
    if (inUseTo(node) == null && dials() < DIALS) {
      open(node, false);
    }
  }

  private void open(Node node, boolean optional) {
    Connection connection = new Connection(transport, node, optional, events);
    all.add(connection);
    inUse.add(connection);
  }

  private long dials() {
    return all.stream().filter(connection -> !connection.hasOpened()).count();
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
